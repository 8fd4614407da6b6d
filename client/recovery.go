package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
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
		n.recoveryDelay = 0 // The step's own delay applies.
		return fmt.Errorf("%w: replay: %w", errTransient, err)
	default:
		return n.dropRetainedWrites(err)
	}
	return nil
}

// mayReplaySucceedLater reports whether a replay that failed with err has to be repeated, with its records kept.
// A host can fall below its limits, and a quarantine ends when the unit's own disk returns.
func mayReplaySucceedLater(err error) bool {
	return isTransient(err) || nfsclient.HasStatus(err, nfsv4.NFS4ERR_NOSPC) ||
		errors.Is(err, companion.ERR_NO_SPACE) || errors.Is(err, companion.ERR_QUARANTINED)
}

func (n *inode) replayLog() error {
	if !n.mustRegrant && !n.isLogMediated {
		err := n.replayDirectly()
		if !errors.Is(err, companion.ERR_QUARANTINED) {
			return err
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
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isInvalidated {
		return errTransient // advance fails it.
	}
	n.links = nil
	if n.epoch != current {
		n.epoch, n.mustRegrant, n.regrantedEnd = current, !n.log.IsEmpty(), 0
		n.extents, n.layoutStateID, n.unnamedGrant = nil, nfsclient.StateID{}, nil
		n.invalidateRoles()
		n.prefetch.reset()
		n.discards = discardPolicy{}
	}
	return nil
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
	if !mutation.IsDisabled(mutation.ReplayUnsyncedWrites) {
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
// It asks for each only once, because a recall that waits for the replay would block a repetition.
func (n *inode) regrantRetainedRanges(file *File) error {
	if !file.isImage() && !n.mustRegrant {
		return nil
	}
	if !file.isImage() && n.client.mayShareInstance && file.session != n.epoch.session {
		// The server would not count the writes of that other client as another writer's.
		return errors.New("another client with the same Instance may have replaced this one")
	}
	err := file.open()
	if err != nil {
		return err
	}
	if file.isImage() {
		return n.retakeImage(file)
	}
	var ranges extentio.Map
	for record := range n.log.All() {
		ranges.Insert(base.Extent{Range: extentio.AlignOutward(record.Range, base.BlockSize), State: base.NoneData})
	}
	session := n.epoch.session
	for extent := range ranges.Clip(base.FileRange{Start: n.regrantedEnd, End: base.WholeFile().End}) {
		if err := session.Companion.RegrantRange(n.client.lifetime, session.ClientID, n.epoch.key, n.id, extent.Range); err != nil {
			return fmt.Errorf("regrant bytes %d to %d: %w", extent.Range.Start, extent.Range.End, err)
		}
		n.regrantedEnd, n.unnamedGrant = extent.Range.End, &unnamedGrant{file, extent.Range.Start}
	}
	return nil
}

// releaseAllRecords ends a recovery with an empty log, and completes the pending syncs with result.
func (n *inode) releaseAllRecords(result error) {
	n.log.Release(n.log.End())
	syncs, _ := n.mergeBatches()
	n.completeAll(&syncs, result)
	n.mustRecover, n.mustRegrant, n.isLogMediated, n.rejection = false, false, false, nil
}

func (n *inode) completeAll(requests *requestQueue, result error) {
	for request := requests.pop(); request != nil; request = requests.pop() {
		n.complete(request, result)
	}
}

// dropRetainedWrites permanently fails the Files whose completed writes can no longer be saved.
func (n *inode) dropRetainedWrites(cause error) error {
	if cause = translateError(cause); !errors.Is(cause, ErrOwnershipLost) && !errors.Is(cause, ErrDataLost) {
		cause = fmt.Errorf("%w: %w", ErrDataLost, cause)
	}
	for _, file := range n.writers {
		n.client.config.Logger.Warn("dropping unsynced writes", "file", file.name, "cause", cause)
		if file.hasRole(companion.ROLE_REVOKED) {
			continue // The server keeps the owner from resuming.
		}
		if err := file.createLossMarker(); err != nil {
			return fmt.Errorf("%w: %w", errTransient, err)
		}
	}
	n.forgetLayout(base.WholeFile())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, file := range n.writers {
		file.lossError = cause
	}
	n.size = n.committedSize
	n.releaseAllRecords(cause)
	return nil
}

// abandonRequests fails everything because the client is closed. The records stay in the retention directory.
func (n *inode) abandonRequests(cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cause = errors.Join(cause, n.log.Close())
	syncs, _ := n.mergeBatches()
	n.completeAll(&syncs, cause)
	n.completeAll(&n.waiting, cause)
	n.recalls, n.isLogMediated, n.rejection = nil, false, nil
}
