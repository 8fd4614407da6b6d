package unit

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// A disk can come back old (safety rule 13). Every acknowledged flush has a
// counter, which the runtime directory, the leader and the hosts record. A
// witness of a counter that this copy of the data never issued proves a rollback.
//
// A rolled-back unit would soon count past such a value, before a slow host logs
// in. So each time a unit starts to serve it skips a large, random range of
// counters, and records the gap.

const (
	minGapLength = 1 << 40
	maxGapCount  = 64
)

// counterGap is the flush counters above After, up to and including Last.
type counterGap struct {
	After base.FlushCounter `json:"after"`
	Last  base.FlushCounter `json:"last"`
}

// findRollbackLocked returns the evidence of a rollback that counter gives, or "".
func (u *unit) findRollbackLocked(witness string, counter base.FlushCounter) string {
	isSkipped := func(gap counterGap) bool { return gap.After < counter && counter <= gap.Last }
	if counter <= u.store.FlushCounter() && !slices.ContainsFunc(u.state.Shared.SkippedCounters, isSkipped) {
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
	if receipt := session.WitnessedReceipt; u.isServing && !u.settings.Standalone && u.receiptKey.NewSigner().IsAuthentic(receipt) {
		evidence = u.recordRollbackLocked(session.InitiatorName, receipt.Counter)
	}
	u.mutex.Unlock()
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
func (u *unit) skipCounters() error {
	gap := counterGap{After: u.store.FlushCounter()}
	gap.Last = gap.After + minGapLength + rand.N[base.FlushCounter](minGapLength)
	u.store.RaiseFlushCounter(gap.Last + 1)
	if _, err := store.Sync(u.store); err != nil {
		u.failStorage(err)
		return err
	}
	u.mutex.Lock()
	gaps := append(u.state.Shared.SkippedCounters, gap)
	u.state.Shared.SkippedCounters = gaps[max(0, len(gaps)-maxGapCount):]
	u.mutex.Unlock()
	u.acknowledgedCounter.Store(uint64(gap.Last + 1))
	return nil
}
