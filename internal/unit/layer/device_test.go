package layer_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	blockSize  = base.BlockSize
	regionSize = base.LayerRegionSize
)

var errCrashed = errors.New("the device has crashed")

// block is immutable once it is stored. A nil block is deallocated.
type block = [blockSize]byte

// memoryDevice is a layer.Device that can lose any of its unflushed blocks.
type memoryDevice struct {
	mutex   sync.Mutex
	current map[base.DeviceOffset]*block
	// earlier has the replaced versions of each unflushed block, from the durable one on.
	earlier map[base.DeviceOffset][]*block
	corrupt map[base.DeviceOffset]bool
	// checkChange may fail a Sync, or the change of a block. needsSpace is set if that block is unallocated and gets data.
	checkChange func(isSync, needsSpace bool) error
	changeCount int
}

func newMemoryDevice() *memoryDevice {
	return &memoryDevice{
		current: map[base.DeviceOffset]*block{}, earlier: map[base.DeviceOffset][]*block{}, corrupt: map[base.DeviceOffset]bool{},
		checkChange: func(bool, bool) error { return nil },
	}
}

func (d *memoryDevice) visitBlocks(extent base.DeviceRange, visit func(start base.DeviceOffset, part base.DeviceRange) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for start := extent.Start &^ (blockSize - 1); start < extent.End; start += blockSize {
		if err := visit(start, extent.Intersect(base.NewRange(start, blockSize))); err != nil {
			return err
		}
	}
	return nil
}

func (d *memoryDevice) Read(buffer []byte, offset base.DeviceOffset) error {
	clear(buffer)
	return d.visitBlocks(base.NewRange(offset, uint64(len(buffer))), func(start base.DeviceOffset, part base.DeviceRange) error {
		if d.corrupt[start] {
			return &store.ChecksumError{Offset: start}
		}
		if content := d.current[start]; content != nil {
			copy(buffer[part.Start-offset:], content[part.Start-start:part.End-start])
		}
		return nil
	})
}

func (d *memoryDevice) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return offset/blockSize%3 > 0 && d.Read(buffer, offset) == nil
}

func (d *memoryDevice) change(extent base.DeviceRange, data []byte) error {
	return d.visitBlocks(extent, func(start base.DeviceOffset, part base.DeviceRange) error {
		previous := d.current[start]
		if previous == nil && data == nil {
			return nil
		}
		if err := d.checkChange(false, previous == nil); err != nil {
			return err
		}
		d.changeCount++
		d.earlier[start] = append(d.earlier[start], previous)
		delete(d.corrupt, start)
		if data == nil && part.Length() == blockSize {
			delete(d.current, start)
			return nil
		}
		next := new(block)
		if previous != nil {
			*next = *previous
		}
		if clear(next[part.Start-start : part.End-start]); data != nil {
			copy(next[part.Start-start:], data[part.Start-extent.Start:])
		}
		d.current[start] = next
		return nil
	})
}

func (d *memoryDevice) Write(data []byte, offset base.DeviceOffset) error {
	return d.change(base.NewRange(offset, uint64(len(data))), data)
}

func (d *memoryDevice) Deallocate(extent base.DeviceRange) error { return d.change(extent, nil) }

func (d *memoryDevice) AllocationStatus(extent base.DeviceRange) (store.Allocation, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	end := extent.Start &^ (blockSize - 1)
	isAllocated := d.current[end] != nil
	for end < extent.End && (d.current[end] != nil) == isAllocated {
		end += blockSize
	}
	return store.Allocation{Length: uint64(min(end, extent.End) - extent.Start), IsAllocated: isAllocated}, nil
}

func (d *memoryDevice) Sync() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.checkChange(true, false)
	if err == nil {
		clear(d.earlier)
	}
	return err
}

// cutPower gives each unflushed block one of its earlier versions, with probability lossRate.
func (d *memoryDevice) cutPower(random *rand.Rand, lossRate float64) {
	for _, start := range slices.Sorted(maps.Keys(d.earlier)) {
		if versions := d.earlier[start]; random.Float64() < lossRate {
			if d.current[start] = versions[random.IntN(len(versions))]; d.current[start] == nil {
				delete(d.current, start)
			}
		}
	}
	clear(d.earlier)
}

func (d *memoryDevice) listAllocatedBlocks(extent base.DeviceRange) []base.DeviceOffset {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.current)), func(start base.DeviceOffset) bool { return start < extent.Start || start >= extent.End })
}
