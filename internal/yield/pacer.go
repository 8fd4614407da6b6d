package yield

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// pacingThreshold exceeds the concurrency of ordinary load, which so pays for no yield.
	pacingThreshold = 256
	// pacedCount goroutines are enough to keep a server's processors busy.
	pacedCount = 32
	// maxIntervalFactor bounds ScaleInterval.
	maxIntervalFactor = 8
)

// Pacer keeps a crowd of tasks out of the scheduler's queues. Those have no priorities, so with thousands of
// runnable goroutines each step of Raft, and each status of a unit, would wait a second. It is safe for concurrent use.
type Pacer struct {
	taskCount atomic.Int64
	slots     chan struct{}
}

// NewPacer returns a Pacer without tasks.
func NewPacer() *Pacer { return &Pacer{slots: make(chan struct{}, pacedCount)} }

// AddTask counts a task, whether it runs or waits, until RemoveTask.
func (p *Pacer) AddTask() { p.taskCount.Add(1) }

// RemoveTask reverses AddTask.
func (p *Pacer) RemoveTask() { p.taskCount.Add(-1) }

// WaitForTurn precedes a step of a task. Above pacingThreshold tasks, it lets pacedCount callers continue, in order,
// for each pass of the scheduler over its queues. It holds nothing afterwards, so a step that blocks delays no other.
func (p *Pacer) WaitForTurn() {
	if p.taskCount.Load() > pacingThreshold {
		p.slots <- struct{}{}
		runtime.Gosched()
		<-p.slots
	}
}

// ScaleInterval lengthens the polling interval of a waiting task, so that all tasks together poll as often as pacingThreshold would.
// The scheduler prefers timers to the network, so their polls would delay the very responses that they wait for.
func (p *Pacer) ScaleInterval(interval time.Duration) time.Duration {
	return interval * time.Duration(min(max(1, p.taskCount.Load()/pacingThreshold), maxIntervalFactor))
}
