package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
	"github.com/fencefs/fencefs/internal/wait"
)

// Disk is all that a node stores. A Disk belongs to at most one process.
type Disk struct {
	// directory holds the files that the product writes through package os. Such a write takes no virtual time,
	// and the product syncs it before it blocks, so no fault can fall between the two.
	directory string
	// raftLog and store have a volatile cache.
	raftLog *vfs.MemFS
	store   *ring.SimulatedDisk
}

// GetDataDirectory returns the node's data_directory.
func (d Disk) GetDataDirectory() string { return filepath.Join(d.directory, "data") }

// GetRuntimeDirectory returns the node's runtime_directory.
func (d Disk) GetRuntimeDirectory() string { return filepath.Join(d.directory, "runtime") }

// NewEmptyDisk returns a disk for ReplaceDisk.
func (n *Node) NewEmptyDisk() Disk {
	disk := Disk{n.allocateDirectory(), vfs.NewCrashableMem(), ring.NewSimulatedDisk()}
	n.cluster.RequireSuccess(os.MkdirAll(disk.directory, 0o700))
	return disk
}

// SnapshotDisk returns what a power loss would leave now, for ReplaceDisk. The node keeps running.
func (n *Node) SnapshotDisk() (snapshot Disk) {
	n.cluster.LogEvent("snapshot the disk of %v", n)
	n.cluster.runAtQuiescence(func() { snapshot = n.copyDisk(true) })
	return snapshot
}

// ReplaceDisk gives a node that is down another disk. The node keeps its runtime directory.
func (n *Node) ReplaceDisk(replacement Disk) {
	n.cluster.LogEvent("replace the disk of %v", n)
	_, err := vfs.Clone(vfs.Default, vfs.Default, n.disk.GetRuntimeDirectory(), replacement.GetRuntimeDirectory())
	n.cluster.RequireSuccess(err)
	n.disk, n.hasReplacedDisk = replacement, true
}

// SnapshotMachine returns the disk with its cache and the runtime directory, for RevertMachine. The node keeps running.
func (n *Node) SnapshotMachine() (snapshot Disk) {
	n.cluster.LogEvent("snapshot the machine %v", n)
	n.cluster.runAtQuiescence(func() { snapshot = n.copyDisk(false) })
	return snapshot
}

// RevertMachine is ReplaceDisk together with the runtime directory.
func (n *Node) RevertMachine(snapshot Disk) {
	n.cluster.LogEvent("revert the machine %v", n)
	n.disk = snapshot
}

// FillDisk leaves the store of a unit replica no free space until restore is called.
func (n *Node) FillDisk() (restore func()) {
	n.cluster.hasFilledDisk = true
	n.disk.store.SetAvailableBytes(0)
	return n.cluster.logFault(fmt.Sprint("fill the disk of ", n), func() { n.disk.store.SetAvailableBytes(uint64(config.TiB)) })
}

// KeepDiskFull is FillDisk that also takes the space which the store gives up, from its log and its reserve.
// Only then do the few writes of a random run fail.
func (n *Node) KeepDiskFull() (restore func()) {
	restoreSpace := n.FillDisk()
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for wait.Sleep(ctx, pollInterval) {
			n.disk.store.SetAvailableBytes(0)
		}
	}()
	return func() {
		cancel()
		restoreSpace()
	}
}

func (n *Node) copyDisk(isPowerLoss bool) Disk {
	source, copied := n.disk, Disk{directory: n.allocateDirectory()}
	_, err := vfs.Clone(vfs.Default, vfs.Default, source.directory, copied.directory)
	n.cluster.RequireSuccess(err)
	if isPowerLoss {
		copied.raftLog = source.raftLog.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: Choose(n.random, 0, 0, 50, 90), RNG: n.random})
		copied.store = source.store.CutPower(n.random)
		err = os.RemoveAll(copied.GetRuntimeDirectory())
	} else {
		copied.raftLog, copied.store = vfs.NewCrashableMem(), source.store.KillProcess()
		_, err = vfs.Clone(source.raftLog, copied.raftLog, "/", "/", vfs.CloneSync)
	}
	n.cluster.RequireSuccess(err)
	return copied
}
