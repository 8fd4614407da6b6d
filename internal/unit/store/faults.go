package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/fencefs/fencefs/internal/base"
)

// Faults selects the failures that a FaultInjector simulates.
type Faults struct {
	// TrackUnflushed keeps what each change overwrites until it is flushed, so that CutPower can undo it.
	TrackUnflushed bool `json:"track_unflushed,omitempty"`
	// HoldFlushes delays new flushes until it is cleared.
	HoldFlushes bool `json:"hold_flushes,omitempty"`
	// HoldWrites blocks new writes and deallocations until it is cleared.
	HoldWrites bool `json:"hold_writes,omitempty"`
	// HeldDataPrefix limits HoldWrites to the changes whose data starts with it. A deallocation has zeros.
	HeldDataPrefix string `json:"held_data_prefix,omitempty"`
	// FailReads, FailWrites and FailFlushes give EIO. FailWrites includes Deallocate.
	FailReads   bool `json:"fail_reads,omitempty"`
	FailWrites  bool `json:"fail_writes,omitempty"`
	FailFlushes bool `json:"fail_flushes,omitempty"`
	// NoSpace makes Write give ErrNoSpace.
	NoSpace bool `json:"no_space,omitempty"`
}

// maxUndoBytes bounds the simulated write cache. Older changes count as written back.
const maxUndoBytes = 256 << 20

var (
	errInjectedIO      = fmt.Errorf("injected fault: %w", syscall.EIO)
	errInjectedNoSpace = fmt.Errorf("injected fault: %w", ErrNoSpace)
	errPowerCut        = fmt.Errorf("%w: injected power loss", ErrFailed)
)

// FaultInjector is a Store that simulates the failures of a disk under another Store.
type FaultInjector struct {
	Store

	// stateMutex is held for reading during each operation, so a change of
	// faults has taken effect when it returns.
	stateMutex sync.RWMutex
	faults     Faults
	isPowerCut bool
	// faultsChanged waits on the read lock of stateMutex.
	faultsChanged  sync.Cond
	heldWriteCount atomic.Uint64

	// cacheMutex serializes tracked changes, so undoRecords has their true order.
	cacheMutex  sync.Mutex
	undoRecords []undoRecord
	undoBytes   int
	heldWaiters []FlushWaiter
}

// undoRecord holds the bytes that an unflushed change replaced.
type undoRecord struct {
	offset base.DeviceOffset
	data   []byte
}

// revertSectors writes back all, some or none of the sectors of r. From tearLimit on, the sectors of a block share one decision.
func (r undoRecord) revertSectors(random *rand.Rand, tearLimit base.DeviceOffset, write func(sector []byte, offset base.DeviceOffset) error) error {
	lossProbability := [...]float64{1, 1, 0.5, 0.02, 0}[random.IntN(5)]
	for start, length := 0, base.SectorSize; start < len(r.data); start += length {
		offset := r.offset + base.DeviceOffset(start)
		if offset >= tearLimit {
			length = min(len(r.data)-start, int(blockSize-offset%blockSize))
		}
		if random.Float64() >= lossProbability {
			continue
		}
		if err := write(r.data[start:][:length], offset); err != nil {
			return err
		}
	}
	return nil
}

// NewFaultInjector wraps a store that Open returned. It starts with no fault.
func NewFaultInjector(store Store) *FaultInjector {
	f := &FaultInjector{Store: store}
	f.faultsChanged.L = f.stateMutex.RLocker()
	return f
}

// CountHeldWrites returns how many changes HoldWrites has blocked.
func (f *FaultInjector) CountHeldWrites() uint64 { return f.heldWriteCount.Load() }

// SetFaults replaces the active faults.
func (f *FaultInjector) SetFaults(faults Faults) {
	f.stateMutex.Lock()
	f.faults = faults
	f.faultsChanged.Broadcast()
	if !faults.TrackUnflushed {
		f.undoRecords, f.undoBytes = nil, 0
	}
	waiters := f.heldWaiters
	f.heldWaiters = nil
	f.stateMutex.Unlock()
	for _, waiter := range waiters {
		if counter, isComplete := f.Flush(waiter); isComplete {
			waiter.CompleteFlush(counter, nil)
		}
	}
}

// CutPower simulates a power loss: each tracked unflushed change is dropped,
// torn at sector boundaries or kept, as seed decides. The result is made
// durable, and every later operation fails with ErrFailed.
// No engine tears a block. Hosts must tolerate that, but the layer area from tearLimit on need not.
func (f *FaultInjector) CutPower(seed uint64, tearLimit base.DeviceOffset) error {
	f.stateMutex.Lock()
	f.isPowerCut = true
	records := f.undoRecords
	f.stateMutex.Unlock()
	defer f.SetFaults(Faults{})

	random := rand.New(rand.NewPCG(seed, 0))
	for _, record := range slices.Backward(records) {
		if err := record.revertSectors(random, tearLimit, f.Store.Write); err != nil {
			return err
		}
	}
	_, err := Sync(f.Store)
	return err
}

// CorruptBlock flips one stored bit of the allocated block that contains offset.
func (f *FaultInjector) CorruptBlock(offset base.DeviceOffset) error {
	engine, isEngine := f.Store.(interface{ corruptBlock(blockNumber) error })
	if !isEngine {
		return fmt.Errorf("corrupt a block of %T: %w", f.Store, errors.ErrUnsupported)
	}
	allocation, err := f.AllocationStatus(base.NewRange(blockAt(offset).offset(), blockSize))
	if err != nil {
		return err
	}
	if !allocation.IsAllocated {
		return fmt.Errorf("the block at offset %d is not allocated", offset)
	}
	return engine.corruptBlock(blockAt(offset))
}

// selectError returns the error of an operation whose fault flag is isFailing.
func (f *FaultInjector) selectError(isFailing bool) error {
	switch {
	case f.isPowerCut:
		return errPowerCut
	case isFailing:
		return errInjectedIO
	default:
		return nil
	}
}

// Read implements Store.
func (f *FaultInjector) Read(buffer []byte, offset base.DeviceOffset) error {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	if err := f.selectError(f.faults.FailReads); err != nil {
		return err
	}
	return f.Store.Read(buffer, offset)
}

// ReadUncached implements Store.
func (f *FaultInjector) ReadUncached(buffer []byte, offset base.DeviceOffset) error {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	if err := f.selectError(f.faults.FailReads); err != nil {
		return err
	}
	return f.Store.ReadUncached(buffer, offset)
}

// TryRead implements Store.
func (f *FaultInjector) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	return f.selectError(f.faults.FailReads) == nil && f.Store.TryRead(buffer, offset)
}

// Write implements Store.
func (f *FaultInjector) Write(data []byte, offset base.DeviceOffset) error {
	isHeld := func() bool { return f.holdsData(data) }
	return f.applyChange(bufferRange(data, offset), isHeld, func() error {
		if f.faults.NoSpace {
			return errInjectedNoSpace
		}
		return f.Store.Write(data, offset)
	})
}

// Deallocate implements Store.
func (f *FaultInjector) Deallocate(extent base.DeviceRange) error {
	isHeld := func() bool { return f.holdsData(nil) }
	return f.applyChange(extent, isHeld, func() error { return f.Store.Deallocate(extent) })
}

// holdsData reports whether data, which is empty for a deallocation, has HeldDataPrefix. The caller holds stateMutex.
func (f *FaultInjector) holdsData(data []byte) bool {
	if len(data) == 0 {
		data = zeroBlock[:]
	}
	return bytes.HasPrefix(data, []byte(f.faults.HeldDataPrefix))
}

func (f *FaultInjector) applyChange(extent base.DeviceRange, isHeld func() bool, change func() error) error {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	if f.faults.HoldWrites && isHeld() {
		f.heldWriteCount.Add(1)
	}
	for f.faults.HoldWrites && isHeld() {
		f.faultsChanged.Wait()
	}
	if err := f.selectError(f.faults.FailWrites); err != nil {
		return err
	}
	if f.faults.TrackUnflushed {
		f.cacheMutex.Lock()
		defer f.cacheMutex.Unlock()
		f.recordUndo(extent)
	}
	return change()
}

// recordUndo saves the start of extent. What it cannot read, it cannot undo.
func (f *FaultInjector) recordUndo(extent base.DeviceRange) {
	const maxRecordBytes = 4 << 20
	data := make([]byte, min(extent.Length(), maxRecordBytes))
	if f.Store.Read(data, extent.Start) != nil {
		return
	}
	f.undoRecords = append(f.undoRecords, undoRecord{extent.Start, data})
	for f.undoBytes += len(data); f.undoBytes > maxUndoBytes; f.undoRecords = f.undoRecords[1:] {
		f.undoBytes -= len(f.undoRecords[0].data)
	}
}

// Flush implements Store.
func (f *FaultInjector) Flush(waiter FlushWaiter) (base.FlushCounter, bool) {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	if err := f.selectError(f.faults.FailFlushes); err != nil && !f.faults.HoldFlushes {
		go waiter.CompleteFlush(0, err)
		return 0, false
	}
	if f.faults.HoldFlushes || f.faults.TrackUnflushed {
		f.cacheMutex.Lock()
		defer f.cacheMutex.Unlock()
		if f.faults.HoldFlushes {
			f.heldWaiters = append(f.heldWaiters, waiter)
			return 0, false
		}
		f.undoRecords, f.undoBytes = nil, 0
	}
	return f.Store.Flush(waiter)
}

// Close releases held flushes and closes the wrapped store.
func (f *FaultInjector) Close() error {
	f.SetFaults(Faults{})
	return f.Store.Close()
}
