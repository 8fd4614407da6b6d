package reuselog

import (
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
)

// A backup is usable until a reuse log has wrapped past it. To give each backup a
// day, half of the ring is released evenly over that day, and a burst share of it
// at once. Different kinds of record have different shares, so none starves another.

// BurstShare is the part of a ring that may be used at once after a backup.
type BurstShare float64

const (
	ClosedRecordShare BurstShare = 2.0 / 16
	OpenRecordShare   BurstShare = 6.0 / 16
	MoveRecordShare   BurstShare = 7.0 / 16
	// FreeRecordShare is below OpenRecordShare, because a pending free needs no record, and an allocation does.
	FreeRecordShare BurstShare = 5.5 / 16
	// OverdueRecordShare bounds the records of isRecordOverdue, each term's first of which does not wait.
	OverdueRecordShare BurstShare = 7.5 / 16
	// CommitRecordShare is the largest, because a committed relocation cannot be refused. Its moves had a budget, which bounds these records.
	CommitRecordShare BurstShare = 7.75 / 16
	// restoredRecordShare is below OpenRecordShare, because a restore makes all free space dirty.
	restoredRecordShare BurstShare = 5.0 / 16
	// minPacedCapacity exempts units below about 1 GiB, which would wait for many minutes per record.
	minPacedCapacity = 1000
)

// HasRecordBudget reports whether unit may write another record at now.
func HasRecordBudget(state *metadata.State, unit metadata.Unit, share BurstShare, now time.Time) bool {
	capacity := GetRecordCapacity(unit.Size)
	return capacity < minPacedCapacity || !slices.ContainsFunc(state.ListProtectedBackups(now), func(backup metadata.Backup) bool {
		releasedShare := float64(backup.GetAge(now)) / float64(metadata.BackupProtectionTime) / 2
		return float64(backup.CountLaterRecords(unit)) >= float64(capacity)*(float64(share)+releasedShare)
	})
}

// GetMinBackupAge returns the age at which backup leaves every unit of state a budget for zeroing.
func GetMinBackupAge(state *metadata.State, backup metadata.Backup) (age time.Duration) {
	for _, unit := range state.ListUnits() {
		if capacity := GetRecordCapacity(unit.Size); capacity >= minPacedCapacity {
			usedShare := float64(backup.CountLaterRecords(unit)) / float64(capacity)
			age = max(age, time.Duration((usedShare-float64(restoredRecordShare))*2*float64(metadata.BackupProtectionTime)))
		}
	}
	return age
}
