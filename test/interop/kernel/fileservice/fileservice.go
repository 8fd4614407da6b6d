// Package fileservice exposes the file system calls of a guest over net/rpc, so
// that a test can keep files open in the guest while it injects faults.
package fileservice

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Service is the receiver that the guest registers.
type Service struct{}

// Call holds the arguments of a system call. Each call uses those that it has.
type Call struct {
	Descriptor     int
	Path           string
	Flags          int
	IsDirect       bool // Stands for O_DIRECT, whose value depends on the architecture.
	Offset, Length int64
	Data           []byte
}

// Result holds the results of a system call.
type Result struct {
	Value int64
	Data  []byte
}

// Open is open(2).
func (Service) Open(call Call, result *Result) error {
	if call.IsDirect {
		call.Flags |= unix.O_DIRECT
	}
	descriptor, err := unix.Open(call.Path, call.Flags, 0o644)
	result.Value = int64(descriptor)
	return err
}

// Close is close(2).
func (Service) Close(call Call, _ *Result) error { return unix.Close(call.Descriptor) }

// Sync is fsync(2).
func (Service) Sync(call Call, _ *Result) error { return unix.Fsync(call.Descriptor) }

// WriteBack writes the dirty pages of a file and waits for them, without the commit that fsync adds.
func (Service) WriteBack(call Call, _ *Result) error {
	return unix.SyncFileRange(call.Descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// Truncate is ftruncate(2).
func (Service) Truncate(call Call, _ *Result) error {
	return unix.Ftruncate(call.Descriptor, call.Length)
}

// Allocate is fallocate(2).
func (Service) Allocate(call Call, _ *Result) error {
	return unix.Fallocate(call.Descriptor, uint32(call.Flags), call.Offset, call.Length)
}

// FindOffset is lseek(2), with whence in Flags.
func (Service) FindOffset(call Call, result *Result) (err error) {
	result.Value, err = unix.Seek(call.Descriptor, call.Offset, call.Flags)
	return err
}

// Lock is F_OFD_SETLK, with the lock type in Flags.
func (Service) Lock(call Call, _ *Result) error {
	lock := unix.Flock_t{Type: int16(call.Flags), Start: call.Offset, Len: call.Length}
	return unix.FcntlFlock(uintptr(call.Descriptor), unix.F_OFD_SETLK, &lock)
}

// Write is pwrite(2).
func (Service) Write(call Call, result *Result) error {
	return withAlignedBuffer(len(call.Data), func(buffer []byte) error {
		copy(buffer, call.Data)
		count, err := unix.Pwrite(call.Descriptor, buffer, call.Offset)
		result.Value = int64(count)
		return err
	})
}

// Read is pread(2).
func (Service) Read(call Call, result *Result) error {
	return withAlignedBuffer(int(call.Length), func(buffer []byte) error {
		count, err := unix.Pread(call.Descriptor, buffer, call.Offset)
		result.Data = append(result.Data, buffer[:max(count, 0)]...)
		return err
	})
}

// withAlignedBuffer calls use with page-aligned memory, as O_DIRECT requires.
func withAlignedBuffer(size int, use func([]byte) error) error {
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	return errors.Join(use(buffer), unix.Munmap(buffer))
}
