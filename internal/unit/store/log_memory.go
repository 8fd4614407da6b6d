package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// The log is mapped in windows, because a mapping of its largest size would take an eighth of the address space.
	logWindowSize = 1 << 30
	// logChunkSize is the unit in which page tables are filled. It divides segmentSize.
	logChunkSize = 256 << 10
)

// memoryLog is the device of a log on tmpfs. It copies through a mapping, because
// pwrite and pread look up and lock each page, which costs more than the copy.
//
// It uses the mapping only for chunks whose pages exist, so an access neither
// allocates nor faults. A copy that SIGKILL interrupts is a torn write, as on a disk.
// The checkpoint must not be torn, so segment 0 is never mapped.
type memoryLog struct {
	mutex   sync.Mutex // Serializes the creation of windows.
	windows [(maxSegmentCount + 1) * segmentSize / logWindowSize]atomic.Pointer[logWindow]
}

type logWindow struct {
	memory      []byte
	isPopulated [logWindowSize / logChunkSize]atomic.Bool
}

// selectFileOperations returns those for a log in directory.
func selectFileOperations(directory string) fileOperations {
	if !IsMemoryBacked(directory) {
		return osFileOperations
	}
	m := new(memoryLog)
	return fileOperations{readAt: m.readAt, writeAt: m.writeAt, allocate: m.allocate, sync: func(file) error { return nil }, memory: m}
}

// findChunk returns the memory from offset to the end of its chunk, or nil if that is not populated.
func (m *memoryLog) findChunk(offset int64) []byte {
	window, start := m.windows[offset/logWindowSize].Load(), offset%logWindowSize
	if window == nil || !window.isPopulated[start/logChunkSize].Load() {
		return nil
	}
	return window.memory[start : start-start%logChunkSize+logChunkSize]
}

// populateChunk is findChunk for a write to an allocated segment. It returns nil
// if the kernel refuses, as before Linux 5.14; pwrite then reports any real error.
func (m *memoryLog) populateChunk(log file, offset int64) []byte {
	if chunk := m.findChunk(offset); chunk != nil || offset < segmentSize {
		return chunk
	}
	window, index := m.mapWindow(log, offset/logWindowSize), offset%logWindowSize/logChunkSize
	if window != nil {
		err := unix.Madvise(window.memory[index*logChunkSize:][:logChunkSize], unix.MADV_POPULATE_WRITE)
		window.isPopulated[index].Store(err == nil)
	}
	return m.findChunk(offset)
}

func (m *memoryLog) mapWindow(log file, index int64) *logWindow {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.windows[index].Load() == nil {
		memory, err := log.mapShared(index*logWindowSize, logWindowSize)
		if err != nil {
			return nil
		}
		m.windows[index].Store(&logWindow{memory: memory})
	}
	return m.windows[index].Load()
}

func (m *memoryLog) writeAt(log file, data []byte, offset int64) error {
	return log.accessMapping(func() error {
		for len(data) > 0 {
			count := copyNonTemporal(m.populateChunk(log, offset), data)
			if count == 0 {
				return log.writeAt(data, offset)
			}
			data, offset = data[count:], offset+int64(count)
		}
		return nil
	})
}

func (m *memoryLog) readAt(log file, buffer []byte, offset int64) error {
	return log.accessMapping(func() error {
		for len(buffer) > 0 {
			count := copy(buffer, m.findChunk(offset))
			if count == 0 {
				return log.readAt(buffer, offset)
			}
			buffer, offset = buffer[count:], offset+int64(count)
		}
		return nil
	})
}

// allocate is called for the index too, but punches holes only in the log.
func (m *memoryLog) allocate(target file, mode uint32, offset, length int64) error {
	for start := offset; mode == punchHoleMode && start < offset+length; start += logChunkSize {
		if window := m.windows[start/logWindowSize].Load(); window != nil {
			window.isPopulated[start%logWindowSize/logChunkSize].Store(false)
		}
	}
	return target.allocate(mode, offset, length)
}

// close accepts a nil receiver.
func (m *memoryLog) close() (err error) {
	for index := 0; m != nil && index < len(m.windows); index++ {
		if window := m.windows[index].Load(); window != nil {
			err = errors.Join(err, unix.Munmap(window.memory))
		}
	}
	return err
}
