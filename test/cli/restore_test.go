package cli_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// getReplicas returns the processes of the only unit, once both are in sync.
func (o operator) getReplicas() (primary, secondary *localcluster.Node) {
	o.RequireHealthy()
	if testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).Units[0].Replicas[0].IsPrimary {
		return o.Units[0], o.Units[1]
	}
	return o.Units[1], o.Units[0]
}

// copyDisk copies the data directory of a running node. revert stops the node and puts the copy in its place.
func (o operator) copyDisk(node *localcluster.Node) (revert func()) {
	saved := filepath.Join(o.t.TempDir(), "data")
	require.NoError(o.t, node.Pause())
	testcluster.RunTool(o.t, exec.Command("cp", "-a", "--sparse=always", node.DataDirectory, saved))
	require.NoError(o.t, node.Resume())
	return func() {
		node.Kill()
		require.NoError(o.t, errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(saved, node.DataDirectory)))
	}
}

// copyServingDisk is copyDisk for a unit of a healthy cluster, which leaves service for a moment if the copy takes over 1.2 s.
func (o operator) copyServingDisk(unit *localcluster.Node) (revert func()) {
	revert = o.copyDisk(unit)
	o.RequireHealthy()
	return revert
}

// copyDiskAndOverwrite is copyDisk for a replica of a pair, followed by an overwrite of image that both replicas have saved.
// A copy that takes over 1.2 s ends the pair's epoch. The overwrite completes only after that, so the wait follows it.
func (o operator) copyDiskAndOverwrite(replica *localcluster.Node, image string, data []byte) (revert func()) {
	revert = o.copyDisk(replica)
	o.overwriteImage(image, data, 2)
	o.RequireHealthy()
	return revert
}

func (o operator) newRestoreCommand(flags ...string) []string {
	if o.isBackupBeforeArchive() {
		flags = append(flags, "--discard-later-changes")
	}
	return append([]string{"server", "restore", o.getBackupPath(), "--config", o.Servers[0].ConfigPath}, flags...)
}

func TestRestoreUsesTheSurvivingReplica(t *testing.T) {
	for _, lostRole := range []string{"primary", "secondary"} {
		t.Run(lostRole, func(t *testing.T) {
			o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
			o.importImage("vm1", "unit0", data)
			o.takeBackup()
			o.overwriteImage("vm1", data, 2)
			lost, survivor := o.getReplicas()
			if lostRole == "secondary" {
				lost, survivor = survivor, lost
			}
			o.eraseNodes(o.Servers[0], lost)
			survivor.Kill()
			require.NoError(t, errors.Join(survivor.ClearRuntimeDirectory(), survivor.Start()))
			waitUntilListening(t, survivor)

			requireFailure(t, o.CLI, "--lost-replica "+lost.Name+` to risk the data of images ["vm1"]`, o.newRestoreCommand("--lost-unit", "unit0")...)
			o.RunCLI(o.newRestoreCommand("--lost-unit", "unit0", "--lost-replica", lost.Name)...)
			o.StartAll()
			requireImageContents(t, o.CLI, "vm1", data)
		})
	}
}

func TestRestorePrefersTheNewerOfTwoReplicas(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	o.takeBackup()
	primary, secondary := o.getReplicas()
	revert := o.copyDiskAndOverwrite(primary, "vm1", data)
	o.eraseNodes(o.Servers[0])
	revert()
	require.NoError(t, errors.Join(primary.ClearRuntimeDirectory(), primary.Start()))
	waitUntilListening(t, primary)

	requireText(t, o.RunCLI(o.newRestoreCommand()...), "uses replica "+secondary.Name)
	o.StartAll()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreNamesAnUnfinishedResynchronization(t *testing.T) {
	requireRefusedResynchronization(t, withoutArchive, "has not finished a resynchronization")
}

// The archive may have the promotion, which excludes the former primary.
func TestArchiveRestoreRefusesAnUnfinishedResynchronization(t *testing.T) {
	requireRefusedResynchronization(t, nil, "has not finished a resynchronization|it was out of date at the backup")
}

func requireRefusedResynchronization(t *testing.T, environment []string, expectedPattern string) {
	t.Parallel()
	for _, engine := range []string{admin.LogEngine, admin.RingEngine} {
		t.Run(engine, func(t *testing.T) { testRefusedResynchronization(t, engine, environment, expectedPattern) })
	}
}

func testRefusedResynchronization(t *testing.T, engine string, environment []string, expectedPattern string) {
	configure := func(unit *config.Unit) { unit.ResyncRate, unit.StoreEngine = config.MiB, engine }
	o := newOperator(t, testcluster.Options{Environment: environment, ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, ConfigureUnit: configure})
	o.RequireHealthy()
	data := generateData(1, 96*mebibyte) // Comparing or copying it takes longer than any timeout of the test.
	o.importImage("vm1", "unit0", data)
	o.takeBackup()
	primary, secondary := o.getReplicas()
	primary.Kill()
	testcluster.WaitUntil(t, "the secondary is promoted", func() bool { return strings.Contains(o.RunCLI("unit", "list"), " primary ") })
	if engine == admin.RingEngine { // After a promotion, only the log engine compares all data.
		o.importImage("vm2", "unit0", data)
	}
	o.startNodes(primary)
	testcluster.WaitUntil(t, "the former primary has its new role", func() bool { return strings.Contains(string(primary.ReadLogTail(4096)), "is_secondary=true") })
	o.overwriteImage("vm1", make([]byte, mebibyte), 2)
	o.eraseNodes(o.Servers[0], secondary)
	if _, err := o.TryCLI(o.newRestoreCommand("--lost-replica", secondary.Name)...); err == nil || !regexp.MustCompile(expectedPattern).MatchString(err.Error()) {
		t.Fatalf("the error of the restore is %v, expected %q", err, expectedPattern)
	}
}

func TestRefusedRestoreLeavesTheOldClusterUsable(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.importImage("kept", "unit0", data)
	o.importImage("moved", "unit0", data)
	o.takeBackup()
	o.RunCLI("image", "relocate", "moved", "--to", "unit1")
	o.waitForZeroing()
	server, destination, saved := o.Servers[0], o.Units[1], filepath.Join(t.TempDir(), "data")
	server.Kill()
	destination.Kill()
	require.NoError(t, os.Rename(server.DataDirectory, saved))
	requireFailure(t, o.CLI, `--lost-unit unit1 to risk the data of images ["moved"]`, o.newRestoreCommand()...)

	require.NoError(t, errors.Join(os.Remove(server.DataDirectory), os.Rename(saved, server.DataDirectory)))
	o.StartAll()
	requireImageContents(t, o.CLI, "kept", data)
	requireImageContents(t, o.CLI, "moved", data)
}

func TestUnitThatARestoreGaveUpKeepsItsData(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit1", data)
	o.takeBackup()
	o.eraseNodes(o.Servers[0])
	o.Units[1].Kill()
	requireText(t, o.RunCLI(o.newRestoreCommand("--lost-unit", "unit1")...), `Images ["vm1"] may have lost data`)
	o.StartAll()
	requireImageContents(t, o.CLI, "vm1", make([]byte, len(data)))

	o.restoreBackup()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreEndsEveryOlderOpen(t *testing.T) {
	const laterOffset = 64 * mebibyte
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), generateData(1, 4096)
	ctx, files := newTimeoutContext(t), map[string]*client.File{}
	for _, name := range []string{"attached-before", "attached-after"} {
		o.RunCLI("image", "create", name, "--size", "128MiB")
	}
	files["attached-before"] = attachImage(t, o.Cluster, "alpha", "attached-before")
	require.NoError(t, saveData(ctx, files["attached-before"], data, 0))
	o.takeBackup()
	files["attached-after"] = attachImage(t, o.Cluster, "beta", "attached-after")
	for _, file := range files {
		require.NoError(t, saveData(ctx, file, data, laterOffset))
	}

	o.restoreBackup()
	for name, file := range files {
		_, readErr := file.ReadAt(make([]byte, len(data)), laterOffset)
		if writeErr := saveData(ctx, file, data, 0); readErr == nil || writeErr == nil || ctx.Err() != nil {
			t.Errorf("%s: the read returned %v and the write %v, expected both to fail", name, readErr, writeErr)
		}
	}
}

func TestRemoveReplicaKeepsTheOnlyCurrentCopy(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	primary, secondary := o.getReplicas()
	revert := o.copyDiskAndOverwrite(secondary, "vm1", data)
	require.NoError(t, o.Servers[0].Pause()) // The in-sync set cannot shrink meanwhile.
	primary.Kill()
	revert()
	require.NoError(t, o.Servers[0].Resume())
	requireFailure(t, o.CLI, secondary.Name+` does not answer; start both replicas, or pass --force`, "unit", "remove-replica", primary.Name)

	o.startNodes(secondary)
	testcluster.WaitUntil(t, "the secondary is listed as old", func() bool { return strings.Contains(o.RunCLI("unit", "list"), "old or empty disk") })
	requireFailure(t, o.CLI, "the only current copy", "unit", "remove-replica", "--force", primary.Name)
	requireText(t, o.diagnose(), fmt.Sprintf("start %s on its own disk", primary.Name))
	o.StartAll()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreFollowsARelocationToAThirdPartyUnit(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 2}), generateData(1, 8*mebibyte)
	o.RunCLI("unit", "add", "san0", "--url", startThirdPartyUnit(t))
	o.importImage("vm1", "unit0", data)
	o.importImage("vm2", "unit1", data[:mebibyte])
	o.takeBackup()
	o.RunCLI("image", "relocate", "vm1", "--to", "san0")
	o.overwriteImage("vm1", data, 2)
	revert := o.copyDisk(o.Servers[0])
	o.Servers[0].Kill()
	require.NoError(t, os.Rename(o.Servers[0].DataDirectory, filepath.Join(t.TempDir(), "data")))
	o.Units[1].Kill()
	requireFailure(t, o.CLI, "--lost-unit unit1", o.newRestoreCommand()...)
	revert()
	o.StartAll()
	o.RunCLI("check") // The refused restore has left no key.

	requireText(t, o.restoreBackup(), `"vm1" was relocated`)
	requireImageContents(t, o.CLI, "vm1", data)
}

// rebootNodes restarts nodes without their runtime directories.
func (o operator) rebootNodes(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(o.t, errors.Join(node.ClearRuntimeDirectory(), node.Start()))
		waitUntilListening(o.t, node)
	}
}

func TestRestoreNamesAReplicaWithoutItsDisk(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	primary, secondary := o.getReplicas()
	o.takeBackup()
	secondary.Kill()
	o.overwriteImage("vm1", data, 2)
	mountDisk := o.copyDisk(primary)
	o.eraseNodes(o.Servers[0], primary)
	o.rebootNodes(primary, secondary)
	requireFailure(t, o.CLI, "--lost-replica "+primary.Name+` to risk the data of images ["vm1"]`, o.newRestoreCommand()...)

	mountDisk()
	o.rebootNodes(primary)
	o.restoreBackup()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestSecondRestoreIgnoresTheReplicaThatTheFirstLeftOut(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	abandoned, survivor := o.getReplicas()
	o.takeBackup()
	survivor.Kill()
	for index := range 3 { // Each start raises its flush counter.
		o.importImage(fmt.Sprint("other", index), "unit0", generateData(2, mebibyte))
		o.rebootNodes(abandoned)
	}
	o.importImage("other", "unit0", generateData(2, mebibyte))
	abandoned.Kill()
	o.eraseNodes(o.Servers[0])
	o.rebootNodes(survivor)
	o.RunCLI(o.newRestoreCommand("--lost-replica", abandoned.Name)...)
	o.startNodes(o.Servers[0])
	o.GetLeader()
	o.importImage("vm2", "unit0", data)
	secondBackupPath := filepath.Join(t.TempDir(), "backup")
	o.RunCLI("backup", secondBackupPath)

	o.eraseNodes(o.Servers[0])
	o.rebootNodes(abandoned, survivor)
	requireFailure(t, o.CLI, abandoned.Name+" was left out by an earlier restore", o.newRestoreCommand()...)
	require.NoError(t, os.Rename(secondBackupPath, o.getBackupPath()))
	requireText(t, o.restoreBackup(), "uses replica "+survivor.Name)
	requireImageContents(t, o.CLI, "vm2", data)
}

func TestRestoreFollowsARelocationToAUnitThatWasAddedAgain(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	o.takeBackup()
	o.RunCLI("unit", "drain", "unit0")
	o.RunCLI("unit", "remove", "unit0")
	o.eraseNodes(o.Units[0])
	o.rebootNodes(o.Units[0])
	o.RunCLI("unit", "add", "unit0")
	o.RunCLI("image", "relocate", "vm1", "--to", "unit0")
	o.overwriteImage("vm1", data, 2)

	requireText(t, o.restoreBackup(), "Unit unit0 was added after the backup")
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreOfAServerKeepsBlocksThatAnOpenRecordNames(t *testing.T) {
	t.Parallel()
	const closedRecordCount = 130 // An eighth of the unit's reuse log.
	o, data := operator{testcluster.Start(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1, UnitSize: config.GiB}), t, t.TempDir()}, generateData(1, 64<<10)
	o.takeBackup()
	for index := range closedRecordCount { // This is the quickest command that takes a record.
		testcluster.CallAdmin(o.Cluster, admin.RemoveHost, admin.RemoveHostRequest{Name: fmt.Sprint("former", index), AllowUnknown: true})
	}
	importImages := func(names ...string) {
		for _, name := range names {
			o.importImage(name, "unit0", data)
		}
	}
	deleteImages := func(names ...string) {
		for _, name := range names {
			allocatedBytes := testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).AllocatedBytes
			o.RunCLI("image", "delete", name)
			testcluster.WaitUntil(t, "the image's blocks are zeroed", func() bool {
				status := testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{})
				return status.AllocatedBytes < allocatedBytes && status.UnzeroedBytes == 0
			})
		}
	}
	importImages("first", "second")
	deleteImages("first", "second")
	importImages("kept", "deleted")
	o.runBlock("Restoring an old server disk", 0, o.Servers[0])
	deleteImages("deleted")
	importImages("later")

	o.restoreBackup()
	requireImageContents(t, o.CLI, "kept", data)
	requireImageContents(t, o.CLI, "deleted", make([]byte, len(data)))
}

func TestBackupOfARunningServerIsProtected(t *testing.T) {
	o := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1})
	for range 2 { // The second shows the effect of the first.
		o.runBlock("Restoring an old server disk", 0, o.Servers[0])
	}
	snapshot, err := os.ReadFile(o.getBackupPath())
	require.NoError(t, err)
	state, err := metadata.ReadSnapshot(bytes.NewReader(snapshot))
	require.NoError(t, err)
	if backups := state.ListProtectedBackups(time.Now()); len(backups) != 1 {
		t.Fatalf("the protected backups are %+v, expected one", backups)
	}
}

func startThirdPartyUnit(t *testing.T) (url string) {
	return getTargetURL(unittest.StartStandalone(t))
}

func TestRestoreTellsTwoAdditionsOfAThirdPartyUnitApart(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	url := startThirdPartyUnit(t)
	o.RunCLI("unit", "add", "san0", "--url", url)
	o.importImage("deleted", "san0", generateData(2, mebibyte))
	o.importImage("moved", "san0", data)
	o.takeBackup()
	o.RunCLI("image", "delete", "deleted")
	o.RunCLI("unit", "drain", "san0")
	o.RunCLI("unit", "remove", "san0")
	o.RunCLI("unit", "add", "san0", "--url", url, "--overwrite")
	o.importImage("later", "san0", generateData(3, mebibyte))
	o.RunCLI("image", "relocate", "moved", "--to", "san0")
	o.overwriteImage("moved", data, 4)

	o.eraseNodes(o.Servers[0])
	requireFailure(t, o.CLI, `--lost-unit san0 to risk the data of images ["deleted"]`, o.newRestoreCommand()...)
	o.RunCLI(o.newRestoreCommand("--lost-unit", "san0")...)
	o.StartAll()
	requireImageContents(t, o.CLI, "deleted", make([]byte, mebibyte))
	requireImageContents(t, o.CLI, "moved", data)
}

func TestRestoreLeavesARemovedThirdPartyUnitToItsNextUser(t *testing.T) {
	options := testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}
	first, data := newOperator(t, options), generateData(1, mebibyte)
	second, url := operator{testcluster.Start(t, options), t, t.TempDir()}, startThirdPartyUnit(t)
	first.RunCLI("unit", "add", "san0", "--url", url)
	first.importImage("vm1", "san0", data)
	first.takeBackup()
	first.RunCLI("unit", "drain", "san0")
	first.RunCLI("unit", "remove", "san0")
	requireText(t, first.restoreBackup(), "Unit san0 was removed after the backup")

	second.RunCLI("unit", "add", "san0", "--url", url, "--overwrite")
	second.importImage("vm1", "san0", generateData(2, mebibyte))
	first.eraseNodes(first.Servers[0])
	requireText(t, first.RunCLI(first.newRestoreCommand()...), "erased by another 'unit add'")
	first.StartAll()
	requireImageContents(t, first.CLI, "vm1", data)
	requireImageContents(t, second.CLI, "vm1", generateData(2, mebibyte))
	second.RunCLI("check")
}

func TestRestoreKeepsAHostRemoved(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	o.overwriteImage("vm1", data, 2)
	o.takeBackup()
	testcluster.CallAdmin(o.Cluster, admin.RemoveHost, admin.RemoveHostRequest{Name: "host-vm1"})
	requireText(t, o.restoreBackup(), "Host host-vm1 was removed after the backup")
	_, err := client.Dial(newTimeoutContext(t), client.Config{Servers: o.AdminConfig.NFSAddresses, TLS: o.NewHostTLSConfig("host-vm1")})
	requireText(t, fmt.Sprint(err), "removed")
}

func TestBackupOfAServerHasTheEndOfItsLog(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{UnitCount: 1}), generateData(1, mebibyte)
	o.RunCLI("image", "create", "vm1", "--size", "1MiB")
	leader, first, second := o.listServers()
	first.Kill() // Every commit then needs the disks of both others.
	require.NoError(t, saveData(newTimeoutContext(t), attachImage(t, o.Cluster, "alpha", "vm1"), data, 0))
	leader.Kill()
	o.eraseNodes(first, second)
	o.startNodes(leader)
	testcluster.WaitUntil(t, "the server answers", func() bool { return len(o.Admin.ListServerReports(t.Context())) == 1 })

	o.runBlock("Restoring an old server disk", 0, leader)
	o.eraseNodes(leader)
	o.RunCLI(o.newRestoreCommand()...)
	o.StartAll()
	o.RequireHealthy()
	o.RunCLI("check")
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreReadsACorruptRecordFromTheMirror(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	primary, _ := o.getReplicas()
	logStart := base.DeviceOffset(testcluster.CallAdmin(o.Cluster, admin.GetStatus, admin.Empty{}).CapacityBytes)
	o.takeBackup()
	o.Servers[0].Kill()
	require.NoError(t, control.FaultClient{MetricsURL: primary.MetricsURL}.Corrupt(t.Context(), base.NewRange(logStart, 2*base.BlockSize)))
	o.restoreBackup()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreFindsAThirdPartyUnitByItsURL(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	o.takeBackup()
	url := startThirdPartyUnit(t)
	o.RunCLI("unit", "add", "san0", "--url", url)
	o.RunCLI("image", "relocate", "vm1", "--to", "san0")
	o.overwriteImage("vm1", data, 2)

	o.eraseNodes(o.Servers[0])
	requireFailure(t, o.CLI, "--unit-url", o.newRestoreCommand()...)
	o.RunCLI(o.newRestoreCommand("--unit-url", "san0="+url)...)
	o.StartAll()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreNamesTheSuccessorOfARemovedReplica(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	o.importImage("vm1", "unit0", data)
	o.takeBackup()
	removed, configPath := o.Units[0], o.Servers[0].ConfigPath
	testcluster.RunTool(t, exec.Command("cp", configPath, configPath+".old"))
	startUnitReplica(t, o.Cluster, "unit0", "successor")
	o.RunCLI("unit", "add-replica", "successor")
	o.RequireHealthy()
	o.RunCLI("unit", "remove-replica", removed.Name)
	o.overwriteImage("vm1", data, 2)

	o.eraseNodes(o.Servers[0])
	o.rebootNodes(removed)
	requireFailure(t, o.CLI, "replica successor may have replaced "+removed.Name, "server", "restore", o.getBackupPath(), "--config", configPath+".old")
	o.RunCLI(o.newRestoreCommand()...)
	o.startNodes(o.Servers[0])
	o.GetLeader()
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestHostRemovalOutlastsTheUnitThatRecordedIt(t *testing.T) {
	o := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 2})
	o.RunCLI("unit", "drain", "unit1")
	o.RunCLI("unit", "remove", "unit1")
	o.eraseNodes(o.Units[1])
	o.importImage("vm1", "unit0", generateData(1, mebibyte))
	o.takeBackup()
	o.RunCLI("host", "remove", "host0", "--allow-unknown")
	o.rebootNodes(o.Units[1])
	o.RunCLI("unit", "add", "unit1")
	o.RunCLI("unit", "drain", "unit0")
	o.RunCLI("unit", "remove", "unit0")
	o.eraseNodes(o.Servers[0], o.Units[0])
	requireText(t, o.RunCLI(o.newRestoreCommand()...), "Host host0 was removed after the backup")
}

func TestHostRemovalOutlastsTheLastUnitAndAReadmission(t *testing.T) {
	o := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 2})
	o.RunCLI("unit", "drain", "unit1")
	o.RunCLI("unit", "remove", "unit1")
	o.RunCLI("host", "add", "stock0", "--address", "127.0.0.7")
	o.takeBackup()
	o.RunCLI("host", "remove", "stock0")
	o.RunCLI("host", "add", "stock0", "--address", "127.0.0.8")
	o.RunCLI("unit", "drain", "unit0")
	o.RunCLI("unit", "remove", "unit0")
	o.eraseNodes(o.Units...)
	o.rebootNodes(o.Units[1])
	o.RunCLI("unit", "add", "unit1")
	o.RequireHealthy()
	testcluster.WaitUntil(t, "the new unit has the record", func() bool { return len(o.readState().ListUnits()[0].UnrecordedRemovals) == 0 })
	o.eraseNodes(o.Servers[0])
	requireText(t, o.RunCLI(o.newRestoreCommand("--lost-unit", "unit0")...), "Host stock0 was removed after the backup")
}

func TestUnitRemovalDoesNotWaitForADeadUnit(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 3})
	for index := range 15 {
		o.RunCLI("host", "remove", fmt.Sprint("host", index), "--allow-unknown")
	}
	o.RunCLI("unit", "drain", "unit1")
	o.Units[2].Kill()
	o.RunCLI("unit", "remove", "unit1")
}

func TestBackupWithoutALeaderIsProtectedByTheNext(t *testing.T) {
	o := newOperator(t, testcluster.Options{Environment: withoutArchive, UnitCount: 1})
	leader, first, second := o.listServers()
	for _, server := range o.Servers {
		server.Stop()
	}
	o.startNodes(first)
	testcluster.WaitUntil(t, "the server answers", func() bool { return len(o.Admin.ListServerReports(t.Context())) == 1 })
	o.runBlock("Restoring an old server disk", 0, first)
	first.Stop()
	o.startNodes(leader, second)
	o.GetLeader()
	o.startNodes(first)
	testcluster.WaitUntil(t, "the server has reported its backup", func() bool {
		_, err := os.Stat(filepath.Join(first.DataDirectory, "unrecorded-backup"))
		return err != nil
	})
	reportTime := time.Now()
	if backups := o.readState().ListProtectedBackups(time.Now()); !backups[0].Time.Time().Before(reportTime) {
		t.Fatalf("the protected backups are %+v, expected one from before %v", backups, reportTime)
	}
}
