package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// file is an open file that is accessed by offset. It bypasses os.File, whose
// reference count is a contended cache line on the write path.
type file struct {
	descriptor int
	path       string
}

func openFile(path string, flags int) (file, error) {
	descriptor, err := unix.Open(path, flags|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	opened := file{descriptor, path}
	return opened, opened.wrapError("open", err)
}

// creationFlags keeps a missing file of an existing store from being recreated as zeros.
func creationFlags(previousSize uint64) int {
	if previousSize == 0 {
		return unix.O_CREAT
	}
	return 0
}

func (f file) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: operation, Path: f.path, Err: convertQuotaError(err)}
}

// convertQuotaError makes an exhausted quota a full file system.
func convertQuotaError(err error) error {
	if errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}

func (f file) readAt(buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		count, err := unix.Pread(f.descriptor, buffer, offset)
		if err == nil && count == 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return f.wrapError("read", err)
		}
		buffer, offset = buffer[count:], offset+int64(count)
	}
	return nil
}

// tryReadAt reports whether it filled buffer from the page cache. The call
// does not wait for the disk, so it need not notify the Go scheduler.
func (f file) tryReadAt(buffer []byte, offset int64) bool {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(f.descriptor), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(buffer)
}

func (f file) writeAt(data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := unix.Pwrite(f.descriptor, data, offset)
		if err != nil {
			return f.wrapError("write", err)
		}
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}

func (f file) allocate(mode uint32, offset, length int64) error {
	for {
		// tmpfs abandons fallocate at any signal, and the Go runtime sends many.
		switch err := f.wrapError("fallocate", unix.Fallocate(f.descriptor, mode, offset, length)); {
		case errors.Is(err, unix.EINTR):
		case mode == 0 && errors.Is(err, ErrNoSpace) && f.isAllocated(offset, length):
			return nil // XFS needs free space for the whole range, even where it is allocated.
		default:
			return err
		}
	}
}

// isAllocated reports whether FS_IOC_FIEMAP shows unshared extents under the whole range.
func (f file) isAllocated(offset, length int64) bool {
	const fiemapRequest, sharedFlag = 0xc020660b, 0x2000
	for start, end := uint64(offset), uint64(offset+length); start < end; {
		query := struct { // struct fiemap with one struct fiemap_extent.
			start, length                uint64
			_, mappedCount, capacity, _  uint32
			extentStart, _, extentLength uint64
			_                            [2]uint64
			extentFlags                  uint32
			_                            [3]uint32
		}{start: start, length: end - start, capacity: 1}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.descriptor), fiemapRequest, uintptr(unsafe.Pointer(&query)))
		if errno != 0 || query.mappedCount == 0 || query.extentStart > start || query.extentFlags&sharedFlag != 0 {
			return false
		}
		start = query.extentStart + query.extentLength
	}
	return true
}

const punchHoleMode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE

func (f file) punchHole(offset, length int64) error { return f.allocate(punchHoleMode, offset, length) }

func (f file) truncate(size int64) error {
	return f.wrapError("truncate", unix.Ftruncate(f.descriptor, size))
}

// seek returns the next offset of data (SEEK_DATA) or of a hole (SEEK_HOLE), or math.MaxInt64 if there is none.
func (f file) seek(offset int64, whence int) (int64, error) {
	found, err := unix.Seek(f.descriptor, offset, whence)
	if errors.Is(err, unix.ENXIO) {
		return math.MaxInt64, nil
	}
	return found, f.wrapError("seek", err)
}

// disableReadahead keeps holes out of the page cache, and its folios small: a
// change of one byte makes the kernel write back the whole folio.
func (f file) disableReadahead() error {
	return f.wrapError("fadvise", unix.Fadvise(f.descriptor, 0, 0, unix.FADV_RANDOM))
}

// startReadahead requests a range for the page cache, without waiting for it.
func (f file) startReadahead(offset, length int64) {
	_ = unix.Fadvise(f.descriptor, offset, length, unix.FADV_WILLNEED) // Only a hint.
}

func (f file) mapShared(offset, length int64) ([]byte, error) {
	mapping, err := unix.Mmap(f.descriptor, offset, int(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return mapping, f.wrapError("mmap", err)
}

// mappingError is a failed access to a mapped file.
type mappingError struct {
	error
	address uintptr
}

func (e mappingError) Unwrap() error { return e.error }

// accessMapping calls access, and turns the SIGBUS of a page that the file
// system cannot allocate or read into an error.
func (f file) accessMapping(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = unix.EIO
			if measureSpace(f).AvailableBytes < regionSize {
				err = ErrNoSpace
			}
			err = mappingError{f.wrapError("access mapping of", err), recovered.Addr()}
		default:
			panic(recovered)
		}
	}()
	return access()
}

func (f file) sync() error { return f.wrapError("fdatasync", unix.Fdatasync(f.descriptor)) }

func (f file) close() error { return f.wrapError("close", unix.Close(f.descriptor)) }

// flipBit corrupts the block at offset, using block as its buffer.
func (f file) flipBit(block []byte, offset int64) error {
	if err := f.readAt(block, offset); err != nil {
		return err
	}
	block[len(block)/2] ^= 1
	return f.writeAt(block, offset)
}

// measureSpace fills the space fields of Statistics. A field that cannot be measured is 0.
func measureSpace(files ...file) (statistics Statistics) {
	for _, measured := range files {
		var status unix.Stat_t
		if unix.Fstat(measured.descriptor, &status) == nil {
			statistics.UsedBytes += uint64(status.Blocks) * 512
		}
	}
	statistics.AvailableBytes = files[0].measureAvailableBytes(false)
	return statistics
}

// measureAvailableBytes returns the free space of f's file system, or 0 after an error. On tmpfs
// the call cannot wait, so it need not wake the runtime's monitor thread (see package rawsocket).
func (f file) measureAvailableBytes(isMemoryBacked bool) uint64 {
	var status unix.Statfs_t
	if isMemoryBacked {
		_, _, _ = unix.RawSyscall(unix.SYS_FSTATFS, uintptr(f.descriptor), uintptr(unsafe.Pointer(&status)), 0)
	} else {
		_ = unix.Fstatfs(f.descriptor, &status)
	}
	return status.Bavail * uint64(status.Bsize)
}

// IsMemoryBacked reports whether directory is on tmpfs, where no call of a store waits for a device.
func IsMemoryBacked(directory string) bool {
	var status unix.Statfs_t
	return unix.Statfs(directory, &status) == nil && status.Type == unix.TMPFS_MAGIC
}
