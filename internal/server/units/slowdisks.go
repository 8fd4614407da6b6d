package units

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units/slowdisk"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// diskMonitor holds what this leader has seen of one replica's disk.
type diskMonitor struct {
	mutex sync.Mutex
	diskHistory
}

type diskHistory struct {
	slowdisk.Disk
	// engine is that of the latest status, or empty before the first.
	engine string
}

func (m *diskMonitor) update(change func(*diskHistory)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change(&m.diskHistory)
}

// getDiskHistory returns the zero value for an unknown replica.
func (l *link) getDiskHistory(address metadata.Replica) (history diskHistory) {
	if r, found := l.replicas.find(address); found {
		r.disk.update(func(current *diskHistory) { history = *current })
	}
	return history
}

// observeDisk precedes recordStatus, so that the first reconciliation continues the probation that an earlier leader began.
func (r *replica) observeDisk(unit metadata.Unit, status control.Status) {
	if !slices.Contains(unit.Replicas, r.address) {
		return
	}
	now, isPrimary := time.Now(), r.address == unit.GetPrimary()
	peerAddress, _ := unit.FindPeer(r.address)
	peerHistory := r.link.getDiskHistory(peerAddress)
	observation := slowdisk.Observation{
		Reading: slowdisk.Reading{Time: now, ProcessID: status.ProcessID, Flushes: status.Mirror.DiskFlushes},
		IsHung:  status.IsDiskHung, IsPrimary: isPrimary, IsInSync: unit.IsInSync(r.address), PeerFlushes: status.Mirror.PeerFlushes,
	}
	var isFirst bool
	r.disk.update(func(history *diskHistory) {
		isFirst, history.engine = history.engine == "", status.Engine
		history.Disk = history.Observe(observation, peerHistory.Disk)
	})
	if peer, found := r.link.replicas.find(peerAddress); found && isFirst && isPrimary && status.Mirror.IsPeerExcluded && status.Mirror.PeerName == peerAddress.Name {
		peer.disk.update(func(history *diskHistory) { history.Disk = history.BeginProbation(now) })
	}
}

// mayEvict reports whether the replica at address is on probation, and may be kept out of the in-sync set for that.
func (l *link) mayEvict(unit metadata.Unit, address metadata.Replica) bool {
	if !l.getDiskHistory(address).IsOnProbation() {
		return false
	}
	var healing metadata.Healing
	l.leader.View(func(state *metadata.State) { healing = state.GetHealing() })
	return !healing.IsPaused && (healing.EvictsWithoutSlot || l.CanReplace(unit, address))
}

// excludesPeer returns ReconcileRequest.ExcludesPeer for the replica at address.
func (l *link) excludesPeer(unit metadata.Unit, address metadata.Replica) bool {
	peer, hasPeer := unit.FindPeer(address)
	return hasPeer && address == unit.GetPrimary() && !unit.IsInSync(peer) && l.getDiskHistory(address).engine == control.RingEngine && l.mayEvict(unit, peer)
}

// planSlowDiskSwitchover returns the epoch without a slow replica, or unit.Mirror. It treats that replica as one that is
// stopping, so every rule of a switchover applies. Only record replication brings a replica back cheaply enough.
func (l *link) planSlowDiskSwitchover(unit metadata.Unit, statuses [metadata.MaxReplicasPerUnit]*control.Status) base.ReplicaSet {
	if !unit.Mirror.IsRedundant() || slices.Contains(statuses[:], nil) || !statuses[unit.Mirror.PrimaryIndex].Mirror.SendsRecords {
		return unit.Mirror
	}
	for index, address := range unit.Replicas {
		survivor, isPrimary := statuses[1-index], index == unit.Mirror.PrimaryIndex
		now, history, peer := time.Now(), l.getDiskHistory(address), unit.Replicas[1-index]
		isDue := history.NeedsNewEpoch(now, isPrimary, l.mayEvict(unit, address))
		if !isDue || survivor.IsDiskHung || survivor.IsDiskFull || survivor.DiskWarning != "" || l.explainUnfitReplica(peer) != "" {
			continue
		}
		stopping := *statuses[index]
		stopping.IsStopping, statuses[index] = true, &stopping
		return control.PlanReplicaSet(unit.Mirror, l.getIdentity(unit, false), statuses)
	}
	return unit.Mirror
}

func (l *link) explainUnfitReplica(address metadata.Replica) (cause string) {
	l.leader.View(func(state *metadata.State) { cause = state.ExplainUnfitReplica(address) })
	return cause
}

func (l *link) isInMaintenance(address metadata.Replica) bool {
	var machine metadata.Machine
	l.leader.View(func(state *metadata.State) { machine, _ = state.FindReplicaMachine(address.Name) })
	return machine.IsInMaintenance()
}

// explainMirrorChange is describeMirrorChange, which also names the slow disk that leaves the in-sync set.
func (l *link) explainMirrorChange(unit metadata.Unit, next base.ReplicaSet) string {
	if unit.Mirror.IsRedundant() && !next.IsRedundant() {
		leaving := unit.Replicas[next.GetSecondaryIndex()]
		if history := l.getDiskHistory(leaving); history.IsSlow() {
			latency, _ := history.GetLatency(time.Now())
			return fmt.Sprintf("%s left the in-sync set; its disk took %v per flush", leaving.Name, latency.Round(time.Millisecond))
		}
	}
	return describeMirrorChange(unit, next)
}

// IsOnProbation reports whether the leader keeps the named replica out of the in-sync set, and its disk is still very slow or hung.
// It calls CanReplace.
func (m *Manager) IsOnProbation(id base.UnitID, replicaName string) bool {
	l, found := m.links.find(id)
	unit, _, err := m.getUnit(id)
	if !found || err != nil {
		return false
	}
	peer, _ := unit.FindPeer(unit.GetPrimary())
	return peer.Name == replicaName && l.getDiskHistory(peer).IsVerySlow() && l.excludesPeer(unit, unit.GetPrimary())
}

// DiskLatency describes the flushes of one replica. A latency is 0 if there has been no recent flush.
type DiskLatency struct {
	Disk time.Duration
	// Link is what a primary waits for its secondary beyond that one's Disk.
	Link   time.Duration
	IsSlow bool
}

// GetDiskLatency returns the zero value for a replica that is down.
func (m *Manager) GetDiskLatency(unit metadata.Unit, address metadata.Replica) (result DiskLatency) {
	l, found := m.links.find(unit.ID)
	if !found || m.GetReplicaStatus(unit.ID, address.Name) == nil {
		return result
	}
	now, history := time.Now(), l.getDiskHistory(address)
	result.Disk, _ = history.GetLatency(now)
	result.IsSlow = history.IsSlow()
	if peer, _ := unit.FindPeer(address); address == unit.GetPrimary() && unit.Mirror.IsRedundant() {
		peerWait, _ := history.GetPeerWait(now)
		peerLatency, _ := l.getDiskHistory(peer).GetLatency(now)
		result.Link = max(peerWait-peerLatency, 0)
	}
	return result
}
