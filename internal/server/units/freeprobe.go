package units

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// CheckFreesAccepted precedes a discard or truncation of fileRange. It fails if a unit of those blocks rejects
// even zeros, since WaitForFrees would last as long as that. A unit that does not answer passes.
func (m *Manager) CheckFreesAccepted(ctx context.Context, id base.FileID, fileRange base.FileRange) error {
	state := m.leader.Clone()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if state.IsArchiveActive() {
		return m.checkArchiveAccepts(ctx)
	}
	if !state.HasHadBackup() {
		return nil
	}
	for _, unit := range state.ListFreedUnits(id, fileRange) {
		l, found := m.links.find(unit.ID)
		if !found || l.dataSession.Load() == nil {
			continue
		}
		if err := explainFreeRejection(unit, l.findFreeRejection(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// explainFreeRejection returns nil unless err, the result of a probe of unit, is a rejection.
// The result drops the cause's type: a rejected flush also ends its session, which would ask for a repetition.
func explainFreeRejection(unit metadata.Unit, err error) error {
	switch {
	case errors.Is(err, metadata.ErrNoSpace) || scsi.GetSense(err) == scsi.SenseSpaceAllocationFailed:
		return fmt.Errorf("%w: unit %q cannot record a discard or truncation; give its target more space", metadata.ErrNoSpace, unit.Name)
	case scsi.IsRejection(err):
		return fmt.Errorf("unit %q cannot record a discard or truncation: %s", unit.Name, err.Error())
	}
	return nil
}

// findFreeRejection returns the error of a probe, which concurrent calls share. If the unit has
// rejected the oldest pending free, behind which a new one would wait, the next attempt at that is the probe.
func (l *link) findFreeRejection(ctx context.Context) error {
	if l.frees.isRejected.Load() {
		if attempt := l.frees.requestAttempt(); l.hasPendingFree(l.id, math.MaxUint64) {
			select {
			case <-attempt.done:
				return attempt.err
			case <-ctx.Done():
				return nil
			}
		}
	}
	select {
	case result := <-l.frees.probeCalls.DoChan("", func() (any, error) { return nil, l.probeZeroing(l.leader.Context()) }):
		return result.Err
	case <-ctx.Done():
		return nil
	}
}

// probeZeroing zeroes bytes that are zeros already, and have been written, in the slot after the newest record of the reuse log.
func (l *link) probeZeroing(ctx context.Context) error {
	run := func(operation Operation) error { return l.RunUnsettled(ctx, operation) }
	unit, err := l.reuseLog.begin(ctx, run)
	if err != nil {
		return err
	}
	defer l.reuseLog.end()
	zeros := base.NewRange(reuselog.GetRecordOffset(unit, unit.ZeroingCount), reuselog.RecordSize)
	if unit.ThirdParty { // The first sectors hold the stamp and the mark.
		zeros.Start = zeros.End - base.SectorSize
	}
	return run(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		list.AddZeroing(mapDevice(unit.ID), zeros)
		list.AddFlush(unit.ID)
		return sessions.Execute(ctx, list.Commands())
	})
}
