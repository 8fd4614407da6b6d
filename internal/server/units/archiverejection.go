package units

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/archive"
)

// A full thin target or copy-on-write file system rejects even overwrites. If every unit with an
// archive does, a wait for one would last until an operator acts, so requests fail or avoid it instead.

// ErrArchiveRejects reports that every unit with an archive that answers rejects writes.
var ErrArchiveRejects = errors.New("no unit can store the metadata archive")

// WaitUnlessRejected is Wait that fails with ErrArchiveRejects once every unit with an archive has rejected a write after startTime, or is silent.
func (r ArchiveRequest) WaitUnlessRejected(ctx context.Context, startTime time.Time) error {
	return r.waitUnless(ctx, func() bool { return r.manager.archive.hasRejection.Load() && r.manager.isArchiveRejected(startTime) })
}

func (m *Manager) isArchiveRejected(startTime time.Time) (isRejected bool) {
	for _, unit := range m.listUnits() {
		l, found := m.links.find(unit.ID)
		if !found || !unit.Archive.HasAreas() {
			continue
		}
		if failure := l.archiveStatus.failure.Load(); failure != nil && scsi.IsRejection(failure.err) && failure.time.After(startTime) {
			isRejected = true
		} else if m.IsReachable(unit.ID) || !l.archiveStatus.isStalled() {
			return false
		}
	}
	return isRejected
}

// checkArchiveAccepts probes each unit with an archive, and returns at the first success. It passes if no unit answers before ctx ends.
func (m *Manager) checkArchiveAccepts(ctx context.Context) (rejection error) {
	units := m.listUnits()
	results, probeCount := make(chan error, len(units)), 0
	for _, unit := range units {
		if l, found := m.links.find(unit.ID); found && unit.Archive.HasAreas() && l.dataSession.Load() != nil {
			probeCount++
			go func() {
				_, err, _ := l.archiveStatus.probeCalls.Do("", func() (any, error) { return nil, l.probeArchive(m.leader.Context(), unit) })
				results <- explainFreeRejection(unit, err)
			}()
		}
	}
	for range probeCount {
		select {
		case err := <-results:
			if err == nil {
				return nil
			}
			rejection = fmt.Errorf("%w: %w", ErrArchiveRejects, err)
		case <-ctx.Done():
			return rejection
		}
	}
	return rejection
}

// probeArchive rewrites the label of unit. One of the cluster's own units needs that only if its disk is full now.
func (l *link) probeArchive(ctx context.Context, unit metadata.Unit) error {
	if primary := l.findServingPrimary(unit); primary != nil {
		if status, err := primary.client.GetStatus(ctx); err != nil || !status.IsDiskFull {
			return err
		}
	}
	return l.updateLabelUnsettled(ctx, unit, func(*archive.Label) {})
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
