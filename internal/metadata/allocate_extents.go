package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// AllocateExtents does for many ranges of an image what a write GetLayout does for one, so
// that scattered first writes share a log entry. It grants nothing and takes nothing: Key must
// hold the write layout for the attachment already. So a late copy of it is harmless.
// Its result is the extents with storage in and around each range, in the order of Ranges.
type AllocateExtents struct {
	Requester
	Key    base.Key
	File   base.FileID
	Ranges []base.FileRange
}

func (c AllocateExtents) apply(s *State) (extents []base.Extent, err error) {
	layout, _ := s.FindLayout(c.Client, c.File)
	if layout.Key != c.Key || layout.Stock || c.Attachment == 0 || layout.Attachment != c.Attachment || !layout.Write.Covers(allBlocks) {
		return nil, fmt.Errorf("%w: key %v has no write layout of file %d for attachment %d", ErrBadLayout, c.Key, c.File, c.Attachment)
	}
	a, err := s.checkAccess(c.Requester, c.File, allBlocks, accessWriteLayout)
	if err != nil {
		return nil, err
	}
	if a.isTake {
		return nil, fmt.Errorf("%w: attachment %d has to take file %d first", ErrBadLayout, c.Attachment, c.File)
	}
	destination := &s.provisional
	if !s.mayAddProvisionalExtents(a.client.Host) {
		destination = &s.committed
	}
	for _, r := range c.Ranges {
		if r.IsEmpty() || uint64(r.End) > a.file.Size {
			return nil, fmt.Errorf("%w: bytes %d to %d of an image of size %d", ErrInvalid, r.Start, r.End, a.file.Size)
		}
		blocks := AlignToBlocks(r)
		window := s.withEffectivePlacement(a.file).roundToExtents(blocks)
		err = s.allocateHoles(destination, a.file, blocks, window)
		if err != nil {
			return nil, err
		}
		for extent := range s.scanFile(a.file, window, true) {
			if len(extents) == MaxExtentsPerGrant {
				return nil, newTooManyExtentsError(r)
			}
			if extent.State != base.NoneData {
				extents = append(extents, extent.Clip(window))
			}
		}
	}
	return extents, nil
}

func (s *State) estimateAllocations(c AllocateExtents) (total Cost, err error) {
	for _, r := range c.Ranges {
		cost, err := s.estimateAllocation(c.File, r, true)
		total += cost
		if err != nil || total > MaxNewExtentsPerCommand {
			return 0, newTooManyExtentsError(r)
		}
	}
	return total, nil
}
