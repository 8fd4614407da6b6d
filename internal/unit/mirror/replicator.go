package mirror

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	minReconnectInterval = 5 * time.Millisecond
	maxReconnectInterval = 100 * time.Millisecond
	// survivorTimeout is how long hosts wait for a secondary that was in sync when the epoch began.
	survivorTimeout = 1200 * time.Millisecond
	// blockedSessionTimeout is how long a blocked primary keeps its sessions. If the
	// leader can reach it, the next epoch arrives sooner; if not, it is probably deposed.
	blockedSessionTimeout = 600 * time.Millisecond
)

// replicator brings one secondary in sync in one epoch, and keeps it there.
type replicator struct {
	primary *primary
	epoch   control.Epoch
	peer    control.SecondaryAssignment
	logger  *slog.Logger

	mutex     sync.Mutex
	status    control.SecondaryStatus
	isMember  bool // Barriers wait for the secondary, for the rest of the epoch.
	probation probation
}

func newReplicator(p *primary, epoch control.Epoch, peer control.SecondaryAssignment) *replicator {
	return &replicator{
		primary: p, epoch: epoch, peer: peer, logger: p.volume.options.Logger.With("epoch", epoch, "peer", peer.Name),
		status: control.SecondaryStatus{State: control.SecondaryResynchronizing}, isMember: peer.IsInSync,
	}
}

func (r *replicator) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *replicator) getStatus() control.SecondaryStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

func (r *replicator) reportState(state control.SecondaryState) {
	r.update(func() { r.status.State = state })
	r.primary.volume.options.Owner.NotifyLeader()
}

func (r *replicator) getNextProbation(staysInSync bool, now time.Time) probation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isMember && !staysInSync {
		return r.probation.recordRemoval(now)
	}
	return r.probation
}

// run opens streams until the secondary has joined on one. There is none after that one.
func (r *replicator) run(epochContext context.Context) {
	ctx, cancel := context.WithCancel(epochContext)
	defer cancel()
	if r.peer.IsInSync {
		defer time.AfterFunc(survivorTimeout, func() {
			if r.getStatus().State != control.SecondarySynchronized {
				cancel()
			}
		}).Stop()
	}
	err := r.runStreams(ctx)
	if epochContext.Err() != nil {
		return
	}
	r.logger.Warn("lost a secondary; flushes and reads wait for a new epoch", "error", err)
	r.reportState(control.SecondaryLost)
	if wait.Sleep(epochContext, blockedSessionTimeout) {
		r.primary.volume.options.Owner.DisconnectHosts()
	}
}

func (r *replicator) runStreams(ctx context.Context) error {
	failureLog := rate.Sometimes{First: 2, Interval: time.Minute}
	for interval := minReconnectInterval; ; interval = min(2*interval, maxReconnectInterval) {
		phase, err := r.runStream(ctx)
		if phase >= phaseMember || !wait.Sleep(ctx, interval) {
			return err
		}
		if interval == maxReconnectInterval { // At first, the secondary may just not know the epoch yet.
			failureLog.Do(func() { r.logger.Info("cannot resynchronize the secondary; retrying", "error", err) })
		}
	}
}

// runStream returns the phase in which the stream failed.
func (r *replicator) runStream(ctx context.Context) (linkPhase, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transport, peerCounter, err := r.primary.volume.dialStream(ctx, r.epoch, r.peer.Replica)
	if err != nil {
		return phaseCopying, err
	}
	base.RaiseCounter(&r.primary.issuedCounter, peerCounter) // A former primary may be ahead.
	link := startLink(r, transport)
	go func() {
		<-link.ended
		cancel()
	}()
	err = r.synchronize(ctx, link)
	if err != nil {
		cancel()
	}
	<-link.ended
	r.primary.sequencer.links.remove(link)
	return link.getPhase(), errors.Join(err, link.err)
}

func (r *replicator) synchronize(ctx context.Context, link *link) error {
	startTime, resync := time.Now(), newResynchronization(link)
	err := resync.run(ctx)
	if err != nil {
		return err
	}
	link.enterPhase(phaseCurrent)
	hasUnverifiedData := resync.position.ProcessID != r.probation.processID && resync.position.HighestNumber > 1 && !r.peer.IsInSync
	r.update(func() { r.probation = r.probation.recordProcess(resync.position.ProcessID) })
	if !r.peer.IsInSync {
		wait.Sleep(ctx, r.probation.duration-time.Since(startTime))
		_, err = link.call(record{recordType: recordFlush}) // It writes its backlog before any host has to wait for it.
	}
	if err == nil {
		err = r.join(link)
	}
	if err != nil {
		return err
	}
	r.logger.Info("mirror synchronized", "duration", time.Since(startTime), "copied_bytes", resync.copiedBytes, "probation", r.probation.duration)
	r.reportState(control.SecondarySynchronized)
	if hasUnverifiedData { // The copy read only changed blocks, and whatever stopped the secondary may have damaged others.
		r.primary.volume.options.Owner.RequestScrub()
	}
	return nil
}

// join makes the secondary a member. It returns once the secondary durably has
// all data and state that were acknowledged without it. Barriers are held meanwhile.
func (r *replicator) join(link *link) error {
	v := r.primary.volume
	r.update(func() { r.isMember = true })
	r.primary.barriers.addMember(r)
	link.enterPhase(phaseMember)

	flush := link.newBarrierRecord(flushBarrier)
	reply := link.startCall(flush)
	v.store.RaiseFlushCounter(base.FlushCounter(flush.value)) // The counters of members must be comparable.
	_, err := store.Sync(v.store)
	if err == nil {
		_, err = link.waitForReply(reply)
	}
	if err != nil {
		return err
	}

	link.enterPhase(phaseSharingState)
	err = v.options.Owner.ResendState()
	if err != nil {
		return err
	}
	link.enterPhase(phaseBarriers)
	return link.passBarrier(confirmBarrier)
}
