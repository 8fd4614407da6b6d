package metadata

import (
	"cmp"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// backupSpacing bounds the number of rows: a Backup also stands for the backups that follow it this closely.
	backupSpacing = time.Hour
	// BackupProtectionTime is how long the reuse logs keep the records of a Backup. It gives every backup a day.
	BackupProtectionTime = 24*time.Hour + backupSpacing
	// BackupAgingInterval is the time between two AgeBackups, by the leader's monotonic clock.
	BackupAgingInterval = 10 * time.Second
)

// Backup is the position of a recent backup in the reuse logs.
type Backup struct {
	Time      Timestamp
	Positions []LogPosition
	// AgeLimit bounds the age by the time that leaders have counted, so that a jump of the clock ends no protection. It is 0 before cluster version 3.
	AgeLimit time.Duration `since:"3"`
}

// LogPosition is a sequence number in the reuse log of a unit.
type LogPosition struct {
	Unit     base.UnitID
	Sequence uint64
}

// CountLaterRecords returns how many records of unit the backup needs: all of a unit that was added later.
func (b Backup) CountLaterRecords(unit Unit) uint64 {
	for _, position := range b.Positions {
		if position.Unit == unit.ID { // The restore of an old disk by release 0.3.0~pre3 can have lowered ZeroingCount.
			return unit.ZeroingCount - min(position.Sequence, unit.ZeroingCount)
		}
	}
	return unit.ZeroingCount
}

// GetAge returns the time between the backup and now. A clock that was set back does not make it negative.
func (b Backup) GetAge(now time.Time) time.Duration {
	age := now.Sub(b.Time.Time()).Abs()
	return min(age, cmp.Or(b.AgeLimit, age))
}

// AgeBackups records that Elapsed has passed.
type AgeBackups struct {
	Elapsed time.Duration
}

var _ Command[None] = AgeBackups{}

func (c AgeBackups) apply(s *State) (None, error) {
	for _, backup := range s.backups.Values() {
		if backup.AgeLimit != 0 {
			backup.AgeLimit += c.Elapsed
			s.backups.Set(backup.Time, backup)
		}
	}
	return None{}, nil
}

// AgeRestoredBackups follows PrepareRestore. The time that the lost leaders counted is unknown,
// so getMinAge derives it from the reuse logs. The clock still bounds the age of a recorded backup.
func (s *State) AgeRestoredBackups(getMinAge func(*State, Backup) time.Duration) {
	defer s.undo.Commit()
	for _, backup := range s.backups.Values() {
		s.backups.Delete(backup.Time)
		minAge := getMinAge(s, backup)
		if backup.AgeLimit != 0 {
			backup.AgeLimit = max(backup.AgeLimit, minAge)
		}
		if backup.Time == s.now { // PrepareRestore has added it.
			backup.Time = NewTimestamp(s.now.Time().Add(-minAge))
		}
		s.backups.Set(backup.Time, backup)
	}
}

// ListProtectedBackups returns the backups that must still be restorable at now.
func (s *State) ListProtectedBackups(now time.Time) []Backup {
	return slices.DeleteFunc(s.backups.Values(), func(backup Backup) bool { return backup.GetAge(now) >= BackupProtectionTime })
}

// HasHadBackup reports whether a backup was ever recorded. The newest Backup outlasts its protection.
func (s *State) HasHadBackup() bool { return s.backups.Len() > 0 }

// RecordBackup precedes a backup. It closes the open records of cluster version 2, which would make a
// restore take blocks for reused that were zeroed only before the backup.
type RecordBackup struct{}

func (RecordBackup) apply(s *State) (None, error) {
	for _, unit := range s.units.Values() {
		if unit.HasUndatedRecords() {
			unit.OpenRecordCount = 0
		}
		s.units.Set(unit.ID, unit)
	}
	s.protectLogPositions()
	return None{}, nil
}

// protectLogPositions adds a Backup for the present state, unless a recent one stands for it.
func (s *State) protectLogPositions() {
	if s.IsArchiveActive() {
		return
	}
	backup := Backup{Time: s.now}
	if s.GetClusterVersion() >= base.ClusterVersion3 {
		backup.AgeLimit = BackupAgingInterval
	}
	for _, unit := range s.units.Values() {
		backup.Positions = append(backup.Positions, LogPosition{unit.ID, unit.ZeroingCount})
	}
	isRepresented := false
	for _, earlier := range s.backups.Values() {
		age := earlier.GetAge(s.now.Time())
		isRepresented = isRepresented || max(age, earlier.AgeLimit) < backupSpacing
		if age >= BackupProtectionTime {
			s.backups.Delete(earlier.Time)
		}
	}
	if !isRepresented {
		s.backups.Set(backup.Time, backup)
	}
}

// ApplyUnconfirmed applies a command that may be uncommitted to an unreplicated state, and marks the units on which it
// allocates. A later leader can replace the command and give those blocks to another file, which no reuse log shows.
func (s *State) ApplyUnconfirmed(command []byte) {
	defer s.undo.Commit()
	previous := s.Clone()
	_, _ = s.Apply(command) // A command that fails changes nothing.
	for _, unit := range s.units.Values() {
		if s.GetClusterVersion() >= base.ClusterVersion4 && s.GetUnitSpace(unit.ID).Zeroed < previous.GetUnitSpace(unit.ID).Zeroed {
			unit.HasUnconfirmedAllocations = true
			s.units.Set(unit.ID, unit)
		}
	}
}
