package units

import (
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// A rebooted replica without a mirror can be on an old disk whose only witnesses are the hosts that wrote to
// it. It therefore waits for their flush receipts (safety rule 13). The layouts name those hosts, also after
// a fence, because a revoked layout remains until its units have confirmed the fence.

// WriterWaitVariable is the environment variable that enables the wait, if its value is 1.
const WriterWaitVariable = "FENCEFS_WAIT_FOR_WRITERS"

func isWriterWaitEnabled() bool { return os.Getenv(WriterWaitVariable) == "1" }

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

// listAwaitedHosts returns the sorted hosts whose receipts the replica needs before it may serve unit.
func (r *replica) listAwaitedHosts(unit metadata.Unit) (hosts []string) {
	l := r.link
	latest, _ := r.observe()
	if !l.waitsForWriters || unit.Mirror.IsRedundant() || r.address != unit.GetPrimary() || !r.isUnproven(latest.status) {
		return nil
	}
	var layouts []metadata.Layout
	l.leader.View(func(state *metadata.State) { layouts = state.ListUnitWriteLayouts(unit.ID) })
	for _, layout := range layouts {
		// A stock client has no receipts.
		if !layout.Stock && !l.heartbeats.hasReportedSince(layout.Client, latest.restartTime) {
			hosts = append(hosts, layout.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// isUnproven reports whether status is that of a rebooted process which has not served, and whose disk is not trusted.
func (r *replica) isUnproven(status *control.Status) bool {
	return status != nil && status.ReconciledTerm == 0 && !status.IsServing && !status.Mirror.IsProvenCurrent &&
		status.ProcessID != r.trustedProcessID.Load()
}

// trustWitnessedPrimary precedes a new epoch, which every restart of a pair begins with one member.
// That replica, at primaryIndex, needs no host if its peer was in sync and has seen no later flush.
func (l *link) trustWitnessedPrimary(unit metadata.Unit, primaryIndex int) {
	statuses, areKnown := l.listStatuses(unit)
	own, peer := statuses[primaryIndex], statuses[1-primaryIndex]
	r, found := l.replicas.find(unit.Replicas[primaryIndex])
	if areKnown && found && own != nil && unit.Mirror.IsRedundant() && control.HasCurrentData(unit.Mirror, l.getIdentity(unit, true), peer) &&
		own.Mirror.LocalFlushCounter >= peer.Mirror.LocalFlushCounter {
		r.trustedProcessID.Store(own.ProcessID)
	}
}

// ListAwaitedHosts returns the sorted hosts for whose flush receipts unit waits.
func (m *Manager) ListAwaitedHosts(unit metadata.Unit) []string {
	if r, found := m.findPrimary(unit); found && r.haveHostsReported() {
		return r.listAwaitedHosts(unit)
	}
	return nil
}

// endWriterWait ends the wait of unit for its hosts until its next reboot, and reports whether there was one.
func (m *Manager) endWriterWait(unit metadata.Unit) bool {
	r, found := m.findPrimary(unit)
	if !found {
		return false
	}
	status := r.getStatus()
	if status == nil || len(r.listAwaitedHosts(unit)) == 0 {
		return false
	}
	r.trustedProcessID.Store(status.ProcessID)
	m.leader.NotifyChange()
	return true
}

func (m *Manager) findPrimary(unit metadata.Unit) (*replica, bool) {
	l, found := m.links.find(unit.ID)
	if !found {
		return nil, false
	}
	return l.replicas.find(unit.GetPrimary())
}
