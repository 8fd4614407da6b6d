package cli_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestStandaloneUnitKeepsFlushedDataAcrossSIGKILL(t *testing.T) {
	t.Parallel()
	const targetName = "iqn.2027-01.test:disk0"
	qemuIO := testcluster.RequireTool(t, "qemu-io")
	// The cluster is never started. It reserves a port that no other test uses.
	cluster := testcluster.Open(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	address := cluster.Units[0].ISCSIAddress
	arguments := []string{"unit", "--standalone", "--dir", t.TempDir(), "--size", "1GiB", "--listen", address, "--target-name", targetName}
	startUnitAndRunIO := func(operation string) *testcluster.Process {
		unit := cluster.StartCLI(arguments...)
		unit.WaitForOutput("unit is listening")
		command := exec.CommandContext(newTimeoutContext(t), qemuIO, "-f", "raw", "-c", operation, "-c", "flush", "iscsi://"+address+"/"+targetName+"/0")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
		return unit
	}

	_ = startUnitAndRunIO("write -P 7 1023M 1M").Stop(os.Kill)
	require.NoError(t, startUnitAndRunIO("read -P 7 1023M 1M").Stop(syscall.SIGTERM))
}
