package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Remove deletes the closed store of options. An interrupted call leaves any part of it, and must be repeated before an Open.
func Remove(options Options) error {
	if options.SimulatedDisk != nil {
		return options.SimulatedDisk.RemoveFiles()
	}
	return errors.Join(RemoveSpare(options.Directory), os.RemoveAll(options.Directory))
}

// MeasureAvailableBytes returns the free space of the file system of options.Directory, or 0 after an error.
func MeasureAvailableBytes(options Options) uint64 {
	if options.SimulatedDisk != nil {
		return options.SimulatedDisk.GetAvailableBytes()
	}
	var status unix.Statfs_t
	_ = unix.Statfs(options.Directory, &status) // An error counts as a full file system.
	return status.Bavail * uint64(status.Bsize)
}
