package upgrade_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
)

func TestAgentThatIsPausedDuringTheRiseKeepsItsUnsyncedWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildRelease(t, "0.3.0"), t.TempDir())
	c.RunCLI("image", "create", "shared", "--size=1MiB", "--shared")
	c.RunCLI("image", "create", "image", "--size=1MiB")
	c.shortenIdleFenceTimeout()
	for _, name := range slices.Concat(replicaNames, serverNames, []string{"host1"}) {
		c.upgradeNode(name)
	}
	unsynced, neighboring := bytes.Repeat([]byte{7}, base.BlockSize), bytes.Repeat([]byte{8}, base.BlockSize)
	exports := map[string]func(nbd.Call){"shared": c.dialExport("host0", "shared"), "image": c.dialExport("host0", "image")}
	for _, execute := range exports {
		execute(nbd.Call{Command: nbd.CommandWrite, Data: unsynced})
	}
	require.NoError(t, syscall.Kill(c.findNode("host0").PID, syscall.SIGSTOP))
	c.waitForNewestVersion()
	c.dialExport("host1", "shared")(nbd.Call{Command: nbd.CommandWrite, Offset: base.BlockSize, Data: neighboring})
	require.NoError(t, syscall.Kill(c.findNode("host0").PID, syscall.SIGCONT))
	c.waitForWarning("an agent or client on host host0 is refused")
	c.upgradeNode("host0")

	for name, expected := range map[string][]byte{"shared": slices.Concat(unsynced, neighboring), "image": unsynced} {
		exports[name](nbd.Call{Command: nbd.CommandFlush})
		read := make([]byte, len(expected))
		if c.dialExport("host1", name+"//readonly")(nbd.Call{Command: nbd.CommandRead, Data: read}); !bytes.Equal(read, expected) {
			t.Errorf("another host does not read the flushed writes of %s", name)
		}
	}
	c.RunCLI("check")
}
