package units

import (
	"bytes"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestReuseRecordFormat(t *testing.T) {
	expected := reuseRecord{Sequence: 7, Ranges: []base.DeviceRange{{Start: 4096, End: 8192}, {Start: 1 << 40, End: 1 << 41}}}
	block, err := os.ReadFile("testdata/reuse-record-1")
	require.NoError(t, err)
	if record, isValid := decodeReuseRecord(block); !isValid || !cmp.Equal(record, expected) || !bytes.Equal(expected.encode(), block) {
		t.Fatalf("decoded %+v (valid: %t), expected %+v and the same encoding", record, isValid, expected)
	}
	block[40] ^= 1
	if _, isValid := decodeReuseRecord(block); isValid {
		t.Fatal("a record with a flipped bit is valid")
	}
}

func TestReuseRecordCarriesMoves(t *testing.T) {
	expected := reuseRecord{Sequence: 7}
	for index := range uint64(maxMovesPerRecord) {
		expected.Moves = append(expected.Moves, storedMove{File: 2, Relocation: metadata.RelocationID{Term: 3, Number: index}, Length: base.BlockSize, Checksum: 4, Target: storedLocation{5, 8192}})
	}
	if record, isValid := decodeReuseRecord(expected.encode()); !isValid || !cmp.Equal(record, expected) {
		t.Fatalf("decoded %+v (valid: %t), expected %+v", record, isValid, expected)
	}
}

func TestReadReuseLog(t *testing.T) {
	const batchCount = 40 // The ring of 16 records wraps twice.
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 20}}
	device := make([]byte, unit.Size+getRecordCapacity(unit.Size)*recordSize)
	var written []reuseRecord
	for sequence := range uint64(batchCount) {
		written = append(written, reuseRecord{Sequence: sequence, Ranges: []base.DeviceRange{base.NewRange(base.DeviceOffset(sequence*base.BlockSize), base.BlockSize)}})
		copy(device[getRecordOffset(unit, sequence):], written[sequence].encode())
		copy(device[getRecordOffset(unit, sequence+1):], make([]byte, recordSize))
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
		unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: getAllocatableSize(deviceSize)}}
		end := uint64(getRecordOffset(unit, getRecordCapacity(unit.Size)-1)) + recordSize
		if end > deviceSize || unit.Size%base.BlockSize != 0 || unit.Size < deviceSize/10*9 {
			t.Errorf("device of %d bytes has %d allocatable bytes and a log that ends at %d", deviceSize, unit.Size, end)
		}
	}
}

// readReuseLog returns the records of a log without gaps, from the GetReuseLogStart of unit to the newest.
func readReuseLog(unit metadata.Unit, readBlocks blockReader) ([]reuseRecord, error) {
	log, err := readForkedLog(unit, inspection{}, 0, control.BackupPosition{}, readBlocks)
	return log.records, err
}
