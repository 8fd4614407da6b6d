package reuselog

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

// The writer takes every record that the largest share permits, and a backup is made every 20 minutes.
func TestBudgetKeepsEveryBackupForADay(t *testing.T) {
	const step, stepsPerDay = 20 * time.Minute, 72
	state := metadata.NewState()
	unit, err := metadata.Execute(state, metadata.Header{}, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: "unit0", Size: 2 << 30}, Replicas: []metadata.Replica{{}}})
	require.NoError(t, err)
	capacity, now := GetRecordCapacity(unit.Size), time.Unix(1<<30, 0)
	var backupStarts []uint64
	for range 4 * stepsPerDay {
		now = now.Add(step)
		mustExecute(t, state, metadata.AgeBackups{Elapsed: step})
		_, err = metadata.Execute(state, metadata.Header{Time: metadata.NewTimestamp(now)}, metadata.RecordBackup{})
		require.NoError(t, err)
		backupStarts = append(backupStarts, unit.ZeroingCount)
		oldestStart := backupStarts[max(0, len(backupStarts)-1-stepsPerDay)]
		for HasRecordBudget(state, unit, CommitRecordShare, now) {
			_, err = metadata.Execute(state, metadata.Header{}, metadata.MarkZeroed{Unit: unit.ID})
			require.NoError(t, err)
			if unit.ZeroingCount++; unit.ZeroingCount-oldestStart >= capacity-1 {
				t.Fatalf("record %d overwrites one that the backup at record %d needs", unit.ZeroingCount, oldestStart)
			}
		}
	}
	if backupCount := len(state.ListProtectedBackups(now)); unit.ZeroingCount < 2*capacity || backupCount > 25 {
		t.Fatalf("four days permitted %d records and left %d backups, expected at least %d and at most 25", unit.ZeroingCount, backupCount, 2*capacity)
	}
}

func TestClockJumpEndsNoBackupProtection(t *testing.T) {
	state := metadata.NewState()
	mustExecute(t, state, metadata.RecordBackup{})
	later := time.Unix(0, 0).Add(2 * metadata.BackupProtectionTime)
	if backups := state.ListProtectedBackups(later); len(backups) != 1 || backups[0].GetAge(later) > metadata.BackupAgingInterval {
		t.Fatalf("after a jump of the clock the protected backups are %+v, expected one that is new", backups)
	}
	mustExecute(t, state, metadata.AgeBackups{Elapsed: metadata.BackupProtectionTime})
	if backups := state.ListProtectedBackups(later); len(backups) != 0 {
		t.Fatalf("after %v the protected backups are %+v, expected none", metadata.BackupProtectionTime, backups)
	}
}

func mustExecute[Result any](t *testing.T, state *metadata.State, command metadata.Command[Result]) {
	t.Helper()
	_, err := metadata.Execute(state, metadata.Header{}, command)
	require.NoError(t, err)
}
