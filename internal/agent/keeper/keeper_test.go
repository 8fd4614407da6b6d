package keeper

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

func TestOnlyAnExpiredConnectionIsClosed(t *testing.T) {
	for name, testCase := range map[string]struct {
		payload       []any
		isUnreachable bool
		expectedCount int
	}{
		"release 0.4.0": {[]any{connectionID(1)}, true, 1},
		"no expiry":     {[]any{connectionID(1), time.Time{}.Unix()}, true, 1},
		"future":        {[]any{connectionID(1), time.Now().Add(24 * time.Hour).Unix()}, false, 1},
		"unreachable":   {[]any{connectionID(1), time.Now().Add(24 * time.Hour).Unix()}, true, 0},
		"past":          {[]any{connectionID(1), time.Now().Add(-time.Hour).Unix()}, false, 0},
	} {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
		require.NoError(t, err)
		message := protocol.NewMessage(requestHold, 0, testCase.payload...)
		message.Files = []int{pair[0]}
		held := heldConnections{1: message}
		removeClosedConnections(held, testCase.isUnreachable)
		_, readError := unix.Read(pair[1], make([]byte, 1))
		if isOpen := errors.Is(readError, unix.EAGAIN); len(held) != testCase.expectedCount || isOpen != (testCase.expectedCount == 1) {
			t.Errorf("%s: %d connections are held, expected %d; the peer's read returned %v", name, len(held), testCase.expectedCount, readError)
		}
		held.applyMessage(1, protocol.Message{})
		require.NoError(t, unix.Close(pair[1]))
	}
}

func TestKeeperReadsTheExpiryThatTheClientSends(t *testing.T) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(unix.Close(pair[0]), unix.Close(pair[1]))) }()
	client := Client{held: heldConnections{}}
	defer client.Release(pair[0])
	for expiry, expected := range map[time.Time]bool{{}: false, time.Now().Add(time.Hour): false, time.Now().Add(-time.Hour): true} {
		message, err := client.replaceHeldLocked(requestHold, pair[0], pair[:1], expiry)
		require.NoError(t, err)
		require.Equal(t, hasExpired(message, false), expected)
	}
}
