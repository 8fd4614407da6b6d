package client_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// targetFixture is a cluster of third-party units, and a striped image with data in its first two extents.
type targetFixture struct {
	t       *testing.T
	cluster *testcluster.Cluster
	targets []*unittest.Process
	host    *testHost
	file    testFile
}

func newTargetFixture(t *testing.T, targetCount int, config client.Config) *targetFixture {
	t.Parallel()
	f := &targetFixture{t: t, cluster: testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: -1, ConfigureServer: preventFences})}
	for index := range targetCount {
		target := unittest.StartStandalone(t)
		f.cluster.RunCLI("unit", "add", fmt.Sprint("san", index), "--url", "iscsi://"+target.Settings.ISCSIAddress+"/"+unittest.TargetName+"/0")
		f.targets = append(f.targets, target)
	}
	f.cluster.RunCLI("image", "create", "vm", "--size=64MiB", "--extent-size=1MiB", "--striped")
	f.host = startHost(t, f.cluster, config)
	f.file = f.host.openFile("vm")
	f.file.save(0, newRandomBytes(2, 2*mebibyte))
	return f
}

// copyDisks pauses the server, so that no stamp follows the copies.
func (f *targetFixture) copyDisks() (directories []string) {
	require.NoError(f.t, f.cluster.Servers[0].Pause())
	for _, target := range f.targets {
		directory := filepath.Join(f.t.TempDir(), "copy")
		testcluster.RunTool(f.t, exec.Command("cp", "-a", target.Settings.DataDirectory, directory))
		directories = append(directories, directory)
	}
	return directories
}

// restartTargets returns the directories that the targets had before.
func (f *targetFixture) restartTargets(directories []string) (previous []string) {
	for index, target := range f.targets {
		target.Stop()
		previous, target.Settings.DataDirectory = append(previous, target.Settings.DataDirectory), directories[index]
		target.Start()
	}
	require.NoError(f.t, f.cluster.Servers[0].Resume())
	return previous
}

// requireRefusal expects that every old disk is refused, and that the current ones then return without an operator.
func (f *targetFixture) requireRefusal(oldDirectories []string, expected []byte) {
	currentDirectories := f.restartTargets(oldDirectories)
	testcluster.WaitUntil(f.t, "every old disk is refused", func() bool {
		warnings := testcluster.CallAdmin(f.cluster, admin.GetStatus, admin.Empty{}).Warnings
		for index := range f.targets {
			if !slices.ContainsFunc(warnings, func(warning string) bool {
				return strings.Contains(warning, fmt.Sprint("san", index)) && (strings.Contains(warning, "lacks saved writes") || strings.Contains(warning, "older than the metadata"))
			}) {
				return false
			}
		}
		return true
	})
	f.restartTargets(currentDirectories)
	f.file.requireData(0, expected)
}

func TestOldTargetIsRefusedAfterAWriteThatChangesOneSector(t *testing.T) {
	f, data := newTargetFixture(t, 1, client.Config{}), newRandomBytes(2, blockSize)
	oldDirectories := f.copyDisks()
	data[3*512]++
	f.file.save(0, data)
	f.requireRefusal(oldDirectories, data)
}

func TestOldTargetIsRefusedAfterManyWritesToAnotherUnit(t *testing.T) {
	f, data := newTargetFixture(t, 2, client.Config{}), newRandomBytes(3, blockSize)
	oldDirectories := f.copyDisks()
	f.file.write(0, data)
	for index := range int64(100) {
		if f.file.write(mebibyte+index*2*blockSize, data); index >= 20 {
			f.file.sync()
		}
	}
	f.requireRefusal(oldDirectories, data)
}

func TestOldTargetIsRefusedAfterARejectedWrite(t *testing.T) {
	f, data := newTargetFixture(t, 1, client.Config{}), newRandomBytes(3, blockSize)
	oldDirectories := f.copyDisks()
	f.file.save(0, data)
	require.NoError(t, f.targets[0].Faults.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
	require.NoError(t, f.cluster.Servers[0].Resume()) // The target rejects its stamps too.
	f.file.write(mebibyte, data)
	require.ErrorIs(t, f.file.Sync(newContext(t)), client.ErrWriteRejected)
	f.requireRefusal(oldDirectories, data)
}

func TestOldTargetIsRefusedAfterAWriteThroughTheServer(t *testing.T) {
	f, data := newTargetFixture(t, 1, client.Config{DisableDirectIO: true}), newRandomBytes(3, blockSize)
	oldDirectories := f.copyDisks()
	require.NoError(t, f.cluster.Servers[0].Resume())
	f.file.save(0, data)
	f.requireRefusal(oldDirectories, data)
}

// The next holder's overwrite must not destroy the evidence of a layout that no stamp covers.
func TestTargetReturnsWithoutAnOperatorWhileHostsOverwriteEachOther(t *testing.T) {
	f := newTargetFixture(t, 1, client.Config{})
	name := f.host.createFile(sharedOptions)
	files := []testFile{f.host.openFile(name), startHost(t, f.cluster, client.Config{}).openFile(name)}
	for round := range 12 {
		data := newRandomBytes(byte(round), blockSize)
		files[round%2].save(0, data)
		f.restartTargets([]string{f.targets[0].Settings.DataDirectory})
		files[round%2].requireData(0, data)
	}
}

func TestOldTargetIsRefusedAfterManyWritesThatChangeNothing(t *testing.T) {
	f, unchanged, data := newTargetFixture(t, 1, client.Config{}), newRandomBytes(2, 2*mebibyte), newRandomBytes(3, blockSize)
	oldDirectories := f.copyDisks()
	f.file.save(0, data)
	for offset := 2 * blockSize; offset < 200*blockSize; offset += 2 * blockSize {
		f.file.save(int64(offset), unchanged[offset:][:blockSize])
	}
	f.requireRefusal(oldDirectories, data)
}

// A full target accepts a zeroing, but no stamp.
func TestOldTargetNeedsTrustAfterAWriteThatNoStampCovers(t *testing.T) {
	for name, config := range map[string]client.Config{"direct": {}, "through the server": {DisableDirectIO: true}} {
		t.Run(name, func(t *testing.T) {
			f := newTargetFixture(t, 1, config)
			waitForPoolZeroing(t, f.cluster)
			require.NoError(t, f.targets[0].Faults.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
			oldDirectories := f.copyDisks()
			require.NoError(t, f.cluster.Servers[0].Resume())
			require.NoError(t, f.file.start(client.Request{Operation: client.OperationWriteZeroes, Length: blockSize})())
			f.file.sync()
			currentDirectories := f.restartTargets(oldDirectories)
			f.cluster.WaitForWarning("(a server)")
			f.restartTargets(currentDirectories)
			testcluster.WaitUntil(t, "the operator has trusted the disk", func() bool {
				_, err := admin.RecheckUnit.Call(t.Context(), f.cluster.Admin, admin.RecheckUnitRequest{Name: "san0", TrustsDisk: true})
				return err == nil
			})
			f.file.requireData(0, make([]byte, blockSize))
		})
	}
}

func TestOldTargetIsRefusedAfterARestore(t *testing.T) {
	f, data := newTargetFixture(t, 1, client.Config{}), newRandomBytes(3, blockSize)
	waitForPoolZeroing(t, f.cluster)
	server, target := f.cluster.Servers[0], f.targets[0]
	oldDirectories, currentDirectory := f.copyDisks(), target.Settings.DataDirectory
	f.file.save(0, data)
	server.Kill()
	require.NoError(t, server.Wipe())
	target.Stop()
	target.Settings.DataDirectory = oldDirectories[0]
	target.Start()
	f.cluster.RunCLI("server", "restore", "--config", server.ConfigPath, "--unit-url", "san0=iscsi://"+target.Settings.ISCSIAddress+"/"+unittest.TargetName+"/0")
	f.cluster.StartNode(server)
	f.cluster.WaitForWarning("lacks saved writes of hosts")
	f.restartTargets([]string{currentDirectory})
	f.host.openFile("vm").requireData(0, data)
}
