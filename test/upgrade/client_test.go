package upgrade_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func (c *cluster) waitForWarning(text string) {
	c.t.Helper()
	c.waitForStatus("it warns that "+text, func(status admin.Status) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
	})
}

func (c *cluster) waitForOutput(name, text string) { c.restarted[name].WaitForOutput(text) }

func TestAgentOfThePreviousReleaseHoldsTheVersionAndIsRefusedAfterTheRise(t *testing.T) {
	t.Parallel()
	for release, version := range map[string]base.ClusterVersion{"0.3.0": base.ClusterVersion6, "0.4.0": base.ClusterVersion7} {
		t.Run(release, func(t *testing.T) { testAgentHoldsVersion(t, buildRelease(t, release), version) })
	}
}

func testAgentHoldsVersion(t *testing.T, binary string, version base.ClusterVersion) {
	t.Parallel()
	c := startCluster(t, binary, t.TempDir())
	guest := c.startGuest("host1", "vm", 1)
	c.shortenIdleFenceTimeout()
	for _, name := range slices.Concat(replicaNames, serverNames, []string{"host0"}) {
		c.upgradeNode(name)
	}
	for _, name := range serverNames { // One of them is the leader, and its successor must find the agent too.
		c.waitForWarning(fmt.Sprintf("stays at version %d until the agents and clients of these hosts run this release: host1", version))
		guest.WaitForProgress()
		c.upgradeNode(name)
	}
	guest.Stop()
	c.stopNode("host1")
	c.waitForNewestVersion()

	c.startNode(testcluster.NewCLI(t, binary), "host1")
	c.waitForWarning("an agent or client on host host1 is refused")
	c.upgradeNode("host1")
	guest.VerifyAll(c.findNode("host1").NBDSocket)
}

func TestReplicaOfRelease040IsRefusedAfterTheRise(t *testing.T) {
	t.Parallel()
	earlier := testcluster.NewCLI(t, buildRelease(t, "0.4.0"))
	c := startCluster(t, testcluster.BuildBinary(t), t.TempDir())
	guest := c.startGuest("host0", "vm", 1)
	c.stopNode("unit0b")
	c.wipeNode("unit0b")
	c.startNode(earlier, "unit0b")
	c.waitForWarning("replica unit0b is refused: its release is too old for cluster version 8, so upgrade it")
	guest.WaitForProgress()
	c.upgradeNode("unit0b")
	guest.Stop()
	guest.VerifyAll(c.findNode("host0").NBDSocket)
}

func TestUnsupportedReleasesAreRefused(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.3.0~pre4")
	t.Run("by the leader", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, testcluster.BuildBinary(t), t.TempDir())
		for name, warning := range map[string]string{
			"unit0b": "replica unit0b is refused: it runs a release before 0.3.0", "server2": "server server2 is refused: it runs a release before 0.3.0",
			"host1": "an agent or client on host host1 is refused",
		} {
			c.stopNode(name)
			c.wipeNode(name)
			c.startNode(testcluster.NewCLI(t, binary), name)
			c.waitForWarning(warning)
		}
	})
	t.Run("at version 6", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, buildRelease(t, "0.3.0"), t.TempDir())
		for _, name := range serverNames {
			c.upgradeNode(name)
		}
		for host, release := range map[string]string{"host0": "0.2.0", "host1": "0.3.0~pre1"} {
			c.stopNode(host)
			c.wipeNode(host)
			c.startNode(testcluster.NewCLI(t, buildRelease(t, release)), host)
			c.waitForWarning("an agent or client on host " + host + " is refused")
		}
	})
	t.Run("by an agent", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, binary, t.TempDir())
		c.stopNode("host0")
		c.startNode(c.CLI, "host0")
		c.waitForOutput("host0", "has a server or unit of a release before 0.3.0")
	})
}

// dialExport returns the function that runs one call on an export of host, and reconnects like QEMU.
func (c *cluster) dialExport(host, name string) (execute func(nbd.Call)) {
	_, execute = c.dialClient(host, name)
	return execute
}

// dialClient is dialExport that also returns the connection.
func (c *cluster) dialClient(host, name string) (*nbd.Client, func(nbd.Call)) {
	client, err := nbd.Dial(c.t.Context(), nbd.ClientConfig{
		Network: "unix", Address: c.findNode(host).NBDSocket, ExportName: name, ReconnectTimeout: testcluster.Timeout,
	})
	require.NoError(c.t, err)
	return client, func(call nbd.Call) {
		result := make(chan error, 1)
		call.Length, call.OnComplete = int64(len(call.Data)), func(err error) { result <- err }
		client.Submit(call)
		select {
		case err := <-result:
			require.NoError(c.t, err)
		case <-time.After(testcluster.Timeout):
			c.t.Fatalf("NBD command %d on %s did not complete", call.Command, host)
		}
	}
}

// crashWithUnsyncedWrite kills the agent of host0 after a write to a hole, which only a replay can
// save. It returns the function that checks that write once an agent runs there again.
func (c *cluster) crashWithUnsyncedWrite(name string) (verifyWrite func()) {
	execute, written, read := c.dialExport("host0", name), bytes.Repeat([]byte{7}, base.BlockSize), make([]byte, base.BlockSize)
	execute(nbd.Call{Command: nbd.CommandWrite, Data: written})
	c.signalNode("host0", syscall.SIGKILL)
	return func() {
		execute(nbd.Call{Command: nbd.CommandFlush})
		if c.dialExport("host1", name+"//readonly")(nbd.Call{Command: nbd.CommandRead, Data: read}); !bytes.Equal(read, written) {
			c.t.Error("another host does not read the flushed write")
		}
	}
}

// The servers see no connection of the agent, so the version rises while only its retention log has the write.
func TestUnsyncedWriteToAnOrdinaryFileOutlastsTheRise(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildRelease(t, "0.3.0"), t.TempDir())
	c.RunCLI("image", "create", "shared", "--size=1MiB", "--shared")
	c.shortenIdleFenceTimeout()
	for _, name := range slices.Concat(replicaNames, serverNames, []string{"host1"}) {
		c.upgradeNode(name)
	}
	verifyWrite := c.crashWithUnsyncedWrite("shared")
	c.waitForNewestVersion()
	c.startNode(c.CLI, "host0")
	verifyWrite()
}

// Such a log has no retention id, which its successor inherits.
func TestUnsyncedWriteOfAnUnsupportedReleaseIsReplayed(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.2.0", "0.3.0~pre1"} {
		for _, flag := range []string{"--shared=false", "--shared=true"} {
			t.Run(release+flag, func(t *testing.T) {
				t.Parallel()
				binary := buildRelease(t, release)
				c := startCluster(t, binary, t.TempDir())
				testcluster.NewCLI(t, binary, "FENCEFS_CONFIG="+c.AdminConfigPath).RunCLI("image", "create", "disk", "--size=1MiB", flag)
				verifyWrite := c.crashWithUnsyncedWrite("disk")
				names := slices.Concat(serverNames, replicaNames, []string{"host1"})
				for _, name := range names {
					c.signalNode(name, syscall.SIGKILL)
				}
				for _, name := range append(names, "host0") {
					c.startNode(c.CLI, name)
				}
				c.waitForNewestVersion()
				verifyWrite()
			})
		}
	}
}

func TestImportOfAnEarlierReleaseGetsItsLastSector(t *testing.T) {
	t.Parallel()
	binary, directory, files := buildRelease(t, "0.2.0"), t.TempDir(), t.TempDir()
	c := startCluster(t, binary, directory)
	content := bytes.Repeat([]byte{7}, 5000)
	require.NoError(t, os.WriteFile(filepath.Join(files, "source"), content, 0o600))
	testcluster.NewCLI(t, binary, "FENCEFS_CONFIG="+c.AdminConfigPath).RunCLI("image", "import", filepath.Join(files, "source"), "disk")
	_ = c.up.Stop(syscall.SIGTERM)

	c = startCluster(t, testcluster.BuildBinary(t), directory)
	c.waitForNewestVersion()
	c.RunCLI("image", "export", "disk", filepath.Join(files, "export"))
	exported, err := os.ReadFile(filepath.Join(files, "export"))
	require.NoError(t, err)
	if !bytes.Equal(exported, append(content, make([]byte, 10*base.SectorSize-len(content))...)) {
		t.Errorf("the image has %d bytes, expected the %d imported ones and zeros up to a whole sector", len(exported), len(content))
	}
}
