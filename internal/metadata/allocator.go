package metadata

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
	"github.com/fencefs/fencefs/internal/mutation"
)

// Every block of a unit is in exactly one state, and moves in one direction:
//
//	dirty --MarkZeroed--> zeroed --grant--> provisional --commit--> committed
//	  ^                                          |                      |
//	  +------- return, or see orphan.go ---------+---- free ------------+
//
// A new unit is entirely dirty. Only zeroed blocks are allocated, so a block
// that a file owns holds either zeros or data written to that file, whatever
// crashes between a write and its commit (safety rule 11). That is also what
// allows an extent to be committed whole at its first write.

const (
	// DefaultExtentSize is the allocation granularity of images and large files.
	DefaultExtentSize = space.DefaultExtentSize
	// MaxExtentSize bounds Placement.ExtentSize.
	MaxExtentSize = 1 << 30
	// minExtentSize is the allocation granularity of the smallest ordinary files.
	minExtentSize = 16 << 10
)

// Placement overrides how the storage of a file is allocated.
type Placement struct {
	// ExtentSize is the allocation granularity: a power of two from
	// base.BlockSize to MaxExtentSize, or 0 for the default.
	ExtentSize uint64
	// Striped spreads consecutive extents over all units. It lets one file
	// exceed the throughput of a unit. It is off by default because a sync then
	// flushes several units, and the file waits whenever any unit is down. Turn
	// it on for large reads of one hot file. See journal/decisions/extent-placement.md.
	Striped bool
}

// getExtentSize returns the allocation granularity for a write that ends at
// end. For an ordinary file it grows with the file, wasting at most a quarter.
func (f File) getExtentSize(end base.FileOffset) uint64 {
	switch {
	case f.Placement.ExtentSize != 0:
		return f.Placement.ExtentSize
	case f.IsImage:
		return DefaultExtentSize
	default:
		return min(max(uint64(1)<<bits.Len64(max(f.Size, uint64(end)))/8, minExtentSize), DefaultExtentSize)
	}
}

// roundToExtents returns the range that is allocated for a write to blocks.
func (f File) roundToExtents(blocks base.FileRange) base.FileRange {
	rounded := alignOutward(blocks, f.getExtentSize(blocks.End))
	if f.IsImage {
		rounded.End = min(rounded.End, max(blocks.End, GetWholeBlocks(rangeFrom(base.FileOffset(f.Size))).Start))
	}
	return rounded
}

// allocateHoles allocates the holes of required into destination. If space and
// MaxNewExtentsPerCommand permit, it extends each of them to the extent size, without leaving bounds.
func (s *State) allocateHoles(destination *extentMap, file File, required, bounds base.FileRange) error {
	limitError := s.checkFragmentLimit(file)
	file = s.withEffectivePlacement(file)
	var holes []base.FileRange
	var holeBytes, requiredBytes uint64
	for extent := range s.scanFile(file, file.roundToExtents(required).Intersect(bounds), true) {
		if extent.State == base.NoneData && extent.Range.Overlaps(required) {
			holes = append(holes, extent.Range)
			holeBytes += extent.Range.Length()
			requiredBytes += extent.Range.Intersect(required).Length()
		}
	}
	if len(holes) == 0 {
		return nil
	}
	if limitError != nil {
		return limitError
	}
	if !s.hasFreeBytes(file, requiredBytes) {
		return fmt.Errorf("%w: %d bytes requested", s.getShortageError(), requiredBytes)
	}
	if holeBytes > requiredBytes && s.hasFreeBytes(file, holeBytes) {
		savepoint := s.undo.GetSavepoint()
		err := s.fillHoles(destination, file, holes, allBlocks)
		if !errors.Is(err, ErrTooManyExtents) {
			return err
		}
		s.undo.RollbackTo(savepoint)
	}
	return s.fillHoles(destination, file, holes, required)
}

// fillHoles allocates the part of each hole that lies inside bounds.
func (s *State) fillHoles(destination *extentMap, file File, holes []base.FileRange, bounds base.FileRange) error {
	remainingCount := math.MaxInt
	if s.enforcesLimits() {
		remainingCount = MaxNewExtentsPerCommand
	}
	for _, hole := range holes {
		extents, err := s.allocateExtents(file, hole.Intersect(bounds), remainingCount, spillWithoutHeadroom)
		if err != nil {
			return err
		}
		remainingCount -= len(extents)
		for _, extent := range extents {
			if destination == &s.committed {
				s.commitExtent(file.ID, extent)
			} else {
				destination.insert(file.ID, extent) // Its bounds are the unit of commit.
			}
		}
	}
	return nil
}

// allocateStorage is allocateExtents for a relocation, whose ranges are short.
func (s *State) allocateStorage(file File, r base.FileRange) ([]base.Extent, error) {
	return s.allocateExtents(file, r, math.MaxInt, spillWhenFull)
}

// allocateExtents takes zeroed blocks for r, in at most maxCount extents, and charges them to file.
func (s *State) allocateExtents(file File, r base.FileRange, maxCount int, policy spillPolicy) (extents []base.Extent, err error) {
	for !r.IsEmpty() {
		if len(extents) == maxCount {
			return nil, newTooManyExtentsError(r)
		}
		preferred, length := s.getPlacement(file, r)
		unit, err := s.selectUnit(file, preferred, length, policy)
		if err != nil {
			return nil, err
		}
		if s.GetClusterVersion() >= base.ClusterVersion8 { // The other free blocks make room for the layers.
			length = min(length, AlignToBlocks(base.FileRange{End: base.FileOffset(s.GetUnitSpace(unit).Free())}).Length())
		}
		storage := s.free.Allocate(s.newSpaceRequest(file.ID, r.Start, unit, length))
		s.chargeStorage(file.ID, unit, storage.Length())
		extent := base.Extent{Range: base.NewRange(r.Start, storage.Length()), Storage: storage.Start, Unit: unit}
		extents, r.Start = append(extents, extent), extent.Range.End
	}
	return extents, nil
}

// newSpaceRequest asks for at most length bytes of unit for the given offset of a file.
func (s *State) newSpaceRequest(id base.FileID, offset base.FileOffset, unit base.UnitID, length uint64) space.Request {
	request := space.Request{
		Unit: unit, Length: length, Bounds: s.getAllocationBounds(unit), Seed: uint64(id) + uint64(offset),
		MustAlign: offset%DefaultExtentSize == 0 && length >= DefaultExtentSize && s.GetClusterVersion() >= base.ClusterVersion2,
	}
	if previous, found := s.committed.find(id, offset-1); found && previous.Unit == unit {
		request.Continuation = previous.StorageRange().End
	}
	return request
}

func (s *State) chargeStorage(id base.FileID, unit base.UnitID, byteCount uint64) {
	used, _ := s.usage.Get(id, unit)
	s.usage.Set(id, unit, used+byteCount)
}

// releaseStorage moves unmapped extents of a file to the dirty pool. Every free passes through it.
func (s *State) releaseStorage(id base.FileID, extents []base.Extent) {
	for _, extent := range extents {
		storage := extent.StorageRange()
		s.addDirtySpace(extent.Unit, storage)
		if unit, _ := s.units.Get(extent.Unit); storage.End > unit.FreedEnd && s.GetClusterVersion() >= base.ClusterVersion2 {
			unit.FreedEnd = storage.End
			s.units.Set(extent.Unit, unit)
		}
		if used, _ := s.usage.Get(id, extent.Unit); used > extent.Range.Length() {
			s.usage.Set(id, extent.Unit, used-extent.Range.Length())
		} else {
			s.usage.Delete(id, extent.Unit)
		}
	}
}

func (s *State) addDirtySpace(unit base.UnitID, r base.DeviceRange) {
	if mutation.IsDisabled(mutation.ZeroBeforeReuse) {
		s.free.Zeroed.Add(unit, r)
		return
	}
	s.free.Dirty.Add(unit, r)
}

// ListDirtyRanges returns the lowest ranges of unit that await zeroing: at most
// maxRanges of them, and at most maxBytes (a multiple of base.BlockSize) in total.
func (s *State) ListDirtyRanges(unit base.UnitID, maxRanges int, maxBytes uint64) (ranges []base.DeviceRange) {
	for run := range s.free.Dirty.Scan(unit, space.WholeUnit()) {
		if len(ranges) == maxRanges || maxBytes == 0 {
			break
		}
		r := base.NewRange(run.Start, min(run.Length(), maxBytes))
		ranges, maxBytes = append(ranges, r), maxBytes-r.Length()
	}
	return ranges
}

// GetFreedBytes returns the bytes of unit that await zeroing, without its never-used end.
func (s *State) GetFreedBytes(unit Unit) uint64 {
	byteCount := s.free.Dirty.GetTotal(unit.ID)
	for run := range s.free.Dirty.Scan(unit.ID, base.DeviceRange{Start: unit.FreedEnd, End: MaxUnitSize}) {
		byteCount -= run.Length()
	}
	return byteCount
}

// HasZeroedRun reports whether unit has length contiguous zeroed bytes. length is a power of two.
func (s *State) HasZeroedRun(unit base.UnitID, length uint64) bool {
	return s.free.Zeroed.FindFit(unit, length, space.WholeUnit()).Length() >= length
}

// Space divides the capacity of one or more units, in bytes.
type Space struct {
	Total, Allocated, Zeroed, Dirty uint64
	// Layers is the part of Allocated that the pools of the layers take. It displaces as many free bytes on the disks.
	Layers uint64
}

// Free returns the bytes that neither a file nor a layer takes.
func (s Space) Free() uint64 { return s.Zeroed + s.Dirty - s.Layers }

// GetPoolLimit returns the bytes that no extent takes, and so the most that the layers may take.
func (s Space) GetPoolLimit() uint64 { return s.Zeroed + s.Dirty }

// GetLayerBytes returns the latest RecordLayerBytes of unit. It can exceed Space.Layers.
func (s *State) GetLayerBytes(unit base.UnitID) uint64 {
	byteCount, _ := s.layerBytes.Get(unit)
	return byteCount
}

// GetUnitSpace returns the space of one unit, without its archive areas.
func (s *State) GetUnitSpace(id base.UnitID) Space {
	unit, _ := s.units.Get(id)
	unitSpace := Space{Total: unit.Size - unit.Archive.getSize(), Zeroed: s.free.Zeroed.GetTotal(id), Dirty: s.free.Dirty.GetTotal(id)}
	unitSpace.Layers = min(s.GetLayerBytes(id), unitSpace.Free())
	unitSpace.Allocated = unitSpace.Total - unitSpace.Free()
	return unitSpace
}

// GetPoolSpace returns the space of all units. It leaves out the free space of
// draining and quarantined units, which cannot be allocated.
func (s *State) GetPoolSpace() (pool Space) {
	for id, unit := range s.units.All() {
		unitSpace := s.GetUnitSpace(id)
		pool.Allocated += unitSpace.Allocated
		if unit.acceptsAllocations() {
			pool.Zeroed += unitSpace.Zeroed
			pool.Dirty += unitSpace.Dirty
			pool.Layers += unitSpace.Layers
		}
	}
	pool.Total = pool.Allocated + pool.Free()
	return pool
}

func (s *State) getAllocatableBytes() uint64 { return s.GetPoolSpace().Free() }

// hasFreeBytes avoids summing the pool in the usual case, where the home unit of file suffices.
func (s *State) hasFreeBytes(file File, byteCount uint64) bool {
	homeBytes := s.free.Zeroed.GetTotal(file.HomeUnit)
	if s.GetClusterVersion() >= base.ClusterVersion8 {
		homeBytes -= min(homeBytes, s.GetLayerBytes(file.HomeUnit))
	}
	return byteCount <= homeBytes || byteCount <= s.getAllocatableBytes()
}
