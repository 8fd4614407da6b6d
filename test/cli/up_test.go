package cli_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startUp runs 'fencefs up' until it has written its manifest.
func startUp(t *testing.T, cli testcluster.CLI, directory string, flags ...string) (process *testcluster.Process, manifest localcluster.Manifest) {
	t.Helper()
	process = cli.StartCLI(append([]string{"up"}, flags...)...)
	process.WaitForOutput("reconnect-delay")
	testcluster.WaitUntil(t, "cluster.json exists", func() bool {
		data, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return err == nil && json.Unmarshal(data, &manifest) == nil
	})
	return process, manifest
}

func isAnyNodeRunning(manifest localcluster.Manifest) bool {
	return slices.ContainsFunc(manifest.Nodes, func(node localcluster.ManifestNode) bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
		return strings.Contains(string(commandLine), node.ConfigPath)
	})
}

func TestUpBringsTheSameClusterBack(t *testing.T) {
	t.Parallel()
	stateDirectory := t.TempDir()
	directory := filepath.Join(stateDirectory, "fencefs")
	cli := testcluster.NewCLI(t, testcluster.BuildBinary(t), "XDG_STATE_HOME="+stateDirectory)
	requireFailure(t, cli, "start a local cluster with 'fencefs up'", "status")

	process, manifest := startUp(t, cli, directory)
	testcluster.WaitUntil(t, "the cluster is healthy", func() bool { return queryJSON[admin.Status](t, cli, "status").IsHealthy })
	if len(manifest.Nodes) != 9 {
		t.Fatalf("cluster.json lists %d nodes, expected 9", len(manifest.Nodes))
	}
	data := generateData(1, mebibyte)
	cli.RunCLI("image", "import", writeTemporaryFile(t, data), "vm1")
	agent := manifest.Nodes[8]
	requireFailure(t, cli, "in use by another fencefs process", "up")
	requireFailure(t, cli, "in use by another fencefs process", agent.Argv[1:]...)
	require.NoError(t, syscall.Kill(agent.PID, syscall.SIGKILL))
	process.WaitForOutput("host1 exited: signal: killed")

	_ = process.Stop(syscall.SIGKILL)
	testcluster.WaitUntil(t, "every node has exited", func() bool { return !isAnyNodeRunning(manifest) })

	process, manifest = startUp(t, cli, directory, "--dir", directory, "--units", "2")
	process.WaitForOutput("ignoring --units 2")
	requireImageContents(t, cli, "vm1", data)
	require.NoError(t, process.Stop(syscall.SIGTERM))
	if isAnyNodeRunning(manifest) {
		t.Error("a node outlived 'fencefs up'")
	}
}

func TestUpNeedsNoOperatorAfterItEndedBesideAWriter(t *testing.T) {
	for name, testCase := range map[string]struct {
		signal        syscall.Signal
		rebootedNodes []string
		isTrusted     bool
	}{
		"orderly stop and reboot": {syscall.SIGTERM, []string{"server0", "unit0", "host0"}, false},
		"power loss":              {syscall.SIGKILL, []string{"server0", "unit0", "host0"}, true},
		"agent is a witness":      {syscall.SIGKILL, []string{"unit0"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			cli := testcluster.NewCLI(t, testcluster.BuildBinary(t), "FENCEFS_CONFIG="+filepath.Join(directory, "admin.toml"))
			process, manifest := startUp(t, cli, directory, "--dir", directory, "--servers", "1", "--units", "1", "--hosts", "1")
			cli.RunCLI("image", "create", "vm1", "--size", "1MiB")
			data := generateData(1, mebibyte)
			saveThroughOpenExport(t, manifest.Nodes[2].NBDSocket, "vm1", data)
			_ = process.Stop(testCase.signal)
			testcluster.WaitUntil(t, "every node has exited", func() bool { return !isAnyNodeRunning(manifest) })
			for _, node := range manifest.Nodes {
				if slices.Contains(testCase.rebootedNodes, node.Name) {
					require.NoError(t, os.RemoveAll(node.RuntimeDirectory))
				}
			}

			process, _ = startUp(t, cli, directory, "--dir", directory)
			requireImageContents(t, cli, "vm1", data)
			if isTrusted := strings.Contains(process.ReadOutput(), "has rebooted while"); isTrusted != testCase.isTrusted {
				t.Errorf("'fencefs up' has trusted the disk: %v, expected %v", isTrusted, testCase.isTrusted)
			}
		})
	}
}

func TestUpBringsBackAClusterWithRemovedNodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cli := testcluster.NewCLI(t, testcluster.BuildBinary(t), "FENCEFS_CONFIG="+filepath.Join(directory, "admin.toml"))
	process, _ := startUp(t, cli, directory, "--dir", directory, "--servers", "1", "--units", "2")
	cli.RunCLI("host", "remove", "host0")
	cli.RunCLI("unit", "remove", "unit1")
	require.NoError(t, process.Stop(syscall.SIGTERM))

	process, manifest := startUp(t, cli, directory, "--dir", directory)
	process.WaitForOutput("host1.sock")
	if slices.ContainsFunc(manifest.Nodes, func(node localcluster.ManifestNode) bool { return node.Name == "host0" }) {
		t.Error("cluster.json lists the removed host")
	}
}

func TestUsageErrorsAreOneLine(t *testing.T) {
	t.Parallel()
	cli := testcluster.NewCLI(t, testcluster.BuildBinary(t))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for expected, arguments := range map[string][]string{
		"did you mean 'fencefs status'?":          {"stats"},
		`unknown command "merge"`:                 {"image", "merge"},
		"missing argument NAME":                   {"image", "import", "disk.raw"},
		`unexpected argument "extra"`:             {"status", "extra"},
		`"size" not set`:                          {"image", "create", "vm1"},
		"such as 512MiB":                          {"image", "create", "vm1", "--size", "big"},
		"use 1 or 2":                              {"up", "--unit-replicas", "3"},
		"multiple of 4KiB":                        {"up", "--unit-size", "64"},
		"--config FILE is required":               {"server"},
		"--standalone requires --dir":             {"unit", "--standalone"},
		`line 1: unknown key "hostname"; use one`: {"agent", "--config", writeTemporaryFile(t, []byte(`hostname = "host0"`))},
		"choose another port":                     {"unit", "--standalone", "--dir", t.TempDir(), "--listen", listener.Addr().String()},
	} {
		requireFailure(t, cli, expected, arguments...)
	}
}

func TestInitWritesEveryNode(t *testing.T) {
	t.Parallel()
	cli, directory := testcluster.NewCLI(t, testcluster.BuildBinary(t)), t.TempDir()
	requireText(t, cli.RunCLI("init", "../../internal/deployment/testdata/explicit_units.toml", "--dir", directory), "unit1b unit 192.0.2.20")
	requireText(t, cli.RunCLI("certificate", "list", "--config", filepath.Join(directory, "admin.toml")),
		"admin admin", "server2 server", "unit1b unit", "host1 host")
}
