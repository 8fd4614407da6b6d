package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// This file has the restrictions on the layouts of a stock client (safety rule 14).
// ErrBadLayout makes the client send the request through the server.

// privilegeBits are the set-user-ID and set-group-ID bits of a mode.
const privilegeBits = 0o6000

func (s *State) checkStockGrant(c GetLayout) error {
	client, _ := s.clients.Get(c.Client)
	if !client.Stock {
		return nil
	}
	file, err := s.getRegularFile(c.File)
	layout, _ := s.FindLayout(c.Client, c.File)
	isOtherLayout := c.ExpectedLayout != nil && *c.ExpectedLayout != layout.StateID.Number
	switch host, _ := s.hosts.Get(client.Host); {
	case err != nil:
		return err
	case file.IsLayered():
		return fmt.Errorf("%w: file %d has snapshots or is a clone", ErrLayoutUnavailable, c.File)
	case client.Key == 0:
		return fmt.Errorf("%w: this incarnation has been fenced", ErrLayoutUnavailable)
	case host.InitiatorName == "":
		return fmt.Errorf("%w: host %q has no initiator name", ErrLayoutUnavailable, host.Name)
	case s.isInitiatorTaken(client):
		return fmt.Errorf("%w: another client uses the initiator of host %q", ErrLayoutUnavailable, host.Name)
	case isOtherLayout && *c.ExpectedLayout != 0:
		return fmt.Errorf("%w: layout %d has ended", ErrBadStateID, *c.ExpectedLayout)
	case isOtherLayout:
		return fmt.Errorf("%w: another inode of the client may hold layout %d", ErrBadLayout, layout.StateID.Number)
	case c.Mode == base.IOModeReadWrite && s.hasMediatedOpen(client.ID, c.File):
		return fmt.Errorf("%w: the client writes the file through its page cache", ErrBadLayout)
	case c.Mode == base.IOModeRead && !s.isCommitted(c.File, c.Required):
		return fmt.Errorf("%w: a stock client gets no layout of a hole", ErrBadLayout)
	case c.Mode == base.IOModeReadWrite && !file.getWholeBlocks().Covers(c.Required):
		return fmt.Errorf("%w: offset %d is beyond the last whole block", ErrBadLayout, c.Required.End-1)
	case c.PageSize == 0:
		return nil
	case c.Mode == base.IOModeReadWrite && file.Mode&privilegeBits != 0:
		return fmt.Errorf("%w: a direct write would not clear the privilege bits of mode %#o", ErrBadLayout, file.Mode)
	default:
		return s.checkDirectPages(c, file)
	}
}

// checkDirectPages refuses c, without a recall, if that is certain before it allocates.
func (s *State) checkDirectPages(c GetLayout, file File) error {
	if !s.getDirectBounds(c, file).Covers(c.Required) {
		return fmt.Errorf("%w: the %d-byte page at offset %d is not wholly below the client's cached size, or not wholly locked", ErrBadLayout, c.PageSize, c.Required.Start)
	}
	for extent := range s.committed.scan(c.File, c.Required) {
		if required := extent.Clip(c.Required); !s.getUnprobedRange(extent.Unit).Covers(required.StorageRange()) {
			return fmt.Errorf("%w: offset %d is stored in a probe zone of unit %d", ErrBadLayout, required.Range.Start, extent.Unit)
		}
	}
	return nil
}

// getDirectBounds returns the whole pages around c.Required that the layout may cover.
//
// Linux writes back whole pages under a layout, but only the changed bytes through the
// server. Taking a lock drops its cache, and another client's write recalls its layout.
// So a page can be stale only if the layout is granted after the lock, and then only in
// bytes that the lock leaves to others.
func (s *State) getDirectBounds(c GetLayout, file File) base.FileRange {
	bounds := base.FileRange{End: base.FileOffset(s.getMinCachedSize(c.Client, file))}
	if c.Mode == base.IOModeReadWrite {
		bounds = bounds.Intersect(s.findLockedBounds(c.Client, c.File, c.Required)).Intersect(s.findUnpaddedBounds(c))
	}
	return alignInward(bounds, c.PageSize)
}

// findLockedBounds returns the exclusive lock of client that covers r. It returns
// the whole file if client has no exclusive lock on it, and an empty range otherwise.
func (s *State) findLockedBounds(client base.ClientID, file base.FileID, r base.FileRange) base.FileRange {
	bounds := base.WholeFile()
	for _, state := range s.locks.Scan(file) {
		if state.Client != client || len(state.Exclusive) == 0 {
			continue
		}
		if first, _ := state.Exclusive.findOverlap(r); state.Exclusive.Covers(r) {
			return state.Exclusive[first]
		}
		bounds = base.FileRange{}
	}
	return bounds
}

// mediateBufferedWrites ends the direct writes of a client that writes a file through its page cache. Under a layout, Linux
// writes a whole page even if only a part of it is valid. Before cluster version 7, the client must also lock the file.
func (s *State) mediateBufferedWrites(client base.ClientID, file base.FileID) error {
	if !s.mediatesAllBufferedWrites() && !slices.ContainsFunc(s.locks.Values(file), func(lock lockState) bool { return lock.Client == client }) {
		return nil
	}
	hasChanged := false
	for _, open := range s.opens.Values(file) {
		if open.Client == client && open.IsBuffered && !open.IsMediated {
			open.IsMediated, hasChanged = true, true
			s.opens.Set(file, open.StateID.Number, open)
		}
	}
	return s.checkNoWriteLayouts(file, func(layout Layout) bool { return hasChanged && layout.Client == client })
}

func (s *State) mediatesAllBufferedWrites() bool {
	return s.GetClusterVersion() >= base.ClusterVersion7
}

// hasMediatedOpen includes the buffered opens that precede cluster version 7.
func (s *State) hasMediatedOpen(client base.ClientID, file base.FileID) bool {
	return slices.ContainsFunc(s.opens.Values(file), func(open Open) bool {
		return open.Client == client && (open.IsMediated || open.IsBuffered && s.mediatesAllBufferedWrites())
	})
}

// trimToPages returns the longest prefix of extents that consists of whole pages outside
// the probe zones. Linux transfers each page from the extent in which that page starts.
func (s *State) trimToPages(c GetLayout, extents []base.Extent) (trimmed []base.Extent, err error) {
	var covered base.FileRange
	for _, extent := range extents {
		unprobed := s.getUnprobedRange(extent.Unit).Intersect(extent.StorageRange())
		pages := alignInward(base.NewRange(extent.Range.Start, unprobed.Length()), c.PageSize)
		if pages.IsEmpty() || pages.Start != extent.Range.Start || unprobed.Start != extent.Storage {
			break
		}
		trimmed = append(trimmed, extent.Clip(pages))
		covered = trimmed[0].Range.Join(pages)
		if pages != extent.Range {
			break
		}
	}
	endsAtLimit := len(trimmed) == c.getExtentLimit() && c.Required.Length() > c.PageSize
	if !covered.Covers(c.Required) && !endsAtLimit {
		return nil, fmt.Errorf("%w: a %d-byte page from offset %d spans two extents or lies in a probe zone", ErrBadLayout, c.PageSize, c.Required.Start)
	}
	return trimmed, nil
}

// checkAttributeChange returns a *ConflictError for the write layouts of stock clients that would contradict
// attributes: a direct write would keep a new privilege bit, and the end of the layout would replace the modification time.
func (s *State) checkAttributeChange(file File, attributes Attributes) error {
	addsPrivilege := attributes.Mode != nil && *attributes.Mode&^file.Mode&privilegeBits != 0
	if !addsPrivilege && attributes.ModifyTime == nil || s.GetClusterVersion() < base.ClusterVersion2 {
		return nil
	}
	return s.checkNoWriteLayouts(file.ID, func(layout Layout) bool { return layout.Stock })
}
