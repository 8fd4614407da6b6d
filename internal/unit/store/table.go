package store

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"sync/atomic"
	"unsafe"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sys/unix"
)

const (
	tableEntrySize = 8
	// A region is the part of the unit whose entries fill one page of a blockTable.
	blocksPerRegion = blockSize / tableEntrySize
	regionSize      = blocksPerRegion * blockSize
)

// tableHeader is the start of a blockTable's first page.
type tableHeader struct {
	// counter is the in-place flush counter. For the log engine, see logIndex.durableSequences.
	counter atomic.Uint64
}

// blockTable is a sparse file with a header page and one word for each block,
// which is 0 for a hole. It is accessed through a shared mapping, so a change
// costs no system call and survives the death of the process, and the kernel
// evicts the pages that are not in use.
type blockTable[Entry ~uint64] struct {
	file    file
	mapping []byte
	header  *tableHeader
	entries []Entry
}

func openBlockTable[Entry ~uint64](path string, storeSize uint64, previousSize uint64) (*blockTable[Entry], error) {
	file, err := openFile(path, creationFlags(previousSize))
	if err != nil {
		return nil, err
	}
	if size, err := file.seek(0, io.SeekEnd); previousSize > 0 && size < computeEntryOffset(blockNumber(previousSize/blockSize)) {
		return nil, errors.Join(fmt.Errorf("%s was truncated to %d bytes", path, size), err, file.close())
	}
	entryCount := blockNumber((storeSize + regionSize - 1) / regionSize * blocksPerRegion)
	fileSize := computeEntryOffset(entryCount)
	if err := errors.Join(file.truncate(fileSize), file.allocate(0, 0, blockSize)); err != nil {
		return nil, errors.Join(err, file.close())
	}
	mapping, err := file.mapShared(0, fileSize)
	if err == nil {
		err = errors.Join(unix.Madvise(mapping, unix.MADV_RANDOM), file.disableReadahead())
	}
	if err != nil {
		return nil, errors.Join(err, file.close())
	}
	return &blockTable[Entry]{
		file:    file,
		mapping: mapping,
		header:  (*tableHeader)(unsafe.Pointer(&mapping[0])),
		entries: unsafe.Slice((*Entry)(unsafe.Pointer(&mapping[blockSize])), entryCount),
	}, nil
}

func computeEntryOffset(number blockNumber) int64 { return blockSize + int64(number)*tableEntrySize }

// readEntries bypasses the mapping, where tmpfs would allocate a page even for a load from a hole.
func (t *blockTable[Entry]) readEntries(entries []Entry, first blockNumber) error {
	return t.file.readAt(unsafe.Slice((*byte)(unsafe.Pointer(&entries[0])), len(entries)*tableEntrySize), computeEntryOffset(first))
}

// seekEntry returns the first block from first whose page is in the file (SEEK_DATA) or is not (SEEK_HOLE).
func (t *blockTable[Entry]) seekEntry(first blockNumber, whence int) (blockNumber, error) {
	offset, err := t.file.seek(computeEntryOffset(first), whence)
	return min(blockNumber((offset-blockSize)/tableEntrySize), blockNumber(len(t.entries))), err
}

// computePageOffset returns the offset of the page that has the entry of number.
func computePageOffset(number blockNumber) int64 {
	return computeEntryOffset(number - number%blocksPerRegion)
}

// collectStoredPages adds each region whose page is in the file to regions.
func (t *blockTable[Entry]) collectStoredPages(regions *roaring.Bitmap) error {
	for end := blockNumber(0); end < blockNumber(len(t.entries)); {
		start, dataError := t.seekEntry(end, unix.SEEK_DATA)
		next, holeError := t.seekEntry(start, unix.SEEK_HOLE)
		if err := errors.Join(dataError, holeError); err != nil {
			return err
		}
		end = next
		regions.AddRange(uint64(start.region()), uint64((end + blocksPerRegion - 1).region()))
	}
	return nil
}

// scanPages yields each of regions, which are sorted, with the entries of its page. It also prefetches from copies, unless that is nil.
func (t *blockTable[Entry]) scanPages(regions []uint32, copies *blockTable[locationCopy]) iter.Seq2[uint32, []Entry] {
	const prefetchDistance = 1024
	return func(yield func(uint32, []Entry) bool) {
		for index, region := range regions {
			if index%prefetchDistance == 0 {
				next := regions[index:min(index+prefetchDistance, len(regions))]
				t.prefetchRegions(next)
				copies.prefetchRegions(next)
			}
			if !yield(region, t.entries[blockNumber(region)*blocksPerRegion:][:blocksPerRegion]) {
				return
			}
		}
	}
}

// prefetchRegions starts reading the pages of regions, which are sorted. It accepts a nil receiver.
func (t *blockTable[Entry]) prefetchRegions(regions []uint32) {
	for t != nil && len(regions) > 0 {
		count := 1
		for count < min(len(regions), 32) && regions[count] == regions[0]+uint32(count) {
			count++
		}
		offset := computeEntryOffset(blockNumber(regions[0]) * blocksPerRegion)
		t.file.startReadahead(offset, int64(count)*blockSize)
		regions = regions[count:]
	}
}

func (t *blockTable[Entry]) close() error { return errors.Join(unix.Munmap(t.mapping), t.file.close()) }
