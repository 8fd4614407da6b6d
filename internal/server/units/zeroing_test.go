package units

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

func TestMovesDelayZeroingByOneRecord(t *testing.T) {
	state, now := metadata.NewState(), time.Now()
	unit, err := metadata.Execute(state, metadata.Header{}, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: "unit0", Size: 1 << 30}, Replicas: []metadata.Replica{{}}})
	require.NoError(t, err)
	_, err = metadata.Execute(state, metadata.Header{Time: metadata.NewTimestamp(now)}, metadata.RecordBackup{})
	require.NoError(t, err)
	for _, test := range []struct {
		usedShare          reuselog.BurstShare
		recordAge          time.Duration
		expectedRangeCount int
	}{{reuselog.MoveRecordShare, time.Second, 0}, {reuselog.MoveRecordShare, 3 * time.Minute, 1}, {reuselog.OverdueRecordShare, time.Hour, 0}} {
		for ; reuselog.HasRecordBudget(state, unit, test.usedShare, now.Add(2*time.Minute)); unit.ZeroingCount++ {
			_, err = metadata.Execute(state, metadata.Header{}, metadata.MarkZeroed{Unit: unit.ID})
			require.NoError(t, err)
		}
		z := zeroer{link: &link{}, recordTime: now.Add(-test.recordAge)}
		if batch := z.planBatch(state, unit, []base.DeviceRange{{End: base.BlockSize}}); len(batch.Ranges) != test.expectedRangeCount {
			t.Errorf("%+v: the batch has %d ranges", test, len(batch.Ranges))
		}
	}
}

func TestRestoreOfAnOldBackupLeavesAZeroingBudget(t *testing.T) {
	for _, wasRecorded := range []bool{false, true} {
		state, now := metadata.NewState(), time.Now()
		unit, err := metadata.Execute(state, metadata.Header{}, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: "unit0", Size: 1 << 30}, Replicas: []metadata.Replica{{}}})
		require.NoError(t, err)
		if wasRecorded {
			_, err = metadata.Execute(state, metadata.Header{Time: metadata.NewTimestamp(now.Add(-20 * time.Hour))}, metadata.RecordBackup{})
			require.NoError(t, err)
		}
		device := memoryDevice{data: make([]byte, reuselog.GetSlotRange(unit, 1000).End)} // Only the pages of the log are touched.
		for sequence := range uint64(600) {
			copy(device.data[reuselog.GetRecordOffset(unit, sequence):], reuselog.Record{Sequence: sequence}.Encode())
		}
		plan, err := (&Survey{backup: state, units: []*surveyedUnit{{Unit: unit, device: device}}}).Plan(t.Context())
		require.NoError(t, err)
		state = plan.State
		if !reuselog.HasRecordBudget(state, state.ListUnits()[0], reuselog.OpenRecordShare, now) {
			t.Errorf("wasRecorded=%t: no budget for zeroing", wasRecorded)
		}
		if reuselog.HasRecordBudget(state, state.ListUnits()[0], reuselog.ClosedRecordShare, now) {
			t.Errorf("wasRecorded=%t: the backup is no longer protected", wasRecorded)
		}
	}
}
