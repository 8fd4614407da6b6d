package server

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// minAvailableBytes is the free space under the Raft log below which a server warns.
const minAvailableBytes = 256 << 20

func listDiskSpaceWarnings(directory string, minBytes uint64) []string {
	var statistics unix.Statfs_t
	err := unix.Statfs(directory, &statistics)
	availableBytes := statistics.Bavail * uint64(statistics.Bsize)
	if err != nil || availableBytes >= minBytes {
		return nil
	}
	return []string{fmt.Sprintf("the disk of %s has only %d MiB free, and the server stops when it is full; free space there", directory, availableBytes>>20)}
}
