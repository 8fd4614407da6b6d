package replication

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The tasks stand for messages. Each keeps the only processor for a fraction of TickInterval, and then joins the global queue again.
// The test is not parallel, since it changes GOMAXPROCS.
func TestTickWaitsForRunnableGoroutines(t *testing.T) {
	const taskCount, tickCount = 40, 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	var stepCount atomic.Int64
	for range taskCount {
		group.Go(func() {
			for ; ctx.Err() == nil; runtime.Gosched() {
				for startTime := time.Now(); time.Since(startTime) < TickInterval/5; {
					continue
				}
				stepCount.Add(1)
			}
		})
	}
	ticks := make(chan struct{})
	group.Go(func() { _ = runTicker(ctx, ticks) })
	<-ticks
	stepCount.Store(0)
	for range tickCount {
		<-ticks
	}
	if count := stepCount.Load(); count < 2*taskCount {
		t.Errorf("%d ticks passed during %d steps of %d runnable tasks", tickCount, count, taskCount)
	}
}
