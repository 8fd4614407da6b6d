package unit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/wait"
)

// A disk can come back old (safety rule 13). Every acknowledged flush has a
// counter, which the runtime directory, the leader and the hosts record. A
// witness of a counter that this copy of the data never issued proves a rollback.
//
// A rolled-back unit would soon count past such a value, before a slow host logs
// in. So each time a unit starts to serve it skips a large, random range of
// counters, and records the gap. Until its data changes, it reports the counter before
// the gap: an old disk that was only read must not become evidence against the right one.

const (
	minGapLength = 1 << 40
	maxGapCount  = 64

	maxLogRecoveryInterval = 16 * time.Second
)

// findRollbackLocked returns the evidence of a rollback that counter gives, or "".
func (u *unit) findRollbackLocked(witness string, counter base.FlushCounter) string {
	if counter <= u.store.FlushCounter() && !u.state.Shared.SkippedCounters.Contains(counter) {
		return ""
	}
	return fmt.Sprintf("the data is old: %s saw flush counter %d, which it does not contain", witness, counter)
}

// recordRollbackLocked stores and returns the evidence of a rollback that counter gives, if any.
func (u *unit) recordRollbackLocked(witness string, counter base.FlushCounter) string {
	evidence := u.findRollbackLocked(witness, counter)
	if evidence != "" && u.state.RollbackEvidence == "" {
		u.state.RollbackEvidence, u.state.MissingCounter = evidence, counter
	}
	return evidence
}

// reviewRollbackLocked lifts a verdict that was about another store than the present one.
func (u *unit) reviewRollbackLocked() {
	if u.state.MissingCounter != 0 && u.findRollbackLocked("", u.state.MissingCounter) == "" {
		u.node.Logger.Info("the data is no longer old", "flush_counter", u.state.MissingCounter)
		u.state.RollbackEvidence, u.state.MissingCounter = "", 0
	}
}

// IsDataOld implements mirror.Owner.
func (u *unit) IsDataOld() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.state.RollbackEvidence != ""
}

func (u *unit) isIntactOldCopyLocked() bool {
	return u.state.MissingCounter != 0 && u.identityError == "" && u.logCorruption == ""
}

func (u *unit) getQuarantineReasonLocked() string {
	return cmp.Or(u.identityError, u.logCorruption, u.state.RollbackEvidence)
}

func (u *unit) checkQuarantineLocked() error {
	if reason := u.getQuarantineReasonLocked(); reason != "" {
		return fmt.Errorf("%w: %s", control.ErrQuarantined, reason)
	}
	return nil
}

// checkInitiatorWitness quarantines the unit if an authentic receipt in a login proves a rollback.
func (u *unit) checkInitiatorWitness(session *target.Session) error {
	u.mutex.Lock()
	var evidence string
	isServing := u.isServing
	for _, receipt := range []base.FlushReceipt{session.WitnessedReceipt, session.LeaderReceipt} {
		if isServing && !u.settings.Standalone && u.receiptKey.NewSigner().IsAuthentic(receipt) {
			evidence += u.recordRollbackLocked(session.InitiatorName, receipt.Counter)
		}
	}
	u.mutex.Unlock()
	if !isServing {
		return iscsi.LoginServiceUnavailable
	}
	if evidence == "" {
		return nil
	}
	u.roleMutex.Lock()
	defer u.roleMutex.Unlock()
	return u.enforceQuarantine()
}

// checkIdentity quarantines the unit unless it has the data that the leader expects.
func (u *unit) checkIdentity(request *control.ReconcileRequest) error {
	expected := request.Identity
	u.mutex.Lock()
	u.identityError = ""
	if actual := u.state.Shared.Designator; actual != expected.Designator {
		u.identityError = fmt.Sprintf("the disk is empty or another unit's: its designator is %v, expected %v", actual, expected.Designator)
	} else if request.Mirror.HasSynchronized && u.state.Epoch < request.Mirror.Epoch {
		u.state.RollbackEvidence = fmt.Sprintf("the data is old: it is from mirror epoch %d, expected %d", u.state.Epoch, request.Mirror.Epoch)
		u.state.MissingCounter = 0
	} else {
		u.recordRollbackLocked("the leader", expected.MinimumFlushCounter)
		u.recordRollbackLocked("a host", expected.SuspectFlushCounter)
	}
	u.mutex.Unlock()
	return u.enforceQuarantine()
}

// enforceQuarantine stops a quarantined unit from serving. The caller holds roleMutex.
func (u *unit) enforceQuarantine() error {
	u.mutex.Lock()
	err := u.checkQuarantineLocked()
	u.mutex.Unlock()
	if err == nil {
		return nil
	}
	u.errorLog.Do(func() { u.node.Logger.Error("refusing to serve", "error", err) })
	u.resign()
	return errors.Join(err, u.saveState())
}

// skipCounters opens a gap in the flush counters before the unit starts to serve.
func (u *unit) skipCounters(isPromotion bool) error {
	counter, err := store.Sync(u.store)
	if err != nil {
		return err
	}
	gap := control.CounterGap{After: counter, Last: counter + minGapLength + rand.N[base.FlushCounter](minGapLength)}
	u.mutex.Lock()
	// An earlier gap that the store never crossed may cover the counters after this one. Statuses share the old slice.
	gaps := slices.DeleteFunc(slices.Clone(u.state.Shared.SkippedCounters), func(earlier control.CounterGap) bool { return earlier.After >= counter })
	gaps = append(gaps, gap)
	u.state.Shared.SkippedCounters, u.state.Divergence = gaps[max(0, len(gaps)-maxGapCount):], nil
	u.mutex.Unlock()
	if err := u.saveState(); err != nil { // A store beyond an unrecorded gap would seem to contain its counters.
		return err
	}
	u.volume.SkipCounters(gap.Last)
	if isPromotion || counter == 0 {
		u.store.RaiseFlushCounter(gap.Last + 1)
		if counter, err = store.Sync(u.store); err != nil {
			return err
		}
	}
	u.acknowledgedCounter.Store(uint64(counter))
	return nil
}

// retryLogRecovery ends the quarantine of a log that only seemed corrupt, because of a passing read error.
func (u *unit) retryLogRecovery(ctx context.Context) {
	for interval := time.Second; wait.Sleep(ctx, interval) && !u.attemptLogRecovery(); {
		interval = min(2*interval, maxLogRecoveryInterval)
	}
}

func (u *unit) attemptLogRecovery() (isUsable bool) {
	u.roleMutex.Lock()
	defer u.roleMutex.Unlock()
	if u.logCorruption == "" { // Its changes hold both mutexes.
		return true
	}
	if u.store.RetryLogRecovery() != nil {
		return false
	}
	u.node.Logger.Info("the log is readable again")
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.logCorruption = ""
	u.reviewRollbackLocked()
	return true
}
