package units

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/archive"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reusewriter"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// link is the leader's connection to one logical unit.
type link struct {
	*Manager
	// leader is scoped to the unit. A wait that depends on other units needs Manager.leader.
	leader     *metastore.Leader
	id         base.UnitID
	logger     *slog.Logger
	logLimiter rate.Sometimes
	replicas   workerSet[metadata.Replica, *replica] // Empty for a third-party unit.
	swaps      *swapQueue
	pairing    pairingSwap // Only superviseUnit uses it.
	// A fence has a session of its own, so that it never waits behind data
	// commands (safety rule 2). Each is nil while there is none.
	fenceSession, dataSession atomic.Pointer[initiator.Session]
	// preemptedKeys are the keys of the latest fence task that the unit has carried out.
	preemptedKeys atomic.Pointer[[]base.Key]
	// fenceRequestTime is since when a fence task or a probe has been unanswered, over any number of sessions, or nil.
	fenceRequestTime atomic.Pointer[time.Time]
	// savedCounter is the highest flush counter of the leader's own writes. shrinkCount counts the running calls of ShrinkReplicaSet.
	savedCounter atomic.Uint64
	shrinkCount  atomic.Int32
	// deferralCount advances when dead keys were not preempted, so that a reconciliation has to retire them.
	deferralCount atomic.Uint64
	reuseLog      *reusewriter.Writer
	archiveStatus archiveStatus
	conversion    conversionProgress
	// labelSession is the data session during which checkLabel last passed.
	labelSession atomic.Pointer[initiator.Session]
	// labeledLog is the log that the writer has last found in the label or put there, or nil.
	labeledLog atomic.Pointer[archive.Log]
	// slotLock guards the blocks after the allocatable space: the label, the stamps and the reuse log.
	slotLock *semaphore.Weighted
	// poolLock serializes recordPoolSize, and poolLimitLock serializes sendPoolLimit.
	poolLock, poolLimitLock *semaphore.Weighted
	// startedStampCount numbers the stamps of a third-party unit. slotLock guards loggedStampNumber, that of the last one in the log.
	startedStampCount atomic.Uint64
	loggedStampNumber uint64
	// isAheadOfMetadata is set for the rest of the term once the unit has shown the metadata to be old.
	isAheadOfMetadata atomic.Bool
	// diskRejection is why the latest verification of a third-party unit refused its disk, or nil.
	diskRejection atomic.Pointer[error]
	// hasEndedHostSessions is set from endHostSessions until the disk is no longer rejected.
	hasEndedHostSessions atomic.Bool
	// hasAuthenticationFailed is set if the target refused the CHAP credentials of the latest login.
	hasAuthenticationFailed atomic.Bool
	// targetWait is not nil while a third-party unit waits for its writers.
	targetWait atomic.Pointer[targetWait]
	// isDiskTrusted is set from TrustDisk until the next stamp.
	isDiskTrusted atomic.Bool

	mutex sync.Mutex
	// flushCounter is the highest counter that the unit has shown this leader.
	flushCounter base.FlushCounter
	// witnessedCounter is the highest that a host has presented a receipt of.
	witnessedCounter base.FlushCounter
	// suspectCounter is that of a receipt which the primary, with its skippedCounters, seems not to contain.
	suspectCounter  base.FlushCounter
	skippedCounters control.CounterGaps
	receiptSigner   *control.ReceiptSigner
	// portalRequestTime is since when the portal of a serving primary has left a login or a probe unanswered, or zero.
	portalRequestTime time.Time
}

func (m *Manager) newLink(id base.UnitID) *link {
	unit, _, _ := m.getUnit(id)
	l := &link{
		Manager: m, leader: m.leader.ScopeToUnit(id), id: id, logger: m.config.Logger.With("unit", unit.Name), logLimiter: rate.Sometimes{Interval: 5 * time.Second},
		swaps:         newSwapQueue(),
		slotLock:      semaphore.NewWeighted(1),
		poolLock:      semaphore.NewWeighted(1),
		poolLimitLock: semaphore.NewWeighted(1),
		receiptSigner: m.config.deriveReceiptKey(unit).NewSigner(),
	}
	l.reuseLog = m.ReuseLogs.NewWriter(id, reuseLink{l}, mapDevice(id), l.slotLock)
	return l
}

// lockSlots returns the unit's record under slotLock. Unless it fails, the caller releases that.
func (l *link) lockSlots(ctx context.Context) (unit metadata.Unit, err error) {
	if err = l.slotLock.Acquire(ctx, 1); err != nil {
		return unit, err
	}
	if unit, _, err = l.getUnit(l.id); err != nil {
		l.slotLock.Release(1)
	}
	return unit, err
}

func (l *link) run(ctx context.Context) {
	var group sync.WaitGroup
	for _, run := range []func(context.Context){l.superviseUnit, l.keepFenceSession, l.keepDataSession, l.keepMark, l.keepStamp, l.keepArchive, l.zeroFreeSpace, l.reuseLog.Run, l.verifyReplicaSet, l.convertUnit, l.keepPoolLimit, l.keepPoolSize} {
		group.Go(func() { run(ctx) })
	}
	group.Wait()
	l.replicas.wait()
}

// runSteps calls step with the unit's record after every change, and every pollInterval.
func (l *link) runSteps(ctx context.Context, step func(unit metadata.Unit, isReady bool)) {
	l.leader.RunOnChange(ctx, pollInterval, func() {
		if unit, isReady, err := l.getUnit(l.id); err == nil {
			step(unit, isReady)
		}
	})
}

// cancelUnless returns a context that ends once isCurrent rejects the unit's record.
func (l *link) cancelUnless(ctx context.Context, isCurrent func(metadata.Unit) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go l.leader.RunOnChange(ctx, requestTimeout, func() { // The changes of its replicas wake it.
		if unit, _, err := l.getUnit(l.id); err == nil && !isCurrent(unit) {
			cancel()
		}
	})
	return ctx, cancel
}

// logFailure reports a failed step, which its loop retries.
func (l *link) logFailure(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		l.logLimiter.Do(func() { l.logger.Warn(message, "error", err) })
	}
}
