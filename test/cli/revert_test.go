package cli_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// listServers returns the leader, and the two followers once they have its log.
func (o operator) listServers() (leader, first, second *localcluster.Node) {
	o.waitForFollowers()
	index := slices.Index(o.Servers, o.GetLeader())
	return o.Servers[index], o.Servers[(index+1)%3], o.Servers[(index+2)%3]
}

// The lost entries concern only the silent unit, so only its witness can show them to the reverted servers.
func TestRevertedServerHealsBesideASilentUnit(t *testing.T) {
	revertServerBesideUnit(t, "its log may be from before a revert", func(o operator) (endFault func()) {
		require.NoError(t, o.Units[0].Pause())
		return func() { require.NoError(t, o.Units[0].Resume()) }
	})
}

func TestServerSavesItsStateBeforeItIsReplacedBesideAnEmptyUnit(t *testing.T) {
	revertServerBesideUnit(t, "its log lacks committed entries", func(o operator) (endFault func()) {
		mountDisk := o.copyDisk(o.Units[0])
		o.eraseNodes(o.Units[0])
		o.rebootNodes(o.Units[0])
		return func() {
			if !slices.ContainsFunc(o.Servers, func(server *localcluster.Node) bool {
				paths, _ := filepath.Glob(filepath.Join(server.DataDirectory, "conflict-*.backup"))
				return len(paths) > 0
			}) {
				t.Error("no server has saved its state")
			}
			mountDisk()
			o.rebootNodes(o.Units[0])
		}
	})
}

// revertServerBesideUnit elects a reverted server during a fault of unit0, until the status has expectedReason.
func revertServerBesideUnit(t *testing.T, expectedReason string, beginFault func(operator) (endFault func())) {
	o := newOperator(t, testcluster.Options{UnitCount: 2})
	o.RunCLI("image", "create", "vm1", "--size", "1MiB")
	o.RunCLI("image", "relocate", "vm1", "--to", "unit0")
	revertServerAfterFirstWrite(t, o, expectedReason, func() {}, beginFault)
}

func TestRevertedServerHealsWithOnlyAThirdPartyUnit(t *testing.T) {
	revertServerOfThirdPartyCluster(t, func(operator) {})
}

func TestServerHealsAfterARevertToBeforeTheFirstOwnUnit(t *testing.T) {
	revertServerOfThirdPartyCluster(t, func(o operator) {
		startUnitReplica(t, o.Cluster, "unit1", "unit1")
		o.RunCLI("unit", "add", "unit1")
	})
}

func revertServerOfThirdPartyCluster(t *testing.T, changeCluster func(operator)) {
	o := newOperator(t, testcluster.Options{UnitCount: 1})
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(unittest.StartStandalone(t)))
	o.RunCLI("unit", "drain", "unit0")
	o.RunCLI("unit", "remove", "unit0")
	o.RunCLI("image", "create", "vm1", "--size", "1MiB")
	revertServerAfterFirstWrite(t, o, "its log lacks committed entries", func() { changeCluster(o) }, func(operator) func() { return func() {} })
}

// revertServerAfterFirstWrite elects a server that lacks changeCluster and the first write of vm1, and requires that the servers heal and keep that write.
func revertServerAfterFirstWrite(t *testing.T, o operator, expectedReason string, changeCluster func(), beginFault func(operator) (endFault func())) {
	data := generateData(1, mebibyte)
	leader, reverted, lagging := o.listServers()
	lagging.Kill()
	require.NoError(t, reverted.TakeSnapshot(t.Context()))
	changeCluster()
	ctx, file := newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "vm1")
	require.NoError(t, errors.Join(saveData(ctx, file, data, 0), file.Close(ctx)))

	leader.Kill()
	endFault := beginFault(o)
	require.NoError(t, errors.Join(reverted.RevertToSnapshot(), reverted.Start(), lagging.Start()))
	testcluster.WaitUntil(t, "the reverted servers know that they lack entries", func() bool {
		_, err := o.TryCLI("status")
		return strings.Contains(fmt.Sprint(err), expectedReason)
	})
	endFault()
	o.startNodes(leader)
	o.RequireHealthy()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestTrustedServerPromotesNoReplicaThatMayBeStale(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	primary, secondary := o.getReplicas()
	leader, follower, survivor := o.listServers()
	survivor.Kill()
	secondary.Kill()
	o.overwriteImage("vm1", data, 2)
	o.eraseNodes(leader, follower)
	primary.Kill()
	o.startNodes(leader, follower, survivor, secondary)
	_, err := o.TryCLI("recover", "--apply")
	requireText(t, fmt.Sprint(err), "only the disk of "+primary.Name+" can show")

	o.startNodes(primary)
	testcluster.WaitUntil(t, "the restore of a server's state is advised", func() bool {
		advice, _ := o.TryCLI("recover")
		return strings.Contains(advice, "fencefs backup --server")
	})
	o.runBlock("Restoring an old server disk", 0, survivor)
	o.restoreBackup()
	requireImageContents(t, o.CLI, "vm1", data)
}
