package units

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// errWrongDisk means that the URL of a third-party unit leads to a logical unit that is foreign, or older than the metadata.
var errWrongDisk = errors.New("the target has the wrong disk")

// verifySession precedes every other use of a new session to a third-party unit (safety rule 13).
// If a reservation forbids its reads, it registers probeKey for them, which displaces no other key.
func (l *link) verifySession(ctx context.Context, session *initiator.Session) error {
	unit, _, err := l.getUnit(l.id)
	if err != nil || !unit.ThirdParty {
		return err
	}
	err = verifyLogicalUnit(ctx, session, unit)
	if scsi.HasStatus(err, scsi.StatusReservationConflict) {
		if err = session.Register(ctx, probeKey); err == nil {
			err = errors.Join(verifyLogicalUnit(ctx, session, unit), session.Register(ctx, 0))
		}
	}
	if errors.Is(err, errWrongDisk) {
		l.rejectDisk(ctx, err)
	} else {
		l.diskRejection.Store(nil)
	}
	return err
}

// rejectDisk takes the unit out of service until a new session passes verifySession.
func (l *link) rejectDisk(ctx context.Context, cause error) {
	l.diskRejection.Store(new(cause.Error()))
	for _, session := range []*initiator.Session{l.fenceSession.Load(), l.dataSession.Load()} {
		if session != nil {
			session.Close()
		}
	}
	if unit, _, _ := l.getUnit(l.id); unit.Status == metadata.UnitInService {
		_, err := metastore.Propose(l.leader, metadata.SuspendUnit{Unit: l.id, Reason: cause.Error()})
		l.logFailure(ctx, "cannot suspend the unit", err)
	}
}

// GetDiskRejection returns why the leader refuses the logical unit at the URL of a third-party unit, or "".
func (m *Manager) GetDiskRejection(id base.UnitID) string {
	if l, found := m.links.find(id); found {
		if reason := l.diskRejection.Load(); reason != nil {
			return *reason
		}
	}
	return ""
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
func verifyLogicalUnit(ctx context.Context, session *initiator.Session, unit metadata.Unit) error {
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
	} else if err != nil {
		return err
	}
	return checkLogIsCurrent(unit, func(blocks base.DeviceRange) ([]byte, error) { return device.readBlocks(ctx, blocks) })
}

// checkLogIsCurrent requires the newest record, zeroing batch and stamp that the metadata has counted. Each was flushed before that.
func checkLogIsCurrent(unit metadata.Unit, readBlocks blockReader) error {
	if unit.ZeroingCount == 0 {
		return nil
	}
	next, err := readBlocks(base.NewRange(base.DeviceOffset(getRecordOffset(unit, unit.ZeroingCount)), recordSize))
	if err != nil {
		return err
	}
	stamp, hasStamp := decodeStamp(unit, next)
	hasStamp = hasStamp && stamp.Sequence >= unit.ZeroingCount && stamp.Counter >= unit.Stamp.Counter
	if unit.Stamp.Sequence == unit.ZeroingCount && !hasStamp && !startsRecordFrom(next, unit.ZeroingCount) {
		return fmt.Errorf("%w: it is older than the metadata, and lacks stamp %d", errWrongDisk, unit.Stamp.Counter)
	}
	sequence := unit.ZeroingCount - 1
	record, isValid, err := readRecord(unit, sequence, readBlocks)
	if err == nil && !isValid {
		record, isValid, err = replaceTornRecord(unit, sequence, readBlocks)
	}
	lacksBatch := record.Sequence == sequence && unit.OpenRecordCount == 1 && record.isOpen() && slices.Max(record.BatchNumbers)+1 < unit.OpenBatchCount
	if err == nil && (!isValid && !hasStamp || isValid && (record.Sequence < sequence || lacksBatch)) {
		return fmt.Errorf("%w: it is older than the metadata, and lacks record %d of the reuse log", errWrongDisk, sequence)
	}
	return err
}

// startsRecordFrom reports whether the first sector of block is that of a record, whole or torn, of at least minSequence.
func startsRecordFrom(block []byte, minSequence uint64) bool {
	magic := string(block[:len(recordMagic)])
	return (magic == recordMagic || magic == extendedRecordMagic) && binary.BigEndian.Uint64(block[len(magic):]) >= minSequence
}
