package inference

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// newLogWithGap returns a unit whose ring has records 0 to 3, and count more from resumed on.
func newLogWithGap(resumed, count uint64) (metadata.Unit, reuselog.BlockReader) {
	unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: 1 << 20}}
	device := make([]byte, unit.Size+reuselog.GetRecordCapacity(unit.Size)*reuselog.RecordSize)
	for sequence := range resumed + count {
		if sequence < 4 || sequence >= resumed {
			copy(device[reuselog.GetRecordOffset(unit, sequence):], reuselog.Record{Sequence: sequence}.Encode())
			copy(device[reuselog.GetRecordOffset(unit, sequence+1):], make([]byte, reuselog.RecordSize))
		}
	}
	return unit, func(blocks base.DeviceRange) ([]byte, error) { return device[blocks.Start:blocks.End], nil }
}

func listSequences(log surveyedLog) (sequences []uint64) {
	for _, record := range log.records {
		sequences = append(sequences, record.Sequence)
	}
	return sequences
}

func TestReadForkedLog(t *testing.T) {
	const restoreTerm = metadata.RestoreTermGap
	for name, test := range map[string]struct {
		resumed, count, recordCount uint64
		backupTerm                  base.Term
		expected                    []uint64
		hasForeignGap, isWrapped    bool
	}{
		"EarlierBackup":             {resumed: 8, count: 2, recordCount: 3, expected: []uint64{3, 8, 9}, hasForeignGap: true},
		"GapOfOneSlot":              {resumed: 5, count: 1, recordCount: 3, expected: []uint64{3, 5}, hasForeignGap: true},
		"OnlyBatchesAreLost":        {resumed: 4, count: 1, recordCount: 3, expected: []uint64{3, 4}, hasForeignGap: true},
		"NoRecordAfterTheGap":       {resumed: 8, recordCount: 3, expected: []uint64{3}, hasForeignGap: true},
		"SameBackup":                {resumed: 8, count: 2, recordCount: 8, expected: []uint64{8, 9}},
		"LaterBackupOfLostBranch":   {resumed: 8, count: 3, recordCount: 10, expected: []uint64{8, 9, 10}, hasForeignGap: true},
		"FirstBackupOfRestoredLog":  {resumed: 8, count: 2, recordCount: 8, backupTerm: restoreTerm + 1, expected: []uint64{8, 9}},
		"RingHasPassedRestorePoint": {resumed: 8, count: 16, recordCount: 8, isWrapped: true},
	} {
		t.Run(name, func(t *testing.T) {
			unit, readBlocks := newLogWithGap(test.resumed, test.count)
			unit.ZeroingCount = test.recordCount
			point := control.RestorePoint{Term: restoreTerm, Sequence: test.resumed, Backup: control.BackupPosition{RecordCount: test.resumed}, HasGap: true}
			found := survey.Inspection{RestorePoints: []control.RestorePoint{point}}
			log, err := readForkedLog(unit, found, test.backupTerm, control.BackupPosition{RecordCount: test.recordCount}, readBlocks)
			if test.isWrapped {
				require.ErrorIs(t, err, reuselog.ErrLogWrapped)
				return
			}
			require.NoError(t, err)
			if !slices.Equal(listSequences(log), test.expected) || log.hasForeignGap != test.hasForeignGap || log.end != test.resumed+test.count {
				t.Fatalf("read %+v, expected %+v", log, test)
			}
		})
	}
}

func TestRecordsAfterAGapAreFoundWithoutARestorePoint(t *testing.T) {
	unit, readBlocks := newLogWithGap(8, 2)
	unit.ZeroingCount = 3
	log, err := readForkedLog(unit, survey.Inspection{}, 0, control.BackupPosition{}, readBlocks)
	require.NoError(t, err)
	hasAdded, err := log.addRecordsAfterGaps(unit, readBlocks)
	if expected := []uint64{3, 8, 9}; err != nil || !hasAdded || !slices.Equal(listSequences(log), expected) || log.end != 10 {
		t.Fatalf("read %+v (hasAdded %t, error %v), expected records %v", log, hasAdded, err, expected)
	}
}
