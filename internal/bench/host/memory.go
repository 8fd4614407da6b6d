package host

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/history"
)

// sharedMemorySize is address space only: a page is allocated when it is first used.
const sharedMemorySize = 32 << 30

// sharedMemory holds a host's statistics, followed by its journal.
type sharedMemory struct {
	file       *os.File
	data       []byte
	statistics *load.Statistics
	journal    *history.Journal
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
	statistics := (*load.Statistics)(unsafe.Pointer(&data[0]))
	return &sharedMemory{file, data, statistics, history.OpenJournal(data[unsafe.Sizeof(*statistics):])}, nil
}

func (m *sharedMemory) close() error { return errors.Join(unix.Munmap(m.data), m.file.Close()) }
