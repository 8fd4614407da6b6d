package units

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// errWrongDisk means that the URL of a third-party unit leads to a logical unit that is foreign, or older than the metadata.
var errWrongDisk = errors.New("the target has the wrong disk")

// errUnprovenDisk means that only unreadable blocks could show whether a logical unit is current.
var errUnprovenDisk = errors.New("the target cannot read the newest blocks of the reuse log, which would show that its disk is current")

// verifySession precedes every other use of a new session to a third-party unit (safety rule 13).
// If a reservation forbids its reads, it registers probeKey for them, which displaces no other key.
func (l *link) verifySession(ctx context.Context, session *initiator.Session) error {
	unit, _, err := l.getUnit(l.id)
	if err != nil || !unit.ThirdParty {
		return err
	}
	isTrusted := l.isDiskTrusted.Load()
	verifyDisk := func() error {
		if err := verifyLogicalUnit(ctx, session, unit, l.leader.GetHistory().ID, isTrusted); err != nil {
			return err
		}
		return l.checkStoredMark(ctx, session, unit)
	}
	err = verifyDisk()
	if scsi.HasStatus(err, scsi.StatusReservationConflict) {
		if err = session.Register(ctx, probeKey); err == nil {
			err = errors.Join(verifyDisk(), session.Register(ctx, 0))
		}
	}
	if errors.Is(err, errWrongDisk) || errors.Is(err, errUnprovenDisk) {
		l.rejectDisk(ctx, err)
	} else {
		l.diskRejection.Store(nil)
		l.hasEndedHostSessions.Store(false)
	}
	session.RequireDesignator(unit.Designator)
	return err
}

// rejectDisk takes the unit out of service until a new session passes verifySession.
func (l *link) rejectDisk(ctx context.Context, cause error) {
	l.diskRejection.Store(&cause)
	if errors.Is(cause, errWrongDisk) {
		l.isDiskTrusted.Store(false)
	}
	for _, session := range []*initiator.Session{l.fenceSession.Load(), l.dataSession.Load()} {
		if session != nil {
			session.Close()
		}
	}
	if unit, _, _ := l.getUnit(l.id); unit.Status == metadata.UnitInService {
		_, err := metastore.Propose(l.leader, metadata.SuspendUnit{Unit: l.id, Reason: cause.Error()})
		l.logFailure(ctx, "cannot suspend the unit", err)
	}
	if errors.Is(cause, errWrongDisk) && !l.hasEndedHostSessions.Swap(true) {
		if err := l.endHostSessions(ctx); err != nil {
			l.hasEndedHostSessions.Store(false)
			l.logFailure(ctx, "cannot end the sessions to the wrong disk", err)
		}
	}
}

// GetDiskRejection returns why the leader refuses the logical unit at the URL of a third-party unit, or nil.
func (m *Manager) GetDiskRejection(id base.UnitID) error {
	if l, found := m.links.find(id); found {
		if reason := l.diskRejection.Load(); reason != nil {
			return *reason
		}
	}
	return nil
}

// TrustDisk accepts the disk of a third-party unit that is refused with errUnprovenDisk, until it has a new stamp.
func (m *Manager) TrustDisk(unit metadata.Unit) error {
	l, found := m.links.find(unit.ID)
	switch {
	case found && errors.Is(m.GetDiskRejection(unit.ID), errUnprovenDisk):
		l.isDiskTrusted.Store(true)
	case !unit.ThirdParty || !m.IsReachable(unit.ID):
		return fmt.Errorf("%w: unit %q is not a third-party unit that waits because of unreadable blocks; see 'fencefs recover'", metadata.ErrInvalid, unit.Name)
	}
	return nil
}

// hasLiveSession reports whether a verified session outlasted the start of the call. A session that a
// host opened before the call then leads to the same disk, or has ended with a restart of the target.
func (l *link) hasLiveSession(ctx context.Context) bool {
	session := l.fenceSession.Load()
	if session == nil {
		return false
	}
	result := make(chan error, 1)
	go func() { // The end of ctx must not close the session.
		result <- session.ExecuteRetrying(l.leader.Context(), &initiator.Command{CDB: scsi.NewTestUnitReady()})
	}()
	select {
	case err := <-result:
		return err == nil
	case <-ctx.Done():
		return false
	}
}

// verifyLogicalUnit only reads. It fails with errWrongDisk unless session leads to the current disk of unit.
// If unreadable blocks leave that undecided, it fails with errUnprovenDisk unless isTrusted is set.
func verifyLogicalUnit(ctx context.Context, session *initiator.Session, unit metadata.Unit, history base.HistoryID, isTrusted bool) error {
	designators, err := listDesignators(ctx, session)
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(designators, func(designator scsi.Designator) bool { return bytes.Equal(designator.Value, unit.Designator) }):
		return fmt.Errorf("%w: LUN %d does not have designator %x", errWrongDisk, unit.LUN, unit.Designator)
	case unit.Incarnation == 0 && unit.ZeroingCount == 0: // It has neither a log nor data yet.
		return nil
	}
	device := thirdPartyDevice{session: session}
	_, err = device.checkIncarnation(ctx, &unit)
	if errors.Is(err, errAddedAgain) || errors.Is(err, errNoReuseLog) {
		return fmt.Errorf("%w: %w", errWrongDisk, err)
	}
	if unit.ZeroingCount > 0 && (err == nil || errors.Is(err, errUnprovenDisk)) { // The newest blocks name the incarnation too.
		err = device.checkLog(ctx, unit, history, math.MaxUint64)
	}
	if isTrusted && errors.Is(err, errUnprovenDisk) {
		return nil
	}
	return err
}

// checkLog fails unless the reuse log has all that unit has counted, and history has written its records between the last restore and end.
func (d *thirdPartyDevice) checkLog(ctx context.Context, unit metadata.Unit, history base.HistoryID, end uint64) error {
	readBlocks := func(blocks base.DeviceRange) ([]byte, error) { return d.readBlocks(ctx, blocks) }
	if err := checkLogWasRestored(unit, history, end, readBlocks); err != nil {
		return err
	}
	return checkLogIsCurrent(unit, readBlocks)
}

// checkLogWasRestored rejects a copy of the disk on which another history has reused blocks that the last restore has mapped.
func checkLogWasRestored(unit metadata.Unit, history base.HistoryID, end uint64, readBlocks blockReader) error {
	restored, reader := unit.RestoredLog, slotReader{readBlocks: readBlocks}
	for sequence := unit.ZeroingCount - 1; restored.RecordCount > 0 && sequence <= unit.ZeroingCount; sequence++ {
		record, isValid, err := readRecord(unit, sequence, reader.readSlot)
		if err != nil {
			return err
		}
		isRewritten := record.Sequence == restored.RecordCount-1 && restored.LastChecksum != 0 && record.computeChecksum() != restored.LastChecksum
		isForeign := record.Sequence >= restored.RecordCount && record.Sequence < end && record.Extension.History != history
		if isValid && (isRewritten || isForeign) {
			return fmt.Errorf("%w: it is not the copy that the restore used, and has another record %d in the reuse log", errWrongDisk, record.Sequence)
		}
	}
	return nil
}

// checkLogIsCurrent requires the newest record, zeroing batch and stamp that the metadata has counted. Each was flushed before that.
func checkLogIsCurrent(unit metadata.Unit, readBlocks blockReader) error {
	reader := slotReader{readBlocks: readBlocks}
	next, err := reader.readSlot(getSlotRange(unit, unit.ZeroingCount))
	if reader.hasMediumError {
		next, err = reader.readSlot(getSlotRange(unit, unit.ZeroingCount+1))
	}
	if err != nil {
		return err
	}
	stamp, isStamp := decodeStamp(unit, next)
	hasStamp := isStamp && stamp.Sequence >= unit.ZeroingCount && stamp.Counter >= unit.Stamp.Counter
	lacksStamp := unit.Stamp.Sequence == unit.ZeroingCount && !hasStamp && !startsRecordFrom(next, unit.ZeroingCount)
	if lacksStamp && (isStamp || !reader.hasMediumError) {
		return fmt.Errorf("%w: it is older than the metadata, and lacks stamp %d", errWrongDisk, unit.Stamp.Counter)
	}
	sequence := unit.ZeroingCount - 1
	reader.hasMediumError = false
	record, isValid, err := readRecord(unit, sequence, reader.readSlot)
	isUnreadable := reader.hasMediumError
	if err == nil && !isValid {
		record, isValid, err = replaceTornRecord(unit, sequence, reader.readSlot)
	}
	lacksRecord := !isValid && !hasStamp
	lacksBatch := record.Sequence == sequence && unit.OpenRecordCount == 1 && record.isOpen() && slices.Max(record.BatchNumbers)+1 < unit.OpenBatchCount
	switch {
	case err != nil:
		return err
	case lacksRecord && !isUnreadable || isValid && (record.Sequence < sequence || lacksBatch):
		return fmt.Errorf("%w: it is older than the metadata, and lacks record %d of the reuse log", errWrongDisk, sequence)
	case lacksRecord || lacksStamp:
		return errUnprovenDisk
	default:
		return nil
	}
}

// slotReader reads single slots of a reuse log, and returns zeros for one that the target cannot read.
type slotReader struct {
	readBlocks     blockReader
	hasMediumError bool
}

func (r *slotReader) readSlot(slot base.DeviceRange) ([]byte, error) {
	block, err := r.readBlocks(slot)
	if scsi.GetSense(err).Key == scsi.MediumError {
		r.hasMediumError = true
		return make([]byte, recordSize), nil
	}
	return block, err
}

// startsRecordFrom reports whether the first sector of block is that of a record, whole or torn, of at least minSequence.
func startsRecordFrom(block []byte, minSequence uint64) bool {
	magic := string(block[:len(recordMagic)])
	return (magic == recordMagic || magic == extendedRecordMagic) && binary.BigEndian.Uint64(block[len(magic):]) >= minSequence
}
