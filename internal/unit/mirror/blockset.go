package mirror

import (
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fencefs/fencefs/internal/base"
)

// blockSet is a set of blocks that is safe for concurrent use.
type blockSet struct {
	mutex  sync.Mutex
	blocks roaring64.Bitmap
}

// addRanges adds every block that ranges overlap.
func (s *blockSet) addRanges(ranges ...base.DeviceRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, extent := range ranges {
		s.blocks.AddRange(uint64(extent.Start/base.BlockSize), uint64((extent.End+base.BlockSize-1)/base.BlockSize))
	}
}

func (s *blockSet) countBlocks() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blocks.GetCardinality()
}

// takeRanges empties the set, and returns its blocks as ascending ranges.
func (s *blockSet) takeRanges() (ranges []base.DeviceRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for iterator := s.blocks.Iterator(); iterator.HasNext(); {
		ranges = appendRange(ranges, base.NewRange(base.DeviceOffset(iterator.Next()*base.BlockSize), base.BlockSize))
	}
	s.blocks.Clear()
	return ranges
}

// appendRange joins extent to the last of ranges if they touch.
func appendRange(ranges []base.DeviceRange, extent base.DeviceRange) []base.DeviceRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == extent.Start {
		ranges[last].End = extent.End
		return ranges
	}
	return append(ranges, extent)
}
