package metadata

import (
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// Under a layout, Linux ends a read at the file size that it has cached, and pads a write
// that reaches that size to a whole page. Neither a lock nor a layout refreshes the size.
// GETATTR does, but a page that was padded before it can be written back after it. So once
// another has grown a file, a stock client gets no layout from the previous size onward until
// it closes the file. Linux writes back its pages before that (safety rule 14).

// trackCachedSizes updates Open.OutdatedSize before next replaces the stored file. Only requester learns the new size.
func (s *State) trackCachedSizes(next File, requester base.ClientID) {
	previous, _ := s.files.Get(next.ID)
	if previous.Size == next.Size || s.GetClusterVersion() < base.ClusterVersion3 {
		return
	}
	isRequesterCurrent := !s.hasMultipleSuperblocks(requester, next.ID)
	for _, open := range s.opens.Values(next.ID) {
		client, _ := s.clients.Get(open.Client)
		switch {
		case open.OutdatedSize != nil && next.Size < *open.OutdatedSize:
			open.OutdatedSize = new(next.Size)
		case open.OutdatedSize == nil && next.Size > previous.Size && client.Stock && (client.ID != requester || !isRequesterCurrent):
			open.OutdatedSize = new(previous.Size)
		default:
			continue
		}
		s.opens.Set(next.ID, open.StateID.Number, open)
	}
}

// clearOutdatedSize follows a SETATTR in which client has chosen the size of file.
func (s *State) clearOutdatedSize(client base.ClientID, file base.FileID) {
	mayDiscardReply := s.GetClusterVersion() >= base.ClusterVersion4 && s.hasLinuxOpen(client, file) // If the caller is killed.
	if mayDiscardReply || s.hasMultipleSuperblocks(client, file) {
		return
	}
	for _, open := range s.opens.Values(file) {
		if open.Client == client && open.OutdatedSize != nil {
			open.OutdatedSize = nil
			s.opens.Set(file, open.StateID.Number, open)
		}
	}
}

// getMinCachedSize returns the lowest size of file that a stock client may rely on.
func (s *State) getMinCachedSize(client base.ClientID, file File) uint64 {
	size := file.Size
	for _, open := range s.opens.Scan(file.ID) {
		if open.Client == client && open.OutdatedSize != nil {
			size = min(size, *open.OutdatedSize)
		}
	}
	return size
}

// A Linux open-owner starts with linuxOwnerPrefix and the 32-bit device number of its superblock.
const (
	linuxOwnerPrefix   = "open id:"
	superblockIDLength = len(linuxOwnerPrefix) + 4
)

// IsLinuxOwner reports whether an open-owner has the form that Linux gives it.
func IsLinuxOwner(owner string) bool {
	return len(owner) >= superblockIDLength && strings.HasPrefix(owner, linuxOwnerPrefix)
}

func (s *State) hasLinuxOpen(client base.ClientID, file base.FileID) bool {
	return slices.ContainsFunc(s.opens.Values(file), func(open Open) bool { return open.Client == client && IsLinuxOwner(open.Owner) })
}

// hasMultipleSuperblocks reports whether client has file open through mounts that cache its size separately.
func (s *State) hasMultipleSuperblocks(client base.ClientID, file base.FileID) bool {
	var superblockID string
	for _, open := range s.opens.Scan(file) {
		if open.Client != client || !IsLinuxOwner(open.Owner) {
			continue
		}
		if !strings.HasPrefix(open.Owner, superblockID) {
			return true
		}
		superblockID = open.Owner[:superblockIDLength]
	}
	return false
}
