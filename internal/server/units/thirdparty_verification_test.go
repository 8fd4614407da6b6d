package units

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestOnlyACurrentLogIsAccepted(t *testing.T) {
	unit := metadata.Unit{
		UnitSpec:     metadata.UnitSpec{Size: 1 << 30, Incarnation: 7},
		ZeroingCount: 5, OpenRecordCount: 1, OpenBatchCount: 2, Stamp: metadata.UnitStamp{Sequence: 5, Counter: 9},
	}
	newRecord := func(sequence uint64, batchNumber uint32) []byte {
		record := reuseRecord{Sequence: sequence}.addRange(base.DeviceRange{End: base.BlockSize}, batchNumber)
		record.Extension.Incarnation = unit.Incarnation
		return record.encode()
	}
	newStamp := func(counter uint64) []byte {
		return encodeStamp(unit, metadata.UnitStamp{Sequence: 5, Counter: counter})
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
		err := checkLogIsCurrent(unit, func(blocks base.DeviceRange) ([]byte, error) {
			block := make([]byte, recordSize)
			copy(block, map[uint64][]byte{4: test.lastSlot, 5: test.nextSlot}[(uint64(blocks.Start)-unit.Size)/recordSize])
			return block, nil
		})
		if errors.Is(err, errWrongDisk) == test.isCurrent {
			t.Errorf("%s: got error %v, expected isCurrent = %v", name, err, test.isCurrent)
		}
	}
}

func TestProbeFindsOneSectorOfData(t *testing.T) {
	p := newTestProbe(t, unittest.StartStandalone(t).Settings.ISCSIAddress, 0, new(atomic.Uint64), nil)
	p.identity.Incarnation = 1
	for range 2 { // An interrupted addition can be repeated.
		_, err := p.run(t.Context(), false)
		require.NoError(t, err)
	}
	size, err := p.session.ReadCapacity(t.Context())
	require.NoError(t, err)
	if err := checkEmpty(t.Context(), p.session, size, time.Time{}); !strings.Contains(fmt.Sprint(err), "may hold data") {
		t.Errorf("an unfinished scan returned %v, expected a refusal", err)
	}
	write := &initiator.Command{CDB: scsi.NewWrite(base.DeviceOffset(size/128*65).LBA(), 1), Output: []byte{base.SectorSize - 1: 1}}
	require.NoError(t, p.session.ExecuteRetrying(t.Context(), write))
	if _, err := p.run(t.Context(), false); !strings.Contains(fmt.Sprint(err), "holds data") {
		t.Errorf("the probe returned %v, expected a refusal", err)
	}
}

func TestUnreadableSlotsProveNothing(t *testing.T) {
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 30}, ZeroingCount: 1, Stamp: metadata.UnitStamp{Sequence: 1, Counter: 9}}
	record, zeros := reuseRecord{}.encode(), make([]byte, recordSize)
	stamp, oldStamp := encodeStamp(unit, unit.Stamp), encodeStamp(unit, metadata.UnitStamp{Sequence: 1, Counter: 8})
	for name, test := range map[string]struct {
		slots        [3][]byte // nil is unreadable.
		expected     error
		isRestorable bool
	}{
		"record":              {[3][]byte{nil, stamp, stamp}, nil, false},
		"stamp":               {[3][]byte{record, nil, stamp}, nil, true},
		"copy":                {[3][]byte{record, stamp, nil}, nil, true},
		"stamp and copy":      {[3][]byte{record, nil, nil}, errUnprovenDisk, false},
		"stamp without copy":  {[3][]byte{record, nil, zeros}, errUnprovenDisk, false},
		"stamp with old copy": {[3][]byte{record, nil, oldStamp}, errWrongDisk, true},
		"record of old disk":  {[3][]byte{nil, oldStamp, oldStamp}, errWrongDisk, false},
	} {
		readBlocks := func(blocks base.DeviceRange) ([]byte, error) {
			if block := test.slots[(uint64(blocks.Start)-unit.Size)/recordSize]; uint64(len(block)) == blocks.Length() {
				return block, nil
			}
			return nil, &scsi.StatusError{Status: scsi.StatusCheckCondition, Sense: scsi.Sense{Key: scsi.MediumError}}
		}
		if err := checkLogIsCurrent(unit, readBlocks); !errors.Is(err, test.expected) {
			t.Errorf("%s: got error %v, expected %v", name, err, test.expected)
		}
		if _, err := readReuseLog(unit, readBlocks); (err == nil) != test.isRestorable {
			t.Errorf("%s: got error %v, expected isRestorable = %v", name, err, test.isRestorable)
		}
	}
}
