// Package ring keeps the sectors of one logical unit in a directory.
//
// Changes go to a circular log, and from there to home locations in address order.
// Every 4 KiB block has a checksum and a change number. docs/storage.md describes the format.
package ring

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/fencefs/fencefs/internal/base"
)

// Store is a thin-provisioned array of sectors with a volatile write cache.
//
// All methods are safe for concurrent use. Offsets and lengths are multiples
// of base.SectorSize. An Append is visible to every read that starts after it
// returns, and durable once a Flush that started after it has completed. A crash
// loses a suffix of the other records, and never part of one. No method
// retains its arguments. A Writer makes records of guests' requests.
type Store interface {
	// Size returns the capacity in bytes.
	Size() uint64
	// Read fills buffer from offset. Unallocated sectors read as zeros. A
	// block that fails its checksum gives a *ChecksumError.
	Read(buffer []byte, offset base.DeviceOffset) error
	// ReadUncached is Read that bypasses the page cache, and so verifies the disk.
	ReadUncached(buffer []byte, offset base.DeviceOffset) error
	// TryRead is Read without waiting for a disk. If it returns false, buffer is undefined and Read has to be used.
	TryRead(buffer []byte, offset base.DeviceOffset) bool
	// ReadVersions fills versions with the current version of each block from first. Their Data is
	// in buffer. A corrupt block is a ChangeInvalidate with the Number and Checksum that it should
	// have, or with MaxSequence if those are lost too. With a nil buffer, no data is verified, and
	// an entry that cannot be read gives a *ChecksumError. The Number of a rebuilt entry is only an upper bound.
	ReadVersions(buffer []byte, first BlockNumber, versions []Change) error
	// GetHasher returns Options.Hasher.
	GetHasher() *Hasher
	// Prefetch announces partial writes to extents, which need not be valid. It has no other effect than on speed.
	Prefetch(extents []base.DeviceRange)
	// AllocationStatus describes a non-empty prefix of extent, which must not be empty.
	AllocationStatus(extent base.DeviceRange) (Allocation, error)
	// ListChanges visits in address order, without Data, each version in extent whose Number is above
	// since. It may miss changes that are appended meanwhile. It reads only the pages of the table
	// that have such a version, so it omits a lost entry in a region that has not changed since.
	// It also omits that of any block that has not changed after RaiseMirroredSequence, unless since is lower.
	// An unreadable entry counts as lost.
	ListChanges(since Sequence, extent base.DeviceRange, visit func(Change) error) error
	// ListDamagedRanges returns the regions that had an invalid block at Open, or have lost an entry since. The last may exceed Size.
	ListDamagedRanges() []base.DeviceRange
	// RecoverChecksums tries to rebuild the lost entries of the region of block from the data and the checksums of
	// a mirror's copies. Those may be of any age, because the result counts only if it has the directory's digest.
	RecoverChecksums(block BlockNumber, mirror *[BlocksPerRegion]Checksum) error
	// RaiseMirroredSequence says that the mirror has every change up to sequence durably. A wrong value only weakens the recovery of lost entries.
	RaiseMirroredSequence(sequence Sequence)

	// Append applies record, or nothing if it fails. It blocks while the log is full.
	// The last change of a block wins, whatever its Number.
	Append(record Record) error
	// Flush makes every Append that has returned durable, without blocking. If that
	// needs no I/O, as on tmpfs, it returns the flush counter and true, and never calls
	// waiter. Otherwise it returns false and calls waiter once from another goroutine,
	// possibly before it returns. Concurrent flushes share one fdatasync; waiters are called in order.
	Flush(waiter FlushWaiter) (counter base.FlushCounter, isComplete bool)
	// GetHead returns the Head after the last Append, and GetDurableHead one that survives a power loss.
	GetHead() Head
	GetDurableHead() Head

	// GetAnnotation returns the argument of the last durable SetAnnotation. The caller must not change it.
	GetAnnotation() []byte
	// SetAnnotation makes every Append that has returned durable, and then up to MaxAnnotationSize opaque bytes. It needs no free space.
	SetAnnotation(annotation []byte) error

	// Write and Deallocate append a record with the next Sequence.
	Write(data []byte, offset base.DeviceOffset) error
	Deallocate(extent base.DeviceRange) error
	// FlushCounter returns that of GetDurableHead.
	FlushCounter() base.FlushCounter
	// RaiseFlushCounter makes every later Flush report at least minimum.
	RaiseFlushCounter(minimum base.FlushCounter)

	// Statistics returns the current space and I/O counters.
	Statistics() Statistics
	// Close flushes and releases the store. No other call may be in progress or follow.
	Close() error
}

// FlushWaiter receives the result of a Flush that needed I/O.
type FlushWaiter interface {
	// CompleteFlush must not block. After an error, unflushed writes may be lost.
	CompleteFlush(counter base.FlushCounter, err error)
}

// FlushWaiterFunc adapts a function to FlushWaiter.
type FlushWaiterFunc func(counter base.FlushCounter, err error)

// CompleteFlush calls f.
func (f FlushWaiterFunc) CompleteFlush(counter base.FlushCounter, err error) { f(counter, err) }

// Flusher is the Flush method of a store.
type Flusher interface {
	Flush(waiter FlushWaiter) (counter base.FlushCounter, isComplete bool)
}

// Sync flushes store and waits for the result.
func Sync(store Flusher) (base.FlushCounter, error) {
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
	// ReleasableBytes is the part of UsedBytes that the log gives back as the file system fills.
	ReleasableBytes uint64 `json:"-"`
	// SyncCount counts group flushes that reached the disk.
	SyncCount uint64 `json:"sync_count"`
	// WrittenBytes counts what the store wrote to its file system, with its own metadata.
	WrittenBytes uint64 `json:"written_bytes"`
	// RelocatedBytes counts the live data that was copied within the store, by destaging or cleaning.
	RelocatedBytes uint64 `json:"relocated_bytes"`
}

var (
	// ErrNoSpace matches the error of an Append that found the file system full.
	// The store stays usable, and allocated blocks can still be overwritten.
	ErrNoSpace error = syscall.ENOSPC
	// ErrInvalidRange matches the error of a misaligned or out-of-bounds request.
	ErrInvalidRange = errors.New("invalid sector range")
	// ErrLogCorrupt matches the error of an Open that cannot find every durable change. See Options.DiscardsCorruptLog.
	ErrLogCorrupt = errors.New("the log is corrupt")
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
