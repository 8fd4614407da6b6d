package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/retention"
)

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
	if time.Since(n.lastRecoveryTime) > time.Second {
		n.recoveryDelay = 0
	}
	n.recoveryDelay.wait(n.client.lifetime)
	n.lastRecoveryTime = time.Now()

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
		if !isTransient(err) {
			n.client.replayFailureLog.Do(func() {
				n.client.config.Logger.Warn("keeping unsynced writes whose replay has failed", "file", n.id, "error", err)
			})
		}
		n.recoveryDelay = 0 // The step's own delay applies.
		return fmt.Errorf("%w: replay: %w", errTransient, err)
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
	return isTransient(err) || errors.Is(err, companion.ERR_QUARANTINED) ||
		!slices.ContainsFunc(replayRefusals, func(refusal error) bool { return errors.Is(translateError(err), refusal) })
}

func (n *inode) replayLog() error {
	if !n.mustRegrant && !n.isLogMediated {
		err := n.replayDirectly()
		switch {
		case err == nil || isTransient(err):
			return err
		case !errors.Is(err, companion.ERR_QUARANTINED): // No login can settle the commands, so a preempt has to.
			n.epoch.revoke(err)
			return errTransient
		}
		// A unit ends all its sessions before it is quarantined, so every command is settled. The server rejects the records.
		n.mutex.Lock()
		n.isLogMediated = true
		n.invalidateAllExtents()
		n.mutex.Unlock()
	}
	return n.replayThroughServer()
}

func (n *inode) adoptCurrentEpoch() error {
	current, err := n.client.waitForEpoch(n.client.lifetime)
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
		return errTransient // advance fails it.
	}
	n.links = nil
	if n.epoch != current {
		n.epoch, n.mustRegrant, n.regranted = current, !n.log.IsEmpty(), nil
		n.extents, n.layoutStateID, n.unnamedGrant = nil, nfsclient.StateID{}, nil
		n.invalidateRoles()
		n.prefetch.reset()
		n.discards = discardPolicy{}
	}
	return nil
}

// dropRecallsOfRejectedRecords follows the revocation of the recalled layouts. Their recalls would retire the next key too.
func (n *inode) dropRecallsOfRejectedRecords() {
	var dropped []nfsclient.Recall
	n.mutex.Lock()
	if n.rejection != nil {
		dropped, n.recalls = n.recalls, nil
	}
	n.mutex.Unlock()
	for range dropped {
		n.client.releaseInode(n)
	}
}

// mergeBatches replaces all batches by an empty one, and returns their syncs and layout updates.
func (n *inode) mergeBatches() (syncs requestQueue, update layoutUpdate) {
	for _, b := range append(n.flushingBatches, n.openBatch) {
		syncs.pushAll(&b.syncs)
		update.absorb(&b.update)
	}
	n.flushingBatches, n.openBatch = nil, n.newBatch()
	n.flushedEnd, n.sentEnd, n.acknowledgedEnd = n.log.Start(), n.log.Start(), 0
	return syncs, update
}

func (n *inode) replayDirectly() error {
	var units []base.UnitID
	for record := range n.log.All() {
		units = n.appendUnlinkedUnits(units, record.Range)
	}
	for _, unit := range units {
		n.epoch.getNexus(unit).waitForSettlement(n.hasRecall)
	}
	err := n.linkUnitsForReplay(units)
	if err != nil {
		return err
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.mustRecover = false
	if n.log.IsEmpty() {
		return nil
	}
	n.client.counters.replayCount.Add(1)
	sentEnd := n.sentEnd
	syncs, update := n.mergeBatches()
	n.openBatch.syncs, n.openBatch.update = syncs, update
	if mutation.IsDisabled(mutation.ReplayUnsyncedWrites) {
		n.sentEnd, n.links[0].needsFlush = sentEnd, true
	}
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

func (n *inode) replayThroughServer() error {
	file := n.writers[0]
	err := n.regrantRetainedRanges(file)
	if errors.Is(err, companion.ERR_QUARANTINED) && file.isImage() { // Its records need no layout to be refused after a takeover.
		return fmt.Errorf("%w: a unit of the image is quarantined", ErrWriteRejected)
	} else if err != nil {
		return err
	}
	n.client.counters.replayCount.Add(1)
	if !n.log.IsEmpty() && !mutation.IsDisabled(mutation.ReplayUnsyncedWrites) { // Every record may have been dropped.
		if err := n.writeLogThroughServer(file); err != nil {
			return file.detectBarring(err)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.releaseAllRecords(nil)
	return nil
}

// regrantRetainedRanges gets back, under the new key, the ranges of the records of an earlier epoch.
func (n *inode) regrantRetainedRanges(file *File) error {
	if !file.isImage() && !n.mustRegrant {
		return nil
	}
	err := file.open()
	if err != nil {
		return err
	}
	if file.isImage() {
		return n.retakeImage(file)
	}
	return n.regrantRecords(file)
}

// listRecordRuns returns the runs of adjacent blocks that have records inside bounds.
func (n *inode) listRecordRuns(bounds base.FileRange) (runs extentio.Map) {
	for record := range n.log.All() {
		if record.Range.Overlaps(bounds) {
			runs.Insert(base.Extent{Range: extentio.AlignOutward(record.Range.Intersect(bounds), base.BlockSize), State: base.NoneData})
		}
	}
	return runs
}

// listLostBlocks returns those of listRecordRuns that another writer has touched since the fence.
func (n *inode) listLostBlocks(bounds base.FileRange) (lost extentio.Map, _ error) {
	session, runs := n.epoch.session, n.listRecordRuns(bounds)
	var claimed base.FileRange // The first that ends after the blocks that have been examined.
	for _, run := range runs {
		for blocks, end := run.Range, runs[len(runs)-1].Range.End; !blocks.IsEmpty(); blocks.Start = min(claimed.End, blocks.End) {
			if claimed.End <= blocks.Start {
				var err error
				claimed, err = session.Companion.FindClaim(n.client.lifetime, session.ClientID, n.epoch.key, n.id, base.FileRange{Start: blocks.Start, End: end})
				if err != nil {
					return nil, err
				} else if claimed.IsEmpty() {
					claimed = base.FileRange{Start: end, End: end}
				}
			}
			if blocks.Start < claimed.Start {
				lost.Insert(base.Extent{Range: base.FileRange{Start: blocks.Start, End: min(claimed.Start, blocks.End)}, State: base.NoneData})
			}
		}
	}
	return lost, nil
}

// dropLostBlocks removes those blocks from the records. A full log cannot split a record, and drops all of it.
func (n *inode) dropLostBlocks() error {
	lost, err := n.listLostBlocks(base.WholeFile())
	if len(lost) == 0 {
		return err
	}
	var kept, dropped []retention.Record
	spareCount := retention.MaxRecordCount - int(n.log.End()-n.log.Start())
	for record := range n.log.All() {
		parts := appendRemainder(nil, record, lost)
		if len(parts) != 1 || parts[0].Range != record.Range {
			dropped = append(dropped, record)
		}
		if spareCount++; len(parts) <= spareCount {
			kept, spareCount = append(kept, parts...), spareCount-len(parts)
		}
	}
	return n.dropRecords(dropped, kept, fmt.Errorf("bytes %d to %d: %w", lost[0].Range.Start, lost[0].Range.End, companion.ERR_RANGE_LOST))
}

// errRegrantRejected keeps records like rejected ones. A grant past the size first zeroes what lies there, which a unit can reject.
var errRegrantRejected = fmt.Errorf("%w: their range cannot be granted again", ErrWriteRejected)

// regrantRuns asks for each run of adjacent records, and skips those that another writer has touched.
func (n *inode) regrantRuns(file *File) error {
	for _, extent := range n.listRecordRuns(base.WholeFile()) {
		switch err := n.regrantBlocks(file, extent.Range); {
		case errors.Is(err, companion.ERR_NO_SPACE):
			return fmt.Errorf("%w: %w", errRegrantRejected, ErrNoSpace)
		case errors.Is(err, companion.ERR_INVALID):
			return errRegrantRejected
		case err != nil && !errors.Is(err, companion.ERR_RANGE_LOST):
			return err
		}
	}
	return nil
}

// retryRegrant replaces any use of the records after errRegrantRejected, since another
// host may have overwritten them. Unless it fails, a recovery follows, which decides that.
func (n *inode) retryRegrant() error {
	err := n.regrantRuns(n.writers[0])
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if errors.Is(err, errRegrantRejected) {
		n.recordRejection(err)
	} else if !isTransient(err) {
		n.mustRecover, err = true, nil
	}
	return err
}

// regrantRecords gets the ranges of all records again, after it has dropped what another writer has touched.
func (n *inode) regrantRecords(file *File) error {
	isRefused := func(run base.Extent) bool {
		_, hasGap := n.regranted.FindGap(run.Range)
		return hasGap
	}
	for {
		if err := n.regrantRuns(file); err != nil || !slices.ContainsFunc(n.listRecordRuns(base.WholeFile()), isRefused) {
			return err
		}
		if err := n.dropLostBlocks(); err != nil {
			return err
		}
	}
}

// regrantBlocks does not ask again for what it has got, because a recall that waits for the replay would block that.
func (n *inode) regrantBlocks(file *File, blocks base.FileRange) error {
	if _, hasGap := n.regranted.FindGap(blocks); !hasGap {
		return nil
	}
	session := n.epoch.session
	if err := session.Companion.RegrantRange(n.client.lifetime, session.ClientID, n.epoch.key, n.id, blocks); err != nil {
		return fmt.Errorf("regrant bytes %d to %d: %w", blocks.Start, blocks.End, err)
	}
	n.regranted.Insert(base.Extent{Range: blocks, State: base.NoneData})
	n.unnamedGrant = &unnamedGrant{file, blocks.Start}
	return nil
}

// releaseAllRecords ends a recovery with an empty log, and completes the pending syncs with result.
func (n *inode) releaseAllRecords(result error) {
	n.log.Release(n.log.End())
	syncs, _ := n.mergeBatches()
	n.completeAll(&syncs, result)
	n.mustRecover, n.mustRegrant, n.isLogMediated, n.rejection = false, false, false, nil
	if slices.ContainsFunc(n.writers, func(file *File) bool { return file.lossError != nil }) {
		if err := n.closeLog(); err != nil { // Its label would tell a later process that their writes are saved.
			n.client.config.Logger.Warn("cannot remove a retention log", "file", n.id, "error", err)
		}
	}
}

// completeAll completes requests with result, except those of a File that has lost writes.
func (n *inode) completeAll(requests *requestQueue, result error) {
	for request := requests.pop(); request != nil; request = requests.pop() {
		n.complete(request, cmp.Or(request.file.lossError, result))
	}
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

// dropRecords leaves only kept in the log, and permanently fails the Files that have written dropped. Its error is transient.
func (n *inode) dropRecords(dropped, kept []retention.Record, cause error) error {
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
				return fmt.Errorf("%w: %w", errTransient, err)
			}
		}
		file.lossError = cause
	}
	if err := n.rewriteLog(kept); err != nil {
		return fmt.Errorf("%w: %w", errTransient, err)
	}
	n.size = n.committedSize
	n.extendSizeToRecords()
	return nil
}

// abandonRequests fails everything because the client is closed. The records stay in the retention directory.
func (n *inode) abandonRequests(cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cause = errors.Join(cause, n.closeLog())
	syncs, _ := n.mergeBatches()
	n.completeAll(&syncs, cause)
	n.completeAll(&n.waiting, cause)
	n.recalls, n.isLogMediated, n.rejection = nil, false, nil
}
