package reusewriter

import (
	"context"
	"iter"
	"math"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// ProbeFrees yields the result of a probe of each unit that answers, and that a discard or truncation of fileRange would wait for.
func (c *Cluster) ProbeFrees(ctx context.Context, id base.FileID, fileRange base.FileRange) iter.Seq2[metadata.Unit, error] {
	return func(yield func(metadata.Unit, error) bool) {
		state := c.leader.Clone()
		if !state.HasHadBackup() {
			return
		}
		for _, unit := range state.ListFreedUnits(id, fileRange) {
			if w, found := c.units.FindWriter(unit.ID); found && w.link.HasDataSession() && !yield(unit, w.findFreeRejection(ctx)) {
				return
			}
		}
	}
}

// findFreeRejection returns the error of a probe, which concurrent calls share. If the unit has
// rejected the oldest pending free, behind which a new one would wait, the next attempt at that is the probe.
func (w *Writer) findFreeRejection(ctx context.Context) error {
	if w.frees.isRejected.Load() {
		if attempt := w.frees.requestAttempt(); w.hasPendingFree(w.id, math.MaxUint64) {
			select {
			case <-attempt.done:
				return attempt.err
			case <-ctx.Done():
				return nil
			}
		}
	}
	select {
	case result := <-w.frees.probeCalls.DoChan("", func() (any, error) { return nil, w.probeZeroing(w.leader.Context()) }):
		return result.Err
	case <-ctx.Done():
		return nil
	}
}

// probeZeroing zeroes bytes that are zeros already, and have been written, in the slot after the newest record of the reuse log.
func (w *Writer) probeZeroing(ctx context.Context) error {
	run := func(operation Operation) error { return w.units.RunUnsettled(ctx, operation) }
	unit, err := w.begin(ctx, run)
	if err != nil {
		return err
	}
	defer w.end()
	zeros := base.NewRange(reuselog.GetRecordOffset(unit, unit.ZeroingCount), reuselog.RecordSize)
	if unit.ThirdParty { // The first sectors hold the stamp and the mark.
		zeros.Start = zeros.End - base.SectorSize
	}
	return run(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		list.AddZeroing(w.device, zeros)
		list.AddFlush(unit.ID)
		return sessions.Execute(ctx, list.Commands())
	})
}
