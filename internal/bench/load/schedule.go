package load

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
)

// rateCapBurst is how much unused rate a capped image can save up in a closed loop.
const rateCapBurst = 20 * time.Millisecond

// stream is an attachment while an Engine drives it.
//
// Each stream is a Poisson process of its own, so a stalled image builds up its
// own backlog instead of blocking a common queue. A closed loop uses the same
// processes on a virtual clock that jumps to the next arrival whenever a queue
// slot is free, which chooses among the images in proportion to their rates.
type stream struct {
	*Attachment
	geometry     *workload.Geometry
	generator    workload.Generator
	meanInterval float64 // In nanoseconds, as is arrivalTime.
	arrivalTime  float64

	// nextOperation, unless zero, and nextSpan are a drawn request that had to wait.
	nextOperation client.Operation
	nextSpan      history.Span

	allocationIndex int
	allocationSpan  history.Span
	allocationTime  time.Duration
	nextAllowedTime time.Duration // Enforces the rate cap of a closed loop.
	syncDueTime     time.Duration // Valid while there are unsynced writes.

	outstandingCount, outstandingWriteCount, outstandingSyncCount int

	isScheduled, hasFailed bool
	stopped                chan struct{} // Set by StopImage.
}

func (s *stream) drawArrival(random *rand.Rand) {
	s.arrivalTime += random.ExpFloat64() * s.meanInterval
}

func (s *stream) selectAllocation(index int) {
	s.allocationIndex = index
	s.allocationSpan, s.allocationTime = s.geometry.GetAllocation(index)
}

func (s *stream) isActive() bool { return s.stopped == nil && !s.hasFailed }

type scheduleEntry struct {
	time   float64
	stream *stream
}

// streamHeap is a heap.Interface with the earliest entry first. Entries are
// added and removed directly around heap.Fix, because Push and Pop allocate.
type streamHeap struct {
	heap.Interface
	entries []scheduleEntry
}

func (h *streamHeap) Len() int           { return len(h.entries) }
func (h *streamHeap) Less(i, j int) bool { return h.entries[i].time < h.entries[j].time }
func (h *streamHeap) Swap(i, j int)      { h.entries[i], h.entries[j] = h.entries[j], h.entries[i] }

func (h *streamHeap) addEntry(entry scheduleEntry) {
	h.entries = append(h.entries, entry)
	heap.Fix(h, h.Len()-1)
}

func (h *streamHeap) removeFirst() {
	h.Swap(0, h.Len()-1)
	h.entries = h.entries[:h.Len()-1]
	heap.Fix(h, 0)
}

// restartArrivals makes the arrivals and allocating writes of s begin now.
func (e *Engine) restartArrivals(s *stream) {
	s.meanInterval = float64(time.Second) / e.imageRates[s.geometry.ImageIndex]
	s.selectAllocation(max(s.allocationIndex, s.geometry.CountAllocationsBefore(e.now)))
	s.nextAllowedTime, s.arrivalTime = e.now, e.virtualTime
	if e.workload.IsOpenLoop() {
		s.arrivalTime = float64(e.now)
	}
	s.drawArrival(e.random)
}

func (e *Engine) newScheduleEntry(s *stream) scheduleEntry {
	if e.workload.IsOpenLoop() {
		return scheduleEntry{min(s.arrivalTime, float64(s.allocationTime), float64(e.period.End)), s}
	}
	s.arrivalTime = max(s.arrivalTime, e.virtualTime)
	return scheduleEntry{s.arrivalTime, s}
}

func (e *Engine) scheduleStream(s *stream) {
	if !s.isScheduled {
		s.isScheduled = true
		e.schedule.addEntry(e.newScheduleEntry(s))
	}
}

// scanStreams queues the interval syncs that are due, and retries the streams that had to wait.
func (e *Engine) scanStreams() {
	e.nextScanTime, e.syncQueue = workload.Never, e.syncQueue[:0]
	for _, s := range e.streams {
		e.scheduleStream(s)
		if e.isIntervalSyncDue(s) {
			e.syncQueue = append(e.syncQueue, s)
		} else if len(s.unsynced) > 0 && s.syncDueTime > e.now {
			e.nextScanTime = min(e.nextScanTime, s.syncDueTime)
		}
	}
}

func (e *Engine) isIntervalSyncDue(s *stream) bool {
	return e.syncInterval > 0 && s.isActive() && len(s.unsynced) > 0 && s.syncDueTime <= e.now
}

func (e *Engine) canIssue() bool {
	return e.now < e.period.End && e.outstandingCount < e.workload.QueueDepthPerHost
}

// getWakeupTime returns when issueNextRequest may succeed without a completion.
func (e *Engine) getWakeupTime() time.Duration {
	if e.canIssue() && e.schedule.Len() > 0 {
		return min(e.nextScanTime, time.Duration(e.schedule.entries[0].time)+1)
	}
	return e.nextScanTime
}

// issueNextRequest issues the most urgent request that is due, if there is one.
// A stream that must wait leaves the schedule until its next completion or the next scan.
func (e *Engine) issueNextRequest() bool {
	if !e.canIssue() {
		return false
	}
	for len(e.syncQueue) > 0 {
		s := e.syncQueue[0]
		if e.syncQueue = e.syncQueue[1:]; e.isIntervalSyncDue(s) {
			e.submitSync(s, s.syncDueTime)
			return true
		}
	}
	for e.schedule.Len() > 0 {
		first := &e.schedule.entries[0]
		dueTime := e.now
		if e.workload.IsOpenLoop() {
			if dueTime = time.Duration(first.time); dueTime > e.now {
				return false
			}
		}
		if e.admitStream(first.stream) && e.issueFromStream(first.stream, dueTime) {
			e.virtualTime = first.time
			*first = e.newScheduleEntry(first.stream)
			heap.Fix(&e.schedule, 0)
			return true
		}
		first.stream.isScheduled = false
		e.schedule.removeFirst()
	}
	return false
}

// admitStream reports whether s may take a free queue slot.
func (e *Engine) admitStream(s *stream) bool {
	switch {
	case !s.isActive():
		return false
	case e.workload.IsOpenLoop():
		// The backlogs of stalled images would take every slot and stall the host's other
		// images too. So a quarter of the slots is kept for images that have none, and
		// an image gets no more of the rest than remain free.
		depth := e.workload.QueueDepthPerHost
		return len(e.streams) == 1 || s.outstandingCount == 0 || s.outstandingCount < depth-depth/4-e.outstandingCount
	case s.nextAllowedTime > e.now:
		e.nextScanTime = min(e.nextScanTime, s.nextAllowedTime)
		return false
	}
	return true
}

func (e *Engine) issueFromStream(s *stream, dueTime time.Duration) bool {
	if s.allocationTime <= dueTime {
		if e.isWaitingForSync(s) {
			return false
		}
		e.submitRequest(s, client.OperationWrite, s.allocationSpan, dueTime, true)
		s.selectAllocation(s.allocationIndex + 1)
		return true
	}
	if s.nextOperation == 0 {
		kind, span := s.generator.DrawRequest()
		s.nextOperation, s.nextSpan = client.Operation(slices.Index(operationNames[:], string(kind))), span
	}
	if s.nextOperation != client.OperationRead &&
		(e.isWaitingForSync(s) || s.outstandingWriteCount > 0 && s.recorder.HasWriteInFlight(s.nextSpan)) {
		return false
	}
	e.submitRequest(s, s.nextOperation, s.nextSpan, dueTime, false)
	s.nextOperation = 0
	s.drawArrival(e.random)
	if limit := e.workload.MaxImageOpsPerSecond; limit > 0 {
		s.nextAllowedTime = max(s.nextAllowedTime, e.now-rateCapBurst) + time.Duration(float64(time.Second)/limit)
	}
	return true
}

// isWaitingForSync treats a sync as outstanding from the issue of the write that makes it due.
func (e *Engine) isWaitingForSync(s *stream) bool {
	writeCount := len(s.unsynced) + s.outstandingWriteCount
	return e.workload.WaitForSync && (s.outstandingSyncCount > 0 || writeCount > 0 && writeCount == e.workload.SyncEveryWrites)
}
