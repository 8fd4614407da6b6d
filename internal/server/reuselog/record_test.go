package reuselog

import (
	"bytes"
	"math"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

func TestReuseRecordFormat(t *testing.T) {
	expected := Record{Sequence: 7, Ranges: []base.DeviceRange{{Start: 4096, End: 8192}, {Start: 1 << 40, End: 1 << 41}}}
	block, err := os.ReadFile("testdata/reuse-record-1")
	require.NoError(t, err)
	if record, isValid := DecodeRecord(block); !isValid || !cmp.Equal(record, expected) || !bytes.Equal(expected.Encode(), block) {
		t.Fatalf("decoded %+v (valid: %t), expected %+v and the same encoding", record, isValid, expected)
	}
	block[40] ^= 1
	if _, isValid := DecodeRecord(block); isValid {
		t.Fatal("a record with a flipped bit is valid")
	}
}

func TestReuseRecordCarriesMoves(t *testing.T) {
	expected := Record{Sequence: 7}
	for index := range uint64(MaxMovesPerRecord) {
		expected.Moves = append(expected.Moves, Move{File: 2, Relocation: metadata.RelocationID{Term: 3, Number: index}, Length: base.BlockSize, Checksum: 4, Target: Location{5, 8192}})
	}
	if record, isValid := DecodeRecord(expected.Encode()); !isValid || !cmp.Equal(record, expected) {
		t.Fatalf("decoded %+v (valid: %t), expected %+v", record, isValid, expected)
	}
}

func TestReadReuseLog(t *testing.T) {
	const batchCount = 40 // The ring of 16 records wraps twice.
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 20}}
	device := make([]byte, unit.Size+GetRecordCapacity(unit.Size)*RecordSize)
	var written []Record
	for sequence := range uint64(batchCount) {
		written = append(written, Record{Sequence: sequence, Ranges: []base.DeviceRange{base.NewRange(base.DeviceOffset(sequence*base.BlockSize), base.BlockSize)}})
		copy(device[GetRecordOffset(unit, sequence):], written[sequence].Encode())
		copy(device[GetRecordOffset(unit, sequence+1):], make([]byte, RecordSize))
	}
	for start := range uint64(batchCount + 2) {
		unit.OpenRecordCount = start % 3
		unit.ZeroingCount = start + unit.OpenRecordCount
		records, err := readReuseLog(unit, func(blocks base.DeviceRange) ([]byte, error) { return device[blocks.Start:blocks.End], nil })
		if isRemembered := batchCount-start < 15 && unit.ZeroingCount <= batchCount; !isRemembered {
			if err == nil {
				t.Errorf("a backup that starts at record %d was accepted without its records", start)
			}
		} else if err != nil || !cmp.Equal(records, written[start:]) {
			t.Errorf("a backup that starts at record %d gave %+v, %v; expected %+v", start, records, err, written[start:])
		}
	}
}

func TestReuseLogFitsDevice(t *testing.T) {
	for _, deviceSize := range []uint64{1 << 20, 17<<20 + 512, 64 << 30, 1 << 40, 1<<50 + 4096} {
		unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: GetAllocatableSize(deviceSize)}}
		end := uint64(GetRecordOffset(unit, GetRecordCapacity(unit.Size)-1)) + RecordSize
		if end > deviceSize || unit.Size%base.BlockSize != 0 || unit.Size < deviceSize/10*9 {
			t.Errorf("device of %d bytes has %d allocatable bytes and a log that ends at %d", deviceSize, unit.Size, end)
		}
	}
}

// readReuseLog returns the records of a log without gaps, from the GetReuseLogStart of unit to the newest.
func readReuseLog(unit metadata.Unit, readBlocks BlockReader) ([]Record, error) {
	return Segment{Unit: unit, End: math.MaxUint64}.ReadRecords(readBlocks)
}
