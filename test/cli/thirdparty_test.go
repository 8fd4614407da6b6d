package cli_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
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
	currentDirectory := target.Settings.DataDirectory
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.importImage("vm1", "san0", generateData(2, mebibyte))
	oldDirectory := copyTargetDisk(t, target)
	o.importImage("vm2", "unit0", data)
	file := attachImage(t, o.Cluster, "alpha", "vm1")
	require.NoError(t, saveData(newTimeoutContext(t), file, data, 0))
	o.RunCLI("image", "relocate", "vm2", "--to", "san0") // This advances the stamp.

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

const stampMagic, recordMagic = "fencefs-stamp-", "fencefs-reuse-"

// corruptBlocks makes blocks that start with magic unreadable: the last maxCount that target has written.
func corruptBlocks(t *testing.T, target *unittest.Process, magic string, maxCount int) {
	target.Stop()
	listFiles := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(target.Settings.DataDirectory, "store", pattern))
		require.NoError(t, err)
		return paths
	}
	logPath := append(listFiles("log"), listFiles("ring")...)[0]
	content, err := os.ReadFile(logPath)
	require.NoError(t, err)
	if !bytes.Contains(content, []byte(magic)) {
		t.Fatalf("no block starts with %q", magic)
	}
	for maxCount > 0 && bytes.Contains(content, []byte(magic)) {
		offset := bytes.LastIndex(content, []byte(magic)) / base.BlockSize * base.BlockSize
		block := content[offset:][:base.BlockSize]
		if content = content[:offset]; magic != stampMagic && bytes.Contains(block, []byte(stampMagic)) { // The record that closes the log is a stamp's copy.
			continue
		}
		for _, path := range append(listFiles("home-*"), logPath) {
			damageLastCopy(t, path, block)
		}
		maxCount--
	}
	target.Start()
}

// damageLastCopy changes the last copy of block in the file at path, if it has one.
func damageLastCopy(t *testing.T, path string, block []byte) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	stored, lastOffset := make([]byte, len(block)), int64(-1)
	for offset := int64(0); err == nil; offset += int64(len(block)) {
		if _, err = file.ReadAt(stored, offset); err == nil && bytes.Equal(stored, block) {
			lastOffset = offset
		}
	}
	require.ErrorIs(t, err, io.EOF)
	if lastOffset >= 0 {
		_, err = file.WriteAt([]byte("damage"), lastOffset+2000)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
}

func (o operator) waitForNewStamp() {
	getCounter := func() uint64 {
		unit, err := o.readState().LookupUnit("san0")
		require.NoError(o.t, err)
		return unit.Stamp.Counter
	}
	previous := getCounter()
	testcluster.WaitUntil(o.t, "the unit has a new stamp", func() bool { return getCounter() > previous })
}

func (o operator) readState() *metadata.State {
	path := filepath.Join(o.t.TempDir(), "backup")
	o.RunCLI("backup", path)
	content, err := os.ReadFile(path)
	require.NoError(o.t, err)
	state, err := metadata.ReadSnapshot(bytes.NewReader(content))
	require.NoError(o.t, err)
	return state
}

func TestThirdPartyUnitSurvivesUnreadableBlocksInItsReuseLog(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	target := unittest.StartStandalone(t)
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.importImage("vm1", "san0", data)
	restartWithDamage := func(magic string, maxCount int) {
		o.waitForNewStamp()
		o.Servers[0].Kill()
		corruptBlocks(t, target, magic, maxCount)
		o.startNodes(o.Servers[0])
	}
	restartWithDamage(stampMagic, 1)
	requireImageContents(t, o.CLI, "vm1", data)

	restartWithDamage(stampMagic, 3) // The kill may have interrupted a pair.
	o.waitForStatusText("unit recheck --trust-disk san0")
	o.RunCLI("unit", "recheck", "--trust-disk", "san0")
	requireImageContents(t, o.CLI, "vm1", data)

	o.waitForNewStamp()
	o.takeBackup()
	o.eraseNodes(o.Servers[0])
	corruptBlocks(t, target, stampMagic, 1)
	o.RunCLI(o.newRestoreCommand()...)
	o.StartAll()

	restartWithDamage(recordMagic, 1)
	requireImageContents(t, o.CLI, "vm1", data)
}

func copyTargetDisk(t *testing.T, target *unittest.Process) (directory string) {
	directory = filepath.Join(t.TempDir(), "copy")
	target.Stop()
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", target.Settings.DataDirectory, directory).Run())
	target.Start()
	return directory
}

func TestRestoreUsesOneCurrentCopyOfAThirdPartyDisk(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	target := unittest.StartStandalone(t)
	newestDirectory := target.Settings.DataDirectory
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.importImage("vm1", "san0", data)
	testcluster.WaitUntil(t, "the zeroing has ended", func() bool { return o.readState().GetPoolSpace().Dirty == 0 })
	earlierDirectory := copyTargetDisk(t, target)
	o.waitForNewStamp()
	o.waitForNewStamp() // The copy may have had the first one before it was counted.
	o.takeBackup()
	laterDirectory := copyTargetDisk(t, target)
	o.importImage("later", "san0", generateData(2, mebibyte))
	for range 3 { // These make the newest reuse log longer than the restored one.
		o.RunCLI("image", "relocate", "later", "--to", "unit0")
		o.RunCLI("image", "relocate", "later", "--to", "san0")
	}
	o.eraseNodes(o.Servers[0])

	restartTarget(target, earlierDirectory)
	requireFailure(t, o.CLI, "older than the metadata", o.newRestoreCommand()...)
	restartTarget(target, laterDirectory)
	o.RunCLI(o.newRestoreCommand()...)
	o.StartAll()
	restartTarget(target, newestDirectory)
	o.waitForStatusText("not the copy that the restore used")
	restartTarget(target, laterDirectory)
	requireImageContents(t, o.CLI, "vm1", data)
}

func TestRestoreRefusesAnOldThirdPartyDiskThatAnotherHistoryHasContinued(t *testing.T) {
	o, target := newOperator(t, testcluster.Options{Environment: withoutArchive, ServerCount: 1, UnitCount: 1}), unittest.StartStandalone(t)
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.importImage("vm1", "san0", generateData(1, mebibyte))
	o.takeBackup()
	oldDirectory, laterPath := copyTargetDisk(t, target), o.getBackupPath()+".later"
	o.importImage("later", "san0", generateData(2, mebibyte))
	o.RunCLI("backup", laterPath)
	o.eraseNodes(o.Servers[0])
	restartTarget(target, oldDirectory)
	o.RunCLI(o.newRestoreCommand()...)
	o.StartAll()
	for _, name := range []string{"first", "second", "third"} { // These make the reuse log longer than that of the later backup.
		o.importImage(name, "san0", generateData(3, mebibyte))
	}
	o.eraseNodes(o.Servers[0])
	require.NoError(t, os.Rename(laterPath, o.getBackupPath()))
	requireFailure(t, o.CLI, "another history has written", o.newRestoreCommand()...)
}

// Each refused restore registers twice, which raises the PRgeneration that the restart has reset.
func TestRefusedRestoreHidesNoRestartOfATarget(t *testing.T) {
	o, data := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), generateData(1, mebibyte)
	target := unittest.StartStandalone(t)
	o.RunCLI("unit", "add", "san0", "--url", getTargetURL(target))
	o.importImage("vm1", "san0", data)
	o.waitForNewStamp()
	o.takeBackup()
	o.Servers[0].Kill()
	o.Units[0].Kill()
	restartTarget(target, target.Settings.DataDirectory)
	_, configPath := o.writeUnreachableServerConfig()
	for range 10 {
		requireFailure(t, o.CLI, "--lost-unit unit0", "server", "restore", o.getBackupPath(), "--config", configPath)
	}

	o.startNodes(o.Units[0], o.Servers[0])
	o.GetLeader()
	o.RequireHealthy()
	requireImageContents(t, o.CLI, "vm1", data)
	log, err := os.ReadFile(o.Servers[0].LogPath)
	require.NoError(t, err)
	requireText(t, string(log), "its target has restarted")
}
