package cli_test

import (
	"bytes"
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func getTargetURL(target *unittest.Process) string {
	return "iscsi://" + target.Settings.ISCSIAddress + "/" + unittest.TargetName + "/0"
}

func (o operator) waitForStatusText(expected string) {
	o.t.Helper()
	testcluster.WaitUntil(o.t, "status prints "+expected, func() bool {
		output, err := o.TryCLI("status")
		return strings.Contains(output, expected) || err != nil && strings.Contains(err.Error(), expected)
	})
}

func restartTarget(target *unittest.Process, dataDirectory string) {
	target.Stop()
	target.Settings.DataDirectory = dataDirectory
	target.Start()
}

func TestThirdPartyUnitWaitsForItsCurrentDisk(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	target := unittest.StartStandalone(t)
	currentDirectory, oldDirectory := target.Settings.DataDirectory, filepath.Join(t.TempDir(), "old")
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.importImage("vm1", "san0", generateData(2, mebibyte))
	target.Stop()
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", currentDirectory, oldDirectory).Run())
	target.Start()
	o.importImage("vm2", "unit0", data)
	file := attachImage(t, o.Cluster, "alpha", "vm1")
	require.NoError(t, saveData(newTimeoutContext(t), file, data, 0))
	o.RunCLI("image", "relocate", "vm2", "--to", "san0") // This adds a record to the reuse log.

	restartTarget(target, oldDirectory)
	actual := make([]byte, len(data))
	readContext, finishRead := context.WithCancelCause(newTimeoutContext(t))
	go func() {
		_, err := file.ReadAt(actual, 0)
		finishRead(err)
	}()
	o.waitForStatusText("older than the metadata")
	time.Sleep(3 * time.Second) // A host waits 2 s for the leader, and then logs in.
	restartTarget(target, t.TempDir())
	o.waitForStatusText("does not have designator")
	restartTarget(target, currentDirectory)
	<-readContext.Done()
	require.ErrorIs(t, context.Cause(readContext), context.Canceled)
	if !bytes.Equal(actual, data) {
		t.Fatal("the read did not return the saved data")
	}
}

func TestOldClusterLeavesAReassignedThirdPartyUnit(t *testing.T) {
	options := testcluster.Options{ServerCount: 1, UnitCount: 1}
	first, data := newOperator(t, options), generateData(1, mebibyte)
	second, url := operator{testcluster.Start(t, options), t, t.TempDir()}, startThirdPartyUnit(t)
	first.RunCLI("unit", "add", "san0", "--url", url)
	first.importImage("vm1", "san0", generateData(2, mebibyte))
	first.Servers[0].Kill()
	second.RunCLI("unit", "add", "san0", "--url", url, "--overwrite")
	second.importImage("vm1", "san0", data)

	first.startNodes(first.Servers[0])
	first.waitForStatusText("erased by another 'unit add'")
	first.RunCLI("image", "delete", "vm1", "--force")
	first.RunCLI("unit", "remove", "san0")
	requireImageContents(t, second.CLI, "vm1", data)
}
