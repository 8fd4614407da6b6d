package client

import (
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/retention"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/wait"
)

// maxOverlapScanCount keeps the cost of a write constant in a file that rarely syncs.
const maxOverlapScanCount = 128

// batch is the records between two flushes. Batches are pipelined, and retire
// strictly in order: a batch is durable once all its commands have returned
// GOOD, its layout update is committed, and every earlier batch is durable.
// Only then are its records released and its syncs completed (safety rule 10).
type batch struct {
	inode        *inode
	commands     extentio.CommandList
	units        []base.UnitID // Those that need a flush.
	pendingCount int           // Commands, or the layout commit, in flight.
	failure      batchFailure
	end          retention.Sequence
	update       layoutUpdate
	syncs        requestQueue
	// changesStorage means that a record lies in an extent, so that the flush goes to a unit with storage of the file.
	changesStorage bool
}

// batchFailure is the worst result in a batch.
type batchFailure uint8

const (
	failureNone batchFailure = iota
	// failureRejected is a command that would fail again: see rejection.go.
	failureRejected
	// failureUnsettled is a command or commit that a recovery settles and repeats.
	failureUnsettled
)

// layoutUpdate is what LAYOUTCOMMIT has to tell the server. It is empty for overwrites.
type layoutUpdate struct {
	extents extentio.Map    // Written for the first time.
	size    base.FileOffset // The new size, or 0.
}

func (u *layoutUpdate) isEmpty() bool { return len(u.extents) == 0 && u.size == 0 }

// absorb moves the contents of other into u.
func (u *layoutUpdate) absorb(other *layoutUpdate) {
	for _, extent := range other.extents {
		u.extents.Insert(extent)
	}
	u.size, *other = max(u.size, other.size), layoutUpdate{}
}

func (b *batch) addUnit(unit base.UnitID) {
	if !slices.Contains(b.units, unit) {
		b.units = append(b.units, unit)
	}
}

func (b *batch) isFlushed() bool { return b.pendingCount == 0 && b.failure == failureNone }

// hasLayoutUpdate reports whether saving the log needs a LAYOUTCOMMIT.
func (n *inode) hasLayoutUpdate() bool {
	return !n.openBatch.update.isEmpty() || slices.ContainsFunc(n.flushingBatches, func(b *batch) bool { return !b.update.isEmpty() })
}

func (n *inode) newBatch() *batch {
	if b := popLast(&n.freeBatches); b != nil {
		return b
	}
	return &batch{inode: n}
}

// popLast removes and returns the last element of a free list, or nil.
func popLast[T any](list *[]*T) (last *T) {
	if count := len(*list); count > 0 {
		last, *list = (*list)[count-1], (*list)[:count-1]
	}
	return last
}

func (n *inode) startSync(request *Request) {
	if n.flush(); len(n.flushingBatches) == 0 {
		n.complete(request, nil)
	} else {
		n.flushingBatches[len(n.flushingBatches)-1].syncs.push(request)
	}
}

// sendHeldRecords enqueues the commands of the held records. One that overlaps
// an earlier record is ORDERED, because a target may reorder other commands.
func (n *inode) sendHeldRecords() {
	b, sentSize := n.openBatch, 0
	for ; n.sentEnd < n.log.End() && !n.isLogMediated; n.sentEnd++ {
		record := n.log.Get(n.sentEnd)
		var commands []*extentio.Command
		if record.Data != nil {
			commands = b.commands.AddWrite(n.extents, record.Range.Start, record.Data)
			b.addUnit(commands[0].Unit) // A write lies inside one extent.
		} else {
			commands = b.commands.AddZeroing(n.extents, record.Range)
			n.requireFlush(record.Range)
		}
		_, hasOverlap := n.findUnacknowledgedOverlap(record.Range, n.sentEnd)
		b.pendingCount += n.enqueueCommands(commands, b, hasOverlap)
		sentSize += len(record.Data)
	}
	n.heldSize = 0
	n.client.counters.directWriteBytes.Add(uint64(sentSize))
}

// findUnacknowledgedOverlap returns the newest record before end that a command
// on fileRange may have to follow. Beyond maxOverlapScanCount it assumes that there is one.
func (n *inode) findUnacknowledgedOverlap(fileRange base.FileRange, end retention.Sequence) (retention.Sequence, bool) {
	count := end - max(n.acknowledgedEnd, n.log.Start())
	start := end - min(count, maxOverlapScanCount)
	if sequence, hasOverlap := n.log.FindOverlap(fileRange, start, end); hasOverlap {
		return sequence, true
	}
	return start - 1, count > maxOverlapScanCount
}

// requireFlush marks the units of a zeroing. Zeroing a hole takes no command, but its flush proves that the key is live.
func (n *inode) requireFlush(fileRange base.FileRange) {
	for extent := range n.extents.Clip(fileRange) {
		n.openBatch.addUnit(extent.Unit)
	}
}

// flush ends the open batch, if it has records, with a flush of each unit that they went to.
func (n *inode) flush() {
	if n.flushedEnd == n.log.End() || n.mustRecover {
		return
	}
	n.sendHeldRecords()
	b := n.openBatch
	for _, unit := range b.units {
		b.pendingCount += n.enqueueCommands(b.commands.AddFlush(unit), b, true)
	}
	b.end, n.flushedEnd, n.unflushedSize = n.log.End(), n.log.End(), 0
	n.flushingBatches = append(n.flushingBatches, b)
	n.openBatch = n.newBatch()
}

// Complete implements initiator.Completer.
func (b *batch) Complete(command *initiator.Command, err error) {
	n := b.inode
	n.mutex.Lock()
	switch {
	case err == nil:
	case scsi.IsRejection(err): // It concerns no other file, so the session stays.
		b.failure, n.mustRecover = max(b.failure, failureRejected), true
	default:
		b.failure, n.mustRecover = failureUnsettled, true
		n.epoch.CheckRevocation(err)
		// The unit may have dropped other files' cached writes too. Ending the session makes them replay.
		for _, failed := range b.commands.Commands() {
			if &failed.Command == command {
				n.links.Find(failed.Unit).Session.Close()
			}
		}
	}
	b.countCompletionAndUnlock()
}

func (b *batch) countCompletionAndUnlock() {
	n := b.inode
	n.inFlightCount--
	if b.pendingCount--; b.pendingCount > 0 {
		n.mutex.Unlock()
		return
	}
	if len(n.flushingBatches) == 0 { // So b is the open batch.
		n.acknowledgedEnd = n.sentEnd
	}
	for len(n.flushingBatches) > 0 && n.flushingBatches[0].isFlushed() {
		if oldest := n.flushingBatches[0]; oldest.update.isEmpty() {
			n.retireOldestBatch()
		} else {
			n.startCommit(oldest)
		}
	}
	n.advanceAndUnlock()
}

func (n *inode) retireOldestBatch() {
	b := n.flushingBatches[0]
	n.flushingBatches = slices.Delete(n.flushingBatches, 0, 1)
	n.recordSavedWrites(b.end)
	n.log.Release(b.end)
	n.completeAll(&b.syncs, nil)
	b.commands.Reset()
	b.units, b.changesStorage = b.units[:0], false
	n.freeBatches = append(n.freeBatches, b)
}

// startCommit commits the update of the oldest batch, together with those of the flushed batches behind it.
func (n *inode) startCommit(oldest *batch) {
	for _, b := range n.flushingBatches[1:] {
		if !b.isFlushed() {
			break
		}
		oldest.update.absorb(&b.update)
	}
	oldest.pendingCount++
	n.inFlightCount++
	go oldest.commit(n.epoch, n.layoutStateID)
}

func (b *batch) commit(e *session.Epoch, stateID nfsclient.StateID) {
	n := b.inode
	ranges := make([]base.FileRange, len(b.update.extents))
	for index, extent := range b.update.extents {
		ranges[index] = extent.Range
	}
	err := e.Server.CommitLayout(e.Lifetime, n.id, stateID, ranges, b.update.size)
	e.CheckRevocation(err)
	isRejected := nfsclient.HasStatus(err, nfsv4.NFS4ERR_NOSPC) // No unit accepts the metadata archive.
	if retry.IsTransient(err) {
		wait.Sleep(e.Lifetime, serverRetryDelay)
	} else if err != nil && !isRejected {
		// The server and this client disagree about the layout. A new key resets both.
		e.Revoke(err)
	}

	n.mutex.Lock()
	if err == nil {
		n.committedSize, b.update = max(n.committedSize, b.update.size), layoutUpdate{}
	} else if e.Lifetime.Err() != nil {
		b.failure, n.mustRecover = failureUnsettled, true
	} else if isRejected {
		b.failure, n.mustRecover = failureRejected, true
	}
	b.countCompletionAndUnlock()
}
