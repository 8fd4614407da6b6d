package reuselog

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func TestStoredMarkIsFoundBeyondUncountedRecords(t *testing.T) {
	const history = 7
	unit, mark := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 30}, ZeroingCount: 1}, base.Mark{Index: 5, Hash: 6}
	encodeMark := func(id base.HistoryID) []byte {
		return newStoredMark(unit, id, mark).encodeInto(make([]byte, RecordSize))
	}
	encodeRecord := func(sequence uint64) []byte { return Record{Sequence: sequence}.Encode() }
	corrupt := encodeMark(history)
	corrupt[base.SectorSize+40] ^= 1
	for name, test := range map[string]struct {
		slots    [][]byte // From sequence 1.
		expected base.Mark
	}{
		"next slot":         {[][]byte{encodeMark(history)}, mark},
		"uncounted records": {[][]byte{encodeRecord(1), encodeRecord(2), encodeMark(history)}, mark},
		"wrapped log":       {[][]byte{encodeRecord(1 + GetRecordCapacity(unit.Size)), encodeMark(history)}, mark},
		"copy":              {[][]byte{encodeRecord(1), corrupt, encodeMark(history)}, mark},
		"closed log":        {[][]byte{corrupt, EncodeClosingRecord(unit, history, encodeMark(history))}, mark},
		"corrupt":           {[][]byte{corrupt, corrupt}, base.Mark{}},
		"before a restore":  {[][]byte{encodeMark(history + 1), encodeMark(history + 1)}, base.Mark{}},
	} {
		actual, err := ReadStoredMark(unit, history, func(blocks base.DeviceRange) ([]byte, error) {
			return test.slots[(uint64(blocks.Start)-unit.Size)/RecordSize-1], nil
		})
		if err != nil || actual != test.expected {
			t.Errorf("%s: got %v and error %v, expected %v", name, actual, err, test.expected)
		}
	}
}
