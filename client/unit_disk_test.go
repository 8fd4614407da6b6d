package client_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func getUnitStatus(cluster *testcluster.Cluster) admin.Unit {
	return testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units[0]
}

func waitForQuarantine(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	testcluster.WaitUntil(t, "the unit is quarantined", func() bool { return getUnitStatus(cluster).State == admin.UnitQuarantined })
}

// startPairWithImage returns a mirrored unit, and an image that has firstData.
func startPairWithImage(t *testing.T) (host *testHost, file testFile, primary, secondary *localcluster.Node) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, ConfigureServer: preventFences})
	host = startHost(t, cluster, client.Config{})
	file = host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	cluster.RequireHealthy()
	if getUnitStatus(cluster).Replicas[0].IsPrimary {
		return host, file, cluster.Units[0], cluster.Units[1]
	}
	return host, file, cluster.Units[1], cluster.Units[0]
}

// saveAfterDiskCopy kills the server, makes a hidden copy of the disk of replica, and then saves secondData.
func saveAfterDiskCopy(t *testing.T, cluster *testcluster.Cluster, replica *localcluster.Node, file testFile) {
	testcluster.WaitUntil(t, "the unit is zeroed", func() bool { return getUnitStatus(cluster).UnzeroedBytes == 0 })
	cluster.Servers[0].Kill()
	require.NoError(t, exec.Command("cp", "-a", replica.DataDirectory, replica.DataDirectory+".hidden").Run())
	file.save(0, secondData)
}

func rebootOnOtherDisk(node *localcluster.Node) error {
	return errors.Join(node.SwapDisks(), node.ClearRuntimeDirectory())
}

func TestRebootedSecondaryWaitsForItsSilentPrimary(t *testing.T) {
	host, file, primary, secondary := startPairWithImage(t)
	cluster := host.cluster
	cluster.Servers[0].Kill()
	primary.Kill()
	cluster.RestartWithDisks((*localcluster.Node).ClearRuntimeDirectory, secondary)
	cluster.StartNode(cluster.Servers[0])
	testcluster.WaitUntil(t, "the unit waits for the primary", func() bool {
		return strings.Contains(cluster.RunCLI("recover"), secondary.Name+" has rebooted, and only "+primary.Name)
	})
	cluster.RunCLI("unit", "remove-replica", primary.Name, "--force")
	file.requireData(0, firstData)
}

// hangStateFile makes each later write of a unit's state block, as on a hung disk.
func hangStateFile(t *testing.T, replica *localcluster.Node) {
	for _, name := range []string{"state.spare", "state"} {
		pipe := filepath.Join(replica.DataDirectory, "pipe")
		require.NoError(t, errors.Join(syscall.Mkfifo(pipe, 0o600), os.Rename(pipe, filepath.Join(replica.DataDirectory, name))))
	}
}

func TestPrimaryWithAHungDiskIsReplaced(t *testing.T) {
	host, _, primary, _ := startPairWithImage(t)
	hangStateFile(t, primary)
	other := startHost(t, host.cluster, client.Config{})
	other.openFile(other.createFile(imageOptions)).save(0, secondData)
	host.cluster.WaitForWarning("the disk of replica " + primary.Name + " hangs")
}

func TestSecondaryWithAHungDiskIsNotPromoted(t *testing.T) {
	_, file, primary, secondary := startPairWithImage(t)
	hangStateFile(t, secondary)
	primary.Kill()
	require.NoError(t, primary.Start())
	file.requireData(0, firstData)
	secondary.Kill()
	file.save(0, secondData)
}

func TestPrimaryIsNotRemovedBesideASecondaryWithAHungDisk(t *testing.T) {
	host, _, primary, secondary := startPairWithImage(t)
	hangStateFile(t, secondary)
	if _, err := host.cluster.TryCLI("unit", "remove-replica", primary.Name); err == nil {
		t.Error("the only replica with a working disk was removed")
	}
}
