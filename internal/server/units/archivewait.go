package units

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// startArchive starts the archive if the cluster's version has it.
func (m *Manager) startArchive() (err error) {
	var isDue bool
	m.leader.View(func(state *metadata.State) {
		isDue = state.GetArchive().Phase == metadata.ArchiveOff && state.CheckEnabled(metadata.StartArchive{}) == nil
	})
	if isDue && !m.config.KeepsReuseLog {
		_, err = metastore.Propose(m.leader, metadata.StartArchive{})
	}
	return err
}

// archiveTracker connects those who wait for the archive with the writers of one term.
// A writer appends only on request, so the commands that no restore needs cost no flush.
type archiveTracker struct {
	requested, archived indexWatch
	// snapshotSize is that of the latest snapshot on any unit.
	snapshotSize atomic.Uint64
	// isAhead is set for the rest of the term once a unit has shown the metadata to be old.
	isAhead atomic.Bool
	// lacksUnit is set with isAhead if a host has shown that instead.
	lacksUnit atomic.Bool
	// hasRejection is set for the rest of the term once a unit has rejected a write. Until then no waiting reply lists the units.
	hasRejection atomic.Bool
}

// indexWatch is an index that only rises. The zero value is ready.
type indexWatch struct {
	mutex   sync.Mutex
	index   uint64
	changed chan struct{}
}

// watchIndex returns the index, and a channel that is closed when it rises.
func (w *indexWatch) watchIndex() (uint64, <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.index, w.changed
}

func (w *indexWatch) getIndex() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.index
}

func (w *indexWatch) raiseIndex(index uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index > w.index && w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
	w.index = max(w.index, index)
}

// ArchiveRequest is a position that the archives have been asked for. The zero value needs none.
type ArchiveRequest struct {
	manager *Manager
	index   uint64
}

// RequestArchive starts archiving every extent, name and size that View has shown.
func (m *Manager) RequestArchive() ArchiveRequest {
	archive := m.leader.GetArchive()
	return m.requestIndex(archive, archive.RequiredIndex)
}

// RequestFileArchive is RequestArchive for files only, so that the changes of other files delay no reply.
func (m *Manager) RequestFileArchive(files []base.FileID) ArchiveRequest {
	return m.requestIndex(m.leader.GetArchive(), m.leader.GetRequiredIndex(files))
}

// RequestWholeArchive starts archiving all that View has shown.
func (m *Manager) RequestWholeArchive() ArchiveRequest {
	archive := m.leader.GetArchive()
	return m.requestIndex(archive, archive.Position.Index)
}

func (m *Manager) requestIndex(archive metadata.Archive, index uint64) ArchiveRequest {
	if archive.Phase != metadata.ArchiveActive {
		return ArchiveRequest{}
	}
	m.archive.requested.raiseIndex(index)
	return ArchiveRequest{m, index}
}

// Wait returns once one archive has the position, or the cluster has no unit (safety rule 16).
func (r ArchiveRequest) Wait(ctx context.Context) error {
	return r.waitUnless(ctx, func() bool { return false })
}

func (r ArchiveRequest) waitUnless(ctx context.Context, isRejected func() bool) error {
	for m := r.manager; m != nil && !mutation.IsDisabled(mutation.WaitForArchive); {
		archivedIndex, changed := m.archive.archived.watchIndex()
		if archivedIndex >= r.index && !m.archive.isAhead.Load() || m.countUnits().Total == 0 {
			break
		}
		if !m.archive.isAhead.Load() && isRejected() {
			return ErrArchiveRejects
		}
		if err := m.waitForChange(ctx, changed); err != nil {
			return err
		}
	}
	return nil
}

// WaitBriefly is Wait for a command that must succeed without an archive. It gives up at once if no unit is reachable.
func (r ArchiveRequest) WaitBriefly(ctx context.Context) {
	if m := r.manager; m != nil && slices.ContainsFunc(m.listUnits(), func(unit metadata.Unit) bool { return m.IsReachable(unit.ID) }) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_ = r.Wait(ctx) // The writers continue after a timeout.
	}
}

// secondCopyTimeout lets other units replace the silent members.
const secondCopyTimeout = 3 * archiveStallTimeout

// WaitForSecondCopy returns once two units have the position, so that no single old disk hides it from a restore (safety rule 13).
// It gives up if no second unit can store the archive, or after secondCopyTimeout.
func (r ArchiveRequest) WaitForSecondCopy(ctx context.Context) error {
	for m, startTime := r.manager, time.Now(); m != nil && time.Since(startTime) < secondCopyTimeout; {
		var changed <-chan struct{}
		copyCount, candidateCount := 0, 0
		for _, unit := range m.listUnits() {
			l, found := m.links.find(unit.ID)
			if !found {
				continue
			}
			switch index, raised := l.archiveStatus.archived.watchIndex(); {
			case index >= r.index:
				copyCount++
			case l.dataSession.Load() != nil && !l.archiveStatus.isStalled():
				if candidateCount++; unit.Archive.IsMember {
					changed = raised
				}
			}
		}
		if copyCount >= 2 || copyCount+candidateCount < 2 {
			break
		}
		if err := m.waitForChange(ctx, changed); err != nil {
			return err
		}
	}
	return nil
}

// waitForChange returns once changed is closed, or after pollInterval.
func (m *Manager) waitForChange(ctx context.Context, changed <-chan struct{}) error {
	select {
	case <-changed:
	case <-time.After(m.leader.Pacer.ScaleInterval(pollInterval)):
	case <-ctx.Done():
		if m.leader.Context().Err() == nil {
			return context.Cause(ctx)
		}
	case <-m.leader.Context().Done():
	}
	if m.leader.Context().Err() != nil {
		return metastore.ErrTermEnded
	}
	return nil
}

var errArchiveAhead = errors.New("the archive is ahead of the metadata, so the servers' disks are old; see 'fencefs recover'")

// waitForEveryMember returns a position that every member has, and that covers all that View has shown (safety rule 16).
func (m *Manager) waitForEveryMember(ctx context.Context) (base.ArchivePosition, error) {
	state := m.leader.GetArchive()
	index := m.requestIndex(state, state.Position.Index).index
	for !m.archive.isAhead.Load() {
		var changed <-chan struct{}
		var memberIDs []base.UnitID
		isLagging := func(id base.UnitID) bool {
			var archivedIndex uint64
			if l, found := m.links.find(id); found {
				archivedIndex, changed = l.archiveStatus.archived.watchIndex()
			}
			return archivedIndex < index
		}
		if m.leader.View(func(state *metadata.State) { memberIDs = state.ListArchiveMembers() }); !slices.ContainsFunc(memberIDs, isLagging) {
			return state.Position, nil
		}
		if err := m.waitForChange(ctx, changed); err != nil {
			return state.Position, err
		}
	}
	return state.Position, errArchiveAhead
}

// ListArchiveWarnings says what a restore would lose, or what waits for the archive.
func (m *Manager) ListArchiveWarnings() (warnings []string) {
	var unlistedNames []string
	phase, hasMember, hasStall := m.leader.GetArchive().Phase, false, false
	for _, unit := range m.listUnits() {
		l, found := m.links.find(unit.ID)
		if !found {
			continue
		}
		if unit.Archive.AdditionIndex != 0 && m.archive.archived.getIndex() < unit.Archive.AdditionIndex {
			unlistedNames = append(unlistedNames, unit.Name)
		}
		isStalled := l.archiveStatus.isStalled()
		hasMember, hasStall = hasMember || unit.Archive.IsMember && !isStalled, hasStall || isStalled
		if failure := l.archiveStatus.failure.Load(); failure != nil && isStalled && m.IsReachable(unit.ID) {
			warnings = append(warnings, fmt.Sprintf("unit %s cannot store the metadata archive: %v", unit.Name, failure.err))
		}
	}
	switch {
	case hasMember || !hasStall:
	case phase == metadata.ArchivePreparing:
		warnings = append(warnings, "no unit has the metadata archive yet, so a restore needs a backup")
	case phase == metadata.ArchiveActive:
		warnings = append(warnings, "first writes, discards and changes of names wait until a unit can store the metadata archive")
		if len(unlistedNames) > 0 {
			warnings = append(warnings, fmt.Sprintf("units %q store no archive, because a restore would not find them: no archive has their addition; "+
				"start or remove the units that have one, or list these in the config.toml of every server and restart it", unlistedNames))
		}
	}
	return warnings
}
