package units

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// replica is the leader's view of one unit process, through its control API.
type replica struct {
	link    *link
	address metadata.Replica
	client  control.Client

	// requestMutex makes each request that changes the process atomic with the
	// read of the state that it carries, so an older state never follows a newer one.
	requestMutex sync.Mutex
	// pollRequests makes a poll precede the next tick, and a plan follow it.
	pollRequests chan struct{}
	disk         diskMonitor
	admissions   *batchQueue[base.Key]
	markRequests *batchQueue[struct{}]

	mutex sync.Mutex
	observation
	answerTime time.Time // When status arrived, or when polling began.
	// refusedDialTime is when the control port first refused a connection since answerTime, or zero.
	refusedDialTime time.Time
	// witnessDeadline is when the hosts have reported what they last saw of the process.
	witnessDeadline time.Time
	refusal         string // Why the latest answer was ignored, if it was.
	// syncRequestTime is when the pending disk check was requested, or zero. syncTime is when the last one passed.
	syncRequestTime, syncTime time.Time
}

// observation is the latest status of a process.
type observation struct {
	status *control.Status // nil before the first, and for a silent process.
	// status was read after requestTime. The process last restarted before restartTime.
	requestTime, restartTime time.Time
}

// NewControlClient returns a client of one replica. With term 0 it can only read.
func (c Config) NewControlClient(term base.Term, address metadata.Replica) control.Client {
	transport := &http.Transport{DialContext: c.dialControlPort, TLSClientConfig: c.NewTLSConfig(address.Name), TLSHandshakeTimeout: requestTimeout, MaxConnsPerHost: 4}
	return control.Client{HTTP: &http.Client{Transport: transport, Timeout: requestTimeout}, Address: address.ControlAddress, Term: term, GetHistory: c.GetHistory}
}

func (l *link) newReplica(address metadata.Replica) *replica {
	now := time.Now()
	return &replica{
		link: l, address: address, client: l.config.NewControlClient(l.leader.Term(), address),
		answerTime: now, witnessDeadline: now.Add(l.config.WitnessTime), pollRequests: make(chan struct{}, 1),
		admissions: newBatchQueue[base.Key](), markRequests: newBatchQueue[struct{}](),
	}
}

func (r *replica) run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { r.keepConfigured(ctx) })
	group.Go(func() { r.runDiskChecks(ctx) })
	group.Go(func() { r.admissions.run(ctx, r.admitKeys) })
	group.Go(func() { r.markRequests.run(ctx, r.storeMark) })
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for r.pollStatus(ctx); ctx.Err() == nil; {
		select {
		case <-ticker.C:
			r.pollStatus(ctx)
		case <-r.pollRequests:
			r.pollStatus(ctx)
			r.link.leader.NotifyChange()
		case <-ctx.Done():
		}
	}
	group.Wait()
	r.client.HTTP.CloseIdleConnections()
}

func (r *replica) pollStatus(ctx context.Context) {
	requestTime, identity := time.Now(), r.link.getIdentity(metadata.Unit{}, true)
	status, err := r.client.GetStatus(ctx)
	if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF) { // The port of an exiting process may have accepted this dial.
		status, err = r.client.GetStatus(ctx)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		r.recordRefusedDial(requestTime)
	}
	if err != nil {
		r.client.HTTP.CloseIdleConnections() // They share the path that failed, and a new dial can find another.
		r.link.logFailure(ctx, "replica "+r.address.Name+" does not answer", err)
		r.setRefusal("")
		return
	}
	unit, _, _ := r.link.getUnit(r.link.id)
	if !r.admitStatus(ctx, status) {
		return
	}
	err = r.link.checkMark(ctx, unit, status) // A leader that lacks the mark must not reconcile the replica.
	if err != nil {
		return
	}
	if slices.Index(unit.Replicas, r.address) == unit.Mirror.PrimaryIndex {
		r.link.compareWitnesses(status, identity)
	}
	r.observeDisk(unit, status)
	r.recordStatus(status, requestTime)
}

func (r *replica) requestPoll() {
	select {
	case r.pollRequests <- struct{}{}:
	default:
	}
}

// recordRefusedDial notes that the process was not running after requestTime. A decision then needs a new status of its peer.
func (r *replica) recordRefusedDial(requestTime time.Time) {
	r.mutex.Lock()
	isFirst := r.refusedDialTime.IsZero() && !requestTime.Before(r.answerTime)
	if isFirst {
		r.refusedDialTime = time.Now()
	}
	r.mutex.Unlock()
	unit, _, _ := r.link.getUnit(r.link.id)
	for _, address := range unit.Replicas {
		if peer, found := r.link.replicas.find(address); isFirst && found && peer != r {
			peer.requestPoll()
		}
	}
}

func (r *replica) getRefusedDialTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.refusedDialTime
}

// recordStatus stores the answer to a request sent at requestTime, unless a later answer may have overtaken it.
func (r *replica) recordStatus(status control.Status, requestTime time.Time) {
	if unit, _, _ := r.link.getUnit(r.link.id); HoldsDataOf(status, unit) {
		r.link.raiseFlushCounter(status.FlushCounter)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if requestTime.Before(r.answerTime) {
		return
	}
	if previous := r.status; previous == nil || previous.ReconciledTerm != status.ReconciledTerm ||
		previous.IsServing != status.IsServing || previous.Mirror.State != status.Mirror.State {
		defer r.link.leader.NotifyChange()
	}
	if r.answerTime = time.Now(); status.ReconciledTerm == 0 && (r.status == nil || r.status.ReconciledTerm != 0 || r.status.ProcessID != status.ProcessID) {
		r.restartTime = r.answerTime
	}
	status.IsDiskHung = status.IsDiskHung || !r.syncRequestTime.IsZero() && time.Since(r.syncRequestTime) > requestTimeout
	r.status, r.requestTime, r.refusedDialTime = &status, requestTime, time.Time{}
	if status.IsServing {
		r.witnessDeadline = r.answerTime.Add(r.link.config.WitnessTime)
	}
}

// observe returns the latest observation. isKnown is false while the process has
// neither answered nor had failureTimeout to do so.
func (r *replica) observe() (latest observation, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.answerTime) > failureTimeout {
		return observation{}, true
	}
	return r.observation, r.status != nil
}

// getStatus returns the latest status, or nil if the process is silent.
func (r *replica) getStatus() *control.Status {
	latest, _ := r.observe()
	return latest.status
}

// findServingPrimary returns the primary of unit if it answers, serves, and is reconciled by this leader.
func (l *link) findServingPrimary(unit metadata.Unit) *replica {
	r, found := l.replicas.find(unit.GetPrimary())
	if !found {
		return nil
	}
	if status := r.getStatus(); status == nil || !status.IsServing || status.NeedsReconcile(l.leader.Term(), getAssignedSet(unit).Epoch) {
		return nil
	}
	return r
}

// GetReplicaStatus returns the latest status of the named replica of a unit, or nil if it is down.
func (m *Manager) GetReplicaStatus(id base.UnitID, name string) *control.Status {
	l, found := m.links.find(id)
	if !found {
		return nil
	}
	unit, _, _ := m.getUnit(id)
	statuses, _ := l.listStatuses(unit)
	for index, address := range unit.Replicas {
		if address.Name == name {
			return statuses[index]
		}
	}
	return nil
}

// listStatuses returns the statuses of the replicas of unit, by index, and whether they suffice for a decision.
func (l *link) listStatuses(unit metadata.Unit) (statuses [metadata.MaxReplicasPerUnit]*control.Status, areKnown bool) {
	var observations [metadata.MaxReplicasPerUnit]observation
	areKnown = true
	for index, address := range unit.Replicas {
		r, isKnown := l.replicas.find(address)
		if isKnown {
			observations[index], isKnown = r.observe()
			// A primary that has exited need not be silent for failureTimeout. Its exit bounds the secondary's status as a restart does.
			if exitTime := r.getRefusedDialTime(); !exitTime.IsZero() && index == unit.Mirror.PrimaryIndex && unit.Mirror.IsRedundant() {
				observations[index], isKnown = observation{restartTime: exitTime}, true
			}
		}
		statuses[index], areKnown = observations[index].status, areKnown && isKnown
	}
	// A status from before the primary's restart can miss flushes that the primary's disk has lost.
	primary, secondary := observations[unit.Mirror.PrimaryIndex], observations[unit.Mirror.GetSecondaryIndex()]
	return statuses, areKnown && (secondary.status == nil || secondary.requestTime.After(primary.restartTime))
}
