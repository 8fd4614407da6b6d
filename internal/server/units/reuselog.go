package units

import (
	"context"
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reusewriter"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Until the archive is active, package reusewriter keeps a backup restorable. This file connects it, and selects between the two.

// WaitForFrees returns once no restore can undo the selected discards and truncations.
func (m *Manager) WaitForFrees(ctx context.Context, isSelected func(metadata.PendingFree) bool) error {
	if err := m.ReuseLogs.WaitForPendingFrees(ctx, isSelected); err != nil {
		return err
	}
	return m.RequestArchive().Wait(ctx)
}

// CheckFreesAccepted precedes a discard or truncation of fileRange. It fails if the units
// that must record it reject writes, since WaitForFrees would last as long as that. A unit that does not answer passes.
func (m *Manager) CheckFreesAccepted(ctx context.Context, id base.FileID, fileRange base.FileRange) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if m.leader.GetArchive().Phase == metadata.ArchiveActive {
		return m.checkArchiveAccepts(ctx)
	}
	for unit, probeErr := range m.ReuseLogs.ProbeFrees(ctx, id, fileRange) {
		if err := explainFreeRejection(unit, probeErr); err != nil {
			return err
		}
	}
	return nil
}

// RecordMoves precedes the commit of a relocation, whose copies are durable and have the given checksums. No host is a witness of
// those copies (safety rule 13), so it logs the targets' flush counters, and with the archive stamps each third-party target.
func (m *Manager) RecordMoves(ctx context.Context, id metadata.RelocationID, relocation metadata.Relocation, checksums []uint32) error {
	err := m.RunRead(m.WithLoggedFlushes(func(ctx context.Context, sessions extentio.Sessions) (err error) {
		for index := 0; err == nil && index < len(relocation.Moves); index++ {
			_, err = sessions(ctx, relocation.Moves[index].Target.Unit)
		}
		return err
	}))
	if err != nil {
		return err
	}
	if m.leader.GetArchive().Phase != metadata.ArchiveActive {
		return m.ReuseLogs.RecordMoves(ctx, id, relocation, checksums)
	}
	for _, l := range m.links.list() {
		isTarget := slices.ContainsFunc(relocation.Moves, func(move metadata.Move) bool { return move.Target.Unit == l.id })
		if unit, _, _ := m.getUnit(l.id); isTarget && unit.ThirdParty && unit.ZeroingCount > 0 {
			if err := l.advanceStamp(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// RecordCommit returns once a restore needs nothing from the sources of a committed relocation.
func (m *Manager) RecordCommit(ctx context.Context, id metadata.RelocationID, relocation metadata.Relocation) error {
	if m.leader.GetArchive().Phase == metadata.ArchiveActive {
		return m.RequestArchive().Wait(ctx)
	}
	return m.ReuseLogs.RecordCommit(ctx, id, relocation)
}

// reuseUnits implements reusewriter.Units.
type reuseUnits struct{ *Manager }

func (u reuseUnits) FindWriter(id base.UnitID) (*reusewriter.Writer, bool) {
	if l, found := u.links.find(id); found {
		return l.reuseLog, true
	}
	return nil, false
}

func (u reuseUnits) WaitForWriter(ctx context.Context, id base.UnitID) (writer *reusewriter.Writer, err error) {
	_, err = u.waitForLink(ctx, id, func(l *link, _ metadata.Unit) bool {
		writer = l.reuseLog
		return l.dataSession.Load() != nil
	})
	return writer, err
}

// reuseLink implements reusewriter.Link.
type reuseLink struct{ link *link }

func (r reuseLink) HasDataSession() bool { return r.link.dataSession.Load() != nil }

func (r reuseLink) ZeroRanges(unit metadata.Unit, ranges []base.DeviceRange) error {
	return r.link.zeroRanges(unit, ranges)
}

func (r reuseLink) EncodeLogEnd(unit metadata.Unit) []byte { return r.link.encodeLogEnd(unit) }

func (r reuseLink) RecordOmission(ctx context.Context, unit metadata.Unit, omission control.Omission) error {
	primary := r.link.findServingPrimary(unit)
	if primary == nil {
		return errors.New("no replica serves")
	}
	return primary.client.RecordOmission(ctx, omission)
}

func (r reuseLink) RecordOldMetadata() { r.link.isAheadOfMetadata.Store(true) }

func (r reuseLink) LogFailure(ctx context.Context, message string, err error) {
	r.link.logFailure(ctx, message, err)
}
