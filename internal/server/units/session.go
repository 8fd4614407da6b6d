package units

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/fence"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// logIn opens a session to the primary of unit under one of the servers' initiator names.
func (c Config) logIn(ctx context.Context, term base.Term, unit metadata.Unit, initiatorName string) (*initiator.Session, error) {
	login := c.newLoginConfig(unit, c.newServerInitiator(initiatorName, unit), base.LeaderKey(term))
	login.Portals, login.Dial = login.Portals[:1], c.Dial
	login.SilenceTimeout = requestTimeout
	if len(unit.Replicas) > 1 {
		login.SilenceTimeout = failureTimeout
	}
	if unit.ThirdParty {
		ctx = pathmtu.WithoutProbe(ctx)
	}
	return initiator.Login(ctx, login)
}

// useSession logs in and calls use, whose context ends with the session or with the primary's role.
func (l *link) useSession(ctx context.Context, unit metadata.Unit, initiatorName string, use func(context.Context, *initiator.Session)) {
	ctx, cancel := l.cancelUnless(ctx, func(current metadata.Unit) bool {
		return current.GetPrimary() == unit.GetPrimary() && len(current.Replicas) == len(unit.Replicas)
	})
	defer cancel()
	session, err := l.config.logIn(ctx, l.leader.Term(), unit, initiatorName)
	l.hasAuthenticationFailed.Store(errors.Is(err, iscsi.LoginAuthenticationFailed))
	if fenceSession := l.fenceSession.Load(); fenceSession != nil && errors.Is(err, pathmtu.ErrBlackHole) {
		fenceSession.Close() // Its small commands still succeed, which would keep the mirror from taking over.
	}
	if err != nil {
		l.logFailure(ctx, "cannot log in", err)
		return
	}
	defer session.Close()
	loginTime := time.Now()
	go func() {
		<-session.Done()
		cancel()
		if primary, found := l.replicas.find(unit.GetPrimary()); found && time.Since(loginTime) > pollInterval {
			primary.requestPoll() // It may have exited. After a shorter session, polls and logins could cause each other.
		}
	}()
	if err := l.verifySession(ctx, session); err != nil {
		l.logFailure(ctx, "cannot verify the logical unit", err)
		wait.Sleep(ctx, failureTimeout) // Each attempt may register a key on another user's logical unit.
		return
	}
	if err := l.waitForTargetWriters(ctx, session, initiatorName == fenceInitiatorName); err != nil {
		l.logFailure(ctx, "cannot use the logical unit", err)
		return
	}
	use(ctx, session)
	l.raiseFlushCounter(session.FlushReceipt().Counter)
}

// keepFenceSession takes the unit over and performs its fences.
func (l *link) keepFenceSession(ctx context.Context) {
	l.runSteps(ctx, func(unit metadata.Unit, _ bool) {
		l.deferFences(ctx)
		isServing := unit.ThirdParty || l.findServingPrimary(unit) != nil
		if l.setPortalPending(isServing); isServing {
			l.useSession(ctx, unit, fenceInitiatorName, l.runFenceDriver)
		}
	})
}

func (l *link) deferFences(ctx context.Context) {
	var command metadata.ConfirmFence
	var found bool
	if l.leader.View(func(state *metadata.State) { command, found = fence.PlanDeferral(state, l.id) }); found {
		l.deferralCount.Add(1)
		_, err := metastore.Propose(l.leader, command)
		l.logFailure(ctx, "cannot defer fences", err)
	}
}

func (l *link) runFenceDriver(ctx context.Context, session *initiator.Session) {
	l.setPortalPending(false)
	l.fenceSession.Store(session)
	defer l.fenceSession.Store(nil)
	term := l.leader.Term()
	driver := fence.NewDriver(term, l.id, l.newFenceDevice(session), fenceLog{l.leader, l, session})
	driver.RunPreempts = l.runPreempts
	prober, keyChecker := rate.Sometimes{Interval: pollInterval}, rate.Sometimes{Interval: requestTimeout}
	l.leader.RunOnChange(ctx, pollInterval, func() {
		var task fence.Task
		var found bool
		if l.leader.View(func(state *metadata.State) { task, found = driver.Plan(state) }); !found {
			prober.Do(func() { l.probePortal(ctx, session) })
			keyChecker.Do(func() {
				l.logFailure(ctx, "cannot remove the key of a deposed leader", l.removeDeposedKeys(ctx, session))
			})
			return
		}
		l.fenceRequestTime.CompareAndSwap(nil, new(time.Now()))
		requestTime := l.fenceRequestTime.Load()
		err := driver.Execute(ctx, task)
		if err != nil && l.fenceRequestTime.Load() != nil {
			l.fenceRequestTime.Store(requestTime) // The preempts of a task that fails are no progress.
		}
		if errors.Is(err, fence.ErrKeyLost) {
			// A new login ends every old command, after which a takeover may register again.
			session.Close()
			if !task.IsTakeover {
				_, suspendErr := metastore.Propose(l.leader, metadata.SuspendUnit{Unit: l.id, Reason: err.Error()})
				err = errors.Join(err, suspendErr)
			}
		}
		l.logFailure(l.leader.Context(), "reservation work failed", err)
	})
}

// maxConcurrentPreempts is how many preempts can share one commit of a unit's state.
const maxConcurrentPreempts = 256

// runPreempts implements fence.Driver.RunPreempts. Each answer restarts the unit's SuspendTimeout.
func (l *link) runPreempts(victims []base.Key, preempt func(base.Key) error) error {
	group, ctx := errgroup.WithContext(l.leader.Context())
	group.SetLimit(maxConcurrentPreempts)
	if unit, _, _ := l.getUnit(l.id); unit.ThirdParty {
		group.SetLimit(1) // Each preempt needs a login.
	}
	for _, victim := range victims {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			err := preempt(victim)
			if err == nil {
				l.fenceRequestTime.Store(new(time.Now()))
			}
			return err
		})
	}
	return group.Wait()
}

// probePortal sends a command that no disk delays. An idle session would not notice a silent portal.
func (l *link) probePortal(ctx context.Context, session *initiator.Session) {
	l.setPortalPending(true)
	l.fenceRequestTime.CompareAndSwap(nil, new(time.Now()))
	err := session.ExecuteRetrying(ctx, &initiator.Command{CDB: scsi.NewTestUnitReady()})
	isLost := errors.Is(err, initiator.ErrSessionLost)
	if l.setPortalPending(isLost); !isLost {
		l.fenceRequestTime.Store(nil)
	}
	l.logFailure(ctx, "the unit is not ready", err)
}

// keepDataSession provides the session for mediated I/O and zeroing.
func (l *link) keepDataSession(ctx context.Context) {
	l.runSteps(ctx, func(unit metadata.Unit, isReady bool) {
		if isReady && (unit.ThirdParty || l.findServingPrimary(unit) != nil) {
			l.useSession(ctx, unit, dataInitiatorName, l.publishDataSession)
		}
	})
}

// publishDataSession registers the leader's key, confirms the term, and only
// then lets session be used (safety rule 3). The login has ended the commands of
// earlier sessions, so the registration revives none. A swap opens the session (safety rule 15).
func (l *link) publishDataSession(ctx context.Context, session *initiator.Session) {
	err := session.Register(ctx, base.LeaderKey(l.leader.Term()))
	if err == nil {
		err = l.leader.ReadIndex(ctx)
	}
	if err == nil {
		err = l.waitForSwap(ctx)
	}
	if err != nil {
		l.logFailure(ctx, "cannot register the data session", err)
		return
	}
	l.dataSession.Store(session)
	l.leader.NotifyChange()
	<-ctx.Done()
	l.dataSession.Store(nil)
}

func (l *link) setPortalPending(isPending bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isPending {
		l.portalRequestTime = time.Time{}
	} else if l.portalRequestTime.IsZero() {
		l.portalRequestTime = time.Now()
	}
}

// isPortalSilent reports whether a primary that claims to serve does not answer over iSCSI.
func (l *link) isPortalSilent() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.portalRequestTime.IsZero() && time.Since(l.portalRequestTime) > failureTimeout
}

// IsReachable reports whether the leader has an iSCSI session to a unit.
func (m *Manager) IsReachable(id base.UnitID) bool {
	l, found := m.links.find(id)
	return found && l.fenceSession.Load() != nil
}

// fenceDevice implements fence.Device.
type fenceDevice struct {
	*initiator.Session
	key base.Key
}

func (d fenceDevice) Register(ctx context.Context) error { return d.Session.Register(ctx, d.key) }

func (d fenceDevice) Reserve(ctx context.Context) error { return d.Session.Reserve(ctx, d.key) }

func (d fenceDevice) PreemptAndAbort(ctx context.Context, victim base.Key) error {
	return d.Session.PreemptAndAbort(ctx, d.key, victim)
}

func (d fenceDevice) Flush(ctx context.Context) error {
	return d.ExecuteRetrying(ctx, &initiator.Command{CDB: scsi.NewSynchronizeCache()})
}

// fenceLog implements fence.Log.
type fenceLog struct {
	*metastore.Leader
	link    *link
	session *initiator.Session
}

func (l fenceLog) Confirm(ctx context.Context, command metadata.ConfirmFence) error {
	l.link.fenceRequestTime.Store(nil)
	command.FlushCounter = l.getFlushCounter()
	if err := l.link.recordFinalStamps(ctx, l.session, command.Keys); err != nil {
		return err
	}
	return l.link.confirmFence(ctx, command)
}

func (l fenceLog) Activate(_ context.Context, command metadata.ActivateUnit) error {
	l.link.fenceRequestTime.Store(nil)
	command.FlushCounter = l.getFlushCounter()
	_, err := metastore.Propose(l.Leader, command)
	return err
}

// getFlushCounter returns the counter of the unit's last response, which followed the preempts, if the log takes it.
func (l fenceLog) getFlushCounter() base.FlushCounter {
	if unit, _, _ := l.link.getUnit(l.link.id); unit.ThirdParty || l.GetClusterVersion() < base.ClusterVersion7 {
		return 0
	}
	return l.session.FlushReceipt().Counter
}

// OpenFenceSession logs in to unit as the leader of term does for its fences.
func (c Config) OpenFenceSession(ctx context.Context, term base.Term, unit metadata.Unit) (*initiator.Session, error) {
	return c.logIn(ctx, term, unit, fenceInitiatorName)
}
