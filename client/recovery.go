package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/retention"
)

// recovery is what the attempts of recoverSessions keep between them.
type recovery struct {
	delay           retry.Backoff
	lastAttemptTime time.Time
	regranted       extentio.Map // The ranges of the records that are held again, while writeback.State.MustRegrant holds.
}

// recoverSessions is the step that follows a failed command or a revoked key,
// once nothing is in flight. It sends all retained records again, in order,
// after the old copies have been settled (safety rules 6 and 10):
//
//   - While the key is live, a new login settles them. The layouts still hold,
//     so the records go straight to the units.
//   - Once the key is revoked, its preempt settles them, and the layouts and
//     uncommitted extents are gone. The server regrants the ranges only after
//     that preempt, and only if no other writer has touched them (safety rule 9).
//     The records then go through the server, which allocates for them, and
//     which also works if an unreachable unit was the reason for the revocation.
func (n *inode) recoverSessions(*Request) error {
	// A unit that accepts logins but fails every write must not cause a busy loop.
	if time.Since(n.recovery.lastAttemptTime) > time.Second {
		n.recovery.delay = 0
	}
	n.recovery.delay.Wait(n.client.lifetime)
	n.recovery.lastAttemptTime = time.Now()

	n.mediateRejectedLog()
	err := n.adoptCurrentEpoch()
	if err == nil {
		err = n.replayLog()
	}
	switch {
	case err == nil:
	case n.client.lifetime.Err() != nil:
		n.abandonRequests(context.Cause(n.client.lifetime))
	case errors.Is(err, ErrWriteRejected):
		n.keepRejectedRecords(err)
	case mayReplaySucceedLater(err):
		if !retry.IsTransient(err) {
			n.client.replayFailureLog.Do(func() {
				n.client.config.Logger.Warn("keeping unsynced writes whose replay has failed", "file", n.id, "error", err)
			})
		}
		n.recovery.delay = 0 // The step's own delay applies.
		return fmt.Errorf("%w: replay: %w", retry.ErrTransient, err)
	default:
		return n.dropRetainedWrites(err)
	}
	return nil
}

// replayRefusals prove that the file is gone, or belongs to another writer.
var replayRefusals = []error{ErrOwnershipLost, ErrDataLost, ErrPinned, ErrInUse, fs.ErrNotExist, fs.ErrPermission, companion.ERR_RANGE_LOST}

// mayReplaySucceedLater reports whether a replay that failed with err has to be repeated, with its records kept.
// An unknown error is no reason to drop them, and a quarantine ends when the unit's own disk returns.
func mayReplaySucceedLater(err error) bool {
	return retry.IsTransient(err) || errors.Is(err, companion.ERR_QUARANTINED) ||
		!slices.ContainsFunc(replayRefusals, func(refusal error) bool { return errors.Is(translateError(err), refusal) })
}

func (n *inode) replayLog() error {
	if !n.log.MustRegrant() && !n.log.IsMediated() {
		err := n.replayDirectly()
		switch {
		case err == nil || retry.IsTransient(err):
			return err
		case !errors.Is(err, companion.ERR_QUARANTINED): // No login can settle the commands, so a preempt has to.
			n.epoch.Revoke(err)
			return retry.ErrTransient
		}
		// A unit ends all its sessions before it is quarantined, so every command is settled. The server rejects the records.
		n.mutex.Lock()
		n.log.Mediate()
		n.invalidateAllExtents()
		n.mutex.Unlock()
	}
	return n.replayThroughServer()
}

func (n *inode) adoptCurrentEpoch() error {
	current, err := n.client.sessions.WaitForEpoch(n.client.lifetime)
	if err != nil {
		return err
	}
	if n.epoch != current {
		n.waitForCalls()
		n.dropRecallsOfRejectedRecords()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isInvalidated {
		return retry.ErrTransient // advance fails it.
	}
	n.links.Clear()
	if n.epoch != current {
		n.invalidateRoles()
		n.epoch, n.recovery.regranted = current, nil
		n.log.ChangeEpoch(!n.log.IsEmpty())
		n.cache.Reset()
		n.unnamedGrant = nil
		n.cancelBackgroundWork()
	}
	return nil
}

// dropRecallsOfRejectedRecords follows the revocation of the recalled layouts. Their recalls would retire the next key too.
func (n *inode) dropRecallsOfRejectedRecords() {
	var dropped []nfsclient.Recall
	n.mutex.Lock()
	if n.log.IsRejected() {
		dropped, n.recalls = n.recalls, nil
	}
	n.mutex.Unlock()
	for range dropped {
		n.client.releaseInode(n)
	}
}

func (n *inode) replayDirectly() error {
	var units []base.UnitID
	for record := range n.log.All() {
		units = n.links.AppendMissingUnits(units, n.cache.Extents, record.Range)
	}
	for _, unit := range units {
		n.epoch.WaitForSettlement(unit, n.hasRecall)
	}
	err := n.linkUnitsForReplay(units)
	if err != nil {
		return err
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.log.EndRecovery()
	if n.log.IsEmpty() {
		return nil
	}
	n.client.counters.replayCount.Add(1)
	n.log.Rewind(units)
	n.flush()
	return nil
}

// linkUnitsForReplay is linkUnits that reports a quarantine only if logins have settled the commands at the other units.
func (n *inode) linkUnitsForReplay(units []base.UnitID) (quarantineError error) {
	for _, unit := range units {
		err := n.linkUnits([]base.UnitID{unit})
		if errors.Is(err, companion.ERR_QUARANTINED) {
			quarantineError = err
		} else if err != nil {
			return err
		}
	}
	return quarantineError
}

func (n *inode) hasRecall() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.recalls) > 0
}

func (n *inode) replayThroughServer() (err error) {
	file := n.writers[0]
	if file.isImage() || n.log.MustRegrant() {
		err = file.open() // It also learns the kind of a recovered log's file.
	}
	if err == nil && file.isImage() {
		err = n.retakeImage(file)
	}
	if errors.Is(err, companion.ERR_QUARANTINED) && file.isImage() { // Its records need no layout to be refused after a takeover.
		return fmt.Errorf("%w: a unit of the image is quarantined", ErrWriteRejected)
	} else if err != nil {
		return err
	}
	n.client.counters.replayCount.Add(1)
	if !file.isImage() {
		err = n.replayOrdinaryLog(file)
	} else if !mutation.IsDisabled(mutation.ReplayUnsyncedWrites) {
		err = n.writeLogThroughServer(file)
	}
	if err != nil {
		return file.detectBarring(err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.releaseAllRecords(nil)
	return nil
}

// releaseAllRecords ends a recovery with an empty log, and completes the pending syncs with result.
func (n *inode) releaseAllRecords(result error) {
	n.completeAll(n.log.ReleaseAll(), result)
	if slices.ContainsFunc(n.writers, func(file *File) bool { return file.lossError != nil }) {
		if err := n.closeLog(); err != nil { // Its label would tell a later process that their writes are saved.
			n.client.config.Logger.Warn("cannot remove a retention log", "file", n.id, "error", err)
		}
	}
}

// completeAll completes requests with result, except those that have failed, or whose File has lost writes.
func (n *inode) completeAll(requests []*Request, result error) {
	for _, request := range requests {
		n.complete(request, cmp.Or(request.file.lossError, request.err, result))
	}
	clear(requests) // A batch keeps the slice.
}

// dropRetainedWrites ends a recovery in which no record can be saved.
func (n *inode) dropRetainedWrites(cause error) error {
	if err := n.dropRecords(slices.Collect(n.log.All()), nil, cause); err != nil {
		return err
	}
	n.forgetLayout(base.WholeFile())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.releaseAllRecords(nil)
	return nil
}

// dropRecords leaves only kept in the log, and reports dropped to those who have written it. Its error is transient.
func (n *inode) dropRecords(dropped, kept []retention.Record, cause error) (err error) {
	if n.writers[0].isImage() || n.log.IsPersistent() {
		err = n.failWriters(dropped, cause)
	} else {
		for _, record := range dropped {
			n.failMutations(record.Range, cause)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err == nil {
		err = n.log.Rewrite(kept)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", retry.ErrTransient, err)
	}
	n.size = max(n.committedSize, n.log.GetDataEnd())
	return nil
}

// failWriters permanently fails the Files whose completed writes are among dropped.
func (n *inode) failWriters(dropped []retention.Record, cause error) error {
	if cause = translateError(cause); !errors.Is(cause, ErrOwnershipLost) && !errors.Is(cause, ErrDataLost) {
		cause = fmt.Errorf("%w: %w", ErrDataLost, cause)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, file := range n.writers {
		isLoss := func(record retention.Record) bool {
			return !record.IsFailed && (record.Writer == 0 || int(record.Writer) == index+1)
		}
		if !slices.ContainsFunc(dropped, isLoss) {
			continue
		}
		n.client.config.Logger.Warn("dropping unsynced writes", "file", file.name, "cause", cause)
		if !file.hasRole(companion.ROLE_REVOKED) { // Otherwise the server keeps the owner from resuming.
			if err := file.createLossMarker(); err != nil {
				return err
			}
		}
		file.lossError = cause
	}
	return nil
}

// abandonRequests fails everything because the client is closed. The records stay in the retention directory.
func (n *inode) abandonRequests(cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cause = errors.Join(cause, n.closeLog())
	n.completeAll(n.log.DropBatches(), cause)
	n.completeAll(n.waiting.popAll(), cause)
	n.recalls = nil
	n.log.ResetRoute()
}
