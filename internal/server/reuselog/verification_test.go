package reuselog

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
)

func TestOnlyACurrentLogIsAccepted(t *testing.T) {
	unit := metadata.Unit{
		UnitSpec:     metadata.UnitSpec{Size: 1 << 30, Incarnation: 7},
		ZeroingCount: 5, OpenRecordCount: 1, OpenBatchCount: 2, Stamp: metadata.UnitStamp{Sequence: 5, Counter: 9},
	}
	newRecord := func(sequence uint64, batchNumber uint32) []byte {
		record := Record{Sequence: sequence}.addRange(base.DeviceRange{End: base.BlockSize}, batchNumber)
		record.Extension.Incarnation = unit.Incarnation
		return record.Encode()
	}
	newStamp := func(counter uint64) []byte {
		return EncodeStamp(unit, metadata.UnitStamp{Sequence: 5, Counter: counter})
	}
	for name, test := range map[string]struct {
		lastSlot, nextSlot []byte
		isCurrent          bool
	}{
		"current":               {newRecord(4, 1), newStamp(9), true},
		"uncounted stamp":       {newRecord(4, 1), newStamp(10), true},
		"uncounted torn record": {newRecord(4, 1), newRecord(5, 0)[:base.SectorSize], true},
		"damaged record":        {newRecord(4, 1)[:base.SectorSize], newStamp(9), true},
		"old stamp":             {newRecord(4, 1), newStamp(8), false},
		"no stamp":              {newRecord(4, 1), nil, false},
		"old batch":             {newRecord(4, 0), newStamp(9), false},
		"empty":                 {},
	} {
		err := CheckLogIsCurrent(unit, func(blocks base.DeviceRange) ([]byte, error) {
			block := make([]byte, RecordSize)
			copy(block, map[uint64][]byte{4: test.lastSlot, 5: test.nextSlot}[(uint64(blocks.Start)-unit.Size)/RecordSize])
			return block, nil
		})
		if errors.Is(err, ErrWrongDisk) == test.isCurrent {
			t.Errorf("%s: got error %v, expected isCurrent = %v", name, err, test.isCurrent)
		}
	}
}

func TestUnreadableSlotsProveNothing(t *testing.T) {
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 30}, ZeroingCount: 1, Stamp: metadata.UnitStamp{Sequence: 1, Counter: 9}}
	record, zeros := Record{}.Encode(), make([]byte, RecordSize)
	stamp, oldStamp := EncodeStamp(unit, unit.Stamp), EncodeStamp(unit, metadata.UnitStamp{Sequence: 1, Counter: 8})
	closing, oldClosing := EncodeClosingRecord(unit, 1, stamp), EncodeClosingRecord(unit, 1, oldStamp)
	for name, test := range map[string]struct {
		slots        [3][]byte // nil is unreadable.
		expected     error
		isRestorable bool
	}{
		"record":                  {[3][]byte{nil, stamp, stamp}, nil, false},
		"stamp":                   {[3][]byte{record, nil, stamp}, nil, true},
		"copy":                    {[3][]byte{record, stamp, nil}, nil, true},
		"stamp and copy":          {[3][]byte{record, nil, nil}, ErrUnprovenDisk, false},
		"stamp without copy":      {[3][]byte{record, nil, zeros}, ErrUnprovenDisk, false},
		"stamp with old copy":     {[3][]byte{record, nil, oldStamp}, ErrWrongDisk, true},
		"closed":                  {[3][]byte{record, stamp, closing}, nil, false},
		"stamp of closed log":     {[3][]byte{record, nil, closing}, nil, false},
		"stamp of old closed log": {[3][]byte{record, nil, oldClosing}, ErrWrongDisk, false},
		"record of old disk":      {[3][]byte{nil, oldStamp, oldStamp}, ErrWrongDisk, false},
	} {
		readBlocks := func(blocks base.DeviceRange) ([]byte, error) {
			if block := test.slots[(uint64(blocks.Start)-unit.Size)/RecordSize]; uint64(len(block)) == blocks.Length() {
				return block, nil
			}
			return nil, &scsi.StatusError{Status: scsi.StatusCheckCondition, Sense: scsi.Sense{Key: scsi.MediumError}}
		}
		if err := CheckLogIsCurrent(unit, readBlocks); !errors.Is(err, test.expected) {
			t.Errorf("%s: got error %v, expected %v", name, err, test.expected)
		}
		if _, err := readReuseLog(unit, readBlocks); (err == nil) != test.isRestorable {
			t.Errorf("%s: got error %v, expected isRestorable = %v", name, err, test.isRestorable)
		}
	}
}
