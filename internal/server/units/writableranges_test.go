package units

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestReconciliationSendsEveryRangeInBoundedMessages(t *testing.T) {
	const maxCount = 4
	var request control.ReconcileRequest
	expected, received := map[base.Key][]base.DeviceRange{}, map[base.Key][]base.DeviceRange{}
	for key, count := range []int{3, 0, 9, 2} {
		owned := control.KeyRanges{Key: base.Key(key)}
		for index := range count {
			owned.Ranges = append(owned.Ranges, base.NewRange(base.DeviceOffset(2*index), 1))
		}
		request.Admissions.WritableRanges, expected[owned.Key] = append(request.Admissions.WritableRanges, owned), owned.Ranges
	}
	unit := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, message *http.Request) {
		var body control.AdmitRequest
		err, count := json.NewDecoder(message.Body).Decode(&body), 0
		isFirst := len(received) == 0
		for _, owned := range body.Admissions.WritableRanges {
			received[owned.Key], count = append(received[owned.Key], owned.Ranges...), count+len(owned.Ranges)
		}
		if err != nil || count > maxCount || isFirst != (message.URL.Path == control.ReconcilePath) {
			t.Errorf("%s has %d ranges and error %v, expected at most %d, and Reconcile only first", message.URL.Path, count, err, maxCount)
		}
		_, _ = response.Write([]byte("{}"))
	}))
	defer unit.Close()
	_, err := sendReconciliation(t.Context(), control.Client{HTTP: unit.Client(), Address: unit.Listener.Addr().String()}, request, maxCount)
	require.NoError(t, err)
	for key, ranges := range expected {
		if !slices.Equal(received[key], ranges) {
			t.Errorf("key %v has ranges %v, expected %v", key, received[key], ranges)
		}
	}
}

func TestLargestBatchOfRangesFitsInHalfAMessage(t *testing.T) {
	encoded, err := json.Marshal(base.DeviceRange{Start: metadata.MaxUnitSize, End: metadata.MaxUnitSize})
	require.NoError(t, err)
	if size := (len(encoded) + len(",")) * maxRangesPerRequest; size > control.MaxMessageSize/2 {
		t.Errorf("a batch takes %d bytes, expected at most %d", size, control.MaxMessageSize/2)
	}
}
