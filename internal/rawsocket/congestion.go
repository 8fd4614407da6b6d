package rawsocket

import (
	"strings"

	"golang.org/x/sys/unix"
)

// replaceBBR switches a TCP socket from BBR to Reno, and leaves any other algorithm alone.
//
// BBR limits the window to twice the product of the measured rate and the lowest
// round-trip time. Replies wait for a disk, so on a fast network the usual round
// trip is several times the lowest, and a busy image falls behind on an idle link.
// Reno is the only algorithm that needs no privilege. See journal/separate-machines.md.
func replaceBBR(fd uintptr) {
	if name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); err == nil && strings.HasPrefix(name, "bbr") {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // A failure costs only speed.
	}
}
