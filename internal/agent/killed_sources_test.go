package agent

import (
	"os"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

func TestOnlyASourceThatMayHaveStoppedIsForgotten(t *testing.T) {
	peer, err := identifyProcess(os.Getpid())
	require.NoError(t, err)
	for _, wasRunning := range []bool{false, true} {
		records := store[killedSourceRecord]{t.TempDir()}
		ended := killedSourceRecord{attachmentKey{Peer: peer}, 2, client.Activity{Incarnation: 1}, getMonotonicTime() - 2*int64(killedSourceLifetime), wasRunning}
		require.NoError(t, (&killedSourceTable{records: records}).replaceRecord(ended))
		next := killedSourceTable{records: records}
		next.load()
		require.Equal(t, next.findRecord(ended.getSourceKey()) == ended, wasRunning)

		ended.Activity.Incarnation = 0
		require.NoError(t, next.replaceRecord(ended))
		require.Equal(t, next.findRecord(ended.getSourceKey()), killedSourceRecord{})
	}
}
