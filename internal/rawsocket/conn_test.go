package rawsocket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func newTCPPair(t *testing.T) (net.Conn, net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	return dialed, accepted
}

// The payload exceeds both the socket buffer and IOV_MAX, and has empty buffers.
func TestPartialWriteResumesAtTheUnsentByte(t *testing.T) {
	for name, newPair := range map[string]func(*testing.T) (net.Conn, net.Conn){
		"descriptor":    newTCPPair,
		"no descriptor": func(*testing.T) (net.Conn, net.Conn) { return net.Pipe() },
	} {
		t.Run(name, func(t *testing.T) {
			local, remote := newPair(t)
			defer remote.Close()
			source := rand.NewChaCha8([32]byte{1})
			expected := make([]byte, 64<<20)
			_, _ = source.Read(expected)
			var buffers [][]byte
			for rest := expected; len(rest) > 0; {
				length := min(len(rest), int(source.Uint64()%9000))
				buffers, rest = append(buffers, rest[:length], nil), rest[length:]
			}

			writer := New(local)
			unsent, err := writer.TryWriteBuffers(buffers)
			if err != nil || len(unsent) == 0 {
				t.Fatalf("TryWriteBuffers with no reader = %d buffers, %v; expected a remainder", len(unsent), err)
			}
			writeResult := make(chan error, 1)
			go func() {
				writeResult <- writer.WriteBuffers(unsent)
				local.Close()
			}()
			actual, err := io.ReadAll(New(remote))
			if writeErr := <-writeResult; err != nil || writeErr != nil {
				t.Fatalf("read error %v, write error %v", err, writeErr)
			}
			if !bytes.Equal(actual, expected) {
				t.Fatalf("received %d bytes that differ from the %d sent", len(actual), len(expected))
			}
		})
	}
}

func TestWriteToClosedPeerFails(t *testing.T) {
	local, remote := newTCPPair(t)
	defer local.Close()
	remote.Close()
	payload := make([]byte, 64<<20)
	if count, err := New(local).Write(payload); err == nil || count == len(payload) {
		t.Fatalf("Write = %d, %v; expected a short count and an error", count, err)
	}
}
