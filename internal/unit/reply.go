package unit

import (
	"errors"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/mirror"
)

// maxBacklogSize is the size of a session's unfinished replies, in bytes, above which it starts no new batch.
const maxBacklogSize = 16 << 20

// reply is the result of a command that may have to wait for the disk or the
// mirror. The session's later commands run meanwhile, and no goroutine waits for it.
type reply struct {
	nexus      *nexus
	barrier    mirror.Barrier
	task       target.Task
	result     target.Result
	needsFlush bool // The barrier is a flush instead of a confirmation.
	dataLength int
	startTime  time.Time
}

func (n *nexus) newReply(task *target.Task, dataLength int) *reply {
	r := n.spareReply
	if n.spareReply = nil; r == nil {
		r = &reply{nexus: n}
		r.barrier.OnComplete = r.completeBarrier
	}
	r.task, r.result, r.needsFlush, r.dataLength, r.startTime = *task, target.Result{}, false, dataLength, time.Now()
	r.task.Data, r.barrier.IsSendDeferred, r.barrier.IsAlone = nil, false, false
	n.replySize += r.getBacklogSize()
	n.backlog.add(r.getBacklogSize())
	return r
}

// getBacklogSize counts a reply without data too.
func (r *reply) getBacklogSize() int { return 1 + r.dataLength }

// finishReply answers within the current batch if it can, and then reuses r.
func (n *nexus) finishReply(r *reply) {
	r.barrier.IsSendDeferred = true
	if needsFlush := r.needsFlush; r.startBarrier() {
		r.queueResponse()
		n.spareReply = r
	} else {
		n.hasDeferredBarrier, n.hasPendingFlush = true, n.hasPendingFlush || needsFlush
	}
}

// startBarrier reports whether r may be sent at once. Otherwise completeBarrier sends it.
func (r *reply) startBarrier() bool {
	if r.needsFlush {
		var err error
		if !mutation.IsDisabled(mutation.WriteLayerJournal) {
			err = r.nexus.layers.WriteJournal()
		}
		if err == nil {
			return r.nexus.unit.volume.Flush(&r.barrier)
		}
		r.result.Err = r.nexus.unit.convertStoreError(err, scsi.SenseWriteError)
	}
	return r.nexus.unit.volume.Confirm(&r.barrier)
}

func (r *reply) completeBarrier(err error) {
	if err != nil {
		r.result.Err = err
		if !errors.Is(err, mirror.ErrNotPrimary) {
			r.nexus.unit.failStorage(err)
		}
	}
	r.sendLater()
}

// sendLater sends r from outside the batch of its command. It does not block.
func (r *reply) sendLater() {
	if duration := uint64(time.Since(r.startTime)); r.needsFlush {
		r.nexus.unit.statistics[flushNanoseconds].Add(duration)
	} else if r.result.Buffer != nil {
		r.nexus.unit.statistics[readNanoseconds].Add(duration)
	}
	r.queueResponse()
	if r.barrier.IsAlone {
		r.nexus.session.SendWithoutBlocking()
	} else {
		r.nexus.session.ScheduleSend()
	}
}

func (r *reply) queueResponse() {
	r.nexus.session.AddBufferedLength(-r.dataLength)
	r.nexus.session.Complete(&r.task, r.result)
	r.result = target.Result{}
	r.nexus.backlog.add(-r.getBacklogSize())
}

// backlog sums the sizes of a session's unfinished replies.
type backlog struct {
	mutex     sync.Mutex
	decreased sync.Cond
	size      int
}

func (b *backlog) add(size int) {
	b.mutex.Lock()
	b.size += size
	b.mutex.Unlock()
	b.decreased.Signal()
}

func (b *backlog) getSize() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.size
}

func (b *backlog) waitUntilAtMost(size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.size > size {
		b.decreased.Wait()
	}
}
