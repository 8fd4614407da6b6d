package agent_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
)

// readOnlyExportMessage is what QEMU's programs report when they need to write a read-only export.
const readOnlyExportMessage = "Could not open image: Permission denied"

// requireRoot is for tests that change users or create namespaces.
func requireRoot(t *testing.T) {
	t.Helper()
	switch {
	case os.Geteuid() == 0:
	case os.Getenv("CI") == "true":
		t.Fatal("CI must run as root")
	default:
		t.Skip("the test needs root")
	}
}

// createSocketDirectory returns a directory with a short path, which other users can search.
func createSocketDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "sockets")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got error %v, expected one that contains %q", err, expected)
	}
}

// requireToolFailure checks that command fails with a message that contains expected.
func requireToolFailure(t *testing.T, command *exec.Cmd, expected string) {
	t.Helper()
	output, err := command.CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) {
		t.Fatalf("%v returned %v and printed %q, expected a failure with %q", command, err, output, expected)
	}
}

// readMetric returns the value of a gauge or counter without labels.
func readMetric(t *testing.T, node *localcluster.Node, name string) float64 {
	families, err := top.ScrapeMetrics(t.Context(), strings.TrimPrefix(node.BaseURL, "http://"))
	require.NoError(t, err)
	metric := families[name].GetMetric()[0]
	return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
}

// attachSocket runs 'fencefs agent attach' and returns the path that it prints.
func attachSocket(cluster *testcluster.Cluster, agent *localcluster.Node, image string, flags ...string) string {
	return strings.TrimSuffix(cluster.RunCLI(append([]string{"agent", "attach", image, "--nbd", "--config", agent.ConfigPath}, flags...)...), "\n")
}

func formatSocketURL(socketPath, name string) string {
	return "nbd+unix:///" + name + "?socket=" + socketPath
}
