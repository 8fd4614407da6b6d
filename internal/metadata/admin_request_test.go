package metadata

import (
	"fmt"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestAdminRequestsAreRecordedWithTheirEffectAndBounded(t *testing.T) {
	s := NewState()
	_, err := Execute(s, Header{AdminRequest: AdminRequest{Key: "failed"}}, Remove{Directory: RootID, Name: "absent"})
	require.ErrorIs(t, err, ErrNotFound)
	for index := range uint64(MaxAdminRequestCount + 1) {
		_, err := Execute(s, Header{AdminRequest: AdminRequest{fmt.Sprint(index), index}}, CompleteBootstrap{})
		require.NoError(t, err)
		if _, isRecorded := s.FindAdminRequest("failed"); isRecorded {
			t.Fatal("the key of a failed command is recorded")
		}
	}
	_, hasOldest := s.FindAdminRequest("0")
	second, _ := s.FindAdminRequest("1")
	if hasOldest || second.Digest != 1 || s.adminRequests.Len() != MaxAdminRequestCount || s.adminRequestKeys.Len() != MaxAdminRequestCount {
		t.Errorf("has the oldest key: %v, the second is %+v, %d keys; expected the last %d", hasOldest, second, s.adminRequests.Len(), MaxAdminRequestCount)
	}
}
