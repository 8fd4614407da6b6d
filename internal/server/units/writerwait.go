package units

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// A rebooted replica without a mirror can be on an old disk whose only witnesses are the hosts that wrote to
// it. It therefore waits for their flush receipts (safety rule 13). metadata.State.ListWitnessLayouts names those hosts.

// heartbeatTimes holds the arrival times of the last two heartbeats of each client that a unit has waited for.
type heartbeatTimes struct {
	mutex    sync.Mutex
	byClient map[base.ClientID][2]time.Time
}

// RecordHeartbeat follows the RecordWitness calls of one heartbeat of client.
func (m *Manager) RecordHeartbeat(client base.ClientID) {
	h := &m.heartbeats
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if times, isAwaited := h.byClient[client]; isAwaited {
		h.byClient[client] = [2]time.Time{times[1], time.Now()}
	}
}

// hasReportedSince reports whether client has sent its receipts after startTime. That takes two
// heartbeats, because the first can have been delayed. A client sends the second after the reply to it.
func (h *heartbeatTimes) hasReportedSince(client base.ClientID, startTime time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byClient == nil {
		h.byClient = map[base.ClientID][2]time.Time{}
	}
	times := h.byClient[client]
	h.byClient[client] = times
	return times[0].After(startTime)
}

// RecordReceipts logs the authentic receipts of host that are later than the log's. Unless endedKey is 0, they cover all that was saved under it.
func (m *Manager) RecordReceipts(host string, receipts map[base.UnitID]base.FlushReceipt, endedKey base.Key) (err error) {
	if command := m.VerifyReceipts(host, receipts, endedKey); command.EndedKey != 0 || len(command.Counters)+len(command.Stamps) > 0 {
		_, err = metastore.Propose(m.leader, command)
	}
	return err
}

// ConfirmRestore precedes RecordReceipts of an ended key. If client has used a unit that a restore has missed, it stops the term
// as for old metadata. The client then gets no key, and so presents that receipt to every later leader.
//
// Such a receipt cannot be verified, because its key depends on the unit's designator. So it counts only from a client that the restore awaits.
func (m *Manager) ConfirmRestore(client metadata.Client, receipts map[base.UnitID]base.FlushReceipt) (isAccepted bool) {
	isAccepted = true
	m.leader.View(func(state *metadata.State) {
		for id, receipt := range receipts {
			if state.RefutesRestore(id, receipt) && state.IsRestoredWitness(client) {
				isAccepted = false
			}
		}
	})
	if !isAccepted && !m.archive.lacksUnit.Swap(true) {
		m.archive.isAhead.Store(true)
		m.config.Logger.Error("a host has used a unit that the restored metadata lacks; see 'fencefs recover'", "host", client.Host)
	}
	return isAccepted
}

// VerifyReceipts returns what RecordReceipts would log.
func (m *Manager) VerifyReceipts(host string, receipts map[base.UnitID]base.FlushReceipt, endedKey base.Key) (command metadata.RecordReceipts) {
	m.leader.View(func(state *metadata.State) {
		if fence, _ := state.FindFence(endedKey); fence.AwaitsReceipts && fence.Host == host && fence.LayoutCount > 0 {
			command.EndedKey = endedKey
		}
	})
	for _, id := range slices.Sorted(maps.Keys(receipts)) {
		receipt := receipts[id]
		unit, _, err := m.getUnit(id)
		if err != nil {
			continue
		}
		if unit.ThirdParty {
			if stamp, isAuthentic := m.config.decodeStamp(unit, host, receipt); isAuthentic && unit.Target.RaiseCounter(stamp) {
				command.Stamps = append(command.Stamps, stamp)
			}
			continue
		}
		if endedKey != 0 { // A client's first call after a restore has one.
			receipt = m.config.renewReceipt(unit, receipt)
		}
		m.RecordWitness(host, unit.ID, receipt)
		switch {
		case receipt.Counter <= unit.FlushCounter || !m.config.deriveReceiptKey(unit).NewSigner().IsAuthentic(receipt):
		case unit.HasUnverifiedReplicaSet(): // The counter may be of an epoch that the log lacks, whose stale replica would then look reverted.
			command.EndedKey = 0
		default:
			command.Counters = append(command.Counters, metadata.UnitFlushCounter{Unit: unit.ID, Counter: receipt.Counter})
		}
	}
	return command
}

// EndWitnessWait precedes each key of client, and so follows the RecordReceipts of a client that has any from before a restore.
func (m *Manager) EndWitnessWait(client metadata.Client) (err error) {
	var isAwaited bool
	if m.leader.View(func(state *metadata.State) { isAwaited = state.IsRestoredWitness(client) }); isAwaited {
		_, err = metastore.Propose(m.leader, metadata.RecordReceipts{RestoredWitness: client.ID})
	}
	return err
}

// listAwaitedHosts returns the sorted hosts whose receipts the replica needs before it may serve unit.
func (r *replica) listAwaitedHosts(unit metadata.Unit) []string {
	latest, _ := r.observe()
	if unit.Mirror.IsRedundant() || r.address != unit.GetPrimary() || !isUnproven(unit, latest.status) {
		return nil
	}
	return r.link.listSilentWitnesses(unit, latest.restartTime)
}

// listSilentWitnesses returns the sorted hosts that may have a later receipt of unit than the log, and have not presented it since startTime.
func (l *link) listSilentWitnesses(unit metadata.Unit, startTime time.Time) (hosts []string) {
	var layouts []metadata.Layout
	l.leader.View(func(state *metadata.State) {
		layouts, hosts = state.ListWitnessLayouts(unit.ID), state.ListRestoredWitnesses(unit)
	})
	for _, layout := range layouts {
		if !l.heartbeats.hasReportedSince(layout.Client, startTime) {
			hosts = append(hosts, layout.Host)
		}
	}
	return sortNames(hosts)
}

// isUnproven reports whether status is that of an untrusted process whose machine has neither served nor
// applied a flush of its primary since its boot. A reconciliation as a secondary proves nothing.
func isUnproven(unit metadata.Unit, status *control.Status) bool {
	return status != nil && !status.IsServing && !status.Mirror.IsProvenCurrent && status.ProcessID != unit.TrustedProcessID
}

// trustWitnessedPrimary precedes a new epoch, which every restart of a pair begins with one member.
// That replica, at primaryIndex, needs no host if its peer was in sync and has seen no later flush.
func (l *link) trustWitnessedPrimary(unit metadata.Unit, primaryIndex int) (err error) {
	statuses, areKnown := l.listStatuses(unit)
	own, peer := statuses[primaryIndex], statuses[1-primaryIndex]
	if areKnown && isUnproven(unit, own) && unit.Mirror.IsRedundant() && control.HasCurrentData(unit.Mirror, l.getIdentity(unit, true), peer) &&
		own.Mirror.LocalFlushCounter >= peer.Mirror.LocalFlushCounter && l.leader.GetClusterVersion() >= base.ClusterVersion7 {
		_, err = metastore.Propose(l.leader, metadata.TrustReplica{Unit: unit.ID, ProcessID: own.ProcessID})
	}
	return err
}

// ListAwaitedHosts returns the sorted hosts for whose flush receipts unit waits.
func (m *Manager) ListAwaitedHosts(unit metadata.Unit) []string {
	if w := m.findTargetWait(unit.ID); w != nil {
		hosts, _ := w.listHosts()
		return hosts
	}
	if r, found := m.findPrimary(unit); found && r.haveHostsReported() {
		return r.listAwaitedHosts(unit)
	}
	return nil
}

// endWriterWait ends the wait of unit for its hosts until its next restart, and reports whether there was one.
func (m *Manager) endWriterWait(ctx context.Context, unit metadata.Unit) (wasWaiting bool, err error) {
	if unit.ThirdParty {
		return m.trustTarget(ctx, unit.ID)
	}
	r, found := m.findPrimary(unit)
	if !found {
		return false, nil
	}
	status := r.getStatus()
	if status == nil || len(r.listAwaitedHosts(unit)) == 0 {
		return status != nil && status.ProcessID == unit.TrustedProcessID, nil
	}
	if err = m.RenewContentIDs(unit.ID); err == nil {
		_, err = metastore.Propose(m.leader, metadata.TrustReplica{Unit: unit.ID, ProcessID: status.ProcessID})
	}
	return true, err
}

// RenewContentIDs replicates metadata.RenewContentIDs. Snapshots have no such id before cluster version 8.
func (m *Manager) RenewContentIDs(unit base.UnitID) (err error) {
	if m.leader.GetClusterVersion() >= base.ClusterVersion8 {
		_, err = metastore.Propose(m.leader, metadata.RenewContentIDs{Unit: unit})
	}
	return err
}

func (m *Manager) findPrimary(unit metadata.Unit) (*replica, bool) {
	l, found := m.links.find(unit.ID)
	if !found {
		return nil, false
	}
	return l.replicas.find(unit.GetPrimary())
}
