package rawsocket

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

func TestOnlyBBRIsReplaced(t *testing.T) {
	for initial, expected := range map[string]string{"bbr": "reno", "cubic": "cubic"} {
		t.Run(initial, func(t *testing.T) {
			local, remote := newTCPPair(t)
			defer local.Close()
			defer remote.Close()
			raw, err := local.(*net.TCPConn).SyscallConn()
			require.NoError(t, err)
			require.NoError(t, raw.Control(func(fd uintptr) {
				err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, initial)
			}))
			if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EPERM) {
				t.Skipf("the kernel does not offer %s: %v", initial, err)
			}
			New(local)
			var actual string
			require.NoError(t, raw.Control(func(fd uintptr) {
				actual, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			}))
			if actual != expected {
				t.Fatalf("the congestion control is %q (error %v), expected %q", actual, err, expected)
			}
		})
	}
}
