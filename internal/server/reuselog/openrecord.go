package reuselog

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// An open record takes many zeroing batches, so that a guest that frees the same blocks
// again and again uses no more of the ring. Each batch rewrites it, and gives its ranges the
// batch's number. A state counts the batches, so a restore knows which came after that state.
//
// A power loss can tear a rewrite. The slot before an open record is therefore its spare:
// each rewrite goes there first, and either of the two is enough.

func (r Record) IsOpen() bool { return len(r.BatchNumbers) > 0 }

// addRange returns r with zeroed under batchNumber, in place of the earlier entries for those blocks.
func (r Record) addRange(zeroed base.DeviceRange, batchNumber uint32) Record {
	updated := Record{Sequence: r.Sequence}
	add := func(blocks base.DeviceRange, number uint32) {
		if blocks.Start < blocks.End {
			updated.Ranges, updated.BatchNumbers = append(updated.Ranges, blocks), append(updated.BatchNumbers, number)
		}
	}
	for index, earlier := range r.Ranges {
		add(base.DeviceRange{Start: earlier.Start, End: min(earlier.End, zeroed.Start)}, r.BatchNumbers[index])
		add(base.DeviceRange{Start: max(earlier.Start, zeroed.End), End: earlier.End}, r.BatchNumbers[index])
	}
	add(zeroed, batchNumber)
	return updated
}

// AddBatch returns r with those of ranges that fit, and those ranges.
func (r Record) AddBatch(ranges []base.DeviceRange, batchNumber uint32) (updated Record, added []base.DeviceRange) {
	for _, zeroed := range ranges {
		if next := r.addRange(zeroed, batchNumber); len(next.Ranges) <= MaxRangesPerOpenRecord {
			r, added = next, append(added, zeroed)
		}
	}
	return r, added
}

// selectUnknownBatches returns r without the ranges whose last zeroing the state of unit has counted.
func (r Record) selectUnknownBatches(unit metadata.Unit) Record {
	if r.Extension.IsSpare {
		return Record{Sequence: r.Sequence}
	}
	if !r.IsOpen() || r.Sequence >= unit.ZeroingCount {
		return r
	}
	selected := Record{Sequence: r.Sequence}
	for index, number := range r.BatchNumbers {
		if number >= unit.OpenBatchCount {
			selected = selected.addRange(r.Ranges[index], number)
		}
	}
	return selected
}

// replaceTornRecord returns the record of an invalid slot, if that is an open record or its spare and the other is intact.
func replaceTornRecord(unit metadata.Unit, sequence uint64, readBlocks BlockReader) (record Record, found bool, err error) {
	next, isValid, err := ReadRecord(unit, sequence+1, readBlocks)
	if isValid && next.Sequence == sequence+1 && next.IsOpen() && !next.Extension.IsSpare {
		return Record{Sequence: sequence}, true, nil
	}
	if err != nil || sequence == 0 {
		return record, false, err
	}
	record, isValid, err = ReadRecord(unit, sequence-1, readBlocks)
	found = isValid && record.Sequence == sequence-1 && record.Extension.IsSpare
	record.Sequence, record.Extension.IsSpare = sequence, false
	return record, found, err
}
