package store

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

const (
	// windowSize bytes of the data file are mapped at a time, because a sparse file can exceed the address space.
	windowSize = 64 << 30
	// redoEntryCount is the number of writers that the region locks admit.
	redoEntryCount = len(regionLocks{})
)

// mappedData overwrites allocated blocks of a data file on tmpfs through a
// shared mapping. That takes a third of the time of pwrite, which also
// serializes writers on the lock of the inode.
//
// A process can be killed in the middle of a copy, and so of a sector. Each
// block is therefore first copied to a redo entry, from which the next Open
// finishes the overwrite. The entry stays in the processor's cache.
type mappedData struct {
	data    file
	windows []mappedWindow
	hasher  *ring.Hasher

	redoMapping []byte
	redoEntries *[redoEntryCount]redoEntry
	// redoHints hold the index of the entry that a processor used last.
	redoHints sync.Pool
}

type mappedWindow struct {
	once    sync.Once
	mapping []byte
	err     error
}

type redoEntry struct {
	content   [blockSize]byte
	number    blockNumber
	isClaimed atomic.Bool
	_         [52]byte // Pads to a cache line.
}

func openMappedData(data file, options Options) (*mappedData, error) {
	const redoSize = int64(unsafe.Sizeof([redoEntryCount]redoEntry{}))
	redo, err := openFile(filepath.Join(options.Directory, "redo"), unix.O_CREAT)
	if err != nil {
		return nil, err
	}
	m := &mappedData{data: data, hasher: options.hasher, windows: make([]mappedWindow, options.Size/windowSize+1)}
	if err = redo.allocate(0, 0, redoSize); err == nil {
		m.redoMapping, err = redo.mapShared(0, redoSize)
	}
	if err := errors.Join(err, redo.close()); err != nil {
		return nil, err
	}
	m.redoEntries = (*[redoEntryCount]redoEntry)(unsafe.Pointer(&m.redoMapping[0]))
	m.redoHints.New = func() any { return new(int) }
	return m, nil
}

// finishOverwrites completes each overwrite that had recorded its new checksum but not dropped the old one.
func (m *mappedData) finishOverwrites(pairs []checksumPair) (err error) {
	for index := range m.redoEntries {
		entry := &m.redoEntries[index]
		if entry.isClaimed.Load() && entry.number < blockNumber(len(pairs)) {
			if pair := pairs[entry.number]; !pair.isSettled() && isBlockIntact(m.hasher, entry.content[:], pair.current()) {
				err = errors.Join(err, m.data.writeAt(entry.content[:], int64(entry.number.offset())))
			}
		}
		entry.isClaimed.Store(false)
	}
	return err
}

// prefetchBlock returns the mapping of a block, and prefetches pair and length of its
// bytes. Both miss the TLB and the cache, and prefetching overlaps the misses with the caller's work.
func (m *mappedData) prefetchBlock(number blockNumber, pair *checksumPair, length int) (*[blockSize]byte, error) {
	offset := int64(number.offset())
	window := &m.windows[offset/windowSize]
	window.once.Do(func() { window.mapping, window.err = m.data.mapShared(offset-offset%windowSize, windowSize) })
	if window.err != nil {
		return nil, window.err
	}
	block := (*[blockSize]byte)(window.mapping[offset%windowSize:])
	prefetchMemory(unsafe.Pointer(pair), tableEntrySize)
	prefetchMemory(unsafe.Pointer(block), length)
	return block, nil
}

// readBlock reports whether it filled block with an allocated block that has its current checksum.
func (m *mappedData) readBlock(number blockNumber, block []byte, pair *checksumPair) bool {
	source, err := m.prefetchBlock(number, pair, blockSize)
	if err != nil || !pair.isSettled() || pair.current() == holeChecksum {
		return false
	}
	copy(block, source[:])
	return isBlockIntact(m.hasher, block, pair.current())
}

// overwriteBlock replaces a block, unless it is a hole or its pair is not settled.
func (m *mappedData) overwriteBlock(key datahash.Key, number blockNumber, block []byte, pair *checksumPair) (isWritten bool, err error) {
	target, err := m.prefetchBlock(number, pair, blockSize)
	if err != nil {
		return false, err
	}
	sum := computeBlockChecksum(key, block)
	entry := m.claimRedoEntry()
	defer entry.isClaimed.Store(false)
	entry.number = number
	copy(entry.content[:], block)
	if !pair.isSettled() || pair.current() == holeChecksum {
		return false, nil
	}
	// The page fault of a load maps 16 pages; that of a store, only one.
	(*atomic.Uint32)(unsafe.Pointer(target)).Load()
	*pair = newChecksumPair(sum, pair.current())
	copy(target[:], block)
	*pair = newChecksumPair(sum, sum)
	return true, nil
}

func (m *mappedData) claimRedoEntry() *redoEntry {
	hint := m.redoHints.Get().(*int)
	defer m.redoHints.Put(hint)
	for !m.redoEntries[*hint].isClaimed.CompareAndSwap(false, true) {
		*hint = (*hint + 1) % redoEntryCount
	}
	return &m.redoEntries[*hint]
}

func (m *mappedData) close() error {
	err := unix.Munmap(m.redoMapping)
	for index := range m.windows {
		if mapping := m.windows[index].mapping; mapping != nil {
			err = errors.Join(err, unix.Munmap(mapping))
		}
	}
	return err
}
