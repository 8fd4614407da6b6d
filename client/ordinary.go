package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/writeback"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/retention"
)

// An ordinary file is write-through, so its log holds only the records of mutations that have not completed.
// A recovery repeats each record or fails its request, and never fails a File (safety rule 9):
//
//   - After a fence, a record may or may not have landed. It is repeated where the server grants its blocks
//     again, which proves that no other writer has had them since. Elsewhere a repetition could
//     take effect twice, around another host's write, so the request fails with ErrOutcomeUnknown.
//   - A record that a unit rejects fails its request with that cause.
//
// The exception is a persistent log, which only release 0.3.0 or earlier has left. Its writes have completed,
// so a rejected one is retried, and a refused one fails its File with ErrDataLost.

var errOtherWriter = fmt.Errorf("%w: another host has had write access to its blocks since this host was fenced", ErrOutcomeUnknown)

// replayOrdinaryLog saves the records through the server, or fails their requests.
func (n *inode) replayOrdinaryLog(file *File) error {
	if n.log.MustRegrant() {
		if err := n.regrantRecords(file); err != nil {
			return err
		}
	}
	err := n.writeLogThroughServer(file)
	if !errors.Is(err, ErrWriteRejected) {
		return err
	}
	if n.log.IsPersistent() {
		return errors.New(err.Error()) // Only an image keeps rejected records beside other requests.
	}
	var savedEnd base.FileOffset
	for record := range n.log.All() {
		err := n.writeRecordsThroughServer(file, slices.Values([]retention.Record{record}), nfsclient.MutationOptions{Key: n.epoch.Key})
		if isServerRejection(err) {
			n.failMutations(record.Range, err)
		} else if err != nil {
			return err
		} else {
			savedEnd = max(savedEnd, writeback.GetDataEnd(record))
		}
	}
	n.mutex.Lock()
	n.size = max(n.committedSize, savedEnd)
	n.mutex.Unlock()
	// A part of a rejected record may lie beyond the size. The server zeroes that only outside every layout.
	return n.returnAllLayouts()
}

// regrantRecords gets the blocks of the records again, and drops the records of those that it cannot get.
func (n *inode) regrantRecords(file *File) error {
	for {
		blocks, err := n.regrantRuns(file)
		switch {
		case errors.Is(err, companion.ERR_RANGE_LOST):
			err = n.dropLostBlocks()
		case n.log.IsPersistent():
			return err
		case errors.Is(err, companion.ERR_NO_SPACE): // A grant past the size first zeroes what lies there, which a unit can reject.
			err = n.dropBlocks(extentio.Map{{Range: blocks, State: base.NoneData}}, fmt.Errorf("%w: %w", ErrNoSpace, err))
		case errors.Is(err, companion.ERR_INVALID):
			err = n.dropBlocks(extentio.Map{{Range: blocks, State: base.NoneData}}, errors.New(err.Error()))
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
}

// regrantRuns asks for each run of adjacent records, and returns the first that fails. It does not
// ask again for what it has got, because a recall that waits for the replay would block that.
func (n *inode) regrantRuns(file *File) (failed base.FileRange, _ error) {
	session := n.epoch.Server
	for _, run := range n.log.ListRuns() {
		if _, hasGap := n.recovery.regranted.FindGap(run.Range); !hasGap {
			continue
		}
		if err := session.Companion.RegrantRange(n.client.lifetime, session.ClientID, n.epoch.Key, n.id, run.Range); err != nil {
			return run.Range, fmt.Errorf("regrant bytes %d to %d: %w", run.Range.Start, run.Range.End, err)
		}
		n.recovery.regranted.Insert(run)
		n.unnamedGrant = &unnamedGrant{file, run.Range.Start}
	}
	return failed, nil
}

// dropLostBlocks drops the records in the blocks that another writer has had since the fence.
func (n *inode) dropLostBlocks() (err error) {
	session, runs := n.epoch.Server, n.log.ListRuns()
	var lost extentio.Map
	var claimed base.FileRange // The first that ends after the blocks that have been examined.
	for _, run := range runs {
		for blocks, end := run.Range, runs[len(runs)-1].Range.End; !blocks.IsEmpty(); blocks.Start = min(claimed.End, blocks.End) {
			if claimed.End <= blocks.Start {
				claimed, err = session.Companion.FindClaim(n.client.lifetime, session.ClientID, n.epoch.Key, n.id, base.FileRange{Start: blocks.Start, End: end})
				if err != nil {
					return err
				} else if claimed.IsEmpty() {
					claimed = base.FileRange{Start: end, End: end}
				}
			}
			if blocks.Start < claimed.Start {
				lost.Insert(base.Extent{Range: base.FileRange{Start: blocks.Start, End: min(claimed.Start, blocks.End)}, State: base.NoneData})
			}
		}
	}
	if len(lost) == 0 { // The server has restored a claim since its refusal.
		return retry.ErrTransient
	}
	if n.log.IsPersistent() {
		return n.dropBlocks(lost, fmt.Errorf("bytes %d to %d: %w", lost[0].Range.Start, lost[0].Range.End, companion.ERR_RANGE_LOST))
	}
	return n.dropBlocks(lost, errOtherWriter)
}

// dropBlocks removes blocks from the records.
func (n *inode) dropBlocks(blocks extentio.Map, cause error) error {
	dropped, kept := n.log.ExcludeBlocks(blocks)
	return n.dropRecords(dropped, kept, cause)
}

// failMutations makes cause the result of each mutation that may have a record in fileRange.
// It is called by a recovery, and they complete at its end, when no other record of theirs can land.
func (n *inode) failMutations(fileRange base.FileRange, cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, request := range slices.Concat(n.blocked, n.waiting.list(), n.log.ListWaiters()) {
		if request.recordCount > 0 && request.err == nil && extentio.AlignOutward(request.getSubmittedRange(), base.SectorSize).Overlaps(fileRange) {
			request.finish(cause)
		}
	}
}
