package upgrade_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestImageWithTheSnapshotSeparatorInItsNameKeepsWorking(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	binary := buildRelease(t, "0.3.0")
	c := startCluster(t, binary, directory)
	earlier := testcluster.NewCLI(t, binary, "FENCEFS_CONFIG="+c.AdminConfigPath)
	c.startGuest("host0", "vm", 1).Stop()
	guest := c.startGuest("host0", "vm@old", 2)
	guest.WaitForProgress()
	guest.Stop()
	waitUntilDetached(t, earlier, "vm")
	waitUntilDetached(t, earlier, "vm@old")
	_ = c.up.Stop(syscall.SIGTERM) // Its nodes end with it.

	c = startCluster(t, testcluster.BuildBinary(t), directory)
	c.waitForNewestVersion()
	c.waitForActiveArchive()
	_, err := c.TryCLI("snapshot", "create", "vm@old")
	require.Equal(t, err != nil && strings.Contains(err.Error(), "already exists"), true)
	c.RunCLI("snapshot", "create", "--all", "a")
	c.RunCLI("image", "resize", "vm@old", "--size", "2GiB")
	stream := c.RunCLI("image", "export-diff", "vm@old@a", "-")
	_, err = c.TryCLIWithInput(strings.NewReader(stream), "image", "import-diff", "-", "copy")
	require.NoError(t, err)
	require.Equal(t, c.RunCLI("image", "export-diff", "copy@a", "-") == stream, true)
	c.RunCLI("image", "diff", "--from-snap", "a", "vm@old")
	c.RunCLI("snapshot", "rollback", "vm@old@a")
	guest.VerifyAll(c.findNode("host1").NBDSocket)
	c.RunCLI("image", "rename", "--force", "vm@old", "new")
	c.RunCLI("snapshot", "delete", "new@a")
	c.RunCLI("check", "--deep")
}
