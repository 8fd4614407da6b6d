package upgrade_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/testcluster"
)

var (
	serverNames  = strings.Fields("server0 server1 server2")
	replicaNames = strings.Fields("unit0a unit0b unit1a unit1b")
)

func TestBackupOfTheEarlierReleaseIsRestored(t *testing.T) {
	t.Parallel()
	binary, backupPath := buildRelease(t, "0.2.0"), filepath.Join(t.TempDir(), "backup")
	c := startCluster(t, binary, t.TempDir())
	guest := c.startGuest("host0", "vm", 1)
	for range 5 {
		guest.WaitForProgress()
	}
	guest.Stop()
	earlier := testcluster.NewCLI(t, binary, "FENCEFS_CONFIG="+c.AdminConfigPath)
	waitUntilDetached(t, earlier, "vm")
	earlier.RunCLI("backup", backupPath)
	for _, name := range serverNames {
		c.stopNode(name)
		c.wipeNode(name)
	}
	restore := []string{"server", "restore", backupPath, "--config", c.findNode("server0").ConfigPath}
	if _, err := c.TryCLI(restore...); !strings.Contains(fmt.Sprint(err), "too old for a restore; upgrade it") {
		t.Fatalf("the restore over units of release 0.2.0 returned %v, expected it to ask for their upgrade", err)
	}

	for _, name := range append([]string{"host1"}, replicaNames...) {
		c.stopNode(name)
		c.startNode(c.CLI, name)
	}
	testcluster.WaitUntil(t, "the units answer, and the restore needs no flag", func() bool {
		_, err := c.TryCLI(restore...)
		if err != nil {
			t.Log(err)
		}
		return err == nil
	})
	for _, name := range serverNames {
		c.startNode(c.CLI, name)
	}
	c.waitForNewestVersion()
	c.stopNode("host0")
	c.startNode(c.CLI, "host0")
	c.waitForNode("host0")
	for _, host := range []string{"host0", "host1"} {
		c.startGuest(host, "new-"+host, 2).WaitForProgress()
		guest.VerifyAll(c.findNode(host).NBDSocket)
	}
	c.RunCLI("check")
}

func TestServerIsWipedDuringARollingUpgrade(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.3.0")
	c := startCluster(t, binary, t.TempDir())
	earlier := testcluster.NewCLI(t, binary)
	guests := []*testcluster.Guest{c.startGuest("host0", "first", 1)}
	for _, name := range append([]string{"host0", "host1"}, replicaNames...) { // The version then rises as soon as the last server has the new release.
		c.upgradeNode(name)
	}
	for index, step := range []struct {
		name string
		cli  testcluster.CLI
	}{
		{"server0", c.CLI},   // Its peers both run the earlier release.
		{"server1", earlier}, // They run different ones.
		{"server1", c.CLI},
		{"server2", earlier}, // They both run the new release.
		{"server2", c.CLI},
	} {
		c.stopNode(step.name)
		c.wipeNode(step.name)
		c.startNode(step.cli, step.name)
		c.waitForNode(step.name)
		guests = append(guests, c.startGuest(fmt.Sprint("host", index%2), fmt.Sprint("after", index), 2))
		for _, guest := range guests {
			guest.WaitForProgress()
		}
	}
	c.waitForNewestVersion()
	for _, name := range serverNames { // Each pair is a quorum.
		c.stopNode(name)
		guest := c.startGuest("host1", "without-"+name, 3)
		guest.WaitForProgress()
		guests = append(guests, guest) // It must stop before the cleanups, which end the servers that start after it.
		c.startNode(c.CLI, name)
		c.waitForNode(name)
	}
	for _, guest := range guests {
		guest.VerifyAll(c.findNode("host0").NBDSocket)
	}
	c.RunCLI("check")
}
