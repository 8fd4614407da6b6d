package agent

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

func TestPeerSocketExistsUntilItsProcessClosesIt(t *testing.T) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	peerSocket, err := identifyPeerSocket(descriptors[0])
	require.NoError(t, err)
	require.NoError(t, unix.Close(descriptors[0]))
	if !peerSocket.exists() || (unixSocketID{peerSocket.Inode, peerSocket.Cookie + 1}).exists() {
		t.Errorf("socket %+v does not exist after its peer's close, or exists with another cookie", peerSocket)
	}
	require.NoError(t, unix.Close(descriptors[1]))
	if peerSocket.exists() {
		t.Errorf("socket %+v exists after its close", peerSocket)
	}
}
