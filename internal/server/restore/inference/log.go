package inference

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// An old disk forks its reuse log: the backups of the lost branch count records that the disk lacks, and
// a restored history then skips those slots, or writes other records to them. Each restore therefore leaves a
// control.RestorePoint on the disk, atomically with its takeover. The restore of an earlier backup applies every record
// from that point on. If the point has a gap, only a backup of the same position is known to agree with that history's writes.

// surveyedLog is what a reuse log says about the time since a backup.
type surveyedLog struct {
	records []reuselog.Record
	// end is the sequence number that follows the newest record, or the restored history's first if that is higher.
	end uint64
	// countedEnd follows the last of records that the backup has counted.
	countedEnd uint64
	// lacksBackupRecords is set if the disk lacks a record or a batch that the backup has counted.
	lacksBackupRecords bool
	// isGapRecorded is set if an earlier restore has left a point with a gap for the backup's position.
	isGapRecorded bool
	// hasForeignGap is set if another history may have given blocks of the backup to other files, without a record.
	hasForeignGap bool
}

func (s *Planner) getBackupPosition(unit metadata.Unit) control.BackupPosition {
	return control.BackupPosition{History: s.Base.GetHistory().ID, RecordCount: unit.ZeroingCount, BatchCount: unit.OpenBatchCount}
}

// newRestorePoint describes this restore, for the latest read of the log of unit.
func (s *Planner) newRestorePoint(unit *surveyedUnit) control.RestorePoint {
	return control.RestorePoint{
		Term: s.Term, History: s.History.ID, Sequence: unit.end, Backup: s.getBackupPosition(unit.Unit.Unit),
		HasGap: unit.hasForeignGap || unit.lacksBackupRecords && !unit.isGapRecorded,
	}
}

// readLog returns the records of unit that the backup has to apply.
func (s *Planner) readLog(ctx context.Context, unit *surveyedUnit) (log surveyedLog, err error) {
	readBlocks := func(blocks base.DeviceRange) ([]byte, error) { return unit.ReadBlocks(ctx, blocks) }
	found := unit.Found
	found.IsOld = found.IsOld || lacksCountedRecords(unit.Unit.Unit, readBlocks) // The backup's flush counter can lag.
	log, err = readForkedLog(unit.Unit.Unit, found, s.Base.Term(), s.getBackupPosition(unit.Unit.Unit), readBlocks)
	if hasUnknownRestore := s.hasRestoreWithoutPoint(unit); err == nil && (hasUnknownRestore || unit.Found.IsOld || log.lacksBackupRecords) {
		hasMore, scanErr := log.addRecordsAfterGaps(unit.Unit.Unit, readBlocks)
		log.hasForeignGap = log.hasForeignGap || hasUnknownRestore && (hasMore || scanErr != nil)
	}
	return log, err
}

// hasRestoreWithoutPoint reports whether a restore since the backup has left no point, as none did up to release 0.3.0~pre4.
func (s *Planner) hasRestoreWithoutPoint(unit *surveyedUnit) bool {
	known, current := s.Base.GetHistory(), unit.Found.History
	return !unit.ThirdParty && !current.IsSameAs(known) && slices.ContainsFunc(append(slices.Clone(current.Predecessors), current.ID), func(id base.HistoryID) bool {
		hasID := func(point control.RestorePoint) bool { return point.History == id }
		return !known.Includes(id) && !known.Succeeds(id) && !slices.ContainsFunc(unit.Found.RestorePoints, hasID)
	})
}

// readForkedLog reads the log of unit, whose backup has backupTerm and position, across the restore points in found.
func readForkedLog(unit metadata.Unit, found survey.Inspection, backupTerm base.Term, position control.BackupPosition, readBlocks reuselog.BlockReader) (log surveyedLog, err error) {
	segments := []reuselog.Segment{{Unit: unit, End: math.MaxUint64, MayFollowGap: found.IsOld}}
	log.end, log.countedEnd = unit.ZeroingCount, unit.ZeroingCount
	startsAtGap := false
	for _, point := range found.RestorePoints {
		if point.Term <= backupTerm {
			startsAtGap = startsAtGap || point.HasGap && point.Sequence == unit.ZeroingCount
			continue
		}
		if point.Sequence < log.countedEnd { // The backup is of a lost branch, and its record numbers were used again.
			segments, log.countedEnd, log.lacksBackupRecords = []reuselog.Segment{newLogSegment(unit, point.Sequence)}, point.Sequence, true
		} else if point.HasGap {
			segments[len(segments)-1].End = point.Sequence
			segments = append(segments, newLogSegment(unit, point.Sequence))
		}
		log.end = max(log.end, point.Sequence)
		log.isGapRecorded = log.isGapRecorded || point.HasGap && point.Backup == position
		log.hasForeignGap = log.hasForeignGap || point.HasGap && point.Backup != position
	}
	segments[0].MayFollowGap = segments[0].MayFollowGap || startsAtGap || log.isGapRecorded
	for _, segment := range segments {
		records, err := segment.ReadRecords(readBlocks)
		if err != nil {
			return surveyedLog{}, err
		}
		log.addRecords(records)
	}
	if !startsAtGap && lacksCountedRecords(unit, readBlocks) {
		log.lacksBackupRecords = true
	}
	return log, nil
}

// lacksCountedRecords reports whether the disk of an own unit lacks the newest record or batch that unit has counted.
func lacksCountedRecords(unit metadata.Unit, readBlocks reuselog.BlockReader) bool {
	return !unit.ThirdParty && unit.ZeroingCount > 0 && errors.Is(reuselog.CheckLogIsCurrent(unit, readBlocks), reuselog.ErrWrongDisk)
}

// newLogSegment returns the part of the log of unit from a restore point's sequence on.
func newLogSegment(unit metadata.Unit, sequence uint64) reuselog.Segment {
	unit.ZeroingCount, unit.OpenRecordCount = sequence, 0
	return reuselog.Segment{Unit: unit, End: math.MaxUint64, MayFollowGap: true}
}

func (l *surveyedLog) addRecords(records []reuselog.Record) {
	for _, record := range records {
		l.records, l.end = append(l.records, record), max(l.end, record.Sequence+1)
	}
}

// addRecordsAfterGaps searches the whole ring for the records that follow a gap without a restore point, and reports
// whether it has added any. It continues after a read error, and returns the first.
func (l *surveyedLog) addRecordsAfterGaps(unit metadata.Unit, readBlocks reuselog.BlockReader) (hasAdded bool, err error) {
	isKnown := map[uint64]bool{}
	for _, record := range l.records {
		isKnown[record.Sequence] = true
	}
	var missed []reuselog.Record
	ring := base.NewRange(base.DeviceOffset(unit.Size), reuselog.GetRecordCapacity(unit.Size)*reuselog.RecordSize)
	for ; !ring.IsEmpty(); ring.Start += reuselog.MaxReadSize {
		blocks, readErr := readBlocks(ring.Intersect(base.NewRange(ring.Start, reuselog.MaxReadSize)))
		if readErr != nil {
			err = cmp.Or(err, readErr)
			continue
		}
		for block := range slices.Chunk(blocks, reuselog.RecordSize) {
			if record, isValid := reuselog.DecodeUnitRecord(unit, block); isValid && record.Sequence >= l.countedEnd && !isKnown[record.Sequence] {
				missed = append(missed, record)
			}
		}
	}
	l.addRecords(missed)
	slices.SortFunc(l.records, func(a, b reuselog.Record) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return len(missed) > 0, err
}

// explainLogGap returns why blocks that the backup maps on u may hold another file's data, or "". --old-replica accepts a log that is only short.
func (u *surveyedUnit) explainLogGap() string {
	switch {
	case u.hasForeignGap:
		return "another backup has been restored onto an old disk of it, and that backup or a later one avoids this"
	case u.lacksBackupRecords && !u.Found.MayBeOld:
		return "its disk lacks records of the reuse log that the backup has counted"
	default:
		return ""
	}
}

// identifyCopy follows a read of the reuse log. It returns the checksum of the newest record,
// or 0 if that is damaged. It fails if the backup, which is of history, has seen a newer disk.
func (unit *surveyedUnit) identifyCopy(ctx context.Context, history base.History) (uint32, error) {
	readBlocks := func(blocks base.DeviceRange) ([]byte, error) { return unit.ReadBlocks(ctx, blocks) }
	if unit.ZeroingCount > 0 {
		if err := reuselog.CheckLog(unit.Unit.Unit, history.ID, unit.ZeroingCount, readBlocks); err != nil && !errors.Is(err, reuselog.ErrUnprovenDisk) {
			return 0, err
		}
		if err := checkLogIsNotForked(unit.Unit.Unit, history, reuselog.IgnoreMediumErrors(readBlocks)); err != nil {
			return 0, err
		}
	}
	record, isValid, err := reuselog.ReadRecord(unit.Unit.Unit, unit.GetReuseLogStart()+uint64(len(unit.records))-1, reuselog.IgnoreMediumErrors(readBlocks))
	if !isValid {
		return 0, err
	}
	return record.ComputeChecksum(), nil
}

// checkLogIsNotForked rejects an old disk on which a restored history has reached the position of a backup of the
// cluster's first history. For the backups of later histories, checkLogWasRestored does that.
func checkLogIsNotForked(unit metadata.Unit, history base.History, readBlocks reuselog.BlockReader) error {
	record, isValid, err := reuselog.ReadRecord(unit, unit.ZeroingCount-1, readBlocks)
	if isValid && unit.Incarnation != 0 && len(history.Predecessors) == 0 && !history.Includes(record.Extension.History) {
		return fmt.Errorf("%w: it is older than the backup, and another history has written record %d of its reuse log", reuselog.ErrWrongDisk, record.Sequence)
	}
	return err
}
