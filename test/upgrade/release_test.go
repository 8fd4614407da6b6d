// Package upgrade_test runs earlier releases, which it builds from the repository's history, beside this one.
package upgrade_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var commitsByRelease = map[string]string{
	"0.1.0": "7c75350", "0.2.0": "ae63efc", "0.3.0~pre1": "855ef70", "0.3.0~pre2": "e3aceec", "0.3.0~pre3": "52786e6", "0.3.0~pre4": "e12b15d",
	"0.3.0": "23bc6d2", "0.4.0": "d11f8d10",
}

// snapshotSwitch enables the snapshots of release 0.4.0.
const snapshotSwitch = "FENCEFS_SNAPSHOTS=1"

func buildRelease(t *testing.T, release string) (binary string) {
	git, directory := testcluster.RequireTool(t, "git"), t.TempDir()
	archive, err := exec.Command(git, "-C", "../..", "archive", commitsByRelease[release]).Output()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("this checkout lacks the commit of release %s: %v", release, err)
	}
	require.NoError(t, err)
	extract, build := exec.Command("tar", "-x", "-C", directory), exec.Command("go", "build", "-C", directory, "-trimpath", "./cmd/fencefs")
	extract.Stdin = bytes.NewReader(archive)
	testcluster.RunTool(t, extract)
	testcluster.RunTool(t, build)
	return filepath.Join(directory, "fencefs")
}

// shortenIdleFenceTimeout applies from the next start of each server. A stopped client holds the cluster version for that long.
func (c *cluster) shortenIdleFenceTimeout() {
	for _, name := range serverNames {
		settings, path := config.NewServer(), c.findNode(name).ConfigPath
		require.NoError(c.t, config.Load(path, &settings))
		settings.IdleFenceTimeout = settings.LeaseTime
		require.NoError(c.t, config.Save(path, &settings))
	}
}

// cluster is one of 'fencefs up', whose nodes can be restarted with this release.
type cluster struct {
	t *testing.T
	// CLI is that of this release.
	testcluster.CLI
	localcluster.Manifest
	up *testcluster.Process
	// restarted has the latest process of each node that startNode has started.
	restarted map[string]*testcluster.Process
}

func startCluster(t *testing.T, binary, directory string, flags ...string) *cluster {
	manifestPath := filepath.Join(directory, "cluster.json")
	require.NoError(t, os.RemoveAll(manifestPath))
	c := &cluster{t: t, restarted: map[string]*testcluster.Process{}}
	c.up = testcluster.NewCLI(t, binary, snapshotSwitch).StartCLI(append([]string{"up", "--dir", directory, "--units=2", "--unit-replicas=2", "--unit-size=4GiB"}, flags...)...)
	c.up.WaitForOutput("qemu-img")
	testcluster.WaitUntil(t, "cluster.json exists", func() bool {
		manifest, _ := os.ReadFile(manifestPath)
		return json.Unmarshal(manifest, &c.Manifest) == nil
	})
	c.CLI = testcluster.NewCLI(t, testcluster.BuildBinary(t), "FENCEFS_CONFIG="+c.AdminConfigPath)
	t.Cleanup(func() {
		_ = c.up.Stop(syscall.SIGTERM)
		for _, node := range c.Nodes {
			if t.Failed() {
				t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail(2048))
			}
			require.NoError(t, os.RemoveAll(filepath.Dir(node.RuntimeDirectory)))
		}
	})
	return c
}

func (c *cluster) findNode(name string) localcluster.ManifestNode {
	for _, node := range c.Nodes {
		if node.Name == name {
			node.BaseURL = strings.TrimSuffix(node.MetricsURL, "/metrics")
			return node
		}
	}
	c.t.Fatalf("the cluster has no node %s", name)
	return localcluster.ManifestNode{}
}

// stopNode ends the process of a node, whether 'up' or startNode has started it.
func (c *cluster) stopNode(name string) {
	if process := c.restarted[name]; process != nil {
		require.NoError(c.t, process.Stop(syscall.SIGTERM))
		return
	}
	c.signalNode(name, syscall.SIGTERM)
}

// signalNode ends the process that 'up' has started for a node.
func (c *cluster) signalNode(name string, signal syscall.Signal) {
	node := c.findNode(name)
	require.NoError(c.t, syscall.Kill(node.PID, signal))
	testcluster.WaitUntil(c.t, name+" exits", func() bool { return syscall.Kill(node.PID, 0) != nil })
}

// startNode starts a stopped node with the release of cli.
func (c *cluster) startNode(cli testcluster.CLI, name string) {
	process := cli.StartCLI(c.findNode(name).Argv[1:]...)
	c.restarted[name] = process
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.t.Logf("output of the restarted %s:\n%s", name, process.ReadOutput())
		}
	})
}

// wipeNode empties the directories of a stopped node.
func (c *cluster) wipeNode(name string) {
	node := c.findNode(name)
	for _, directory := range []string{node.DataDirectory, node.RuntimeDirectory} {
		require.NoError(c.t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
	}
}

func (c *cluster) waitForNode(name string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(c.t, c.findNode(name).WaitUntilReady(ctx))
	c.waitForStatus("it is healthy with the restarted "+name, func(status admin.Status) bool { return status.IsHealthy })
}

// upgradeNode follows docs/operations.md.
func (c *cluster) upgradeNode(name string) {
	c.stopNode(name)
	c.startNode(c.CLI, name)
	c.waitForNode(name)
}

func (c *cluster) waitForStatus(description string, condition func(admin.Status) bool) {
	c.t.Helper()
	var status admin.Status
	defer func() {
		if c.t.Failed() {
			c.t.Logf("the last status had the warnings %q", status.Warnings)
		}
	}()
	testcluster.WaitUntil(c.t, description, func() bool {
		status = admin.Status{}
		output, _ := c.TryCLI("status", "--json")
		return json.NewDecoder(strings.NewReader(output)).Decode(&status) == nil && condition(status)
	})
}

func (c *cluster) waitForNewestVersion() {
	c.t.Helper()
	c.waitForStatus("it is healthy at the newest version", func(status admin.Status) bool {
		return status.IsHealthy && status.ClusterVersion == base.NewestClusterVersion
	})
}

func (c *cluster) startGuest(host, imageName string, seed uint64) *testcluster.Guest {
	c.RunCLI("image", "create", imageName, "--size=512MiB", "--extent-size=64KiB")
	return testcluster.StartGuest(c.t, c.findNode(host).NBDSocket, imageName, seed)
}

// waitUntilDetached waits for the end of a stopped guest's attachment, which a restore would revoke. The image has no holder before that.
func waitUntilDetached(t testing.TB, cli testcluster.CLI, imageName string) {
	t.Helper()
	testcluster.WaitUntil(t, imageName+" has no attachment", func() bool { return !strings.Contains(cli.RunCLI("image", "info", imageName), "Attachment:") })
}
