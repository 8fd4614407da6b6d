package mirror

import (
	"math/bits"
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

// lockSet has a bit for each of the rangeLocks.
type lockSet uint64

func selectLocks(extent base.DeviceRange) (selected lockSet) {
	first, last := extent.Start/minRegionSize, (extent.End-1)/minRegionSize
	for region := first; region <= min(last, first+lockCount); region++ {
		selected |= 1 << (region % lockCount)
	}
	return selected
}

// forEach applies operation to the selected locks, in ascending order.
func (l *rangeLocks) forEach(selected lockSet, operation func(*sync.RWMutex)) {
	for ; selected != 0; selected &= selected - 1 {
		operation(&l[bits.TrailingZeros64(uint64(selected))].RWMutex)
	}
}

// excludeChanges waits for the changes to extent in progress, and blocks new ones until unlock.
func (l *rangeLocks) excludeChanges(extent base.DeviceRange) (unlock func()) {
	l.forEach(selectLocks(extent), (*sync.RWMutex).Lock)
	return func() { l.forEach(selectLocks(extent), (*sync.RWMutex).Unlock) }
}

// changeMap lets a primary resynchronize only what a returning secondary missed.
// It lives in memory, so after a promotion or a restart all data is compared.
type changeMap struct {
	regionSize base.DeviceOffset
	// counters holds, per region, the issued flush counter just after its latest change, or when it was last known to be stale.
	counters []atomic.Uint64

	mutex      sync.Mutex
	checkpoint checkpoint
}

// checkpoint is the latest flush that the secondary acknowledged. It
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
	count := size/regionSize + 1
	return &changeMap{regionSize: base.DeviceOffset(regionSize), counters: make([]atomic.Uint64, count)}
}

func (m *changeMap) markRange(extent base.DeviceRange, counter uint64) {
	for index := extent.Start / m.regionSize; index*m.regionSize < extent.End; index++ {
		base.RaiseCounter(&m.counters[index], counter)
	}
}

func (m *changeMap) markRanges(ranges []base.DeviceRange, counter uint64) {
	for _, extent := range ranges {
		m.markRange(extent, counter)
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

func (m *changeMap) getCheckpoint() checkpoint {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.checkpoint
}

func (m *changeMap) advanceCheckpoint(latest checkpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkpoint = latest
}

// markStaleRanges returns the parts of bounds in which a secondary may differ. It marks them with
// counter, because the secondary's flush counter will rise before it has received them.
func (m *changeMap) markStaleRanges(bounds base.DeviceRange, peer checkpoint, counter uint64) []base.DeviceRange {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peer.peerName != m.checkpoint.peerName || peer.flushCounter < m.checkpoint.flushCounter {
		m.markRange(bounds, counter)
	}
	return m.listChangedRanges(bounds, m.checkpoint.flushCounter)
}

func (m *changeMap) listChangedRanges(bounds base.DeviceRange, counter uint64) (ranges []base.DeviceRange) {
	for start := bounds.Start; start < bounds.End; start += m.regionSize {
		if region := base.NewRange(start, uint64(m.regionSize)).Intersect(bounds); m.hasChangedSince(region, counter) {
			ranges = appendRange(ranges, region)
		}
	}
	return ranges
}
