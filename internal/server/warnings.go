package server

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/nfs/tunnel"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/server/adminapi"
	"github.com/fencefs/fencefs/internal/wait"
)

// minFreeBytes covers the next files of the Raft log. The current one is preallocated, so a full disk fails no write until that ends.
const minFreeBytes = 64 << 20

// publishWarnings gives the leader the state of this server's disk, and the damaged paths that it knows, until ctx ends.
func (s *server) publishWarnings(ctx context.Context, relay *tunnel.Relay) error {
	for wait.Sleep(ctx, time.Second) {
		s.raft.SetWarnings(slices.Concat(listDiskWarnings(s.node.DataDirectory), relay.ListWarnings(), pathmtu.ListWarnings()))
	}
	return nil
}

// listDiskWarnings ignores a file system that reports no size.
func listDiskWarnings(dataDirectory string) []string {
	var status unix.Statfs_t
	if unix.Statfs(dataDirectory, &status) == nil && status.Blocks > 0 && status.Bavail*uint64(status.Bsize) < minFreeBytes {
		return []string{adminapi.FullDiskWarning}
	}
	return nil
}
