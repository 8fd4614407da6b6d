package layer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// A change that frees space may first need some: a discard or a rollback adds pages, and a copy fills holes at home.
// The store reserves space only for allocated blocks, so the last blocks of the pool, the spare area, hold filler that
// such a change deallocates. They are free in the bitmap, and nothing reads them, so their state needs no journal.

const (
	minSpareSize, maxSpareSize = 16 << 20, 64 << 20
	// spareSizeDivisor is the bytes of a unit for each byte of its spare area above minSpareSize.
	spareSizeDivisor = 4096
	// spareStepCount is the number of parts in which the spare area is deallocated.
	spareStepCount = 4
	spareFiller    = formatVersion<<56 | 0x5250_5352_594c_46 // "FLYRSPR"
)

var (
	errPoolFull = fmt.Errorf("%w: the layer pool is full", store.ErrNoSpace)
	errSpareDue = fmt.Errorf("%w: the spare area of the layers must be refilled first", store.ErrNoSpace)
)

type spareArea struct {
	blocks blockRun // Constant while serving. The allocator uses none of them.
	// isDue is set from a deallocation until the refill, and meanwhile no write of a guest takes new space.
	isDue atomic.Bool
	// userCount counts the changes that are using the deallocated space.
	userCount atomic.Int32

	mutex           sync.Mutex // Serializes the changes of blocks, and guards the fields below.
	isFull, isEmpty bool       // Both are false if the state is unknown.
}

func computeSpareBlockCount(unitSize uint64) uint64 {
	return min(minSpareSize+unitSize/spareSizeDivisor, maxSpareSize) / blockSize
}

// locateSpareArea leaves out the blocks that release 0.4.0, which has no spare area, may have allocated.
func (e *engine) locateSpareArea() blockRun {
	first := uint(e.pool.count - e.spareBlockCount)
	for index := range e.allocator.unavailable.EachSet() {
		first = max(first, index+1)
	}
	return blockRun{e.pool.first + blockNumber(first), e.pool.count - uint64(first)}
}

// getUsableBlockCount returns the number of pool blocks below the spare area.
func (e *engine) getUsableBlockCount() uint64 { return uint64(e.spare.blocks.first - e.pool.first) }

// findRun returns the first run of extent that is allocated or not, according to isAllocated, or an empty range.
func (e *engine) findRun(extent base.DeviceRange, isAllocated bool) (base.DeviceRange, error) {
	for !extent.IsEmpty() {
		allocation, err := e.device.AllocationStatus(extent)
		if err != nil || allocation.IsAllocated == isAllocated {
			return base.NewRange(extent.Start, allocation.Length), err
		}
		extent.Start += base.DeviceOffset(allocation.Length)
	}
	return extent, nil
}

// restoreSpare fills the spare area, or empties it if the unit has no layer. It fails while a change is using that space.
func (e *engine) restoreSpare() (err error) {
	s := &e.spare
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch hasLayers := e.tree.Load().layerCount > 0; {
	case s.userCount.Load() > 0:
		return errSpareDue
	case hasLayers && !s.isFull:
		err = e.fillHoles(s.blocks.getRange())
		s.isFull, s.isEmpty = err == nil, false
	case !hasLayers && !s.isEmpty:
		err = e.deallocateRuns([]blockRun{s.blocks})
		s.isFull, s.isEmpty = false, err == nil
		e.needsSync.Store(true)
	}
	if err == nil {
		s.isDue.Store(false)
	}
	return err
}

// maintainSpare is restoreSpare, for which a lack of space is no error.
func (e *engine) maintainSpare() error {
	if err := e.restoreSpare(); !errors.Is(err, store.ErrNoSpace) {
		return err
	}
	return nil
}

func (e *engine) fillHoles(extent base.DeviceRange) error {
	const maxWriteSize = 256 << 10
	for {
		hole, err := e.findRun(extent.Intersect(base.NewRange(extent.Start, maxWriteSize)), false)
		if err == nil && !hole.IsEmpty() {
			err = e.writeBlocks(blockRun{blockNumber(hole.Start / blockSize), hole.Length() / blockSize}, (&words{spareFiller}).encode)
			e.needsSync.CompareAndSwap(false, err == nil)
		}
		if err == nil {
			err = context.Cause(e.lifetime)
		}
		if extent.Start = hole.End; err != nil || extent.IsEmpty() {
			return err
		}
	}
}

// releaseSpare deallocates the next part of the spare area, unless it is empty.
func (e *engine) releaseSpare() (isReleased bool, err error) {
	s := &e.spare
	s.mutex.Lock()
	defer s.mutex.Unlock()
	area := s.blocks.getRange()
	filled, err := e.findRun(area, true)
	if err != nil || filled.IsEmpty() {
		return false, err
	}
	s.isFull = false
	s.isDue.Store(true)
	return true, e.device.Deallocate(area.Intersect(base.NewRange(filled.Start, e.spareBlockCount/spareStepCount*blockSize)))
}

func isStoreFull(err error) bool {
	return errors.Is(err, store.ErrNoSpace) && !errors.Is(err, errPoolFull)
}

// retryWithSpare is retryWithSpace that then gives the spare area to change, part by part.
func (e *engine) retryWithSpare(change func() error) error {
	err := e.retryWithSpace(change)
	if !isStoreFull(err) || e.getPhase() != phaseServing {
		return err
	}
	e.spare.userCount.Add(1)
	defer e.spare.userCount.Add(-1)
	for isStoreFull(err) {
		if isReleased, releaseErr := e.releaseSpare(); releaseErr != nil {
			return releaseErr
		} else if !isReleased {
			break
		}
		err = e.retryWithSpace(change)
	}
	return err
}

// checkSpareIsKept returns errSpareDue if a write to extent of the device would take the space of the spare area.
func (e *engine) checkSpareIsKept(extent base.DeviceRange) error {
	if !e.spare.isDue.Load() {
		return nil
	}
	hole, err := e.findRun(extent, false)
	if err == nil && !hole.IsEmpty() {
		return errSpareDue
	}
	return err
}

// retryAfterRefill repeats a write of a guest that has failed with errSpareDue, if the spare area can be refilled.
func (e *engine) retryAfterRefill(write func() error) error {
	err := write()
	if !errors.Is(err, errSpareDue) {
		return err
	}
	if err := e.restoreSpare(); err != nil {
		return err
	}
	return write()
}

func (e *engine) PreparePlainWrite(extent base.DeviceRange) error {
	if !e.spare.isDue.Load() {
		return nil
	}
	return e.retryWithSpace(func() error { return e.retryAfterRefill(func() error { return e.checkSpareIsKept(extent) }) })
}
