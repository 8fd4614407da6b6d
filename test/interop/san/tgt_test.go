package san

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestTargetWithoutPersistentReservationsIsRefused(t *testing.T) {
	const targetName = targetPrefix + "disk"
	directory, portal := t.TempDir(), fmt.Sprintf("127.%d.%d.1:3260", 1+rand.N(254), rand.N(256))
	t.Setenv("TGT_IPC_SOCKET", filepath.Join(directory, "control"))
	daemon := exec.CommandContext(t.Context(), testcluster.RequireTool(t, "tgtd"), "--foreground", "--iscsi", "portal="+portal)
	require.NoError(t, localcluster.StartChild(daemon))
	t.Cleanup(func() { _ = daemon.Wait() }) // The end of the test kills it.

	path := filepath.Join(directory, "disk")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 128<<20))
	newAdminCommand := func(arguments string) *exec.Cmd {
		return exec.Command(testcluster.RequireTool(t, "tgtadm"), strings.Fields("--lld iscsi --tid 1 "+arguments)...)
	}
	testcluster.WaitUntil(t, "tgtd accepts commands", func() bool {
		return newAdminCommand("--mode target --op new --targetname "+targetName).Run() == nil
	})
	require.NoError(t, newAdminCommand("--mode logicalunit --op new --lun 1 --backing-store "+path).Run())
	require.NoError(t, newAdminCommand("--mode target --op bind --initiator-address ALL").Run())

	cluster := testcluster.Start(t, testcluster.Options{UnitCount: -1})
	_, err := cluster.TryCLI("unit", "add", "san0", "--url", fmt.Sprintf("iscsi://%s/%s/1", portal, targetName))
	if err == nil || !strings.Contains(err.Error(), "APTPL") {
		t.Errorf("adding a tgt unit gave %v, expected a refusal that names APTPL", err)
	}
}
