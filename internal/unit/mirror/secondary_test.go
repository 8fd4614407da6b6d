package mirror

import (
	"io"
	"net"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// A stream can be claimed after its role was found and has ended. It would write to a promoted replica.
func TestSecondaryHasOneStreamAtATimeAndNoneAfterItsEnd(t *testing.T) {
	t.Parallel()
	s := new(secondary)
	conn, peer := net.Pipe()
	stream := newInboundStream(1, transport{socket: newMonitoredSocket(conn, nil)})
	require.NoError(t, s.claimStream(stream))
	if s.claimStream(stream) == nil {
		t.Fatal("a second stream was accepted beside the first")
	}
	s.releaseStream()
	require.NoError(t, s.claimStream(stream))
	go func() {
		_, _ = io.ReadAll(peer) // Until end closes the stream.
		s.releaseStream()
	}()
	s.end()
	if s.claimStream(stream) == nil {
		t.Error("a stream was accepted after the end of the epoch")
	}
}
