package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Layout is the set of byte ranges of one file that the holder of one key may
// access directly. It names no extents, so that returning or revoking it costs
// the same for any file size.
type Layout struct {
	File       base.FileID
	Key        base.Key
	Client     base.ClientID
	Host       string
	Stock      bool
	StateID    StateID
	Attachment base.AttachmentID // The attachment that Write was granted to, if the file is an image.
	// Read and Write are block-aligned. Write overlaps no range of another layout.
	Read, Write RangeSet
	// Revoked means that Key is being fenced. The ranges stay blocked until
	// every unit of the file has confirmed the fence.
	Revoked bool
	// WritableExtentCount bounds the extents under the Write ranges of a stock client, which its units admit.
	WritableExtentCount int64 `since:"2"`
}

func (l Layout) countRanges() int { return len(l.Read) + len(l.Write) }

// CanSplitLayout reports whether a return may divide a range of layout. If not,
// such a return releases nothing (RFC 8881 §12.5.5.1), so a recall has to ask for the whole file.
func (s *State) CanSplitLayout(layout Layout) bool {
	const maxAddition = 2 // One range in each mode.
	isFull := layout.countRanges()+maxAddition > MaxRangesPerStateID && s.enforcesLimits()
	return !isFull && s.checkHostLimit(layout.Host, ResourceRanges, maxAddition) == nil
}

// Overlaps reports whether l holds some of r in mode.
func (l Layout) Overlaps(r base.FileRange, mode base.IOMode) bool {
	return mode != base.IOModeReadWrite && l.Read.Overlaps(r) || mode != base.IOModeRead && l.Write.Overlaps(r)
}

// FindLayout returns the layout that client holds on a file under its live key.
func (s *State) FindLayout(client base.ClientID, id base.FileID) (Layout, bool) {
	holder, _ := s.clients.Get(client)
	return s.layouts.Get(id, holder.Key)
}

// ListFileLayouts returns the layouts of a file, revoked ones included.
func (s *State) ListFileLayouts(id base.FileID) []Layout { return s.layouts.Values(id) }

// ListKeyLayouts returns the layouts granted under key.
func (s *State) ListKeyLayouts(key base.Key) (layouts []Layout) {
	for id := range s.layoutsByKey.Scan(key) {
		layout, _ := s.layouts.Get(id, key)
		layouts = append(layouts, layout)
	}
	return layouts
}

// ListWritableExtents returns the committed extents under the Write ranges of
// layout inside r. For a stock client, these are the blocks that its units admit.
func (s *State) ListWritableExtents(layout Layout, r base.FileRange) (extents []base.Extent) {
	for _, held := range layout.Write.Intersect(r) {
		for extent := range s.committed.scan(layout.File, held) {
			extents = append(extents, extent.Clip(held))
		}
	}
	return extents
}

// getHeldLayout returns the layout of client on a file. A non-zero stateID must name it.
func (s *State) getHeldLayout(client Client, id base.FileID, stateID StateID) (Layout, error) {
	if client.Key == 0 {
		return Layout{}, ErrFenced
	}
	layout, found := s.layouts.Get(id, client.Key)
	if !found || stateID.Number != 0 && stateID.Number != layout.StateID.Number {
		return Layout{}, fmt.Errorf("%w: client %d holds no such layout on file %d", ErrBadStateID, client.ID, id)
	}
	return layout, nil
}

// CommitLayout is LAYOUTCOMMIT (RFC 8154 §2.4.2). It commits, whole, every
// provisional extent that overlaps Ranges; the unwritten remainder was zeroed
// before it was allocated. It is idempotent.
type CommitLayout struct {
	Client  base.ClientID
	File    base.FileID
	StateID StateID // The layout stateid, which ties the commit to its grant; zero matches any.
	Ranges  []base.FileRange
	// MinSize is last_write_offset + 1, or 0. It never shrinks the file.
	MinSize uint64
}

// WriteResult is the file after a write was recorded.
type WriteResult struct {
	Size        uint64
	SizeChanged bool
}

func (c CommitLayout) apply(s *State) (WriteResult, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return WriteResult{}, err
	}
	if client.Stock {
		// It writes only committed extents below the committed size (safety rule 14).
		return FinishWrite{File: c.File}.apply(s)
	}
	layout, err := s.getHeldLayout(client, c.File, c.StateID)
	if err != nil {
		return WriteResult{}, err
	}
	for _, r := range c.Ranges {
		s.commitExtents(c.File, r)
		if !layout.Write.Covers(r) || !s.isCommitted(c.File, r) {
			return WriteResult{}, fmt.Errorf("%w: bytes %d to %d were not granted for writing", ErrBadLayout, r.Start, r.End)
		}
	}
	result, err := FinishWrite{File: c.File, MinSize: c.MinSize}.apply(s)
	if result.SizeChanged && !layout.Write.Covers(base.NewRange(base.FileOffset(c.MinSize-1), 1)) {
		return result, fmt.Errorf("%w: last write offset %d was not granted for writing", ErrBadLayout, c.MinSize-1)
	}
	return result, err
}

// ReturnLayout is LAYOUTRETURN of one file (RFC 8881 §18.44). Uncommitted extents
// in the range are freed. Returning what is not held succeeds. The caller first
// withdraws a stock client's ListWritableExtents from the units (safety rule 14).
type ReturnLayout struct {
	Client  base.ClientID
	File    base.FileID
	StateID StateID // If not zero, only the layout with this stateid is affected.
	Range   base.FileRange
	Mode    base.IOMode
	// Counters and Stamps are those of RecordReceipts, which a native client needs before its layout ends (safety rule 13).
	Counters []UnitFlushCounter `since:"8"`
	Stamps   []FlushStamp       `since:"8"`
}

// ReturnResult is the layout stateid after a return.
type ReturnResult struct {
	StateID   StateID
	IsPresent bool // False once the last range has been returned.
}

func (c ReturnLayout) apply(s *State) (ReturnResult, error) {
	s.raiseFlushCounters(c.Counters...)
	s.recordFlushStamps(c.Stamps)
	layout, found := s.FindLayout(c.Client, c.File)
	if !found || c.StateID.Number != 0 && c.StateID.Number != layout.StateID.Number {
		return ReturnResult{}, nil
	}
	blocks := GetWholeBlocks(c.Range)
	read, write, canSplit := layout.Read.Subtract(blocks), layout.Write.Subtract(blocks), s.CanSplitLayout(layout)
	if c.Mode != base.IOModeReadWrite && (canSplit || len(read) <= len(layout.Read)) {
		layout.Read = read
	}
	if c.Mode != base.IOModeRead && (canSplit || len(write) <= len(layout.Write)) {
		s.endWriteAccess(layout, layout.Write.Intersect(blocks))
		layout.Write = write
	}
	if len(layout.Write) == 0 {
		layout.WritableExtentCount = 0
	}
	if layout.countRanges() == 0 {
		s.deleteLayout(layout)
		return ReturnResult{}, nil
	}
	return ReturnResult{StateID: s.advanceLayout(layout), IsPresent: true}, nil
}

// RecallLayout advances a layout stateid for a CB_LAYOUTRECALL (RFC 8881 §12.5.3) and returns it.
type RecallLayout struct {
	Client base.ClientID
	File   base.FileID
}

func (c RecallLayout) apply(s *State) (StateID, error) {
	client, _ := s.clients.Get(c.Client)
	layout, err := s.getHeldLayout(client, c.File, StateID{})
	if err != nil {
		return StateID{}, err
	}
	return s.advanceLayout(layout), nil
}

// advanceLayout stores layout under its next stateid.
func (s *State) advanceLayout(layout Layout) StateID {
	layout.StateID = layout.StateID.next()
	s.layouts.Set(layout.File, layout.Key, layout)
	return layout.StateID
}

// deleteLayout removes a layout whose holder can no longer reach the units with it.
func (s *State) deleteLayout(layout Layout) {
	s.endWriteAccess(layout, layout.Write)
	s.layouts.Delete(layout.File, layout.Key)
	s.layoutsByKey.Delete(layout.Key, layout.File)
	s.deleteStateID(layout.Client, layout.StateID)
}

// endWriteAccess frees the provisional extents in ranges that layout no longer holds, unless they await a replay.
func (s *State) endWriteAccess(layout Layout, ranges RangeSet) {
	for _, r := range ranges {
		if !s.leavesOrphans(layout, r) {
			s.releaseStorage(layout.File, s.provisional.remove(layout.File, r))
		}
	}
	// The holder may have written without a LAYOUTCOMMIT, and other caches must notice.
	file, found := s.files.Get(layout.File)
	if found && len(ranges) > 0 {
		s.storeModified(&file)
	}
	if found && len(layout.Write) > 0 {
		s.recordUnstampedLayout(file, layout)
	}
}
