// Package store keeps the sectors of one logical unit in a directory.
//
// There are two engines. On tmpfs, the in-place engine overwrites a sparse
// file. On a disk, the log engine turns random writes into sequential
// O_DIRECT appends. Both checksum every 4 KiB
// block. docs/storage.md describes their formats.
package store

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/fencefs/fencefs/internal/base"
)

// Store is a thin-provisioned array of sectors with a volatile write cache.
//
// All methods are safe for concurrent use. Offsets and lengths are multiples
// of base.SectorSize. A Write or Deallocate is visible to every Read that
// starts after it returns, and durable once a Flush that started after it has
// completed. After a crash each sector holds its last durable content, or the
// content of one later Write or Deallocate. No method retains its buffer.
type Store interface {
	// Size returns the capacity in bytes.
	Size() uint64
	// Read fills buffer from offset. Unallocated sectors read as zeros. A
	// block that fails its checksum gives a *ChecksumError.
	Read(buffer []byte, offset base.DeviceOffset) error
	// TryRead is Read without waiting for a disk. If it returns false, buffer is undefined and Read has to be used.
	TryRead(buffer []byte, offset base.DeviceOffset) bool
	// Prefetch announces accesses to extents, which need not be valid. It has no other effect than on speed.
	Prefetch(extents []base.DeviceRange)
	// Write stores data at offset. It blocks only while the write cache is
	// full, or to read the rest of a partly written block. Writing a whole
	// block repairs a corrupt one. After an error each sector is old or new.
	Write(data []byte, offset base.DeviceOffset) error
	// Deallocate makes extent read as zeros and releases its space. Its cost
	// is proportional to the allocated part of extent.
	Deallocate(extent base.DeviceRange) error
	// InvalidateBlock makes the block that contains offset give a
	// *ChecksumError until it is overwritten or deallocated. sum becomes the result of GetChecksum.
	InvalidateBlock(offset base.DeviceOffset, sum uint32) error
	// GetChecksum returns the checksum of the last version of the corrupt block at offset, or UnknownChecksum.
	GetChecksum(offset base.DeviceOffset) (uint32, error)
	// MatchesChecksum reports whether what remains of the corrupt block at offset and of its table
	// entry identifies content as that block's last version. The result is valid only if the caller excludes changes to it.
	MatchesChecksum(content []byte, offset base.DeviceOffset, peer PeerHistory) (bool, error)
	// ListDamagedRanges returns the ranges in which Open found a corrupt block. The last may exceed Size.
	ListDamagedRanges() []base.DeviceRange
	// AllocationStatus describes a non-empty prefix of extent, which must not be empty.
	AllocationStatus(extent base.DeviceRange) (Allocation, error)
	// Flush makes every Write and Deallocate that has returned durable,
	// without blocking. If that needs no I/O, as on tmpfs, it returns the flush
	// counter and true, and never calls waiter. Otherwise it returns false and
	// calls waiter once from another goroutine, possibly before it returns.
	// Concurrent flushes share one fdatasync; waiters are called in order.
	Flush(waiter FlushWaiter) (counter base.FlushCounter, isComplete bool)
	// FlushCounter returns the highest durable value of RaiseFlushCounter; every change before
	// that call is durable too. It never rises by itself, so that replicas can be compared.
	FlushCounter() base.FlushCounter
	// RaiseFlushCounter makes every later Flush report at least minimum.
	RaiseFlushCounter(minimum base.FlushCounter)
	// GetLogCorruption returns why Open could not recover every durable change, or nil.
	// Such a store fails every access with ErrFailed.
	GetLogCorruption() error
	// RetryLogRecovery makes it usable if the cause, such as a read error, has ended.
	RetryLogRecovery() error
	// DiscardCorruptLog gives up those changes. Any block may then be old, so the flush counter becomes 0.
	DiscardCorruptLog() error
	// Statistics returns the current space and I/O counters.
	Statistics() Statistics
	// Close flushes and releases the store. No other call may be in progress or follow.
	Close() error
}

// PeerHistory is what is known about the replica that has a copy of a block. The zero value says nothing.
type PeerHistory struct {
	// FlushCounter is that of its store. If this store has had the same, the replica has every change before that flush.
	FlushCounter base.FlushCounter
	// HasVersionOfOpen says that it has every change to the block that was flushed before this store was opened.
	HasVersionOfOpen bool
}

// UnknownChecksum is that of a block whose table entry is damaged beyond repair.
const UnknownChecksum = 0

// FlushWaiter receives the result of a Flush that needed I/O.
type FlushWaiter interface {
	// CompleteFlush must not block. After an error, unflushed writes may be lost.
	CompleteFlush(counter base.FlushCounter, err error)
}

// FlushWaiterFunc adapts a function to FlushWaiter.
type FlushWaiterFunc func(counter base.FlushCounter, err error)

// CompleteFlush calls f.
func (f FlushWaiterFunc) CompleteFlush(counter base.FlushCounter, err error) { f(counter, err) }

// Sync flushes store and waits for the result.
func Sync(store Store) (base.FlushCounter, error) {
	var delayedCounter base.FlushCounter
	result := make(chan error, 1)
	counter, isComplete := store.Flush(FlushWaiterFunc(func(counter base.FlushCounter, err error) {
		delayedCounter = counter
		result <- err
	}))
	if isComplete {
		return counter, nil
	}
	err := <-result
	return delayedCounter, err
}

// Allocation is a run of sectors that are all allocated or all unallocated.
// The run that follows it may have the same state.
type Allocation struct {
	Length      uint64 // In bytes.
	IsAllocated bool
}

// Statistics are a store's space and I/O counters. Counts start at Open.
type Statistics struct {
	// UsedBytes is the space that the store occupies on its file system.
	UsedBytes uint64 `json:"used_bytes"`
	// AvailableBytes is the free space of that file system.
	AvailableBytes uint64 `json:"available_bytes"`
	// SyncCount counts group flushes that reached the disk.
	SyncCount uint64 `json:"sync_count"`
	// RelocatedBytes counts the live data that log cleaning has copied.
	RelocatedBytes uint64 `json:"relocated_bytes"`
}

var (
	// ErrNoSpace matches the error of a Write that found the file system full.
	// The store stays usable, and allocated blocks can still be overwritten.
	ErrNoSpace error = syscall.ENOSPC
	// ErrInvalidRange matches the error of a misaligned or out-of-bounds request.
	ErrInvalidRange = errors.New("invalid sector range")
	// ErrFailed matches every error of a store that could not make writes
	// durable. It stays failed until it is opened again.
	ErrFailed = errors.New("store has failed")
)

// ChecksumError reports a block whose stored bytes are not those written, or cannot be read.
type ChecksumError struct {
	// Offset is the start of the corrupt block of base.BlockSize bytes.
	Offset base.DeviceOffset
	// ReadError is the disk's error, if there was one.
	ReadError error
}

func (e *ChecksumError) Error() string {
	if e.ReadError != nil {
		return fmt.Sprintf("unreadable block at offset %d: %v", e.Offset, e.ReadError)
	}
	return fmt.Sprintf("checksum mismatch in the block at offset %d", e.Offset)
}
