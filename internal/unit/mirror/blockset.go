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

func (s *blockSet) containsOffset(offset base.DeviceOffset) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blocks.Contains(uint64(offset / base.BlockSize))
}

func (s *blockSet) countBlocks() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blocks.GetCardinality()
}

func (s *blockSet) cloneBlocks() *roaring64.Bitmap {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blocks.Clone()
}

func (s *blockSet) clearBlocks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blocks.Clear()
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

// listCoveringRanges returns at most maxCount ranges that cover the set, at the finest alignment that allows that.
func (s *blockSet) listCoveringRanges(maxCount int) []base.DeviceRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for stride := uint64(1); ; stride *= 4 {
		var ranges []base.DeviceRange
		iterator := s.blocks.Iterator()
		for stepCount := 0; iterator.HasNext() && len(ranges) < maxCount && stepCount < 64*maxCount; stepCount++ {
			first := iterator.PeekNext() / stride * stride
			ranges = appendRange(ranges, base.NewRange(base.DeviceOffset(first*base.BlockSize), stride*base.BlockSize))
			iterator.AdvanceIfNeeded(first + stride)
		}
		if !iterator.HasNext() {
			return ranges
		}
	}
}

// appendRange joins extent to the last of ranges if they touch.
func appendRange(ranges []base.DeviceRange, extent base.DeviceRange) []base.DeviceRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End == extent.Start {
		ranges[last].End = extent.End
		return ranges
	}
	return append(ranges, extent)
}
