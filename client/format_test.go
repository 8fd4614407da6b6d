package client

import (
	"encoding/json"
	"reflect"
	"testing"
)

// An upgraded agent finds these in the retention directory of its predecessor.
func TestRetentionLabelAndLossMarkerKeepTheirFormat(t *testing.T) {
	var label logLabel
	err := json.Unmarshal([]byte(`{"file":7,"name":"vm1","owners":["Z3Vlc3Q="]}`), &label)
	if expected := (logLabel{7, "vm1", [][]byte{[]byte("guest")}, 0}); err != nil || !reflect.DeepEqual(label, expected) {
		t.Errorf("label is %+v, error %v; expected %+v", label, err, expected)
	}
	const expectedPath = "retained/7-84983c60f7daadc1cb8698621f802c0d9f9a3c3c295c810748fb048115c186ec.lost"
	if path := (&Client{config: Config{RetentionDirectory: "retained"}}).getLossMarkerPath(7, "guest"); path != expectedPath {
		t.Errorf("loss marker is %s, expected %s", path, expectedPath)
	}
}
