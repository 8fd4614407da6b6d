package mirror

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// flushSampleInterval separates two timed flushes, so that all others cost one atomic load.
const flushSampleInterval = 20 * time.Millisecond

// flushMeter adds up the durations of flushes. Its zero value is ready for use.
type flushMeter struct {
	// isBusy is set from the start of a timed flush until flushSampleInterval after its end.
	isBusy atomic.Bool

	mutex sync.Mutex
	times control.FlushTimes
	// startTime is that of the timed flush in progress, or zero.
	startTime time.Time
}

// flush is disk.Flush. It times one flush at a time.
func (m *flushMeter) flush(disk store.Store, waiter store.FlushWaiter) (base.FlushCounter, bool) {
	if m.isBusy.Load() || m.isBusy.Swap(true) {
		return disk.Flush(waiter)
	}
	m.mutex.Lock()
	m.startTime = time.Now()
	m.mutex.Unlock()
	counter, isComplete := disk.Flush(store.FlushWaiterFunc(func(counter base.FlushCounter, err error) {
		m.endSample()
		waiter.CompleteFlush(counter, err)
	}))
	if isComplete {
		m.endSample()
	}
	return counter, isComplete
}

func (m *flushMeter) endSample() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.times = control.FlushTimes{Count: m.times.Count + 1, Total: m.times.Total + time.Since(m.startTime)}
	m.startTime = time.Time{}
	time.AfterFunc(flushSampleInterval, func() { m.isBusy.Store(false) })
}

// addDuration records a flush that the caller has timed.
func (m *flushMeter) addDuration(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.times.Count++
	m.times.Total += duration
}

func (m *flushMeter) getTimes() control.FlushTimes {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	times := m.times
	if !m.startTime.IsZero() {
		times.Pending = time.Since(m.startTime)
	}
	return times
}
