package host

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
)

// sharedMemorySize is address space only: a page is allocated when it is first used.
const sharedMemorySize = 32 << 30

// sharedMemory holds a sharedHeader, followed by the host's journal.
type sharedMemory struct {
	*sharedHeader
	file    *os.File
	data    []byte
	journal *history.Journal
}

type sharedHeader struct {
	statistics      load.Statistics
	isImageInvolved [workload.MaxImageCount]atomic.Bool
}

func createSharedMemory(name string) (*sharedMemory, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the shared memory of %s: %w", name, err)
	}
	return mapSharedMemory(os.NewFile(uintptr(descriptor), name))
}

func mapSharedMemory(file *os.File) (*sharedMemory, error) {
	if err := file.Truncate(sharedMemorySize); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	data, err := unix.Mmap(int(file.Fd()), 0, sharedMemorySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map the shared memory of %s: %w", file.Name(), err), file.Close())
	}
	header := (*sharedHeader)(unsafe.Pointer(&data[0]))
	return &sharedMemory{header, file, data, history.OpenJournal(data[unsafe.Sizeof(*header):])}, nil
}

func (m *sharedMemory) close() error { return errors.Join(unix.Munmap(m.data), m.file.Close()) }
