package units

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/archive"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// An area has areaSizeFactor times the size of its snapshot, which bounds the share of snapshots in the writes.
	areaSizeFactor = 4
	minAreaSize    = 1 << 20
	// maxFrameBytes bounds the commands of one append, apart from the first.
	maxFrameBytes = 1 << 20
	// labelInterval bounds the frames that a new leader reads to find the end of a log.
	labelInterval = 1 << 20
)

var errNoArea = errors.New("the unit lacks zeroed space for the archive")

// keepArchive runs a writer on each data session, while the unit is selected. Only this
// goroutine releases the areas, so no write of this term reaches them afterwards.
func (l *link) keepArchive(ctx context.Context) {
	status, preallocated := &l.archiveStatus, map[base.DeviceRange]bool{}
	isLabelReadable := false
	l.runSteps(ctx, func(unit metadata.Unit, isReady bool) {
		var err error
		switch isSelected, session := status.isSelected.Load(), l.dataSession.Load(); {
		case isSelected == nil || l.archive.isAhead.Load():
		case !*isSelected && unit.Archive.HasAreas():
			_, err = metastore.Propose(l.leader, metadata.ReleaseArchiveAreas{Unit: l.id})
		case !*isSelected && !isLabelReadable && isReady && session != nil && unit.Archive.Zeroing.CompletedIndex > 0:
			repairErr := l.repairLabel(ctx, unit) // Its failure is none of the archive's.
			if isLabelReadable = repairErr == nil; !isLabelReadable {
				l.logFailure(ctx, "cannot repair the label", repairErr)
				wait.Sleep(ctx, pollInterval)
			}
		case *isSelected && session != nil && session.Err() == nil:
			w := archiveWriter{link: l, session: session, isPreallocated: preallocated, areaIndex: -1}
			err = w.run(ctx)
		}
		if err != nil {
			l.archive.hasRejection.CompareAndSwap(false, scsi.IsRejection(err))
			status.recordFailure(err)
			l.logFailure(ctx, "cannot write the archive", err)
			wait.Sleep(ctx, pollInterval)
		}
	})
}

// archiveWriter writes the archive of one unit through one session. A revert of this server ends that
// session, so what the writer knows of the unit's log is never older than the unit (safety rules 15 and 16).
type archiveWriter struct {
	*link
	session *initiator.Session
	start   metastore.ReadMark // It follows the login of session.
	volume  archive.Volume
	// isPreallocated has the first range of each area that this term has filled.
	isPreallocated map[base.DeviceRange]bool

	// areaIndex is that of the area to which the label points, or -1.
	areaIndex int
	// current is the log in that area. Its last is nil if it cannot be continued.
	current openLog
	// labeledOffset is the end of the current log that the label has.
	labeledOffset uint64
}

// openLog is a log, and the last command that it has.
type openLog struct {
	archive.Log
	last *metastore.AppliedCommand
}

// snapshotResult is the outcome of createLog.
type snapshotResult struct {
	log       openLog
	areaIndex int
	err       error
}

// run returns nil once the unit is no longer selected. No write is then in progress.
func (w *archiveWriter) run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() {
		defer cancel()
		_ = w.leader.WaitUntil(ctx, pollInterval, func() bool {
			return !*w.archiveStatus.isSelected.Load() || w.session.Err() != nil || w.archive.isAhead.Load()
		})
	})
	var snapshots chan snapshotResult // Not nil while a snapshot is written.
	err := w.resumeLog(ctx)
	for err == nil && ctx.Err() == nil {
		if snapshots == nil && w.needsSnapshot() {
			results, areaIndex := make(chan snapshotResult, 1), (w.areaIndex+1)%metadata.ArchiveAreaCount
			group.Go(func() { results <- w.createLog(ctx, areaIndex) })
			snapshots = results
		}
		requestedIndex, requested := w.archive.requested.watchIndex()
		if w.current.last != nil && w.current.End.Position.Index < requestedIndex && len(snapshots) == 0 {
			err = w.continueLog(ctx)
			continue
		}
		select {
		case result := <-snapshots:
			snapshots, err = nil, w.switchLog(ctx, result)
		case <-requested:
		case <-w.session.Done():
			cancel()
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil && !errors.Is(err, errArchiveAhead) {
		return nil
	}
	return err
}

// runOperation runs operation on the writer's session only.
func (w *archiveWriter) runOperation(ctx context.Context, operation Operation) error {
	return w.RunRead(func(termContext context.Context, sessions extentio.Sessions) error {
		session, err := sessions(termContext, w.id)
		if err == nil && session != w.session {
			err = initiator.ErrSessionLost
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		return operation(termContext, sessions)
	})
}

// confirmCommands returns once no reverted server can undo what View has shown. An archive
// has only such commands, so all archives are prefixes of one log, which no leader may lack.
func (w *archiveWriter) confirmCommands(ctx context.Context) error {
	return w.ConfirmUnits(ctx, w.start, []base.UnitID{w.id})
}

// resumeLog finds the end of the log that an earlier session has written.
func (w *archiveWriter) resumeLog(ctx context.Context) error {
	w.start = w.leader.BeginRead()
	unit, _, err := w.getUnit(w.id)
	if err == nil {
		w.volume, err = w.newVolume(unit, func(operation Operation) error {
			err := w.runOperation(ctx, operation)
			if err == nil { // Reading or writing a large snapshot is progress.
				w.archiveStatus.markBusy()
			}
			return err
		})
	}
	if err == nil {
		err = w.confirmCommands(ctx)
	}
	if err == nil {
		err = w.runOperation(ctx, func(ctx context.Context, sessions extentio.Sessions) error { // An earlier write may be readable, but not durable.
			return sessions.Execute(ctx, new(extentio.CommandList).AddFlush(w.id))
		})
	}
	if err != nil {
		return err
	}
	label, err := w.readLabel(w.volume, unit)
	log := label.Log
	w.labeledLog.Store(&label.Log)
	if w.areaIndex = findArea(unit, log.Area); err != nil || w.areaIndex < 0 {
		return err
	}
	w.archive.snapshotSize.Store(log.Start.Offset)
	w.labeledOffset = log.End.Offset
	if log.History != w.leader.GetHistory().ID { // A restore has read it.
		return nil
	}
	if err := w.volume.FindEnd(&log); isLogUnreadable(err) {
		return nil
	} else if err != nil {
		return err
	}
	last, err := w.leader.FindCommand(log.End.Position)
	if errors.Is(err, metastore.ErrCommandUnknown) {
		return w.stopForOldMetadata(err)
	}
	if w.current = (openLog{log, last}); last != nil {
		return w.publishProgress()
	}
	return nil
}

// isLogUnreadable reports whether err, a result of FindEnd, is about the stored log and not about the session.
func isLogUnreadable(err error) bool {
	return scsi.GetSense(err).Key == scsi.MediumError || errors.Is(err, archive.ErrDamaged)
}

// findArea returns the index of area, which may be from a label, among those of unit, or -1.
func findArea(unit metadata.Unit, area archive.Area) int {
	return slices.IndexFunc(unit.Archive.Areas[:], func(own []base.DeviceRange) bool {
		return len(own) > 0 && slices.Equal(archive.Area(own).GetLabeledRanges(), area.GetLabeledRanges())
	})
}

// needsSnapshot leaves a quarter of the space for the commands that arrive meanwhile.
func (w *archiveWriter) needsSnapshot() bool {
	log := w.current
	return log.last == nil || log.End.Offset-log.Start.Offset > (log.Area.GetSize()-log.Start.Offset)/4*3
}

// continueLog appends the commands that the state has, as far as one frame takes them.
func (w *archiveWriter) continueLog(ctx context.Context) error {
	err := w.appendFrame(ctx, &w.current)
	if errors.Is(err, archive.ErrFull) || scsi.GetSense(err).Key == scsi.MediumError {
		w.current.last = nil
		return nil
	}
	if err == nil {
		err = w.publishProgress()
	}
	if err == nil && w.current.End.Offset-w.labeledOffset >= labelInterval {
		err = w.labelLog(ctx, w.current.Log)
	}
	return err
}

func (w *archiveWriter) appendFrame(ctx context.Context, log *openLog) error {
	var commands [][]byte
	last := log.last
	for byteCount := 0; last.GetNext() != nil && byteCount < maxFrameBytes; byteCount += len(last.Entry) {
		last = last.GetNext()
		commands = append(commands, last.Entry)
	}
	err := w.confirmCommands(ctx)
	if err == nil && len(commands) > 0 {
		err = w.volume.AppendCommands(&log.Log, commands)
	}
	if err == nil {
		log.last = last
	}
	return err
}

// publishProgress lets replies rely on the current log, and makes the unit a member once it has caught up.
func (w *archiveWriter) publishProgress() (err error) {
	status, index := &w.archiveStatus, w.current.End.Position.Index
	if index > status.archived.getIndex() {
		status.failure.Store(nil)
		status.waitTime.Store(nil)
	}
	status.archived.raiseIndex(index)
	w.archive.archived.raiseIndex(index)
	if index >= w.archive.requested.getIndex() {
		err = w.joinMembers()
	}
	return err
}

func (w *archiveWriter) joinMembers() error {
	unit, _, err := w.getUnit(w.id)
	if err == nil && !unit.Archive.IsMember {
		_, err = metastore.Propose(w.leader, metadata.SetArchiveMember{Unit: w.id, IsMember: true})
	}
	return err
}

func (w *archiveWriter) labelLog(ctx context.Context, log archive.Log) error {
	w.labeledOffset = log.End.Offset
	return w.updateLabel(ctx, w.volume, func(label *archive.Label) {
		label.Log = log
		w.labeledLog.Store(&log)
	})
}

// switchLog points the label to a new log, once that has every command of the current one.
func (w *archiveWriter) switchLog(ctx context.Context, result snapshotResult) error {
	err, log := result.err, result.log
	if err == nil && w.leader.GetArchive().Phase == metadata.ArchivePreparing { // The label overwrites records of the reuse log.
		err = w.joinMembers()
	}
	for index, isFirst := w.leader.GetArchive().Position.Index, true; err == nil && (isFirst || log.End.Position.Index < index); isFirst = false {
		err = w.appendFrame(ctx, &log)
	}
	if errors.Is(err, archive.ErrFull) { // The next snapshot has those commands, or a larger area.
		return nil
	}
	if err == nil {
		err = w.labelLog(ctx, log.Log)
	}
	if err != nil {
		return err
	}
	w.current, w.areaIndex = log, result.areaIndex
	return w.publishProgress()
}

// createLog writes a snapshot to an area to which the label does not point. It runs beside continueLog.
func (w *archiveWriter) createLog(ctx context.Context, areaIndex int) snapshotResult {
	result := snapshotResult{areaIndex: areaIndex}
	var area archive.Area
	var err error
	waitErr := w.leader.WaitUntil(ctx, pollInterval, func() bool {
		if area, err = w.prepareAreas(ctx, areaIndex); errors.Is(err, errNoArea) {
			w.archiveStatus.recordFailure(err)
		}
		return !errors.Is(err, errNoArea)
	})
	if err = cmp.Or(waitErr, err); err != nil {
		result.err = err
	} else {
		if w.archiveStatus.missingBytes.Swap(0) > 0 {
			w.archiveStatus.failure.Store(nil)
		}
		state, last := w.leader.CloneWithLastCommand()
		result.log.last = last
		result.log.Log, result.err = w.volume.CreateLog(area, state.GetHistory().ID, last.Position, state.WriteSnapshot)
	}
	if err == nil && (result.err == nil || errors.Is(result.err, archive.ErrFull)) {
		w.archive.snapshotSize.Store(result.log.Start.Offset)
	}
	return result
}

// prepareAreas returns the area at areaIndex, after growing it. It also reserves the other if that is
// missing, so that the next snapshot needs no free space, neither in the pool nor under the unit.
func (w *archiveWriter) prepareAreas(ctx context.Context, areaIndex int) (archive.Area, error) {
	unit, _, err := w.getUnit(w.id)
	for index := 0; err == nil && index < metadata.ArchiveAreaCount; index++ {
		if index != areaIndex && len(unit.Archive.Areas[index]) > 0 {
			continue
		}
		if unit, err = w.growArea(unit, index); err == nil {
			err = w.confirmCommands(ctx) // In a log without the reservation, the area's blocks count as zeroed.
		}
		if area := unit.Archive.Areas[index]; err == nil && !w.isPreallocated[area[0]] {
			err = w.volume.Preallocate(area)
			w.isPreallocated[area[0]] = err == nil
		}
	}
	return unit.Archive.Areas[areaIndex], err
}

// growArea fails only if the area is too small for a snapshot, and cannot grow.
func (w *archiveWriter) growArea(unit metadata.Unit, areaIndex int) (metadata.Unit, error) {
	const smallUnitDivisor = 32
	alignSize := func(size uint64) uint64 { return (size + base.BlockSize - 1) / base.BlockSize * base.BlockSize }
	snapshotSize, size := w.archive.snapshotSize.Load(), archive.Area(unit.Archive.Areas[areaIndex]).GetSize()
	floor := alignSize(min(minAreaSize, unit.Size/smallUnitDivisor))
	minSize := max(floor, alignSize(snapshotSize+snapshotSize/4))
	if size >= max(floor, snapshotSize*areaSizeFactor/2) {
		return unit, nil
	}
	var space metadata.Space
	w.leader.View(func(state *metadata.State) { space = state.GetUnitSpace(w.id) })
	for _, newSize := range [...]uint64{max(minSize, snapshotSize*areaSizeFactor), minSize} {
		if newSize > size && newSize <= space.Zeroed {
			grown, err := metastore.Propose(w.leader, metadata.ReserveArchiveArea{Unit: w.id, AreaIndex: uint8(areaIndex), Size: newSize})
			if err == nil {
				delete(w.isPreallocated, grown.Archive.Areas[areaIndex][0])
				return grown, nil
			} else if !errors.Is(err, metadata.ErrNoSpace) {
				return unit, err
			}
		}
	}
	if size >= minSize {
		return unit, nil
	}
	w.archiveStatus.missingBytes.Store(minSize)
	return unit, fmt.Errorf("%w: it needs %d bytes, and has %d", errNoArea, minSize, space.Zeroed)
}
