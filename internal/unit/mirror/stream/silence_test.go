package stream

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// starvedConn delays each read until resumed is closed, as a scheduler without free processors does.
type starvedConn struct {
	net.Conn
	raw     syscall.RawConn
	resumed chan struct{}
}

type starvedRawConn struct {
	syscall.RawConn
	resumed chan struct{}
}

func (c starvedConn) SyscallConn() (syscall.RawConn, error) {
	return starvedRawConn{c.raw, c.resumed}, nil
}

func (c starvedRawConn) Read(receive func(uintptr) bool) error {
	<-c.resumed
	return c.RawConn.Read(receive)
}

func TestPeerIsSilentOnlyIfNoByteHasArrived(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for sent, expected := range map[string]error{"x": nil, "": errPeerSilent} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		peer, err := listener.Accept()
		require.NoError(t, err)
		_, err = peer.Write([]byte(sent))
		require.NoError(t, err)
		raw, err := conn.(syscall.Conn).SyscallConn()
		require.NoError(t, err)
		resumed, result := make(chan struct{}), make(chan error)
		socket := NewSocket(starvedConn{conn, raw, resumed}, nil)
		go func() {
			_, err := socket.Read(make([]byte, 1))
			result <- err
		}()
		testcluster.WaitUntil(t, "the read is overdue", func() bool { return socket.silentIntervalCount.Load() > maxSilentIntervalCount })
		socket.CloseIfSilent()
		close(resumed)
		if err := <-result; !errors.Is(err, expected) {
			t.Errorf("after the peer sent %q, the read returned %v, expected %v", sent, err, expected)
		}
		_, _ = socket.Close(), peer.Close()
	}
}

func TestOnlyThePrimaryClosesAStreamWhosePeerIsSilent(t *testing.T) {
	t.Parallel()
	protocols := [2][]string{ListProtocols(false, true), ListProtocols(false, true)}
	first, _ := connectTransports(t, protocols)
	second, _ := connectTransports(t, protocols)
	primary, secondary := first[0], second[1]
	go func() { _, _ = secondary.Reader.ReadMessage() }()
	if _, err := primary.Reader.ReadMessage(); !errors.Is(err, errPeerSilent) {
		t.Errorf("the primary's read returned %v, expected %v", err, errPeerSilent)
	}
	testcluster.WaitUntil(t, "the secondary has waited for twice that time", func() bool {
		return secondary.Socket.silentIntervalCount.Load() > 2*maxSilentIntervalCount
	})
}
