package units

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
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

func TestReadReuseLog(t *testing.T) {
	const batchCount = 40 // The ring of 16 records wraps twice.
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 20}}
	blocks := map[base.FileOffset][]byte{}
	var zeroed []base.DeviceRange
	for sequence := range uint64(batchCount) {
		zeroed = append(zeroed, base.NewRange(base.DeviceOffset(sequence*base.BlockSize), base.BlockSize))
		blocks[getRecordOffset(unit, sequence)] = reuseRecord{sequence, zeroed[sequence:]}.encode()
		blocks[getRecordOffset(unit, sequence+1)] = make([]byte, recordSize)
	}
	for count := range uint64(batchCount + 1) {
		unit.ZeroingCount = count
		restored, err := readReuseLog(unit, func(offset base.FileOffset) ([]byte, error) { return blocks[offset], nil })
		if isRemembered := batchCount-count < 15; !isRemembered {
			if err == nil {
				t.Errorf("a backup at count %d was accepted after its records were overwritten", count)
			}
		} else if err != nil || restored.ZeroingCount != batchCount || !slices.Equal(restored.Reused, zeroed[count:]) {
			t.Errorf("backup at count %d gave %+v, %v; expected count %d and ranges %v", count, restored, err, batchCount, zeroed[count:])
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
