package rawsocket

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func connectOnLoop(t *testing.T) (local, remote *Conn) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("unix", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	local, remote = New(dialed), New(accepted)
	for _, conn := range []*Conn{local, remote} {
		conn.MoveToLoop()
		if conn.socket == nil {
			t.Fatal("MoveToLoop left a Unix socket in Go's poller")
		}
		t.Cleanup(func() { _ = conn.Close() })
	}
	return local, remote
}

// The writer fills the socket and closes it directly after its last byte, so that data and hangup can share an event.
func TestLoopReceiverAndItsGoroutineGetEveryByteAndTheEnd(t *testing.T) {
	for seed := range byte(40) {
		local, remote := connectOnLoop(t)
		source := rand.NewChaCha8([32]byte{seed})
		random := rand.New(source)
		expected := make([]byte, 1+random.IntN(1<<(seed%21)))
		_, _ = source.Read(expected)
		go func() {
			defer func() { _ = remote.Close() }()
			for unsent := expected; len(unsent) > 0; {
				count, err := remote.Write(unsent[:1+random.IntN(len(unsent))])
				if err != nil {
					t.Error(err)
					return
				}
				unsent = unsent[count:]
			}
		}()

		var actual bytes.Buffer
		reader := bufio.NewReaderSize(local, 4096)
		receiveOnLoop := local.NewLoopReceiver(reader, func() bool {
			_, _ = io.CopyN(&actual, reader, int64(reader.Buffered()))
			return actual.Len()%5 != 0
		})
		var err error
		for err == nil {
			receiveOnLoop()
			_, err = reader.Peek(1)
			_, _ = io.CopyN(&actual, reader, int64(reader.Buffered()))
		}
		require.ErrorIs(t, err, io.EOF)
		if !bytes.Equal(actual.Bytes(), expected) {
			t.Fatalf("seed %d: the %d received bytes differ from the %d sent", seed, actual.Len(), len(expected))
		}
	}
}

func TestCloseOnLoopWakesTheReaderAndTheWriter(t *testing.T) {
	for _, isDelegated := range []bool{false, true} {
		local, remote := connectOnLoop(t)
		results := make(chan error)
		go func() {
			reader := bufio.NewReader(local)
			if isDelegated {
				local.NewLoopReceiver(reader, func() bool { return true })()
			}
			_, err := reader.ReadByte()
			results <- err
		}()
		go func() {
			_, err := local.Write(make([]byte, 16<<20))
			results <- err
		}()
		_, err := io.ReadFull(remote, make([]byte, 1<<20))
		require.NoError(t, err)
		require.NoError(t, local.Close())
		for range 2 {
			err = <-results
			if !errors.Is(err, net.ErrClosed) {
				t.Errorf("isDelegated %v: got %v, expected net.ErrClosed", isDelegated, err)
			}
		}
	}
}
