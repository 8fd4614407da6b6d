package testcluster

import (
	"net"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// NewTCPPair returns both ends of a loopback connection. own has a small send buffer, so that a test can fill it quickly.
func NewTCPPair(t testing.TB) (own, peer net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	own, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	peer, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = own.Close(), peer.Close() })
	require.NoError(t, own.(*net.TCPConn).SetWriteBuffer(64<<10))
	return own, peer
}
