package mirror

import (
	"testing"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestConnectionJoinsOnlyTheCurrentStreamOfItsPrimary(t *testing.T) {
	pair := startRingPair(t, true)
	first, second := pair.primary, pair.secondary
	startStream := func() (streamID uint64) {
		pair.synchronize()
		second.volume.mutex.Lock()
		s := second.volume.role.(*secondary)
		second.volume.mutex.Unlock()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.merger.ID
	}
	joinStream := func(name string, streamID uint64) error {
		volume := NewVolume(Options{Credentials: first.authority.IssueCredentials(pki.RoleUnit, name)})
		transport, err := (&primary{volume: volume, assignment: control.MirrorAssignment{Peer: second.address}}).openConnection(t.Context(), true)
		require.NoError(t, err)
		return transport.JoinStream(streamID)
	}
	earlierID, currentID := startStream(), startStream()
	if joinStream(first.address.Name, earlierID) == nil {
		t.Error("a connection of an earlier stream was accepted")
	}
	if joinStream("other", currentID) == nil {
		t.Error("a connection of another replica was accepted")
	}
	require.NoError(t, joinStream(first.address.Name, currentID))
}
