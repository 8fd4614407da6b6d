package ring

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

// device is the directory of a store. The engine does no I/O but through it, so tests can wrap or simulate it.
type device interface {
	// openFile opens name with flags, which are 0 or O_CREAT. The file never grows beyond maxSize.
	openFile(name string, flags int, maxSize int64) (deviceFile, error)
	// readBatch and writeBatch run transfers concurrently, bypass the page cache, and set each err.
	readBatch(transfers []transfer)
	writeBatch(transfers []transfer)
	syncDirectory() error
	measureAvailableBytes() uint64
	measureClusterSize() (int64, error)
	// isMapped reports whether getMemory works, and a store to that memory is as durable as it will ever be.
	isMapped() bool
}

// deviceFile is a file of a device. readAt and writeAt go through the page cache.
type deviceFile interface {
	readAt(buffer []byte, offset int64) error
	// tryReadAt reports whether it filled buffer without waiting for a disk.
	tryReadAt(buffer []byte, offset int64) bool
	// startReadahead requests a range for the page cache, without waiting for it.
	startReadahead(offset, length int64)
	writeAt(data []byte, offset int64) error
	// writeBack waits until the disk has the dirty pages of the file. That does not make them durable.
	writeBack() error
	getMemory(offset, length int64) []byte
	// getDirectFile returns the descriptor with O_DIRECT of a file on a diskDevice.
	getDirectFile() osFile
	// allocate reserves space, and extends the file if necessary.
	allocate(offset, length int64) error
	punchHole(offset, length int64) error
	truncate(size int64) error
	sync() error
	measureSize() (size int64, usedBytes uint64)
	close() error
}

// transfer is one request of a batch. Its offset, length and memory are aligned to blockSize.
type transfer struct {
	file   deviceFile
	offset int64
	buffer []byte
	err    error
}

// appendTransfer extends the last of transfers if next follows it both in the file and in memory.
func appendTransfer(transfers []transfer, next transfer) []transfer {
	if len(transfers) > 0 {
		last := &transfers[len(transfers)-1]
		length := len(last.buffer)
		if last.file == next.file && last.offset+int64(length) == next.offset && length < regionSize &&
			cap(last.buffer) >= length+len(next.buffer) && &last.buffer[:length+1][length] == &next.buffer[0] {
			last.buffer = last.buffer[:length+len(next.buffer)]
			return transfers
		}
	}
	return append(transfers, next)
}

func getFirstError(transfers []transfer) error {
	for index := range transfers {
		if transfers[index].err != nil {
			return transfers[index].err
		}
	}
	return nil
}

// IsMemoryBacked reports whether directory is on tmpfs, where no call of a store waits for a device.
func IsMemoryBacked(directory string) bool {
	var status unix.Statfs_t
	return unix.Statfs(directory, &status) == nil && status.Type == unix.TMPFS_MAGIC
}

func selectDevice(directory string) device {
	if IsMemoryBacked(directory) {
		return memoryDevice{osDirectory(directory)}
	}
	return diskDevice{osDirectory(directory)}
}

// osDirectory has what diskDevice and memoryDevice share.
type osDirectory string

func (d osDirectory) syncDirectory() error { return atomicfile.SyncDirectory(string(d)) }

func (d osDirectory) measureAvailableBytes() uint64 {
	var status unix.Statfs_t
	_ = unix.Statfs(string(d), &status) // An error counts as a full file system.
	return status.Bavail * uint64(status.Bsize)
}

func (d osDirectory) openDescriptor(name string, flags int) (osFile, error) {
	opened := osFile{path: filepath.Join(string(d), name)}
	var err error
	opened.descriptor, err = unix.Open(opened.path, flags|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	return opened, opened.wrapError("open", err)
}

// osFile bypasses os.File, whose reference count is a contended cache line.
type osFile struct {
	descriptor int
	path       string
}

func (f osFile) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, unix.EDQUOT) { // An exhausted quota is a full file system.
		err = errors.Join(ErrNoSpace, err)
	}
	return &os.PathError{Op: operation, Path: f.path, Err: err}
}

func (f osFile) transferAll(operation string, call func(int, []byte, int64) (int, error), buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		count, err := call(f.descriptor, buffer, offset)
		if err == nil && count == 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return f.wrapError(operation, err)
		}
		buffer, offset = buffer[count:], offset+int64(count)
	}
	return nil
}

func (f osFile) readAt(buffer []byte, offset int64) error {
	return f.transferAll("read", unix.Pread, buffer, offset)
}

func (f osFile) writeAt(data []byte, offset int64) error {
	return f.transferAll("write", unix.Pwrite, data, offset)
}

func (f osFile) changeAllocation(mode uint32, offset, length int64) error {
	for {
		err := unix.Fallocate(f.descriptor, mode, offset, length)
		if !errors.Is(err, unix.EINTR) { // tmpfs abandons fallocate at any signal, and the Go runtime sends many.
			return f.wrapError("fallocate", err)
		}
	}
}

func (f osFile) allocate(offset, length int64) error { return f.changeAllocation(0, offset, length) }

func (f osFile) punchHole(offset, length int64) error {
	return f.changeAllocation(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f osFile) truncate(size int64) error {
	return f.wrapError("truncate", unix.Ftruncate(f.descriptor, size))
}

func (f osFile) writeBack() error {
	return f.wrapError("sync_file_range", unix.SyncFileRange(f.descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

func (f osFile) sync() error { return f.wrapError("fdatasync", unix.Fdatasync(f.descriptor)) }

func (f osFile) measureSize() (size int64, usedBytes uint64) {
	var status unix.Stat_t
	_ = unix.Fstat(f.descriptor, &status) // An error counts as an empty file.
	return status.Size, uint64(status.Blocks) * 512
}

func (f osFile) close() error { return f.wrapError("close", unix.Close(f.descriptor)) }
