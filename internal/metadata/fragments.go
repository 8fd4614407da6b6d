package metadata

import (
	"fmt"
	"iter"

	"github.com/fencefs/fencefs/internal/base"
)

// Every extent costs each server the same memory. The pool's size bounds the
// number of large ones, so only the small ones, the fragments, need a limit. A
// guest must not see it. So a file that reaches it becomes coarse: it is allocated
// and freed only in units of DefaultExtentSize, which adds no fragments.

const (
	// maxFragmentSize is the length of the longest fragment.
	maxFragmentSize = 1<<20 - base.BlockSize
	// MaxFragmentsPerFile is the count from which a file is coarse.
	MaxFragmentsPerFile = 1 << 16
	// From MaxFragments in the cluster, so is a file with the default extent size
	// and minFragmentsPerFile, since a host can multiply such files.
	MaxFragments        = 1 << 24
	minFragmentsPerFile = 64
	// A truncation, or another client's layout, still cuts the extents of an
	// ordinary file. At hardLimitFactor times the limits, it gets no more storage.
	hardLimitFactor = 4

	// MaxUnalignedExtentsPerImage is the count of extents with an end between two multiples
	// of DefaultExtentSize from which an image is freed like a coarse file. Each such cut
	// leaves a free run that no whole extent fits. See journal/decisions/aged-images.md.
	MaxUnalignedExtentsPerImage = 256
)

func (row extentRow) countFragments() int64 {
	if row.BlockCount <= maxFragmentSize/base.BlockSize {
		return 1
	}
	return 0
}

func (row extentRow) countUnaligned(start base.FileOffset) int64 {
	if start%DefaultExtentSize != 0 || row.BlockCount%(DefaultExtentSize/base.BlockSize) != 0 {
		return 1
	}
	return 0
}

// ScanFragmentCounts iterates over the files that have fragments.
func (s *State) ScanFragmentCounts() iter.Seq2[base.FileID, int64] { return s.tallies.fragments.All() }

func (s *State) exceedsFragmentLimits(file File, factor int64) bool {
	count := s.tallies.fragments.Get(file.ID)
	isClusterFull := s.tallies.fragments.Total() >= factor*MaxFragments && file.Placement.ExtentSize == 0
	return s.enforcesLimits() && (count >= factor*MaxFragmentsPerFile || isClusterFull && count >= minFragmentsPerFile)
}

// IsCoarse reports whether file has reached its limit of fragments.
func (s *State) IsCoarse(file File) bool { return s.exceedsFragmentLimits(file, 1) }

// mayCutExtents reports whether a deallocation may divide an extent of file between two multiples of DefaultExtentSize.
func (s *State) mayCutExtents(file File) bool {
	isLimited := s.enforcesLimits() && file.IsImage && file.getExtentSize(0) >= DefaultExtentSize
	return !s.IsCoarse(file) && (!isLimited || s.tallies.unalignedExtents.Get(file.ID) < MaxUnalignedExtentsPerImage)
}

// withEffectivePlacement returns file with the extent size that its allocations use. It is not to be stored.
func (s *State) withEffectivePlacement(file File) File {
	if s.IsCoarse(file) {
		file.Placement.ExtentSize = max(file.Placement.ExtentSize, DefaultExtentSize)
	}
	return file
}

// checkFragmentLimit fails if file may get no more storage.
func (s *State) checkFragmentLimit(file File) error {
	if !file.IsImage && s.exceedsFragmentLimits(file, hardLimitFactor) {
		return fmt.Errorf("%w: file %d has %d extents below 1 MiB", ErrLimit, file.ID, s.tallies.fragments.Get(file.ID))
	}
	return nil
}

// FindFreeableRange returns the part of r that a deallocation should free. The
// caller zeroes the rest, which is less than DefaultExtentSize at each end. It is
// r unless an end of r would cut an extent off that boundary, and mayCutExtents forbids that.
func (s *State) FindFreeableRange(id base.FileID, r base.FileRange) base.FileRange {
	file, _ := s.files.Get(id)
	freeable := GetWholeBlocks(r)
	if s.mayCutExtents(file) || freeable.IsEmpty() {
		return r
	}
	start, end := freeable.Start, freeable.End
	if cut, found := s.findCutExtent(file, start); found {
		start = min(cut.End, end)
	}
	if cut, found := s.findCutExtent(file, end); found {
		end = max(cut.Start, start)
	}
	return base.FileRange{Start: start, End: end}
}

// findCutExtent returns the part of an extent around offset, between two
// multiples of DefaultExtentSize, that offset would divide.
func (s *State) findCutExtent(file File, offset base.FileOffset) (cut base.FileRange, found bool) {
	block := base.NewRange(offset, base.BlockSize)
	for extent := range s.scanFile(file, block, true) {
		cut = extent.Range.Intersect(alignOutward(block, DefaultExtentSize))
		found = extent.State != base.NoneData && cut.Start < offset
	}
	return cut, found
}
