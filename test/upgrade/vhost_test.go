package upgrade_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
)

// Servers at version 1 would admit a destination without a handoff.
func TestVhostUserWaitsForTheClusterVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildRelease(t, "0.2.0"), t.TempDir())
	c.RunCLI("image", "create", "disk", "--size=64MiB")
	c.upgradeNode("host0")
	arguments := c.findNode("host0").Argv
	socket := frontend.Config{SocketPath: strings.TrimSpace(c.RunCLI("agent", "attach", "disk", "--config", arguments[len(arguments)-1]))}
	for _, names := range []string{"server0 server1 server2", "unit0a unit0b unit1a unit1b"} {
		_, err := frontend.Dial(t.Context(), socket)
		require.ErrorIs(t, err, frontend.ErrRefused)
		for name := range strings.FieldsSeq(names) {
			c.upgradeNode(name)
		}
	}
	c.waitForNewestVersion()
	device, err := frontend.Dial(t.Context(), socket)
	require.NoError(t, err)
	require.NoError(t, device.Close(t.Context()))
}
