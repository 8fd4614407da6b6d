package store

import (
	"bytes"
	"errors"
	"runtime/debug"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	checksumPairSize = 8
	// A region is the part of the unit whose checksums fill one page of the table.
	blocksPerRegion = blockSize / checksumPairSize
	regionSize      = blocksPerRegion * blockSize
)

// checksumPair holds the two checksums that a block may have, in one word so
// that they change together. The zero value describes a hole.
type checksumPair uint64

func newChecksumPair(current, previous checksum) checksumPair {
	return checksumPair(previous)<<32 | checksumPair(current)
}

func (p checksumPair) current() checksum  { return checksum(p) }
func (p checksumPair) previous() checksum { return checksum(p >> 32) }

// match returns the member of p that block has, or the current one and false.
func (p checksumPair) match(block []byte) (checksum, bool) {
	if min(p.current(), p.previous()) == holeChecksum && bytes.Equal(block, zeroBlock[:]) {
		return holeChecksum, true
	}
	actual := computeChecksum(block)
	if actual == p.previous() {
		return actual, true
	}
	return p.current(), actual == p.current()
}

// checksumHeader is the start of the table's first page.
type checksumHeader struct {
	flushCounter atomic.Uint64
	// openBootID is the boot during which the store was opened, and zero once it is closed.
	openBootID bootID
}

// checksumTable is a sparse file with a header page and a checksumPair per
// block. Writers use a shared mapping, which costs no system call and survives
// the death of the process. Readers use pread, because tmpfs allocates a page
// even for a load from a mapped hole.
type checksumTable struct {
	file    file
	mapping []byte
	header  *checksumHeader
	pairs   []checksumPair
}

func openChecksumTable(path string, storeSize uint64, isNew bool) (*checksumTable, error) {
	file, err := openFile(path, creationFlags(isNew))
	if err != nil {
		return nil, err
	}
	pairCount := blockNumber((storeSize + regionSize - 1) / regionSize * blocksPerRegion)
	if err := errors.Join(file.truncate(pairOffset(pairCount)), file.allocate(0, 0, blockSize)); err != nil {
		return nil, errors.Join(err, file.close())
	}
	mapping, err := unix.Mmap(file.descriptor, 0, int(pairOffset(pairCount)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		err = unix.Madvise(mapping, unix.MADV_RANDOM)
	}
	if err != nil {
		return nil, errors.Join(file.wrapError("mmap", err), file.close())
	}
	return &checksumTable{
		file:    file,
		mapping: mapping,
		header:  (*checksumHeader)(unsafe.Pointer(&mapping[0])),
		pairs:   unsafe.Slice((*checksumPair)(unsafe.Pointer(&mapping[blockSize])), pairCount),
	}, nil
}

func pairOffset(number blockNumber) int64 { return blockSize + int64(number)*checksumPairSize }

// accessMapping calls access, and turns the SIGBUS of a page that the file
// system cannot allocate or read into an error.
func (t *checksumTable) accessMapping(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = t.file.wrapError("access mapping of", unix.EIO)
			if measureSpace(t.file).AvailableBytes < regionSize {
				err = t.file.wrapError("access mapping of", ErrNoSpace)
			}
		default:
			panic(recovered)
		}
	}()
	return access()
}

func (t *checksumTable) readPairs(pairs []checksumPair, first blockNumber) error {
	return t.file.readAt(unsafe.Slice((*byte)(unsafe.Pointer(&pairs[0])), len(pairs)*checksumPairSize), pairOffset(first))
}

// findRunEnd returns whether block first is allocated, and a later block up to which all are alike.
func (t *checksumTable) findRunEnd(first blockNumber) (end blockNumber, isAllocated bool, err error) {
	dataOffset, err := unix.Seek(t.file.descriptor, pairOffset(first), unix.SEEK_DATA)
	switch {
	case errors.Is(err, unix.ENXIO):
		return blockNumber(len(t.pairs)), false, nil
	case err != nil:
		return 0, false, t.file.wrapError("seek", err)
	case dataOffset > pairOffset(first):
		return blockNumber((dataOffset - blockSize) / checksumPairSize), false, nil
	}
	var storage [blocksPerRegion]checksumPair
	pairs := storage[first%blocksPerRegion:]
	err = t.readPairs(pairs, first)
	isAllocated = pairs[0] != 0
	count := 1
	for count < len(pairs) && (pairs[count] != 0) == isAllocated {
		count++
	}
	return first + blockNumber(count), isAllocated, err
}

// releaseRegion frees the page of the region that starts at block first, which is all holes.
func (t *checksumTable) releaseRegion(first blockNumber) error {
	return t.file.punchHole(pairOffset(first), blockSize)
}

func (t *checksumTable) close() error { return errors.Join(unix.Munmap(t.mapping), t.file.close()) }
