package metadata

import (
	"cmp"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// The commands and queries of this file serve I/O that the server performs.
// The caller holds the range, from before it obtains the extents until its I/O
// is settled, against every grant and free (safety rule 5).

// PrepareWrite makes Range writable by the server and returns the extents that
// tile it. It takes an image like GetLayout. New extents are committed at once,
// which exposes only zeros; so are the requester's own provisional extents.
// ALLOCATE is a PrepareWrite followed by a FinishWrite.
type PrepareWrite struct {
	Requester
	File  base.FileID
	Range base.FileRange
	// SkipAllocation returns holes as NoneData. It suits a write of zeros.
	SkipAllocation bool
	// IsAllocation means that no data will be written, so that the claims of an ordinary file stay intact.
	IsAllocation bool `since:"5"`
}

func (c PrepareWrite) apply(s *State) ([]base.Extent, error) {
	a, err := s.checkPrepareWrite(c)
	if err != nil {
		return nil, err
	}
	abandoned := s.resolveOrphans(a, a.blocks)
	defer s.releaseStorage(c.File, abandoned)
	a.keepsClaims = c.IsAllocation && !a.file.IsImage
	s.recordWriter(&a, a.blocks)
	s.commitExtents(c.File, a.blocks)
	if c.IsAllocation {
		s.discards.set(c.File, a.blocks, 0)
	}
	if !c.SkipAllocation {
		err = s.assignHomeUnit(&a.file)
		if err != nil {
			return nil, err
		}
		// A hole under another client's write layout is that client's to allocate.
		err = s.allocateHoles(&s.committed, a.file, a.blocks, s.findGrantWindow(a, s.getMediatedBounds(a)))
		if err != nil {
			return nil, err
		}
	}
	return s.MapExtents(a.file, c.Range, 0), nil
}

// getMediatedBounds returns the range inside which a write may allocate ahead. When a stock
// client seeks past the end of a file and writes, what it skipped stays a hole for SEEK_DATA.
func (s *State) getMediatedBounds(a access) base.FileRange {
	isSeek := uint64(a.file.roundToExtents(a.blocks).Start) > a.file.Size
	if isSeek && a.client.Stock && s.GetClusterVersion() >= base.ClusterVersion2 {
		return rangeFrom(alignOutward(a.blocks, minExtentSize).Start)
	}
	return allBlocks
}

func (s *State) checkPrepareWrite(c PrepareWrite) (access, error) {
	if err := checkFileRange(c.Range); err != nil {
		return access{}, err
	}
	return s.checkAccess(c.Requester, c.File, c.Range, accessMediatedWrite)
}

// MapOverwrites returns the extents of each of parts, which lie inside the range of
// command, without a log entry. It returns no extents and no error if writing
// them would change the state, so that PrepareWrite must be applied.
func (s *State) MapOverwrites(command PrepareWrite, parts ...base.FileRange) ([][]base.Extent, error) {
	a, err := s.checkPrepareWrite(command)
	if err != nil {
		return nil, err
	}
	if a.isTake || a.file.IsWatched || s.changesContent(a.file, a.Attachment) || s.findClaimOwners(a.file.ID, a.blocks, a.client.getClaimOwnerID()) != nil {
		return nil, nil
	}
	if command.IsAllocation && len(s.listDiscardedRanges(a.file.ID, a.blocks)) > 0 {
		return nil, nil
	}
	extents := make([][]base.Extent, len(parts))
	for index, part := range parts {
		extents[index] = s.MapExtents(a.file, AlignToBlocks(part), 0)
		if slices.ContainsFunc(extents[index], func(extent base.Extent) bool { return extent.State == base.NoneData }) {
			return nil, nil
		}
	}
	return extents, nil
}

// FinishWrite records a write: it advances the change attribute and the
// modification time, and grows the file to MinSize.
type FinishWrite struct {
	File    base.FileID
	MinSize uint64
	// PageSize is set for the WRITE of a stock client.
	PageSize uint64 `since:"4"`
	// Counters have the effect of a RecordFlushCounters.
	Counters []UnitFlushCounter `since:"8"`
}

func (c FinishWrite) apply(s *State) (WriteResult, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return WriteResult{}, err
	}
	if err := s.checkTail(file, base.FileOffset(c.MinSize)); err != nil {
		return WriteResult{}, err
	}
	result := WriteResult{Size: max(file.Size, c.MinSize), SizeChanged: c.MinSize > file.Size}
	s.raiseFlushCounters(c.Counters...)
	s.trackAppends(file, c.MinSize, c.PageSize)
	file.Size = result.Size
	s.storeModified(&file)
	return result, checkFileSize(c.MinSize)
}

// MapRead returns a file and the extents and holes that tile the part of r
// below its size. A live writer does not prevent the read (safety rule 7); one
// whose fence is unconfirmed gives a *ConflictError (safety rule 4).
func (s *State) MapRead(id base.FileID, r base.FileRange) (File, []base.Extent, error) {
	file, err := s.getRegularFile(id)
	if err != nil {
		return file, nil, err
	}
	if err := cmp.Or(file.checkNotRollingBack(), s.checkUnitsReady(file)); err != nil {
		return file, nil, err
	}
	if err := s.checkSettled(id, r); err != nil {
		return file, nil, err
	}
	return file, s.MapExtents(file, r.Intersect(base.FileRange{End: base.FileOffset(file.Size)}), 0), nil
}

// Deallocate frees the whole blocks of Range (RFC 7862 §15.4). The caller
// zeroes the partial blocks at its ends, and the ListLayeredRanges, which stay allocated.
type Deallocate struct {
	Requester
	File  base.FileID
	Range base.FileRange
}

func (c Deallocate) apply(s *State) (None, error) {
	a, err := s.checkAccess(c.Requester, c.File, c.Range, accessFree)
	if err != nil {
		return None{}, err
	}
	s.recordWriter(&a, a.blocks)
	s.discardPlainExtents(c.File, GetWholeBlocks(c.Range))
	s.recordDiscards(a.file, GetWholeBlocks(c.Range))
	s.storeModified(&a.file)
	return None{}, nil
}

// DeallocateStep frees a part of a large deallocation or truncation ahead of
// it, so that no single command stalls the log. FindDeallocateStep builds it.
type DeallocateStep Deallocate

func (c DeallocateStep) apply(s *State) (None, error) {
	s.recordProgress(GetWholeBlocks(c.Range))
	return Deallocate(c).apply(s)
}

// FindDeallocateStep returns a step to apply while command has too many extents to free at once.
func (s *State) FindDeallocateStep(command Deallocate) (step DeallocateStep, found bool) {
	blocks := GetWholeBlocks(command.Range)
	command.Range = s.findFreeStep(command.File, blocks)
	return DeallocateStep(command), command.Range != blocks
}

// CheckDeallocate returns the error that command would fail with. A truncation
// is checked as the deallocation of everything from the new size.
func (s *State) CheckDeallocate(command Deallocate) error {
	_, err := s.checkAccess(command.Requester, command.File, command.Range, accessFree)
	return err
}
