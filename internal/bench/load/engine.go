package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
)

// Engine generates the workload of one host.
//
// It is a single event loop, because a goroutine or a timer per request would
// cost more than the request. Devices append completions to a list; the loop
// alternates between draining that list and issuing one request, and sleeps only
// when it can do neither. A write that completes inline thus returns its buffer
// before the next one is filled, which keeps the payload in the processor's cache.
//
// Times are durations since the end of the warm-up. In an open loop a request's
// latency counts from its arrival time, so it includes any wait for a queue
// slot and for the loop's own timer, whose resolution is about a millisecond.
type Engine struct {
	workload     *workload.Workload
	newTimer     func(expire func()) (timer, error)
	syncInterval time.Duration
	wakeup       chan struct{}

	mutex      sync.Mutex
	completed  []*request
	commands   []func()
	isSleeping bool

	// The remaining fields belong to the loop.
	statistics       *Statistics
	period           Period
	timelineInterval time.Duration
	imageRates       []float64
	stepDrained      chan struct{} // Nil outside a Step.
	random           *rand.Rand
	now              time.Duration
	streams          []*stream
	schedule         streamHeap
	virtualTime      float64       // In a closed loop, the arrival time of the last request.
	syncQueue        []*stream     // Streams whose interval sync waits for a queue slot.
	nextScanTime     time.Duration // When an interval sync is due or a rate cap expires.
	outstandingCount int
	freeRequests     [2][]*request
	spareCompleted   []*request
}

// NewEngine returns the engine of the host with hostIndex. It adds its measurements to statistics.
// imageRates is the result of w.ComputeImageRates.
func NewEngine(w *workload.Workload, hostIndex int, imageRates []float64, statistics *Statistics) *Engine {
	e := &Engine{
		workload: w, newTimer: newTickTimer, imageRates: imageRates, syncInterval: w.SyncInterval(), wakeup: make(chan struct{}, 1),
		statistics: statistics, random: w.NewRandom("host", hostIndex), nextScanTime: workload.Never,
	}
	e.setPeriod(Period{End: w.Duration.Duration()})
	return e
}

// StartImage passes attachment to the loop, which issues requests to it until the end of the run.
func (e *Engine) StartImage(attachment *Attachment, geometry *workload.Geometry) {
	e.postCommand(func() {
		s := &stream{Attachment: attachment, geometry: geometry, generator: geometry.NewGenerator(e.random)}
		e.restartArrivals(s)
		e.streams = append(e.streams, s)
		e.scheduleStream(s)
	})
}

// StopImage takes attachment back from the loop, if it is there. The channel is
// closed once its requests have completed and, unless one failed, are synced.
func (e *Engine) StopImage(attachment *Attachment) <-chan struct{} {
	stopped := make(chan struct{})
	e.postCommand(func() {
		index := slices.IndexFunc(e.streams, func(s *stream) bool { return s.Attachment == attachment })
		if index < 0 {
			close(stopped)
			return
		}
		e.streams[index].stopped = stopped
		e.continueStopping(e.streams[index])
	})
	return stopped
}

// Start starts the loop, which runs until ctx ends. The warm-up ends at origin.
func (e *Engine) Start(ctx context.Context, origin time.Time) error {
	timer, err := e.newTimer(e.wakeLoop)
	if err == nil {
		go e.runLoop(ctx, origin, timer)
	}
	return err
}

func (e *Engine) runLoop(ctx context.Context, origin time.Time, timer timer) {
	defer timer.close()
	isCancelled := false
	defer context.AfterFunc(ctx, func() { e.postCommand(func() { isCancelled = true }) })()
	for !isCancelled {
		e.processEvents(origin)
		if e.now >= e.nextScanTime {
			e.scanStreams()
		}
		if e.issueNextRequest() || isCancelled || !e.prepareToSleep() {
			continue
		}
		e.reportDrainedStep()
		if deadline := min(e.getWakeupTime(), e.getStepEnd()); deadline != workload.Never {
			timer.setDeadline(origin.Add(deadline))
		}
		<-e.wakeup
	}
}

func (e *Engine) postCommand(command func()) {
	e.mutex.Lock()
	e.commands = append(e.commands, command)
	e.wakeAndUnlock()
}

func (e *Engine) postCompletion(r *request) {
	e.mutex.Lock()
	e.completed = append(e.completed, r)
	e.wakeAndUnlock()
}

func (e *Engine) wakeAndUnlock() {
	wasSleeping := e.isSleeping
	e.isSleeping = false
	e.mutex.Unlock()
	if wasSleeping {
		e.wakeLoop()
	}
}

func (e *Engine) wakeLoop() {
	select {
	case e.wakeup <- struct{}{}:
	default:
	}
}

// prepareToSleep returns false if there is an event to process.
func (e *Engine) prepareToSleep() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSleeping = len(e.completed) == 0 && len(e.commands) == 0
	return e.isSleeping
}

func (e *Engine) processEvents(origin time.Time) {
	e.mutex.Lock()
	completed, commands := e.completed, e.commands
	e.completed, e.commands, e.isSleeping = e.spareCompleted[:0], nil, false
	e.mutex.Unlock()
	e.now = time.Since(origin)
	for _, r := range completed {
		e.completeRequest(r)
	}
	e.spareCompleted = completed
	for _, command := range commands {
		command()
	}
}

// getFreeList keeps syncs apart from other requests, so that they hold no payload buffers.
func (e *Engine) getFreeList(operation client.Operation) *[]*request {
	if operation == client.OperationSync {
		return &e.freeRequests[0]
	}
	return &e.freeRequests[1]
}

func (e *Engine) submitRequest(s *stream, operation client.Operation, span history.Span, dueTime time.Duration, isAllocation bool) {
	var r *request
	if free := e.getFreeList(operation); len(*free) > 0 {
		r, *free = (*free)[len(*free)-1], (*free)[:len(*free)-1]
	} else {
		r = newRequest(e.postCompletion)
	}
	r.stream, r.dueTime, r.isAllocation = s, dueTime, isAllocation
	e.countOutstanding(s, operation, 1)
	s.beginRequest(r, operation, span)
}

func (e *Engine) submitSync(s *stream, dueTime time.Duration) {
	e.submitRequest(s, client.OperationSync, history.Span{}, dueTime, false)
}

func (e *Engine) countOutstanding(s *stream, operation client.Operation, change int) {
	e.outstandingCount += change
	s.outstandingCount += change
	if operation == client.OperationSync {
		s.outstandingSyncCount += change
	} else if operation != client.OperationRead {
		s.outstandingWriteCount += change
	}
}

func (e *Engine) completeRequest(r *request) {
	s := r.stream
	e.countOutstanding(s, r.Operation, -1)
	if err := s.endRequest(r); err != nil {
		s.hasFailed = true
	} else if e.measureRequest(r); r.Operation != client.OperationRead && r.Operation != client.OperationSync {
		e.planSync(s, r.dueTime)
	}
	free := e.getFreeList(r.Operation)
	*free = append(*free, r)
	if s.stopped != nil {
		e.continueStopping(s)
	} else {
		e.scheduleStream(s)
	}
}

// planSync follows the acknowledgement of a write. A sync that the write makes
// due takes over its queue slot and, in an open loop, its due time.
func (e *Engine) planSync(s *stream, writeDueTime time.Duration) {
	switch {
	case len(s.unsynced) == e.workload.SyncEveryWrites && e.workload.IsOpenLoop():
		e.submitSync(s, writeDueTime)
	case len(s.unsynced) == e.workload.SyncEveryWrites:
		e.submitSync(s, e.now)
	case len(s.unsynced) == 1 && e.syncInterval > 0:
		s.syncDueTime = e.now + e.syncInterval
		e.nextScanTime = min(e.nextScanTime, s.syncDueTime)
	}
}

func (e *Engine) continueStopping(s *stream) {
	switch {
	case s.outstandingCount > 0:
	case len(s.unsynced) > 0 && !s.hasFailed:
		e.submitSync(s, e.now)
	default:
		e.streams = slices.DeleteFunc(e.streams, func(other *stream) bool { return other == s })
		close(s.stopped)
	}
}

func (e *Engine) measureRequest(r *request) {
	if e.now < e.period.Start {
		return
	}
	histogram := &e.statistics.Write
	switch r.Operation {
	case client.OperationRead:
		histogram = &e.statistics.Read
	case client.OperationSync:
		histogram = &e.statistics.Sync
		if isInvolved := r.stream.IsInvolved; isInvolved != nil && isInvolved.Load() {
			histogram = &e.statistics.InvolvedSync
		}
		e.measureSavedWrites(r.covered)
	}
	if r.dueTime < e.period.End {
		histogram.Record(e.now - r.dueTime)
	}
	if e.now < e.period.End && r.Operation != client.OperationSync {
		e.statistics.OperationCount++
		e.statistics.PayloadBytes += uint64(len(r.Data))
	}
}

func (e *Engine) measureSavedWrites(writes []acknowledgedWrite) {
	for _, write := range writes {
		e.statistics.Save.Record(e.now - write.dueTime)
		if e.now >= e.period.End {
			continue
		}
		e.statistics.SavedBytes += uint64(write.dataSize)
		if write.isAllocation {
			e.statistics.AllocationCount++
		}
	}
	if e.now < e.period.End {
		e.statistics.SavedWriteCount += uint64(len(writes))
		e.statistics.Timeline[(e.now-e.period.Start)/e.timelineInterval] += uint64(len(writes))
	}
}
