package metadata

import "github.com/fencefs/fencefs/internal/base"

// A block changes its owner only by being zeroed. The state lists the recent zeroing batches of each unit, and
// the unit's label counts them. A restore that pairs a state and a disk of different ages thus knows the blocks that differ.

// FirstZeroingIndex dates the first batch of a new unit. No state maps its blocks, so it needs no archive.
const FirstZeroingIndex = 1

// batchWeight is the memory of a batch without its ranges, in ranges.
const batchWeight = 4

// getMaxZeroingWeight permits about one range per MiB of unit, in at most 4 MiB of memory.
func getMaxZeroingWeight(unit Unit) uint64 { return min(max(unit.Size>>20, 1<<10), 1<<18) }

// recordZeroing counts a batch that began at index. It is 0 for one that began before the reuse log was closed.
func (s *State) recordZeroing(unit *Unit, index uint64, ranges []base.DeviceRange) {
	archive := &unit.Archive
	if index > archive.Zeroing.CompletedIndex {
		archive.Zeroing = base.ZeroingStamp{StartedIndex: index, CompletedIndex: index}
		s.zeroings.Set(unit.ID, index, ranges)
		archive.ZeroingWeight += batchWeight + uint64(len(ranges))
	} else if len(ranges) > 0 {
		archive.ForgottenIndex = s.last.Archive.Position.Index
	}
	for archive.ZeroingWeight > getMaxZeroingWeight(*unit) {
		oldest, _ := s.zeroings.Ceiling(unit.ID, 0)
		s.zeroings.Delete(unit.ID, oldest.Key)
		archive.ZeroingWeight -= batchWeight + uint64(len(oldest.Value))
		archive.ForgottenIndex = max(archive.ForgottenIndex, oldest.Key)
	}
}

// ListZeroedSince returns the ranges of the batches of unit id that began after index, and whether that is all of them.
func (s *State) ListZeroedSince(id base.UnitID, index uint64) (ranges []base.DeviceRange, isComplete bool) {
	for _, batch := range s.zeroings.ScanFrom(id, index+1) {
		ranges = append(ranges, batch...)
	}
	unit, _ := s.units.Get(id)
	return ranges, index >= unit.Archive.ForgottenIndex
}
