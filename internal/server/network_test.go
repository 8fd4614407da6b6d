package server

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/require"
)

func TestSnapshotConnectionOutlastsAStallOfItsRecipient(t *testing.T) {
	t.Parallel()
	const snapshotSize = 64 << 20 // More than the socket buffers hold.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	s := &server{node: &daemon.Node{Machine: daemon.NewRealMachine()}}
	sender, err := s.newPeerDialer(snapshotDeliveryTimeout)(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	recipient, err := listener.Accept()
	require.NoError(t, err)
	defer recipient.Close()

	result := make(chan error, 1)
	go func() {
		defer sender.Close()
		_, err := sender.Write(make([]byte, snapshotSize))
		result <- err
	}()
	select {
	case err := <-result:
		t.Fatalf("the write ended during the stall, with error %v", err)
	case <-time.After(2 * peerDeliveryTimeout):
	}
	_, err = io.CopyN(io.Discard, recipient, snapshotSize)
	require.NoError(t, err)
	require.NoError(t, <-result)
}
