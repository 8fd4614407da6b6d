package store

import (
	"unsafe"

	"github.com/fencefs/fencefs/internal/base"
)

// Records are written with O_DIRECT, so a rewritten block leaves the page cache, and its
// next small read or partial write waits for the disk. Each such miss therefore pays for
// reading a few blocks of new records back, which the disk does sequentially. A store that
// is only written reads nothing back. See journal/decisions/request-shapes.md.
const (
	// readbackPerMiss bytes of sequential reading cost about as much as one random read.
	readbackPerMiss   = 32 * blockSize
	maxReadbackCredit = 64 << 20
)

// tryReadSlot reports whether it filled buffer from the page cache.
func (s *logStore) tryReadSlot(buffer []byte, source slot) bool {
	if s.disk.memory != nil {
		return s.disk.readAt(s.log, buffer, source.offset()) == nil
	}
	isCached := s.cachedLog.tryReadAt(buffer, source.offset())
	if !isCached && s.readbackCredit.Load() < maxReadbackCredit {
		s.readbackCredit.Add(readbackPerMiss)
	}
	return isCached
}

// startReadback loads a durable record into the page cache, if there is credit.
func (s *logStore) startReadback(r *record) {
	if offset, length := r.position.offset(), int64(len(r.content)); s.readbackCredit.Load() > 0 && length > blockSize {
		s.readbackCredit.Add(-length)
		s.committer.Go(func() { s.cachedLog.startReadahead(offset, length) })
	}
}

// Prefetch starts to read the partly covered blocks, which Write would read one after the other.
func (s *logStore) Prefetch(extents []base.DeviceRange) {
	for _, extent := range extents {
		s.prefetchMetadata(blockAt(extent.Start))
		if extent.Start%blockSize != 0 {
			s.prefetchBlock(blockAt(extent.Start))
		}
		if last := blockAt(extent.End); extent.End%blockSize != 0 && last.offset() >= extent.Start {
			s.prefetchBlock(last)
		}
	}
}

// prefetchMetadata overlaps the cache misses that a write of a block and its commit would take one after the other.
func (s *logStore) prefetchMetadata(number blockNumber) {
	if number >= s.index.getBlockCount() {
		return
	}
	lockIndex := computeLockIndex(number.offset())
	for _, address := range [...]unsafe.Pointer{
		unsafe.Pointer(&s.regionLocks[lockIndex]), unsafe.Pointer(&s.partialBlocks[lockIndex]),
		unsafe.Pointer(s.lifetimes.getEntry(number)), unsafe.Pointer(s.index.recent.getEntry(number.region())),
		unsafe.Pointer(&s.index.locations.entries[number]), unsafe.Pointer(&s.index.tags[number]),
	} {
		prefetchMemory(address, 1)
	}
}

func (s *logStore) prefetchBlock(number blockNumber) {
	if s.disk.memory != nil || uint64(number.offset()) >= s.options.Size || s.index.prefetchEntry(number) {
		return
	}
	var stored location
	var isInLog bool
	_ = s.accessIndex(func() error { // The access reports any error.
		_, stored = s.findBlock(number)
		isInLog = s.segments.contains(stored)
		return nil
	})
	if isInLog && !s.tryReadSlot(make([]byte, 1), stored.slot()) {
		s.cachedLog.startReadahead(stored.slot().offset(), blockSize)
	}
}
