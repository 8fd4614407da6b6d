package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/retention"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/wait"
)

// The stamps of a third-party unit expose an old disk, but not which files it has damaged, and an operator can trust it or
// an upgrade can precede them. So an inode keeps the checksums of its latest saved writes
// there, and reads them back before it uses a new session (safety rule 13).

const (
	// maxSavedWriteCount applies to each unit.
	maxSavedWriteCount = 64
	// maxSavedWritesPerBatch bounds the checksums that one flush computes for each unit.
	maxSavedWritesPerBatch = 8
)

// savedWrite is a durable record. A sector is dropped before anything may change it: a later
// record, a change in the server, or the loss of the layout.
type savedWrite struct {
	extent base.Extent
	// checksums has one element per sector, which is 0 once that is dropped.
	checksums []uint32
	// session is the latest on which the unit is known to have had it.
	session *initiator.Session
}

// sectorKey is that of savedWrite.checksums, which never leave the process.
var sectorKey = datahash.NewKey()

func computeSectorChecksums(data []byte) []uint32 {
	checksums := make([]uint32, 0, len(data)/base.SectorSize)
	for sector := range slices.Chunk(data, base.SectorSize) {
		checksums = append(checksums, sectorKey.ComputeHash(sector))
	}
	return checksums
}

// dropSectors drops the sectors that overlap fileRange, and reports whether those were the last.
func (w *savedWrite) dropSectors(fileRange base.FileRange) (isEmpty bool) {
	saved := w.extent.Range
	if !saved.Overlaps(fileRange) {
		return false
	}
	dropped := extentio.AlignOutward(fileRange.Intersect(saved), base.SectorSize)
	clear(w.checksums[(dropped.Start-saved.Start)/base.SectorSize : (dropped.End-saved.Start)/base.SectorSize])
	return slices.Max(w.checksums) == 0
}

func (w *savedWrite) matchesData(data []byte) bool {
	return slices.EqualFunc(w.checksums, computeSectorChecksums(data), func(expected, actual uint32) bool { return expected == 0 || expected == actual })
}

// rollbackDetector is the part of an inode that this file maintains.
type rollbackDetector struct {
	writes      []*savedWrite // Oldest first.
	isVerifying bool          // In the background.
	lossError   error         // Not passed to the Files yet.
}

func (d *rollbackDetector) forgetRange(fileRange base.FileRange) {
	d.writes = slices.DeleteFunc(d.writes, func(saved *savedWrite) bool { return saved.dropSectors(fileRange) })
}

// recordSavedWrites precedes the release of the durable records before end.
func (n *inode) recordSavedWrites(end retention.Sequence) {
	if !n.links.HasThirdParty() {
		return
	}
	var added []*savedWrite // Newest first.
	countsByUnit := map[base.UnitID]int{}
	for next := end; next > n.log.Start(); next-- {
		record := n.log.Get(next - 1)
		sectors := record.Range.Intersect(base.NewRange(record.Range.Start, retention.MaxRecordSize)) // A zeroing can be longer.
		for extent := range n.cache.Extents.Clip(sectors) {
			l := n.links.Find(extent.Unit)
			if l == nil || !l.IsThirdParty || extent.Range != sectors || !extentio.HasData(extent) || countsByUnit[extent.Unit] == maxSavedWritesPerBatch {
				continue
			}
			countsByUnit[extent.Unit]++
			if record.Data == nil {
				record.Data = make([]byte, sectors.Length())
			}
			if saved := (&savedWrite{extent, computeSectorChecksums(record.Data), l.Session}); !n.dropOverwrittenSectors(saved, next) {
				added = append(added, saved)
			}
		}
	}
	for _, saved := range slices.Backward(added) {
		n.rollback.addWrite(saved)
	}
}

// addWrite evicts only writes to the same unit, since one to another unit shows nothing about this disk.
func (d *rollbackDetector) addWrite(saved *savedWrite) {
	count := 0
	for index, earlier := range slices.Backward(d.writes) {
		if earlier.extent.Unit != saved.extent.Unit {
			continue
		}
		if count++; count == maxSavedWriteCount {
			d.writes = slices.Delete(d.writes, index, index+1)
			break
		}
	}
	d.writes = append(d.writes, saved)
}

// dropOverwrittenSectors is dropSectors for each record from start on.
func (n *inode) dropOverwrittenSectors(saved *savedWrite, start retention.Sequence) (isEmpty bool) {
	for end, found := n.log.End(), true; found && !isEmpty; {
		end, found = n.log.FindOverlap(saved.extent.Range, start, end)
		isEmpty = found && saved.dropSectors(n.log.Get(end).Range)
	}
	return isEmpty
}

// verifySavedWrites reads back the writes that earlier sessions to the unit of l have saved. It is called without the mutex.
func (n *inode) verifySavedWrites(ctx context.Context, l session.Link) error {
	n.mutex.Lock()
	unverified := slices.DeleteFunc(slices.Clone(n.rollback.writes), func(saved *savedWrite) bool { return saved.extent.Unit != l.Unit || saved.session == l.Session })
	n.mutex.Unlock()
	sessions := extentio.Sessions(func(context.Context, base.UnitID) (*initiator.Session, error) { return l.Session, nil })
	for _, saved := range unverified {
		data := make([]byte, saved.extent.Range.Length())
		err := sessions.Read(ctx, extentio.Map{saved.extent}, saved.extent.Range.Start, data)
		if err != nil && !scsi.IsRejection(err) {
			return fmt.Errorf("%w: verify unit %d: %w", retry.ErrTransient, l.Unit, err)
		}
		n.mutex.Lock()
		switch index := slices.Index(n.rollback.writes, saved); {
		case index < 0: // Its range may have changed during the read.
		case err == nil && !saved.matchesData(data):
			n.rollback.writes = nil
			n.rollback.lossError = fmt.Errorf("%w: unit %d has returned without the saved write at offset %d, so its disk is old", ErrDataLost, l.Unit, saved.extent.Range.Start)
		default:
			n.rollback.writes[index].session = l.Session
		}
		n.mutex.Unlock()
	}
	return nil
}

// startVerifyingSavedWrites lets an idle file learn of a rollback before a sync or a close that needs no session.
func (n *inode) startVerifyingSavedWrites() {
	index := slices.IndexFunc(n.rollback.writes, func(saved *savedWrite) bool { return saved.session.Err() != nil })
	if index < 0 || n.rollback.isVerifying || n.epoch.Lifetime.Err() != nil {
		return
	}
	n.rollback.isVerifying = true
	go func(e *session.Epoch, unit base.UnitID) {
		if _, err := n.openLink(e, unit); err != nil {
			wait.Sleep(e.Lifetime, session.ProbeInterval)
		}
		n.mutex.Lock()
		n.rollback.isVerifying = false
		n.advanceAndUnlock()
	}(n.epoch, n.rollback.writes[index].extent.Unit)
}

// reportRollback permanently fails the open Files after a mismatch. Their retained writes are still saved.
func (n *inode) reportRollback() {
	cause := n.rollback.lossError
	if cause == nil {
		return
	}
	n.rollback.lossError = nil
	for _, file := range n.files {
		var markerError error
		if file.lossError = cause; !file.isReadOnly && !file.isClosed {
			markerError = file.createLossMarker()
		}
		n.client.config.Logger.Error("saved writes are lost", "file", file.name, "cause", cause, "marker_error", markerError)
	}
}
