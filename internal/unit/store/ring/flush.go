package ring

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

// Frames are written with O_DIRECT, so a rewritten block is not in the page cache, and its next
// small read or partial write waits for the disk. Each such miss therefore pays for reading a few
// new slots back, which the disk does sequentially. See journal/request-shapes.md.
const (
	// readbackPerMiss bytes of sequential reading cost about as much as one random read.
	readbackPerMiss   = 32 * blockSize
	maxReadbackCredit = 64 << 20
)

// mapBuffer returns aligned memory outside the heap. Huge pages make it cheaper for O_DIRECT to pin.
func mapBuffer(size int) ([]byte, error) {
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) // Only a hint.
	return buffer, nil
}

func unmapBuffer(buffer []byte) error {
	if buffer == nil {
		return nil
	}
	return unix.Munmap(buffer)
}

func (e *engine) Flush(waiter FlushWaiter) (base.FlushCounter, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.staging == nil && e.failure == nil {
		e.sealFrame(frameEndsRecord)
	}
	if e.log.durable == e.log.head && e.failure == nil {
		return e.durableHead.FlushCounter, true
	}
	e.flushWaiters = append(e.flushWaiters, waiter)
	e.flushNeeded.Signal()
	return 0, false
}

// maxCommitCount commits are in flight at a time, so that a flush rarely waits for a commit that it is not part of.
const maxCommitCount = 3

const (
	// serialCommitDepth is the depth of destaging from which small commits run one at a time.
	serialCommitDepth = 8
	// largeCommitSlotCount slots take a disk far longer than the requests of their commit.
	largeCommitSlotCount = 256
)

// commitQueue orders the commits in flight. engine.mutex guards it.
type commitQueue struct {
	// submitted is the end of the frames that commits have taken.
	submitted position
	// A commit has a number below startedCount, and ends once endedCount has reached that.
	startedCount, endedCount uint64
	commitEnded              sync.Cond
}

func (e *engine) startFlushers() {
	for range maxCommitCount {
		e.flushers.Go(e.runFlusher)
	}
}

// isCommitDue reports whether a flusher has work. While destaging falls behind, it needs the disk's requests,
// so a small commit waits for the one in flight, whose flusher then takes it. The caller holds e.mutex.
func (e *engine) isCommitDue() bool {
	log, queue := &e.log, &e.commits
	start := max(queue.submitted, log.durable)
	if len(e.flushWaiters) == 0 && (log.sealed == start || e.failure != nil) {
		return false
	}
	return queue.endedCount == queue.startedCount || log.head-start >= largeCommitSlotCount ||
		computeRoundDepth(log.limit-log.head, len(log.segments.list)) < serialCommitDepth
}

// runFlusher seals a frame only when it can write it, so that all flushes until then share one header and one sync.
func (e *engine) runFlusher() {
	var waiters []FlushWaiter
	var transfers []transfer
	queue := &e.commits
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for {
		for !e.isCommitDue() {
			if e.isClosing {
				return
			}
			e.flushNeeded.Wait()
		}
		waiters, e.flushWaiters = e.flushWaiters, waiters[:0]
		if len(waiters) > 0 {
			e.sealFrame(frameEndsRecord)
		}
		transfers = e.listSealedTransfers(transfers[:0])
		number, end, head, err := queue.startedCount, e.log.sealed, e.sealedHead, e.failure
		queue.startedCount, queue.submitted = number+1, end
		e.mutex.Unlock()

		if err == nil && len(transfers) > 0 {
			_ = e.recordFailure(e.writeFrames(transfers)) // It is returned below, as is that of an earlier commit.
		}

		e.mutex.Lock()
		for queue.endedCount < number && hasRule(ruleCompleteInOrder) {
			queue.commitEnded.Wait()
		}
		if err = e.failure; err == nil && end > e.log.durable {
			e.log.durable, e.durableHead = end, e.durableHead.raise(head)
			e.spaceFreed.Broadcast()
		}
		e.mutex.Unlock()
		for _, waiter := range waiters {
			waiter.CompleteFlush(head.FlushCounter, err)
		}
		e.mutex.Lock()
		queue.endedCount++
		queue.commitEnded.Broadcast()
	}
}

func (e *engine) listSealedTransfers(transfers []transfer) []transfer {
	for p := max(e.commits.submitted, e.log.durable); p < e.log.sealed; p = p.segmentEnd() {
		slotCount := min(e.log.sealed, p.segmentEnd()) - p
		transfers = append(transfers, transfer{file: e.logFile, offset: e.log.segments.getOffset(p), buffer: e.getSlotMemory(p)[:slotCount*blockSize]})
	}
	return transfers
}

func (e *engine) writeFrames(transfers []transfer) error {
	for index := range transfers {
		e.device.writeBatch(transfers[index : index+1])
		written := transfers[index]
		if written.err != nil {
			return written.err
		}
		e.writtenBytes.Add(uint64(len(written.buffer)))
		if e.readbackCredit.Load() > 0 {
			e.startReadback(written.offset, int64(len(written.buffer)))
		}
	}
	e.syncCount.Add(1)
	if !hasRule(ruleAcknowledgeDurable) {
		return nil
	}
	return e.logFile.sync()
}

func (e *engine) startReadback(offset, length int64) {
	e.readbackCredit.Add(-length)
	e.flushers.Go(func() { e.logFile.startReadahead(offset, length) })
}
