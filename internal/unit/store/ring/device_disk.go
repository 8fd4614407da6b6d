package ring

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// diskDevice is a directory on a block device.
type diskDevice struct{ osDirectory }

// diskFile is open twice: through the page cache, and with O_DIRECT for batches.
type diskFile struct {
	osFile
	direct osFile
}

func (diskDevice) isMapped() bool { return false }

func (d diskDevice) openFile(name string, flags int, _ int64) (deviceFile, error) {
	if err := aioContexts.reserveContext(); err != nil {
		return nil, err
	}
	cached, err := d.openDescriptor(name, flags)
	if err != nil {
		return nil, err
	}
	direct, err := d.openDescriptor(name, unix.O_DIRECT)
	if err != nil {
		return nil, errors.Join(err, cached.close())
	}
	// Readahead makes large folios, and a change of one byte makes the kernel write back a whole folio.
	_ = unix.Fadvise(cached.descriptor, 0, 0, unix.FADV_RANDOM)
	return &diskFile{cached, direct}, nil
}

func (diskDevice) readBatch(transfers []transfer) { runDirectBatch(transfers, aioRead, osFile.readAt) }

func (diskDevice) writeBatch(transfers []transfer) {
	runDirectBatch(transfers, aioWrite, osFile.writeAt)
}

// runDirectBatch needs no context for a lone transfer, so a commit never queues behind destaging or reads.
func runDirectBatch(transfers []transfer, opcode aioOpcode, runOne func(osFile, []byte, int64) error) {
	if len(transfers) == 1 {
		only := &transfers[0]
		only.err = runOne(only.file.getDirectFile(), only.buffer, only.offset)
	} else if len(transfers) > 1 {
		runAsynchronously(transfers, opcode)
	}
}

// tryReadAt cannot wait, so it need not notify the Go scheduler.
func (f *diskFile) tryReadAt(buffer []byte, offset int64) bool {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(f.descriptor), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(buffer)
}

func (f *diskFile) startReadahead(offset, length int64) {
	_ = unix.Fadvise(f.descriptor, offset, length, unix.FADV_WILLNEED) // Only a hint.
}

func (*diskFile) getMemory(int64, int64) []byte { return nil }

func (f *diskFile) getDirectFile() osFile { return f.direct }

func (f *diskFile) close() error { return errors.Join(f.osFile.close(), f.direct.close()) }
