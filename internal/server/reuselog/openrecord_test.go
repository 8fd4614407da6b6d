package reuselog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func newDeviceBlocks(first, end int) base.DeviceRange {
	return base.DeviceRange{Start: base.DeviceOffset(first * base.BlockSize), End: base.DeviceOffset(end * base.BlockSize)}
}

func TestFullOpenRecordTakesOnlyItsOwnRanges(t *testing.T) {
	var ranges []base.DeviceRange
	for index := range MaxRangesPerOpenRecord + 1 {
		ranges = append(ranges, newDeviceBlocks(index, index+1))
	}
	record, _ := Record{Sequence: 7}.AddBatch(ranges, 0)
	record, added := record.AddBatch(ranges, 1)
	record.Extension = Extension{Incarnation: 2, History: 3}
	decoded, isValid := DecodeRecord(record.Encode())
	if !slices.Equal(added, ranges[:MaxRangesPerOpenRecord]) || !isValid || !cmp.Equal(decoded, record) {
		t.Fatalf("added %d ranges and decoded %+v (valid: %t), expected %d and %+v", len(added), decoded, isValid, MaxRangesPerOpenRecord, record)
	}
}

func TestOpenRecordGivesOnlyLaterBatchesAndSurvivesATornRewrite(t *testing.T) {
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 20}, ZeroingCount: 2, OpenRecordCount: 1, OpenBatchCount: 1}
	open := Record{Sequence: 1}.addRange(newDeviceBlocks(0, 8), 0).addRange(newDeviceBlocks(2, 3), 1)
	spare := open
	spare.Sequence, spare.Extension.IsSpare = 0, true
	for _, tornSequences := range [][]uint64{nil, {0}, {1}, {0, 1}} {
		device := slices.Concat(make([]byte, unit.Size), spare.Encode(), open.Encode(), make([]byte, GetRecordCapacity(unit.Size)*RecordSize))
		for _, sequence := range tornSequences {
			copy(device[GetRecordOffset(unit, sequence)+base.SectorSize:], bytes.Repeat([]byte{1}, base.SectorSize))
		}
		records, err := readReuseLog(unit, func(blocks base.DeviceRange) ([]byte, error) { return device[blocks.Start:blocks.End], nil })
		isCorrect := err == nil && len(records) == 1 && slices.Equal(records[0].Ranges, []base.DeviceRange{newDeviceBlocks(2, 3)})
		if len(tornSequences) == 2 {
			isCorrect = err != nil
		}
		if !isCorrect {
			t.Errorf("with the records %v torn, the log gave %+v, %v", tornSequences, records, err)
		}
	}
}
