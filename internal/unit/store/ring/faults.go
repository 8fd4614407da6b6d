package ring

import (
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
	// TrackUnflushed lets CutPower drop the records that are not flushed.
	TrackUnflushed bool `json:"track_unflushed,omitempty"`
	// HoldFlushes delays new flushes until it is cleared.
	HoldFlushes bool `json:"hold_flushes,omitempty"`
	// HoldWrites blocks new writes and deallocations until it is cleared.
	HoldWrites bool `json:"hold_writes,omitempty"`
	// FailReads, FailWrites and FailFlushes give EIO. FailWrites includes Deallocate.
	FailReads   bool `json:"fail_reads,omitempty"`
	FailWrites  bool `json:"fail_writes,omitempty"`
	FailFlushes bool `json:"fail_flushes,omitempty"`
	// NoSpace makes Write give ErrNoSpace.
	NoSpace bool `json:"no_space,omitempty"`
}

// maxUnflushedRecords bounds the simulated write cache. Older records count as written back.
const maxUnflushedRecords = 1 << 16

var (
	errInjectedIO      = fmt.Errorf("injected fault: %w", syscall.EIO)
	errInjectedNoSpace = fmt.Errorf("injected fault: %w", ErrNoSpace)
	errPowerCut        = fmt.Errorf("%w: injected power loss", ErrFailed)
)

// FaultInjector is a Store that simulates the failures of a disk under another Store.
type FaultInjector struct {
	Store
	local localChanges

	// stateMutex is held for reading during each operation, so a change of
	// faults has taken effect when it returns.
	stateMutex sync.RWMutex
	faults     Faults
	isPowerCut bool
	// faultsChanged waits on the read lock of stateMutex.
	faultsChanged  sync.Cond
	heldWriteCount atomic.Uint64
	isFull         atomic.Bool

	// cacheMutex serializes tracked changes, so unflushed has their true order.
	cacheMutex sync.Mutex
	// unflushed has the state before each unflushed record.
	unflushed   []logPrefix
	heldWaiters []FlushWaiter
}

// NewFaultInjector wraps a store that Open returned. It starts with no fault.
func NewFaultInjector(store Store) *FaultInjector {
	f := &FaultInjector{Store: store}
	f.faultsChanged.L, f.local = f.stateMutex.RLocker(), newLocalChanges(f)
	return f
}

// CountHeldWrites returns how many changes HoldWrites has blocked.
func (f *FaultInjector) CountHeldWrites() uint64 { return f.heldWriteCount.Load() }

// SetFaults replaces the active faults.
func (f *FaultInjector) SetFaults(faults Faults) {
	f.stateMutex.Lock()
	f.faults = faults
	f.isFull.Store(faults.NoSpace)
	f.faultsChanged.Broadcast()
	if !faults.TrackUnflushed {
		f.unflushed = nil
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

// CutPower simulates a power loss: seed selects a tracked unflushed record as the first torn one, so
// that it and all later ones are lost. Every later operation fails with ErrFailed.
func (f *FaultInjector) CutPower(seed uint64) error {
	f.stateMutex.Lock()
	f.isPowerCut = true
	prefixes := f.unflushed
	f.stateMutex.Unlock()
	defer f.SetFaults(Faults{})

	return f.Store.(damageable).loseSuffix(prefixes, rand.New(rand.NewPCG(seed, 0)))
}

// CorruptBlock flips one stored bit of the allocated block that contains offset.
func (f *FaultInjector) CorruptBlock(offset base.DeviceOffset) error {
	allocation, err := f.AllocationStatus(base.NewRange(BlockAt(offset).Offset(), blockSize))
	if err != nil {
		return err
	}
	if !allocation.IsAllocated {
		return fmt.Errorf("the block at offset %d is not allocated", offset)
	}
	return f.Store.(damageable).corruptBlock(BlockAt(offset))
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

// TryRead implements Store.
func (f *FaultInjector) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	return f.selectError(f.faults.FailReads) == nil && f.Store.TryRead(buffer, offset)
}

// ReadVersions implements Store.
func (f *FaultInjector) ReadVersions(buffer []byte, first BlockNumber, versions []Change) error {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	if err := f.selectError(f.faults.FailReads); err != nil {
		return err
	}
	return f.Store.ReadVersions(buffer, first, versions)
}

// Write implements Store.
func (f *FaultInjector) Write(data []byte, offset base.DeviceOffset) error {
	return f.local.Write(data, offset)
}

// Deallocate implements Store.
func (f *FaultInjector) Deallocate(extent base.DeviceRange) error { return f.local.Deallocate(extent) }

// Append implements Store. The faults of writes do not apply to a record without changes.
func (f *FaultInjector) Append(record Record) error {
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	hasChanges := len(record.Changes) > 0
	if hasChanges && f.faults.HoldWrites {
		f.heldWriteCount.Add(1)
	}
	for hasChanges && f.faults.HoldWrites {
		f.faultsChanged.Wait()
	}
	if err := f.selectError(hasChanges && f.faults.FailWrites); err != nil {
		return err
	}
	if f.faults.NoSpace && slices.ContainsFunc(record.Changes, func(change Change) bool { return change.Kind == ChangeWrite }) {
		return errInjectedNoSpace
	}
	if !f.faults.TrackUnflushed {
		return f.Store.Append(record)
	}
	f.cacheMutex.Lock()
	defer f.cacheMutex.Unlock()
	f.unflushed = append(f.unflushed[len(f.unflushed)/maxUnflushedRecords:], f.Store.(damageable).sealPrefix())
	return f.Store.Append(record)
}

// Statistics implements Store.
func (f *FaultInjector) Statistics() Statistics {
	statistics := f.Store.Statistics()
	statistics.IsFull = statistics.IsFull || f.isFull.Load()
	return statistics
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
		f.unflushed = nil
	}
	return f.Store.Flush(waiter)
}

// Close releases held flushes and closes the wrapped store.
func (f *FaultInjector) Close() error {
	f.SetFaults(Faults{})
	return f.Store.Close()
}
