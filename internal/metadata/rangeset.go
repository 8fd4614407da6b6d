package metadata

import (
	"math"

	"github.com/fencefs/fencefs/internal/base"
)

// RangeSet is an immutable set of file offsets.
type RangeSet = base.RangeSet[base.FileOffset]

func rangeFrom(start base.FileOffset) base.FileRange { return base.NewRange(start, math.MaxUint64) }

// alignOutward returns the smallest range of whole alignment units that covers
// the part of r below MaxFileSize. alignment is a power of two.
func alignOutward(r base.FileRange, alignment uint64) base.FileRange {
	mask := base.FileOffset(alignment - 1)
	return base.FileRange{Start: min(r.Start, MaxFileSize) &^ mask, End: (min(r.End, MaxFileSize) + mask) &^ mask}
}

// AlignToBlocks returns the blocks that cover the part of r below MaxFileSize.
func AlignToBlocks(r base.FileRange) base.FileRange { return alignOutward(r, base.BlockSize) }

// GetWholeBlocks returns the blocks below MaxFileSize that lie entirely inside r. If
// there are none, the result is empty and starts at the first block boundary from r.Start.
func GetWholeBlocks(r base.FileRange) base.FileRange { return alignInward(r, base.BlockSize) }

// alignInward is GetWholeBlocks for any alignment that is a power of two.
func alignInward(r base.FileRange, alignment uint64) base.FileRange {
	mask := base.FileOffset(alignment - 1)
	start := (min(r.Start, MaxFileSize) + mask) &^ mask
	return base.FileRange{Start: start, End: max(start, min(r.End, MaxFileSize)&^mask)}
}

// allBlocks covers every block that a file can have.
var allBlocks = base.FileRange{End: MaxFileSize}
