package reusewriter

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
		w := Writer{zeroingState: zeroingState{recordTime: now.Add(-test.recordAge)}}
		if batch := w.planBatch(state, unit, []base.DeviceRange{{End: base.BlockSize}}); len(batch.Ranges) != test.expectedRangeCount {
			t.Errorf("%+v: the batch has %d ranges", test, len(batch.Ranges))
		}
	}
}
