package coordinator

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

const (
	clockTickInterval = 50 * time.Millisecond
	// maxClockStep is the most that the time between two ticks counts as.
	maxClockStep = 250 * time.Millisecond
)

// runningClock measures the time for which this process has run. While it is paused
// it reads no lease renewal, so that time says nothing about a client (safety rule 9).
type runningClock struct {
	mutex    sync.Mutex // A sync.RWMutex would block every request until the readers before each tick had been scheduled.
	tickTime time.Time
	elapsed  time.Duration // At tickTime.
}

func (c *runningClock) getElapsed() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getElapsedLocked(time.Now())
}

func (c *runningClock) getElapsedLocked(now time.Time) time.Duration {
	return c.elapsed + min(now.Sub(c.tickTime), maxClockStep)
}

func (c *runningClock) runTicks(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, clockTickInterval) {
		runtime.Gosched() // In an overloaded process, the renewals wait in the scheduler's global queue, which a timer bypasses.
		c.mutex.Lock()
		now := time.Now()
		c.tickTime, c.elapsed = now, c.getElapsedLocked(now)
		c.mutex.Unlock()
	}
}

// RunClock advances the clock of the leases until ctx ends, for a caller that does not call Run.
func (c *Coordinator) RunClock(ctx context.Context) { c.clock.runTicks(ctx) }
