// Package store keeps the sectors of one logical unit in a directory.
//
// The ring engine, in package ring, is a circular log in front of home locations. On tmpfs, the in-place
// engine overwrites a sparse file. On a disk, the log engine turns random writes into sequential
// O_DIRECT appends. All checksum every 4 KiB block. docs/storage.md describes their formats.
package store

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// Store is a thin-provisioned array of sectors with a volatile write cache.
//
// All methods are safe for concurrent use. Offsets and lengths are multiples
// of base.SectorSize. A Write or Deallocate is visible to every Read that
// starts after it returns, and durable once a Flush that started after it has
// completed. After a crash each block of base.BlockSize bytes holds its last durable content,
// or its content after one later Write or Deallocate. No method retains its buffer.
type Store interface {
	// Size returns the capacity in bytes.
	Size() uint64
	// Read fills buffer from offset. Unallocated sectors read as zeros. A
	// block that fails its checksum gives a *ChecksumError.
	Read(buffer []byte, offset base.DeviceOffset) error
	// ReadUncached is Read that bypasses the page cache, and so verifies the disk. If buffer is
	// one block that is corrupt but readable, it receives the stored bytes, unless the store has none.
	ReadUncached(buffer []byte, offset base.DeviceOffset) error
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
	// GetHasher returns what computes the checksums of blocks.
	GetHasher() *ring.Hasher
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
	// GetRecordLog returns nil unless the engine is EngineRing. The result is valid until RetryLogRecovery or DiscardCorruptLog.
	GetRecordLog() RecordLog
	// Statistics returns the current space and I/O counters.
	Statistics() Statistics
	// Close flushes and releases the store. No other call may be in progress or follow.
	Close() error
}

// PeerHistory is what is known about the replica that has a copy of a block. The zero value says nothing.
type PeerHistory struct {
	// FlushCounter is that of its store. If this store has had the same, the replica has every change before that flush.
	FlushCounter base.FlushCounter
	// FirstSharedCounter, unless it is 0, says the same of each flush of this store from that counter to FlushCounter.
	FirstSharedCounter base.FlushCounter
	// HasVersionOfOpen says that it has every change to the block that was flushed before this store was opened.
	HasVersionOfOpen bool
	// HasCRCVersions says that it has had each version whose checksum here is a CRC, which by itself identifies none.
	HasCRCVersions bool
}

// isVersion reports whether content, the replica's copy, is the version with the checksum expected.
func (p PeerHistory) isVersion(hasher *ring.Hasher, content []byte, expected ring.Checksum) bool {
	return hasher.HasKeyedChecksum(content, expected) || p.HasCRCVersions && ring.HasCRC(content, expected)
}

// UnknownChecksum is that of a block whose table entry is damaged beyond repair.
const UnknownChecksum = 0

// Every engine uses these definitions of package ring.
type (
	FlushWaiter     = ring.FlushWaiter
	FlushWaiterFunc = ring.FlushWaiterFunc
	Allocation      = ring.Allocation
	Statistics      = ring.Statistics
	ChecksumError   = ring.ChecksumError
)

// The errors of every engine. Package ring describes them.
var (
	ErrNoSpace      = ring.ErrNoSpace
	ErrInvalidRange = ring.ErrInvalidRange
	ErrFailed       = ring.ErrFailed
)

// Sync flushes store and waits for the result.
func Sync(store Store) (base.FlushCounter, error) { return ring.Sync(store) }
