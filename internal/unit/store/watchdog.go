package store

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

// A disk is hung once an access has lasted hungTickCount ticks. A pause of the process adds no tick.
const (
	watchdogInterval = 500 * time.Millisecond
	hungTickCount    = 16
	// It is slow once the ticks that found an overdue access outnumber the others by slowTickCount.
	slowTickCount = 20
)

// Watchdog detects a disk that does not complete its accesses. Its zero value is ready for use.
type Watchdog struct {
	// An access counts in the generation that was current when it began. The generations alternate once the older is empty.
	pendingCounts    [2]atomic.Int64
	generation       atomic.Int32
	stalledTickCount atomic.Int64
	excessTickCount  atomic.Int64
}

// Access is a disk access in progress.
type Access struct{ pendingCount *atomic.Int64 }

// BeginAccess times an access until its End.
func (w *Watchdog) BeginAccess() Access {
	count := &w.pendingCounts[w.generation.Load()]
	count.Add(1)
	return Access{count}
}

// End reports that the access has returned.
func (a Access) End() { a.pendingCount.Add(-1) }

// IsHung reports whether an access has lasted about 8 s. It accepts a nil receiver.
func (w *Watchdog) IsHung() bool { return w != nil && w.stalledTickCount.Load() >= hungTickCount }

// IsSlow reports whether accesses have taken over a second each for at least 10 s.
func (w *Watchdog) IsSlow() bool { return w.excessTickCount.Load() >= slowTickCount }

// Run updates the results of IsHung and IsSlow until ctx ends.
func (w *Watchdog) Run(ctx context.Context) {
	for wait.Sleep(ctx, watchdogInterval) {
		if older := 1 - w.generation.Load(); w.pendingCounts[older].Load() == 0 {
			w.generation.Store(older)
			w.stalledTickCount.Store(0)
			w.excessTickCount.Store(max(0, w.excessTickCount.Load()-1))
		} else {
			w.stalledTickCount.Add(1)
			w.excessTickCount.Store(min(2*slowTickCount, w.excessTickCount.Load()+1))
		}
	}
}

func (w *Watchdog) wrapOperations(disk fileOperations) fileOperations {
	if w == nil || disk.memory != nil {
		return disk
	}
	return fileOperations{
		readAt: func(source file, buffer []byte, offset int64) error {
			defer w.BeginAccess().End()
			return disk.readAt(source, buffer, offset)
		},
		writeAt: func(target file, data []byte, offset int64) error {
			defer w.BeginAccess().End()
			return disk.writeAt(target, data, offset)
		},
		allocate: func(target file, mode uint32, offset, length int64) error {
			defer w.BeginAccess().End()
			return disk.allocate(target, mode, offset, length)
		},
		sync: func(target file) error {
			if filepath.Base(target.path) == logFileName { // A table can have gigabytes of dirty pages.
				defer w.BeginAccess().End()
			}
			return disk.sync(target)
		},
	}
}
