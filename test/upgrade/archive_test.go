package upgrade_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestUpgradeStartsTheArchiveAndRollsAnEarlierBackupForward(t *testing.T) {
	t.Parallel()
	binary, backupPath := buildRelease(t, "0.3.0"), filepath.Join(t.TempDir(), "backup")
	c := startCluster(t, binary, t.TempDir())
	c.CLI = testcluster.NewCLI(t, testcluster.BuildBinary(t), "FENCEFS_CONFIG="+c.AdminConfigPath)
	guests := []*testcluster.Guest{c.startGuest("host0", "earlier", 1)}
	guests[0].WaitForProgress()
	c.RunCLI("backup", backupPath)
	for _, name := range slices.Concat(replicaNames, serverNames, []string{"host0", "host1"}) {
		c.upgradeNode(name)
	}
	c.waitForActiveArchive()
	guests = append(guests, c.startGuest("host1", "later", 2))
	for _, guest := range guests {
		guest.WaitForProgress()
		guest.Stop()
	}
	waitUntilDetached(t, c.CLI, "earlier")
	waitUntilDetached(t, c.CLI, "later")

	c.restoreServers(backupPath)
	for _, guest := range guests {
		guest.VerifyAll(c.findNode("host0").NBDSocket)
	}
	c.RunCLI("check")
}

func (c *cluster) waitForActiveArchive() {
	c.waitForState("the archive is active", (*metadata.State).IsArchiveActive)
}

func (c *cluster) waitForState(description string, condition func(*metadata.State) bool) {
	backupPath := filepath.Join(c.t.TempDir(), "backup")
	testcluster.WaitUntil(c.t, description, func() bool {
		c.RunCLI("backup", "--overwrite", backupPath)
		snapshot, err := os.ReadFile(backupPath)
		require.NoError(c.t, err)
		state, err := metadata.ReadSnapshot(bytes.NewReader(snapshot))
		require.NoError(c.t, err)
		return condition(state)
	})
}

// restoreServers erases all servers first.
func (c *cluster) restoreServers(arguments ...string) {
	for _, name := range serverNames {
		c.stopNode(name)
		c.wipeNode(name)
	}
	c.RunCLI(append([]string{"server", "restore", "--config", c.findNode("server0").ConfigPath}, arguments...)...)
	for _, name := range serverNames {
		c.startNode(c.CLI, name)
	}
	c.waitForNewestVersion()
}

func TestUpgradeOfAFullPoolStartsTheArchiveAfterADeletion(t *testing.T) {
	t.Parallel()
	const mebibyte = 1 << 20
	c := startCluster(t, buildRelease(t, "0.3.0"), t.TempDir(), "--unit-size=64MiB")
	c.CLI = testcluster.NewCLI(t, testcluster.BuildBinary(t), "FENCEFS_CONFIG="+c.AdminConfigPath)
	fillImage := func(name string, size uint64) {
		c.RunCLI("image", "create", name, fmt.Sprint("--size=", size), "--extent-size=4KiB")
		execute := c.dialExport("host0", name)
		for offset := uint64(0); offset < size; offset += mebibyte {
			execute(nbd.Call{Command: nbd.CommandWrite, Offset: int64(offset), Data: bytes.Repeat([]byte{1}, int(min(mebibyte, size-offset)))})
		}
		execute(nbd.Call{Command: nbd.CommandFlush})
	}
	var capacity uint64
	c.waitForStatus("it has two units", func(status admin.Status) bool {
		capacity = status.CapacityBytes
		return len(status.Units) == 2
	})
	fillImage("vm", 8*mebibyte)
	fillImage("filler", capacity-8*mebibyte)
	execute, block := c.dialExport("host0", "vm"), make([]byte, 4096)
	saveBlock := func() {
		block[0]++
		execute(nbd.Call{Command: nbd.CommandWrite, Data: block})
		execute(nbd.Call{Command: nbd.CommandFlush})
	}
	for _, name := range slices.Concat(replicaNames, serverNames, []string{"host0", "host1"}) {
		c.upgradeNode(name)
		saveBlock()
	}
	c.waitForWarning("no unit has the metadata archive yet")
	saveBlock()
	c.RunCLI("image", "delete", "filler", "--force")
	c.waitForActiveArchive()
	guest := c.startGuest("host1", "later", 1)
	guest.WaitForProgress()
	guest.Stop()
	waitUntilDetached(t, c.CLI, "later")

	c.restoreServers()
	guest.VerifyAll(c.findNode("host0").NBDSocket)
	actual := make([]byte, len(block))
	if c.dialExport("host1", "vm")(nbd.Call{Command: nbd.CommandRead, Data: actual}); !bytes.Equal(actual, block) {
		t.Errorf("the first block starts with %x, expected %x", actual[:2], block[:2])
	}
	c.RunCLI("check")
}
