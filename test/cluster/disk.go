package cluster

import (
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fencefs/fencefs/internal/unit/store/ring"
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

// ReplaceDisk gives a node that is down another disk, and returns the previous one.
func (n *Node) ReplaceDisk(replacement Disk) (previous Disk) {
	n.cluster.LogEvent("replace the disk of %v", n)
	previous, n.disk, n.hasReplacedDisk = n.disk, replacement, true
	return previous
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
