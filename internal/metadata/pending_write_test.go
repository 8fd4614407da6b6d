package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestPendingWritesOfExpiredSessionsAreBounded(t *testing.T) {
	f := newFixture(t, 1)
	file := f.createSharedFile("file")
	for range maxExpiredSessionsPerHost + 1 {
		client := f.connectNative("host")
		request := RequestID{Session: f.ListSessions(client.ID)[0].ID, Sequence: 1, OperationIndex: 2}
		_, err := Execute(f.State, Header{Request: request}, BeginWrite{File: file, Remaining: RangeSet{newBlockRange(0, 1)}})
		require.NoError(t, err)
		mustApply(f, ExpireClient{Client: client.ID})
	}
	f.requireConsistent()
	requireEqual(f, "count of pending writes", f.pendingWrites.Len(), maxExpiredSessionsPerHost)

	mustApply(f, Remove{Directory: RootID, Name: "file"})
	f.requireConsistent()
	requireEqual(f, "count of pending writes after the deletion", f.pendingWrites.Len(), 0)
}
