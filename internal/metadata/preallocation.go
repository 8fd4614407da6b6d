package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// MaxPreallocatedExtents bounds PreallocateExtents.Offsets.
const MaxPreallocatedExtents = 256

// PreallocateExtents commits zeroed storage for the DefaultExtentSize bytes from each of Offsets, where
// all of them are a hole. The storage is in the order of Offsets. Every layout of the file conflicts.
// It takes the storage in one piece, so that a benchmark can build the map of an aged image quickly.
type PreallocateExtents struct {
	File    base.FileID
	Offsets []base.FileOffset
}

func (c PreallocateExtents) apply(s *State) (File, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return file, err
	}
	err = cmp.Or(c.checkOffsets(file), s.assignHomeUnit(&file), s.checkAvailable(file), s.checkNoLayouts(c.File, base.WholeFile()))
	if err != nil {
		return file, err
	}
	s.freeOrphans(c.File, allBlocks)
	holes := slices.DeleteFunc(slices.Clone(c.Offsets), func(offset base.FileOffset) bool {
		row, found := s.committed.rows.Floor(c.File, offset+DefaultExtentSize-1)
		return found && row.Value.toExtent(row.Key).Range.End > offset
	})
	// The storage is allocated for the holes laid end to end.
	runs, err := s.allocateExtents(file, base.FileRange{End: base.FileOffset(len(holes)) * DefaultExtentSize}, MaxNewExtentsPerCommand, spillWithoutHeadroom)
	for _, run := range runs {
		for position := run.Range.Start; position < run.Range.End; {
			index := position / DefaultExtentSize
			extent := run.Clip(base.FileRange{Start: position, End: min(run.Range.End, (index+1)*DefaultExtentSize)})
			position, extent.Range = extent.Range.End, base.NewRange(holes[index]+position%DefaultExtentSize, extent.Range.Length())
			s.committed.insertMerged(c.File, extent)
		}
	}
	return file, err
}

func (c PreallocateExtents) checkOffsets(file File) error {
	if len(c.Offsets) > MaxPreallocatedExtents {
		return fmt.Errorf("%w: %d offsets, expected at most %d", ErrInvalid, len(c.Offsets), MaxPreallocatedExtents)
	}
	sorted := slices.Sorted(slices.Values(c.Offsets))
	for index, offset := range sorted {
		if offset%DefaultExtentSize != 0 || uint64(offset)/DefaultExtentSize >= file.Size/DefaultExtentSize || index > 0 && offset == sorted[index-1] {
			return fmt.Errorf("%w: offset %d is repeated, or starts no whole extent of a file of %d bytes", ErrInvalid, offset, file.Size)
		}
	}
	return nil
}
