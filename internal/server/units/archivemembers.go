package units

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

const (
	// archiveMemberCount bounds the flushes per commit, however many units there are.
	archiveMemberCount = 3
	// maxArchiveHolderCount leaves room to replace every member at once.
	maxArchiveHolderCount = 2 * archiveMemberCount
	// archiveStallTimeout is how long a member may delay the zeroing of other units. It exceeds a mirror's failover.
	archiveStallTimeout = 3 * time.Second
	// The commands that nobody waits for are archived after idleArchiveInterval, or once there are maxUnrequestedCount.
	idleArchiveInterval = 10 * time.Second
	maxUnrequestedCount = 4096
	// archiveRetryInterval is how long a unit that has failed to store the archive is passed over.
	archiveRetryInterval = 30 * time.Second
)

// archiveStatus is what the writer of one unit shares with the rest of the term.
type archiveStatus struct {
	archived indexWatch
	// isSelected tells the writer to reserve areas, or else to release them. It is nil until the first selection.
	isSelected atomic.Pointer[bool]
	// waitTime is since when the writer has had work and no progress, or nil.
	waitTime atomic.Pointer[time.Time]
	// failure is that of the writer's latest attempt, or nil.
	failure atomic.Pointer[archiveFailure]
	// missingBytes is the zeroed space that the writer last lacked for an area.
	missingBytes atomic.Uint64
	probeCalls   singleflight.Group
}

type archiveFailure struct {
	err  error
	time time.Time
}

func (s *archiveStatus) getWaitDuration() time.Duration {
	if waitTime := s.waitTime.Load(); waitTime != nil {
		return time.Since(*waitTime)
	}
	return 0
}

func (s *archiveStatus) isStalled() bool { return s.getWaitDuration() > archiveStallTimeout }

// updateWaitTime starts or ends the wait of a unit's writer. A unit that has released its areas
// has no work, so it is passed over only if it had failed or stalled by then.
func (s *archiveStatus) updateWaitTime(hasAreas, isMember bool, requestedIndex uint64) {
	failure, isSelected := s.failure.Load(), s.isSelected.Load()
	// Every new unit lacks an area until its first zeroing, and can lose its selection meanwhile.
	hasFailed := failure != nil && (!errors.Is(failure.err, errNoArea) || isSelected == nil || *isSelected)
	isPassedOver := (hasFailed || s.isStalled()) && s.getWaitDuration() <= archiveRetryInterval
	switch {
	case hasAreas && s.archived.getIndex() < requestedIndex:
		s.waitTime.CompareAndSwap(nil, new(time.Now()))
	case hasAreas && isMember, !hasAreas && !isPassedOver:
		s.waitTime.Store(nil)
	}
}

// lacksSpace reports whether the writer waits for space in the unit, or on the disk under it.
func (s *archiveStatus) lacksSpace() bool {
	failure := s.failure.Load()
	return s.missingBytes.Load() > 0 || failure != nil && errors.Is(failure.err, metadata.ErrNoSpace)
}

func (s *archiveStatus) recordFailure(err error) {
	s.failure.Store(&archiveFailure{err, time.Now()})
	s.waitTime.CompareAndSwap(nil, new(time.Now()))
}

// markBusy restarts the wait of a writer that makes progress without archiving a command.
func (s *archiveStatus) markBusy() {
	if s.failure.Load() == nil {
		s.waitTime.Store(nil)
	}
}

// superviseArchive starts the archive, selects its units, and drops a silent member, until ctx ends.
func (m *Manager) superviseArchive(ctx context.Context) {
	idleRequests := rate.Sometimes{Interval: idleArchiveInterval}
	m.leader.RunOnChange(ctx, pollInterval, func() {
		err, archive := m.startArchive(), m.leader.GetArchive()
		if archive.Phase != metadata.ArchiveOff {
			if archive.Position.Index > m.archive.requested.getIndex()+maxUnrequestedCount {
				m.RequestWholeArchive()
			}
			idleRequests.Do(func() { m.RequestWholeArchive() })
			err = m.confirmAdditions()
			candidates := m.listArchiveCandidates()
			selectedIDs := selectArchiveUnits(candidates)
			for _, candidate := range candidates {
				m.setArchiveSelection(candidate, slices.Contains(selectedIDs, candidate.ID))
			}
			err = errors.Join(err, m.dropStalledMembers(candidates))
		}
		if err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("cannot change the archive's members", "error", err)
		}
	})
}

// confirmAdditions lets each new unit store the archive once a restore would find it. Otherwise that could
// replay an earlier archive, and not know of a later one (safety rule 16).
func (m *Manager) confirmAdditions() (err error) {
	units := m.listUnits()
	hasHolder := slices.ContainsFunc(units, func(unit metadata.Unit) bool { return unit.Archive.HasAreas() })
	for _, unit := range units {
		switch index := unit.Archive.AdditionIndex; {
		case index == 0:
		case !hasHolder || m.archive.archived.getIndex() >= index || m.config.listsUnit(unit):
			_, confirmErr := metastore.Propose(m.leader, metadata.ConfirmUnitAddition{Unit: unit.ID})
			err = errors.Join(err, confirmErr)
		default:
			m.archive.requested.raiseIndex(index)
		}
	}
	return err
}

func (c Config) listsUnit(unit metadata.Unit) bool {
	return slices.ContainsFunc(c.ConfiguredUnits, func(configured config.LogicalUnit) bool {
		return slices.ContainsFunc(configured.Replicas, func(replica config.UnitReplica) bool { return slices.Contains(unit.Replicas, NewReplica(replica)) })
	})
}

func (m *Manager) setArchiveSelection(candidate archiveCandidate, isSelected bool) {
	if previous := candidate.status.isSelected.Swap(&isSelected); previous == nil || *previous != isSelected {
		m.leader.ScopeToUnit(candidate.ID).NotifyChange()
	}
}

// archiveCandidate is a unit as selectArchiveUnits sees it.
type archiveCandidate struct {
	metadata.Unit
	status *archiveStatus
	// isReachable reports that the unit has a data session, and isStalled that its writer has made no progress for a while.
	isReachable, isStalled bool
	domains                []string // The failure domains of its replicas.
}

func (m *Manager) listArchiveCandidates() (candidates []archiveCandidate) {
	for _, unit := range m.listUnits() {
		l, found := m.links.find(unit.ID)
		if !found {
			continue
		}
		status := &l.archiveStatus
		status.updateWaitTime(unit.Archive.HasAreas(), unit.Archive.IsMember, m.archive.requested.getIndex())
		candidates = append(candidates, archiveCandidate{unit, status, l.dataSession.Load() != nil, status.isStalled(), m.listFailureDomains(unit)})
	}
	return candidates
}

// selectArchiveUnits returns the units that should have areas: the best ones, and until those are all members, the present holders.
func selectArchiveUnits(candidates []archiveCandidate) (ids []base.UnitID) {
	remaining := slices.DeleteFunc(slices.Clone(candidates), func(c archiveCandidate) bool {
		return !c.isReachable && !c.Archive.HasAreas() || c.Archive.AdditionIndex != 0
	})
	holders := slices.DeleteFunc(slices.Clone(candidates), func(c archiveCandidate) bool { return !c.Archive.HasAreas() })
	var usedDomains []string
	holderCount, memberCount := len(holders), 0
	for len(ids) < archiveMemberCount && len(remaining) > 0 {
		best := slices.MaxFunc(remaining, func(a, b archiveCandidate) int {
			return slices.Compare(a.getRank(usedDomains), b.getRank(usedDomains))
		})
		remaining = slices.DeleteFunc(remaining, func(c archiveCandidate) bool { return c.ID == best.ID })
		if !best.Archive.HasAreas() {
			if holderCount++; holderCount > maxArchiveHolderCount {
				continue
			}
		}
		if best.Archive.IsMember && !best.isStalled {
			memberCount++
		}
		ids, usedDomains = append(ids, best.ID), append(usedDomains, best.domains...)
	}
	for _, holder := range holders {
		// A holder that never became a member has nothing to keep, and gives its turn to another unit.
		isKept := memberCount < archiveMemberCount && (holder.Archive.IsMember || len(holders) < maxArchiveHolderCount)
		if isKept && !slices.Contains(ids, holder.ID) {
			ids = append(ids, holder.ID)
		}
	}
	return ids
}

// getRank prefers, in order: a unit that works, one that stays, another failure domain, one of the cluster's own units, a mirrored one, and no change.
func (c archiveCandidate) getRank(usedDomains []string) (rank []int) {
	sharesDomain := slices.ContainsFunc(c.domains, func(domain string) bool { return slices.Contains(usedDomains, domain) })
	for _, isPreferred := range [...]bool{!c.isStalled, !c.Draining, !sharesDomain, !c.ThirdParty, len(c.Replicas) > 1, c.Archive.IsMember, c.Archive.HasAreas()} {
		if isPreferred {
			rank = append(rank, 1)
		} else {
			rank = append(rank, 0)
		}
	}
	return rank
}

// listFailureDomains returns the declared domain of each replica of unit, or else its address.
func (m *Manager) listFailureDomains(unit metadata.Unit) (domains []string) {
	m.leader.View(func(state *metadata.State) {
		for _, replica := range unit.Replicas {
			domain, _, _ := net.SplitHostPort(replica.Portal)
			if machine, isDeclared := state.FindReplicaMachine(replica.Name); isDeclared && !unit.ThirdParty {
				domain = state.GetHealing().GetFailureDomain(machine)
			}
			domains = append(domains, domain)
		}
	})
	return domains
}

// dropStalledMembers lets the zeroing continue without a member that another has overtaken. It also
// drops one that lacks space, even the last, since only a zeroing can give it more space.
func (m *Manager) dropStalledMembers(candidates []archiveCandidate) (err error) {
	for _, candidate := range candidates {
		isOvertaken := candidate.status.archived.getIndex() < m.archive.archived.getIndex()
		if candidate.Archive.IsMember && candidate.isStalled && (isOvertaken || candidate.status.lacksSpace()) {
			m.config.Logger.Warn("dropping a unit from the archive's members until it catches up", "unit", candidate.Name)
			_, dropErr := metastore.Propose(m.leader, metadata.SetArchiveMember{Unit: candidate.ID})
			err = errors.Join(err, dropErr)
		}
	}
	return err
}
