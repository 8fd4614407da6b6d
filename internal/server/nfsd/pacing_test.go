package nfsd

import (
	"net"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/require"
)

func TestHandshakeHoldsAProcessorOnlyWhileItComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processors, completedReads := semaphore.NewWeighted(1), make(chan error, 2)
		startRead := func(conn net.Conn) {
			go func() {
				_, err := conn.Read(make([]byte, 1))
				completedReads <- err
			}()
		}
		var conns [2]*pacedConn
		for index := range conns {
			local, remote := net.Pipe()
			defer remote.Close()
			conns[index] = &pacedConn{Conn: local, ctx: t.Context(), processors: processors}
			startRead(conns[index])
			_, err := remote.Write([]byte{1})
			require.NoError(t, err)
			synctest.Wait()
		}
		require.Equal(t, len(completedReads), 1)
		require.NoError(t, <-completedReads)
		startRead(conns[0]) // Its peer is silent.
		require.NoError(t, <-completedReads)
		conns[1].stopPacing()
		require.Equal(t, processors.TryAcquire(1), true)
	})
}
