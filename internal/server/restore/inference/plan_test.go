package inference

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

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
		plan, err := NewPlanner(&survey.Survey{Base: state, Latest: state, Units: []*survey.Unit{{Unit: unit, Device: device}}}).MakePlan(t.Context())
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
