package mirror

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	minRegionSize  = 1 << 20
	maxRegionCount = 1 << 20
	lockCount      = 61 // A prime, so that equally spaced extents use all the locks.
)

// rangeLocks keeps a copy or a repair from overwriting a newer change. Changes
// share the locks: the servers give each block one writing session at a time.
type rangeLocks [lockCount]struct {
	sync.RWMutex
	_ cpu.CacheLinePad
}

// forEach applies operation to the locks of extent, in ascending order.
func (l *rangeLocks) forEach(extent base.DeviceRange, operation func(*sync.RWMutex)) {
	first, last := extent.Start/minRegionSize, (extent.End-1)/minRegionSize
	if first == last {
		operation(&l[first%lockCount].RWMutex)
		return
	}
	for index := range base.DeviceOffset(lockCount) {
		if (index+lockCount-first%lockCount)%lockCount <= last-first {
			operation(&l[index].RWMutex)
		}
	}
}

// excludeChanges waits for the changes to extent in progress, and blocks new ones until unlock.
func (l *rangeLocks) excludeChanges(extent base.DeviceRange) (unlock func()) {
	l.forEach(extent, (*sync.RWMutex).Lock)
	return func() { l.forEach(extent, (*sync.RWMutex).Unlock) }
}

// changeMap lets a primary resynchronize only what a returning secondary missed.
// It lives in memory, so after a promotion or a restart all data is compared.
type changeMap struct {
	regionSize base.DeviceOffset
	// counters holds, per region, the issued flush counter just after its latest change.
	counters []atomic.Uint64

	mutex      sync.Mutex
	checkpoint checkpoint
}

// checkpoint is the latest flush that a caught-up secondary acknowledged. It
// covers every region whose counter is below flushCounter.
type checkpoint struct {
	peerName     string
	flushCounter uint64
}

func newChangeMap(size uint64) *changeMap {
	regionSize := uint64(minRegionSize)
	for size/regionSize > maxRegionCount {
		regionSize *= 2
	}
	return &changeMap{regionSize: base.DeviceOffset(regionSize), counters: make([]atomic.Uint64, size/regionSize+1)}
}

func (m *changeMap) markRange(extent base.DeviceRange, counter uint64) {
	for index := extent.Start / m.regionSize; index*m.regionSize < extent.End; index++ {
		base.RaiseCounter(&m.counters[index], counter)
	}
}

// hasChangedSince reports whether a change to extent may have returned since the issued flush counter was counter.
func (m *changeMap) hasChangedSince(extent base.DeviceRange, counter uint64) bool {
	for index := extent.Start / m.regionSize; index*m.regionSize < extent.End; index++ {
		if m.counters[index].Load() >= counter {
			return true
		}
	}
	return false
}

func (m *changeMap) advanceCheckpoint(latest checkpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkpoint = latest
}

// listStaleRanges returns the parts of bounds in which a secondary may differ.
func (m *changeMap) listStaleRanges(bounds base.DeviceRange, peerName string, peerCounter uint64) (ranges []base.DeviceRange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peerName != m.checkpoint.peerName || peerCounter < m.checkpoint.flushCounter {
		return []base.DeviceRange{bounds}
	}
	for index := range m.counters {
		if m.counters[index].Load() < m.checkpoint.flushCounter {
			continue
		}
		region := base.NewRange(base.DeviceOffset(index)*m.regionSize, uint64(m.regionSize)).Intersect(bounds)
		if last := len(ranges) - 1; last >= 0 && ranges[last].End == region.Start {
			ranges[last].End = region.End
		} else {
			ranges = append(ranges, region)
		}
	}
	return ranges
}
