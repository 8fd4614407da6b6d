package upgrade_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// layeredCluster is a cluster that release 0.4.0 has given an archive, snapshots and a clone.
type layeredCluster struct {
	*cluster
	directory string
	earlier   testcluster.CLI
	// contents has the expected data of images and snapshots, by name.
	contents map[string][]byte
	random   *rand.ChaCha8
}

func startLayeredCluster(t *testing.T, binary, engine string) *layeredCluster {
	directory := t.TempDir()
	if engine == "in-place" {
		var err error
		directory, err = os.MkdirTemp("/dev/shm", "fencefs-upgrade-")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	}
	c := &layeredCluster{
		cluster: startCluster(t, binary, directory, "--unit-engine="+engine), directory: directory,
		contents: map[string][]byte{"template": make([]byte, 4<<20)}, random: rand.NewChaCha8([32]byte{}),
	}
	c.earlier = testcluster.NewCLI(t, binary, "FENCEFS_CONFIG="+c.AdminConfigPath)
	c.waitForActiveArchive()
	c.earlier.RunCLI("image", "create", "template", "--size=4MiB")
	c.overwriteImage("template", 0, 3<<20)
	c.createSnapshot(c.earlier, "template", "a")
	c.earlier.RunCLI("image", "clone", "template@a", "clone")
	c.contents["clone"] = c.contents["template@a"]
	c.overwriteImage("template", 1<<20, 1<<20)
	c.createSnapshot(c.earlier, "template", "b")
	c.overwriteImage("template", 3<<19, 2<<20)
	c.overwriteImage("clone", 5<<19, 1<<20)
	return c
}

// overwriteImage saves random data through host0, and detaches the image.
func (c *layeredCluster) overwriteImage(name string, offset, length int) {
	content := bytes.Clone(c.contents[name])
	_, _ = c.random.Read(content[offset:][:length]) // It does not fail.
	client, execute := c.dialClient("host0", name)
	execute(nbd.Call{Command: nbd.CommandWrite, Offset: int64(offset), Data: content[offset:][:length]})
	execute(nbd.Call{Command: nbd.CommandFlush})
	require.NoError(c.t, client.Close(c.t.Context()))
	waitUntilDetached(c.t, c.CLI, name)
	c.contents[name] = content
}

func (c *layeredCluster) createSnapshot(cli testcluster.CLI, image, snapshot string) {
	cli.RunCLI("snapshot", "create", image+"@"+snapshot)
	c.contents[image+"@"+snapshot] = c.contents[image]
}

func (c *layeredCluster) deleteSnapshot(name string) {
	c.RunCLI("snapshot", "delete", name)
	delete(c.contents, name)
}

func (c *layeredCluster) verifyContents() {
	c.t.Helper()
	for name, expected := range c.contents {
		client, execute := c.dialClient("host1", name+"//readonly")
		actual := make([]byte, len(expected))
		execute(nbd.Call{Command: nbd.CommandRead, Data: actual})
		require.NoError(c.t, client.Close(c.t.Context()))
		if !bytes.Equal(actual, expected) {
			c.t.Fatalf("%s differs from what was saved", name)
		}
	}
}

// verifyLayersWork follows the upgrade.
func (c *layeredCluster) verifyLayersWork() {
	c.t.Helper()
	c.verifyContents()
	c.createSnapshot(c.CLI, "clone", "upgraded")
	c.overwriteImage("clone", 0, 1<<20)
	c.deleteSnapshot("template@a")
	c.verifyContents()
	c.RunCLI("check", "--deep")
}

func TestSnapshotsOfRelease040OpenWholeWithEachEngine(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.4.0")
	for _, test := range []struct {
		engine string
		signal syscall.Signal
	}{{"log", syscall.SIGKILL}, {"in-place", syscall.SIGKILL}, {"ring", syscall.SIGKILL}, {"ring", syscall.SIGTERM}} {
		t.Run(fmt.Sprint(test.engine, " ", test.signal), func(t *testing.T) {
			t.Parallel()
			c := startLayeredCluster(t, binary, test.engine)
			guest := c.startGuest("host0", "vm", 1)
			guest.WaitForProgress()
			c.earlier.RunCLI("snapshot", "create", "vm@running")
			guest.WaitForProgress()
			guest.Stop()
			_ = c.up.Stop(test.signal) // Its nodes end with it.

			c.cluster = startCluster(t, testcluster.BuildBinary(t), c.directory)
			c.waitForNewestVersion()
			guest.VerifyAllReadOnly(c.findNode("host1").NBDSocket)
			c.verifyLayersWork()
		})
	}
}

func TestArchiveAndBackupOfRelease040AreRestored(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.4.0")
	for name, test := range map[string]struct {
		engine                   string
		usesBackup, keepsVersion bool
	}{
		"archive":                     {engine: "ring"},
		"archive over units of 0.4.0": {engine: "ring", keepsVersion: true},
		"backup":                      {engine: "log", usesBackup: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLayeredCluster(t, binary, test.engine)
			restore := []string{"server", "restore", "--config", c.findNode("server0").ConfigPath}
			if test.usesBackup {
				backupPath := filepath.Join(t.TempDir(), "backup")
				c.earlier.RunCLI("backup", backupPath)
				c.earlier.RunCLI("image", "create", "discarded", "--size=1MiB")
				restore = append(restore, backupPath, "--discard-later-changes")
			}
			for _, name := range serverNames {
				c.signalNode(name, syscall.SIGKILL)
				c.wipeNode(name)
			}
			laterNames := slices.Concat(replicaNames, []string{"host0", "host1"})
			if !test.keepsVersion {
				for _, name := range laterNames {
					c.signalNode(name, syscall.SIGKILL)
					c.startNode(c.CLI, name)
				}
				for _, name := range replicaNames {
					c.waitForOutput(name, "unit is listening")
				}
			}
			c.RunCLI(restore...)
			c.startNode(c.CLI, "server0")
			if test.keepsVersion { // The other servers must be able to read the restored state.
				c.startNode(c.earlier, "server1")
				c.startNode(c.earlier, "server2")
				c.waitForStatus("it is healthy at version 7", func(status admin.Status) bool {
					return status.IsHealthy && status.ClusterVersion == base.ClusterVersion7
				})
				c.verifyContents()
				for _, name := range append(laterNames, "server1", "server2") {
					c.upgradeNode(name)
				}
			} else {
				c.startNode(c.CLI, "server1")
				c.startNode(c.CLI, "server2")
			}
			c.waitForNewestVersion()
			require.Equal(t, strings.Contains(c.RunCLI("image", "list"), "discarded"), false)
			c.verifyLayersWork()
		})
	}
}

func TestRollingUpgradeFromRelease040KeepsSnapshotsWorking(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.4.0")
	for name, engine := range map[string]string{"servers first": "log", "agents first": "in-place", "by machine": "ring"} {
		t.Run(name+" "+engine, func(t *testing.T) {
			t.Parallel()
			c := startLayeredCluster(t, binary, engine)
			guests := []*testcluster.Guest{c.startGuest("host0", "first0", 1), c.startGuest("host1", "first1", 2)}
			previous, order := "b", strings.Fields(upgradeOrders[name])
			for index, node := range order {
				c.upgradeNode(node)
				if index < len(order)-1 {
					c.waitForStatus("it stays at its version", func(status admin.Status) bool { return status.ClusterVersion == base.ClusterVersion7 })
				} else {
					c.waitForNewestVersion()
				}
				// Each combination of releases takes a snapshot under load, sends a difference, and merges layers.
				c.RunCLI("snapshot", "create", "first0@"+node)
				c.RunCLI("snapshot", "delete", "first0@"+node)
				c.overwriteImage("template", index<<18, 1<<19)
				c.createSnapshot(c.CLI, "template", node)
				exportDiff := []string{"image", "export-diff", "template@" + node, "-"}
				if index > 0 {
					exportDiff = append(exportDiff, "--from-snap", previous)
				}
				_, err := c.TryCLIWithInput(strings.NewReader(c.RunCLI(exportDiff...)), "image", "import-diff", "-", "copy")
				require.NoError(t, err)
				c.contents["copy"] = c.contents["template"]
				c.deleteSnapshot("template@" + previous)
				previous = node
				c.verifyContents()
				for _, guest := range guests {
					guest.WaitForProgress()
				}
			}
			for _, guest := range guests {
				guest.VerifyAll(c.findNode("host0").NBDSocket)
			}
			c.verifyLayersWork()
		})
	}
}

// A server of 0.4.0 refuses the query for the readers' generation, but its reply has that of the writers.
func TestReaderOfOnceRevokedSharedImageOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildRelease(t, "0.4.0"), t.TempDir())
	c.RunCLI("image", "create", "shared", "--size=1MiB", "--shared")
	expected, actual := bytes.Repeat([]byte{7}, base.BlockSize), make([]byte, base.BlockSize)
	writer := c.dialExport("host0", "shared")
	writer(nbd.Call{Command: nbd.CommandWrite, Data: expected})
	writer(nbd.Call{Command: nbd.CommandFlush})
	c.RunCLI("image", "rename", "shared", "renamed", "--force")
	c.upgradeNode("host1")
	reader := c.dialExport("host1", "renamed//readonly")
	for _, name := range append(slices.Clone(serverNames), "host1") {
		c.upgradeNode(name)
	}
	if reader(nbd.Call{Command: nbd.CommandRead, Data: actual}); !bytes.Equal(actual, expected) {
		t.Error("the reader does not get the flushed write")
	}
}
