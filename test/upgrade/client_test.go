package upgrade_test

import (
	"bytes"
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

func (c *cluster) waitForWarning(text string) {
	c.t.Helper()
	c.waitForStatus("it warns that "+text, func(status admin.Status) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
	})
}

func (c *cluster) waitForOutput(name, text string) { c.restarted[name].WaitForOutput(text) }

func TestAgentOfThePreviousReleaseHoldsTheVersionAndIsRefusedAfterTheRise(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.3.0")
	c := startCluster(t, binary, t.TempDir())
	guest := c.startGuest("host1", "vm", 1)
	c.shortenIdleFenceTimeout()
	for _, name := range slices.Concat(replicaNames, serverNames, []string{"host0"}) {
		c.upgradeNode(name)
	}
	for _, name := range serverNames { // One of them is the leader, and its successor must find the agent too.
		c.waitForWarning("stays at version 6 until the agents and clients of these hosts run this release: host1")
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
	t.Run("by an agent", func(t *testing.T) {
		t.Parallel()
		c := startCluster(t, binary, t.TempDir())
		c.stopNode("host0")
		c.startNode(c.CLI, "host0")
		c.waitForOutput("host0", "has a server or unit of a release before 0.3.0")
	})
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
	dial := func(host string) func(nbd.Call) {
		client, err := nbd.Dial(t.Context(), nbd.ClientConfig{
			Network: "unix", Address: c.findNode(host).NBDSocket, ExportName: "shared", ReconnectTimeout: testcluster.Timeout,
		})
		require.NoError(t, err)
		return func(call nbd.Call) {
			result := make(chan error, 1)
			call.OnComplete = func(err error) { result <- err }
			client.Submit(call)
			require.NoError(t, <-result)
		}
	}
	execute, written, read := dial("host0"), bytes.Repeat([]byte{7}, base.BlockSize), make([]byte, base.BlockSize)
	execute(nbd.Call{Command: nbd.CommandWrite, Length: base.BlockSize, Data: written}) // Its extent stays uncommitted, so only a replay saves it.
	require.NoError(t, syscall.Kill(c.findNode("host0").PID, syscall.SIGKILL))
	c.waitForNewestVersion()

	c.startNode(c.CLI, "host0")
	execute(nbd.Call{Command: nbd.CommandFlush})
	if dial("host1")(nbd.Call{Command: nbd.CommandRead, Length: base.BlockSize, Data: read}); !bytes.Equal(read, written) {
		t.Error("another host does not read the flushed write")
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
