package vhostuser

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

func TestConnectionOutlastsTheRequestsThatUseGuestMemory(t *testing.T) {
	g := startGuest(t)
	request := g.submitWrites(0)[0]
	g.kill()
	readByte := func(timeout time.Duration) error {
		require.NoError(t, g.frontend.SetReadDeadline(time.Now().Add(timeout)))
		_, err := g.frontend.Read(make([]byte, 1))
		return err
	}
	require.ErrorIs(t, readByte(50*time.Millisecond), os.ErrDeadlineExceeded)
	completeRequest(request)
	require.ErrorIs(t, readByte(testTimeout), io.EOF)
}
