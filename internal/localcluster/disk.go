package localcluster

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func (n *Node) getHiddenDirectory() string { return n.DataDirectory + ".hidden" }

// HideDisk leaves the node an empty data directory, as if its disk were not mounted. The node must not be running.
func (n *Node) HideDisk() error { return os.Rename(n.DataDirectory, n.getHiddenDirectory()) }

// SwapDisks exchanges the data directory with the one that HideDisk has hidden. The node must not be running.
func (n *Node) SwapDisks() error {
	return errors.Join(os.MkdirAll(n.DataDirectory, 0o700), unix.Renameat2(unix.AT_FDCWD, n.DataDirectory, unix.AT_FDCWD, n.getHiddenDirectory(), unix.RENAME_EXCHANGE))
}

// RevealDisk undoes HideDisk, and deletes what the node has stored since. The node must not be running.
func (n *Node) RevealDisk() error {
	err := n.SwapDisks()
	if err != nil {
		return err
	}
	return os.RemoveAll(n.getHiddenDirectory())
}
