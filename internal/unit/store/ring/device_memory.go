package ring

import (
	"errors"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/cpucache"
	"github.com/fencefs/fencefs/internal/yield"
)

// Background work never waits for tmpfs, so it yields after about 100 µs: that many blocks of destaging, or pages of a sweep.
const (
	transfersPerYield = 128
	writesPerYield    = 32
)

// memoryDevice is a directory on tmpfs. It copies through shared mappings, because
// pread and pwrite look up and lock each page, which costs more than the copy.
// A copy that SIGKILL interrupts is a torn write, as on a disk.
type memoryDevice struct{ osDirectory }

type memoryFile struct {
	osFile
	mapping    []byte
	writeCount atomic.Uint32
}

func (memoryDevice) isMapped() bool { return true }

func (d memoryDevice) openFile(name string, flags int, maxSize int64) (deviceFile, error) {
	opened, err := d.openDescriptor(name, flags)
	if err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(opened.descriptor, 0, int(maxSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(opened.wrapError("mmap", err), opened.close())
	}
	return &memoryFile{osFile: opened, mapping: mapping}, nil
}

func (memoryDevice) readBatch(transfers []transfer) {
	for index := range transfers {
		next := &transfers[index]
		next.err = next.file.readAt(next.buffer, next.offset)
	}
}

// writeBatch bypasses the processor's cache, and starts the page walk of each transfer during an earlier one.
func (memoryDevice) writeBatch(transfers []transfer) {
	const prefetchDistance = 2
	for index := range transfers {
		if index%transfersPerYield == 0 {
			fenceNonTemporalStores()
			yield.PollNetwork()
		}
		ahead := &transfers[min(index+prefetchDistance, len(transfers)-1)]
		cpucache.PrefetchObject(&ahead.file.(*memoryFile).mapping[ahead.offset])
		next := &transfers[index]
		file := next.file.(*memoryFile)
		next.err = file.copyMapped(copyNonTemporal, file.mapping[next.offset:], next.buffer)
	}
	fenceNonTemporalStores()
}

// copyMapped turns the SIGBUS of a page that the file system cannot provide into an error.
func (f *memoryFile) copyMapped(copyBytes func(destination, source []byte), destination, source []byte) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = f.wrapError("access mapping of", unix.EIO)
		default:
			panic(recovered)
		}
	}()
	copyBytes(destination, source)
	return nil
}

func copyThroughCache(destination, source []byte) { copy(destination, source) }

func (f *memoryFile) readAt(buffer []byte, offset int64) error {
	return f.copyMapped(copyThroughCache, buffer, f.mapping[offset:])
}

func (f *memoryFile) tryReadAt(buffer []byte, offset int64) bool {
	return f.readAt(buffer, offset) == nil
}

func (f *memoryFile) startReadahead(offset, _ int64) { cpucache.PrefetchObject(&f.mapping[offset]) }

func (f *memoryFile) writeAt(data []byte, offset int64) error {
	if f.writeCount.Add(1)%writesPerYield == 0 {
		yield.PollNetwork()
	}
	return f.copyMapped(copyThroughCache, f.mapping[offset:], data)
}

func (f *memoryFile) getMemory(offset, length int64) []byte { return f.mapping[offset:][:length] }

// allocate fills the page tables too, which is cheaper than one fault for each page.
func (f *memoryFile) allocate(offset, length int64) error {
	err := f.osFile.allocate(offset, length)
	if err == nil && length > blockSize && offset+length <= int64(len(f.mapping)) {
		_ = unix.Madvise(f.mapping[offset:][:length], unix.MADV_POPULATE_WRITE) // Only a hint.
	}
	return err
}

func (*memoryFile) writeBack() error      { return nil }
func (*memoryFile) sync() error           { return nil }
func (*memoryFile) getDirectFile() osFile { return osFile{} }

func (f *memoryFile) close() error { return errors.Join(unix.Munmap(f.mapping), f.osFile.close()) }
