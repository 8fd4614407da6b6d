package upgrade_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestUpgradeStartsTheArchiveAndRollsAnEarlierBackupForward(t *testing.T) {
	t.Parallel()
	binary, backupPath := buildRelease(t, "0.3.0"), filepath.Join(t.TempDir(), "backup")
	c := startCluster(t, binary, t.TempDir())
	c.CLI = testcluster.NewCLI(t, testcluster.BuildBinary(t), "FENCEFS_CONFIG="+c.AdminConfigPath, units.ArchiveVariable+"=1")
	guests := []*testcluster.Guest{c.startGuest("host0", "earlier", 1)}
	guests[0].WaitForProgress()
	c.RunCLI("backup", backupPath)
	for _, name := range slices.Concat(replicaNames, serverNames, []string{"host0", "host1"}) {
		c.upgradeNode(name)
	}
	testcluster.WaitUntil(t, "the archive is active", func() bool {
		c.RunCLI("backup", "--overwrite", backupPath+".new")
		snapshot, err := os.ReadFile(backupPath + ".new")
		require.NoError(t, err)
		state, err := metadata.ReadSnapshot(bytes.NewReader(snapshot))
		require.NoError(t, err)
		return state.IsArchiveActive()
	})
	guests = append(guests, c.startGuest("host1", "later", 2))
	for _, guest := range guests {
		guest.WaitForProgress()
		guest.Stop()
	}

	for _, name := range serverNames {
		c.stopNode(name)
		c.wipeNode(name)
	}
	c.RunCLI("server", "restore", backupPath, "--config", c.findNode("server0").ConfigPath)
	for _, name := range serverNames {
		c.startNode(c.CLI, name)
	}
	c.waitForNewestVersion()
	for _, guest := range guests {
		guest.VerifyAll(c.findNode("host0").NBDSocket)
	}
	c.RunCLI("check")
}
