// Package version1 reads the two store formats of releases up to 0.2.0, and releases their space, for migration.
package version1

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	blockSize = base.BlockSize
	// A table has a header page, and then an entry for each block. It covers whole regions.
	entrySize       = 8
	blocksPerRegion = blockSize / entrySize
)

var (
	byteOrder       = binary.LittleEndian
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// computeChecksum is never 0, which marks a hole.
func computeChecksum(data []byte) uint32 { return max(1, crc32.Checksum(data, castagnoliTable)) }

// Engine names a format. The values are stored.
type Engine uint8

// The engines.
const (
	NoEngine Engine = iota
	LogEngine
	InPlaceEngine
)

var (
	engineNames = []string{LogEngine: "log", InPlaceEngine: "in-place"}
	// fileNames has the data, the table and the auxiliary file of each engine.
	fileNames = [][]string{LogEngine: {"log", "index", "tags"}, InPlaceEngine: {"data", "checksums", "redo"}}
)

func (e Engine) String() string { return engineNames[e] }

// ParseEngine returns the engine that a manifest calls name, or NoEngine.
func ParseEngine(name string) Engine { return Engine(max(0, slices.Index(engineNames, name))) }

// ListFileNames returns the files of both engines.
func ListFileNames() []string { return slices.Concat(fileNames...) }

// DetectEngine returns the engine whose table is in directory, and its size, or configuredSize if the table fits that too.
func DetectEngine(directory string, configuredSize uint64) (Engine, uint64) {
	for _, engine := range []Engine{LogEngine, InPlaceEngine} {
		info, err := os.Stat(filepath.Join(directory, fileNames[engine][1]))
		if err != nil || info.Size() <= blockSize {
			continue
		}
		size := uint64(info.Size()-blockSize) / entrySize * blockSize
		if size-blocksPerRegion*blockSize < configuredSize {
			size = min(size, configuredSize)
		}
		return engine, size
	}
	return NoEngine, 0
}

// RemoveFiles deletes the files of both engines from directory.
func RemoveFiles(directory string) error {
	for _, name := range ListFileNames() {
		err := os.Remove(filepath.Join(directory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// BlockState is what a store has of a block.
type BlockState uint8

// The states of a block.
const (
	Hole BlockState = iota
	Allocated
	Corrupt
)

// Store is a version 1 store. Its methods are safe for concurrent use, and take indexes of blocks.
type Store interface {
	// Recover completes what a crash interrupted, durably, and returns the flush counter. It must
	// precede the first read, and must not follow ReleaseBlocks.
	Recover() (base.FlushCounter, error)
	// SkipHoles returns a block before which, from first on, all are holes.
	SkipHoles(first uint64) uint64
	// ReadBlocks fills states, and the blocks of buffer that are Allocated.
	ReadBlocks(buffer []byte, first uint64, states []BlockState) error
	// ReleaseBlocks frees the space of blocks, which are undefined afterwards.
	ReleaseBlocks(first uint64, count int) error
	// ReleaseGarbage frees the space that no block uses. It must follow Recover.
	ReleaseGarbage() error
	Close() error
}

// Open opens the store in directory, whose capacity is at least minSize.
func Open(directory string, engine Engine, minSize uint64) (Store, error) {
	var opened files
	var err error
	for index, file := range []**os.File{&opened.data, &opened.table, &opened.auxiliary} {
		if err == nil {
			*file, err = os.OpenFile(filepath.Join(directory, fileNames[engine][index]), os.O_RDWR, 0)
		}
	}
	if err == nil {
		opened.blockCount, err = countEntries(opened.table, entrySize, minSize/blockSize)
	}
	if err == nil && engine == LogEngine {
		var tagCount uint64
		tagCount, err = countEntries(opened.auxiliary, tagSize, minSize/blockSize)
		opened.blockCount = min(opened.blockCount, tagCount)
	}
	switch {
	case err != nil:
		return nil, errors.Join(err, opened.Close())
	case engine == LogEngine:
		return logStore{opened}, nil
	default:
		return inPlaceStore{opened}, nil
	}
}

type files struct {
	data, table, auxiliary *os.File
	blockCount             uint64
}

func countEntries(table *os.File, size int64, minCount uint64) (uint64, error) {
	info, err := table.Stat()
	if err != nil {
		return 0, err
	}
	if info.Size() < blockSize+int64(max(1, minCount))*size {
		return 0, fmt.Errorf("%s was truncated to %d bytes", table.Name(), info.Size())
	}
	return uint64((info.Size() - blockSize) / size), nil
}

// readEntries returns count entries of size bytes. Those beyond the store are zeros.
func (f files) readEntries(table *os.File, size int, first uint64, count int) ([]byte, error) {
	entries := make([]byte, count*size)
	storedCount := min(uint64(count), f.blockCount-min(first, f.blockCount))
	_, err := table.ReadAt(entries[:int(storedCount)*size], blockSize+int64(first)*int64(size))
	return entries, err
}

// readCounter returns the first word of the table's header.
func (f files) readCounter() (uint64, error) {
	var encoded [8]byte
	_, err := f.table.ReadAt(encoded[:], 0)
	return byteOrder.Uint64(encoded[:]), err
}

// seekData returns the index of the first item from first that is not in a hole of file. After an error, that is first.
func seekData(file *os.File, headerSize, itemSize int64, first uint64) uint64 {
	offset, err := file.Seek(headerSize+int64(first)*itemSize, unix.SEEK_DATA)
	switch {
	case errors.Is(err, unix.ENXIO):
		return math.MaxInt64 / blockSize
	case err != nil:
		return first
	default:
		return uint64((offset - headerSize) / itemSize)
	}
}

func (f files) punchBlocks(first, end uint64) error {
	for {
		err := unix.Fallocate(int(f.data.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(first)*blockSize, int64(end-first)*blockSize)
		if !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fallocate", err)
		}
	}
}

func (f files) Close() (err error) {
	for _, file := range []*os.File{f.data, f.table, f.auxiliary} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// MeasureUsedBytes returns the space that the files of both engines take in directory.
func MeasureUsedBytes(directory string) (usedBytes uint64) {
	for _, name := range ListFileNames() {
		var status unix.Stat_t
		if unix.Stat(filepath.Join(directory, name), &status) == nil {
			usedBytes += uint64(status.Blocks) * 512
		}
	}
	return usedBytes
}
