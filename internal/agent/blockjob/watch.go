package blockjob

import (
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Watch has the samples of its sources that a migration's destination keeps until its guest runs.
//
// A QEMU that migrates flushes each disk, then sends the rest of its state, and modifies nothing afterwards.
// Each error of Check contradicts that order, so none can refuse a migrated guest.
type Watch struct {
	// AtOpen is from before the destination could receive any state.
	AtOpen []base.Source `json:"at_open"`
	// IsStreamLive is false if the source may have stopped before that open, as it can if it migrates into a file or a pipe.
	IsStreamLive bool `json:"is_stream_live"`
	// IsShared means that the image has no attachments, so the servers record no write, and only a source's counts show one.
	IsShared bool `json:"is_shared"`
	// AtActivation is from the destination's last read of a qcow2 header, which follows the arrival of the state.
	AtActivation []base.Source `json:"at_activation"`
}

var (
	errNotFlushed     = errors.New("the migration's source has not flushed since this QEMU opened the disk, so it has not stopped")
	errOutdatedTables = errors.New("the migration's source has written since this QEMU loaded the disk's qcow2 tables")
	errStillWriting   = errors.New("the migration's source still writes")
)

// Check fails if a source provably ran when a modification arrived. atArrival is the first sample since, and current the newest.
func (w Watch) Check(atArrival, current []base.Source) error {
	hasNotFlushed := func(before, after base.Source) bool {
		return before.Incarnation != 0 && before.Incarnation == after.Incarnation && before.FlushCount == after.FlushCount
	}
	switch {
	case w.IsStreamLive && (slices.EqualFunc(w.AtOpen, atArrival, hasNotFlushed) || slices.EqualFunc(w.AtOpen, w.AtActivation, hasNotFlushed)):
		return errNotFlushed
	case hasModified(w.AtActivation, current):
		return errOutdatedTables
	case hasModified(atArrival, current):
		return errStillWriting
	}
	return nil
}

// hasModified reports whether a source has completed a modification between two samples.
func hasModified(earlier, later []base.Source) bool {
	for _, before := range earlier {
		for _, after := range later {
			isRestarted := after.Incarnation != before.Incarnation
			if before.SourceID == after.SourceID && before.Incarnation != 0 && (after.ModificationCount > before.ModificationCount || isRestarted && after.ModificationCount > 0) {
				return true
			}
		}
	}
	return false
}

// AreRunning reports whether each source has made a request since its last flush. That is no proof, since a backup may read a stopped one.
func AreRunning(sources []base.Source) bool {
	return !slices.ContainsFunc(sources, func(source base.Source) bool { return !source.IsUnflushed })
}

// MustWait reports whether a modification needs the orderly end of sources.
func (w Watch) MustWait(risk Risk, isQCOW2 bool, sources []base.Source) bool {
	mayHaveReadStart := func(source base.Source) bool {
		return isQCOW2 || source.Incarnation == 0 || !slices.ContainsFunc(w.AtOpen, func(before base.Source) bool {
			return before.Incarnation == source.Incarnation && before.StartReadCount == source.StartReadCount
		})
	}
	mayHaveWritten := func(source base.Source) bool {
		return source.Incarnation == 0 || !slices.ContainsFunc(w.AtActivation, func(before base.Source) bool { return before.Incarnation == source.Incarnation })
	}
	return w.IsShared && isQCOW2 && slices.ContainsFunc(sources, mayHaveWritten) ||
		risk == RiskErasure || risk == RiskCopy && slices.ContainsFunc(sources, mayHaveReadStart) || risk >= RiskChunk && AreRunning(sources)
}
