package localcluster

import (
	"context"
	"errors"
	"os"
	"os/exec"
)

const snapshotSuffix = ".snapshot"

// TakeSnapshot copies the data and runtime directories of a running node at one instant,
// as a snapshot of its virtual machine with its memory would.
func (n *Node) TakeSnapshot(ctx context.Context) error {
	err := n.Pause()
	for _, directory := range []string{n.DataDirectory, n.RuntimeDirectory} {
		err = errors.Join(err, exec.CommandContext(ctx, "cp", "--archive", "--sparse=always", directory, directory+snapshotSuffix).Run())
	}
	return errors.Join(err, n.Resume())
}

// RevertToSnapshot kills the node, and replaces its directories with the copies of TakeSnapshot.
func (n *Node) RevertToSnapshot() (err error) {
	n.Kill()
	for _, directory := range []string{n.DataDirectory, n.RuntimeDirectory} {
		err = errors.Join(err, os.RemoveAll(directory), os.Rename(directory+snapshotSuffix, directory))
	}
	return err
}
