package units

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/aesgcm"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/archive"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// OpenVolume returns the archive's view of unit. Its key depends on no history, since a restore must find it without one.
func (c Config) OpenVolume(unit metadata.UnitSpec, device archive.Device) (archive.Volume, error) {
	return archive.NewVolume(device, [aesgcm.KeySize]byte(c.deriveKey(fmt.Sprintf("archive %x %x", unit.Designator, unit.Incarnation))))
}

func (l *link) newVolume(unit metadata.Unit, run runner) (archive.Volume, error) {
	return l.config.OpenVolume(unit.UnitSpec, archive.Device{
		ReadBlocks: func(blocks base.DeviceRange) ([]byte, error) {
			data := make([]byte, blocks.Length())
			return data, run(func(ctx context.Context, sessions extentio.Sessions) error {
				return sessions.Read(ctx, mapDevice(unit.ID), base.FileOffset(blocks.Start), data)
			})
		},
		WriteBlocks: func(ranges []base.DeviceRange, data []byte) error {
			return run(func(ctx context.Context, sessions extentio.Sessions) error {
				var list extentio.CommandList
				remaining := data
				for _, r := range ranges {
					list.AddWrite(mapDevice(unit.ID), base.FileOffset(r.Start), remaining[:r.Length()])
					remaining = remaining[r.Length():]
				}
				list.AddFlush(unit.ID)
				return sessions.Execute(ctx, list.Commands())
			})
		},
	})
}

// GetLabelGroup returns the blocks of the label of unit, whose reuse log is closed. They spare the
// slots of the last record and its spare, of the stamps, and of a record that was being written.
func GetLabelGroup(unit metadata.Unit) base.DeviceRange {
	groups, capacity := archive.GetLabelGroups(unit.Size), reuselog.GetRecordCapacity(unit.Size)
	for sequence := unit.ZeroingCount + capacity - 2; sequence <= unit.ZeroingCount+capacity+2; sequence++ {
		if reuselog.GetSlotRange(unit, sequence).Overlaps(groups[0]) {
			return groups[1]
		}
	}
	return groups[0]
}

// ReadUnitLabel returns the label of unit. Release 0.4.0 dropped the stamp when it replaced a label that it could not
// decrypt. The snapshot that it wrote then dates the disk instead, if that lies between the last zeroing of unit and state.
func ReadUnitLabel(volume archive.Volume, unit metadata.Unit, state metadata.Archive) (archive.Label, error) {
	label, err := volume.ReadLabel(GetLabelGroup(unit))
	if index := label.Log.Start.Position.Index; label.Zeroing == (base.ZeroingStamp{}) && index > unit.Archive.Zeroing.CompletedIndex && index <= state.Position.Index {
		label.Zeroing = unit.Archive.Zeroing
	}
	return label, err
}

// isLabelLost reports whether err, from ReadUnitLabel, lasts until the label is rewritten.
func isLabelLost(err error) bool {
	return scsi.GetSense(err).Key == scsi.MediumError || errors.Is(err, archive.ErrUndecryptable)
}

// readLabel replaces an unreadable label by the one that the metadata describes, without a log. It checks the label once per session.
func (l *link) readLabel(volume archive.Volume, unit metadata.Unit) (archive.Label, error) {
	if l.leader.GetArchive().Phase != metadata.ArchiveActive {
		return archive.Label{}, nil
	}
	session := l.dataSession.Load()
	label, err := ReadUnitLabel(volume, unit, l.leader.GetArchive())
	if isLabelLost(err) {
		return archive.Label{Zeroing: unit.Archive.Zeroing}, nil
	}
	if err == nil && l.labelSession.Load() != session {
		if err = l.checkLabel(volume, unit, label); err == nil {
			l.labelSession.Store(session)
		}
	}
	return label, err
}

// checkLabel fails if the metadata lacks a command that the unit has seen. It
// trusts no area of the state, since old metadata may not know the unit's archive.
func (l *link) checkLabel(volume archive.Volume, unit metadata.Unit, label archive.Label) error {
	positions := []base.ArchivePosition{{Index: label.Zeroing.StartedIndex, Hash: label.ZeroingHash}}
	log := label.Log
	isOwnLog := log.History == l.leader.GetHistory().ID
	if isOwnLog || unit.Witnesses.UnreadIndex != 0 {
		if err := volume.FindEnd(&log); err != nil && !isLogUnreadable(err) {
			return err
		}
	}
	if isOwnLog {
		positions = append(positions, log.End.Position)
	} else if index := log.End.Position.Index; unit.Witnesses.IsUnread(index, l.leader.GetArchive()) {
		return l.stopForOldMetadata(fmt.Errorf("the restore used another disk of the unit, without command %d", index))
	}
	for _, position := range positions {
		if _, err := l.leader.FindCommand(position); errors.Is(err, metastore.ErrCommandUnknown) && position.Hash != 0 {
			return l.stopForOldMetadata(err)
		}
	}
	return nil
}

// stopForOldMetadata ends every write to an archive and every zeroing. They would destroy what a restore needs.
func (l *link) stopForOldMetadata(cause error) error {
	l.archive.isAhead.Store(true)
	l.isAheadOfMetadata.Store(true)
	return fmt.Errorf("%w: %w", errArchiveAhead, cause)
}

// updateLabel stores the changes that update makes to the label. That stops pointing to an area before it is zeroed.
func (l *link) updateLabel(ctx context.Context, volume archive.Volume, update func(*archive.Label)) error {
	unit, err := l.lockSlots(ctx)
	if err != nil {
		return err
	}
	defer l.slotLock.Release(1)
	label, err := l.readLabel(volume, unit)
	if err != nil {
		return err
	}
	if log := l.labeledLog.Load(); label.Sequence == 0 && log != nil { // The label was unreadable, and the writer continues that log.
		label.Log = *log
	}
	if findArea(unit, label.Log.Area) < 0 {
		label.Log = archive.Log{}
	}
	update(&label)
	return volume.WriteLabel(GetLabelGroup(unit), label)
}

// updateLabelUnsettled is updateLabel for any session.
func (l *link) updateLabelUnsettled(ctx context.Context, unit metadata.Unit, update func(*archive.Label)) error {
	volume, err := l.newVolume(unit, func(operation Operation) error { return l.RunUnsettled(ctx, operation) })
	if err != nil {
		return err
	}
	return l.updateLabel(ctx, volume, update)
}

// repairLabel rewrites a lost label, as after a change of the cluster's secret. On a unit with an archive, the writer does that.
func (l *link) repairLabel(ctx context.Context, unit metadata.Unit) error {
	volume, err := l.newVolume(unit, l.RunRead)
	if err == nil {
		_, err = ReadUnitLabel(volume, unit, l.leader.GetArchive())
	}
	if cause := err; isLabelLost(cause) {
		if err = l.updateLabelUnsettled(ctx, unit, func(*archive.Label) {}); err == nil {
			l.logger.Warn("rewrote a lost label", "cause", cause)
		}
	}
	return err
}

// needsZeroingStamp reports whether the label of unit may not date its disk in this history. An empty batch ends that.
func needsZeroingStamp(unit metadata.Unit, state metadata.Archive) bool {
	return unit.Archive.Zeroing.CompletedIndex < max(state.FirstIndex, unit.Archive.ForgottenIndex)
}

// zeroArchivedBatch zeroes ranges once the archive is active (safety rule 16). Every member has the
// frees first, and the label brackets the zeroing, so a restore can date both a state and a disk.
func (z *zeroer) zeroArchivedBatch(ctx context.Context, unit metadata.Unit, ranges []base.DeviceRange) (err error) {
	position := base.ArchivePosition{Index: metadata.FirstZeroingIndex}
	if unit.Archive.Zeroing.StartedIndex > 0 || unit.Archive.ForgottenIndex > 0 {
		position, err = z.waitForEveryMember(ctx)
	}
	if err != nil {
		return err
	}
	index := position.Index
	z.batchTime = time.Now()
	if len(ranges) > 0 {
		// The label's first write needs space, which on a full disk only the zeroing makes.
		err = z.updateLabelUnsettled(ctx, unit, func(label *archive.Label) { label.Zeroing.StartedIndex, label.ZeroingHash = index, position.Hash })
		if err == nil || errors.Is(err, metadata.ErrNoSpace) {
			err = z.zeroRanges(unit, ranges)
		}
	}
	if err == nil {
		err = z.updateLabelUnsettled(ctx, unit, func(label *archive.Label) {
			label.Zeroing, label.ZeroingHash = base.ZeroingStamp{StartedIndex: index, CompletedIndex: index}, position.Hash
		})
	}
	if err == nil {
		_, err = metastore.Propose(z.leader, metadata.MarkZeroed{Unit: unit.ID, Ranges: ranges, Record: metadata.RecordNone, BatchIndex: index})
	}
	return err
}

// CheckZeroingStamp fails with reuselog.ErrWrongDisk unless stamp, from the label of unit, is that of the disk on which the history of state runs.
func CheckZeroingStamp(stamp base.ZeroingStamp, unit metadata.Unit, state metadata.Archive) error {
	switch recorded := unit.Archive.Zeroing; {
	case stamp.CompletedIndex < recorded.CompletedIndex:
		return fmt.Errorf("%w: it is older than the metadata, and lacks the zeroing at command %d", reuselog.ErrWrongDisk, recorded.CompletedIndex)
	case stamp != recorded && stamp.StartedIndex > metadata.FirstZeroingIndex && stamp.StartedIndex < state.FirstIndex:
		return fmt.Errorf("%w: it is not the copy that the restore used, and was zeroed at command %d of an earlier history", reuselog.ErrWrongDisk, stamp.StartedIndex)
	default:
		return nil
	}
}

// verifyLabel is CheckZeroingStamp for a third-party unit, which has no flush counter. Its stamps decide if the label is unreadable.
func (l *link) verifyLabel(unit metadata.Unit, readBlocks reuselog.BlockReader) error {
	state := l.leader.GetArchive()
	volume, err := l.config.OpenVolume(unit.UnitSpec, archive.Device{ReadBlocks: readBlocks})
	if err != nil || state.Phase != metadata.ArchiveActive {
		return err
	}
	label, err := ReadUnitLabel(volume, unit, state)
	if err == nil {
		return CheckZeroingStamp(label.Zeroing, unit, state)
	} else if isLabelLost(err) {
		return nil
	}
	return err
}
