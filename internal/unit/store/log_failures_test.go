package store

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// newSmallDisk returns operations under which the log cannot occupy more than diskSize bytes.
func newSmallDisk(diskSize uint64, memory *memoryLog) fileOperations {
	disk := osFileOperations
	disk.memory = memory
	disk.allocate = func(target file, mode uint32, offset, length int64) error {
		err := target.allocate(mode, offset, length)
		if measureSpace(target).UsedBytes > diskSize {
			return errors.Join(ErrNoSpace, target.punchHole(offset, length))
		}
		return err
	}
	return disk
}

// fillDisk writes zeros from offset 0 until the disk is full, and returns where it stopped.
func fillDisk(t *testing.T, store Store) (end base.DeviceOffset) {
	for ; ; end += blockSize {
		err := store.Write(zeroBlock[:], end)
		if errors.Is(err, ErrNoSpace) {
			return end
		}
		require.NoError(t, err)
	}
}

func TestFullLogAcceptsOverwrites(t *testing.T) { runWithEachPolicy(t, testFullLogAcceptsOverwrites) }

func testFullLogAcceptsOverwrites(t *testing.T, memory *memoryLog) {
	const size, diskSize, writerCount = 256 << 20, 160 << 20, 4
	options, disk := createLogStore(t, size), newSmallDisk(diskSize, memory)
	store, err := openLogStore(options, size, disk)
	require.NoError(t, err)
	end := fillDisk(t, store)
	if end < diskSize/2 {
		t.Fatalf("a disk of %d bytes was full at offset %d", diskSize, end)
	}
	// Uniform overwrites empty no segment, so each needs cleaning.
	versions := make([]uint32, blockAt(end))
	overwriteBlocks := func(writerIndex int) {
		random, block := rand.New(rand.NewPCG(1, uint64(writerIndex))), make([]byte, blockSize)
		for range 4000 {
			number := blockNumber(random.IntN(len(versions)/writerCount)*writerCount + writerIndex)
			versions[number]++
			if err := store.Write(fillSectors(block, number.offset(), versions[number]), number.offset()); err != nil {
				t.Errorf("overwrite of block %d: %v", number, err)
				return
			}
		}
	}
	for range 2 { // The reserve outlasts a restart.
		var writers sync.WaitGroup
		for writerIndex := range writerCount {
			writers.Go(func() { overwriteBlocks(writerIndex) })
		}
		writers.Wait()
		require.NoError(t, store.Close())
		store, err = openLogStore(options, size, disk)
		require.NoError(t, err)
	}
	actual, expected := make([]byte, blockSize), make([]byte, blockSize)
	for index, version := range versions {
		offset := blockNumber(index).offset()
		if require.NoError(t, store.Read(actual, offset)); string(actual) != string(fillSectors(expected, offset, version)) {
			t.Fatalf("block %d does not have version %d", index, version)
		}
	}
	require.NoError(t, store.Close())
}

func TestFullLogRecoversAfterDeallocation(t *testing.T) {
	runWithEachPolicy(t, testFullLogRecoversAfterDeallocation)
}

func testFullLogRecoversAfterDeallocation(t *testing.T, memory *memoryLog) {
	const size, diskSize, chunkSize = 256 << 20, 96 << 20, 64 << 10
	store, err := openLogStore(createLogStore(t, size), size, newSmallDisk(diskSize, memory))
	require.NoError(t, err)
	end := fillDisk(t, store)
	for range 500 { // A mirrored unit raises the counter at every flush, and its guests retry.
		store.RaiseFlushCounter(syncStore(t, store) + 1)
		_ = store.Write(make([]byte, chunkSize), end)
		end += chunkSize
	}
	// This empties no segment, so only cleaning can make space.
	for offset := base.DeviceOffset(0); offset < end; offset += 4 * chunkSize {
		require.NoError(t, store.Deallocate(base.NewRange(offset, 3*chunkSize)))
	}
	m := newModel(t, 1, base.NewRange(end, 8<<20))
	m.applyChanges(store, 2000)
	m.verifyLatest(store)
	require.NoError(t, store.Close())
}

func TestIndexTakesTheSpaceOfDeallocatedData(t *testing.T) {
	t.Parallel()
	const size, dataSize = 256 << 20, 64 << 20
	var freeBytes atomic.Int64
	freeBytes.Store(size)
	disk := osFileOperations
	disk.allocate = func(target file, mode uint32, offset, length int64) error {
		if mode == punchHoleMode {
			freeBytes.Add(length)
		} else if freeBytes.Add(-length) < 0 {
			freeBytes.Add(length)
			return ErrNoSpace
		}
		return target.allocate(mode, offset, length)
	}
	store, err := openLogStore(createLogStore(t, size), size, disk)
	require.NoError(t, err)
	require.NoError(t, store.Write(make([]byte, dataSize), 0))
	freeBytes.Store(0)
	require.NoError(t, store.Deallocate(base.DeviceRange{End: dataSize}))
	require.NoError(t, errors.Join(store.Write(zeroBlock[:], size-blockSize), store.Close()))
}

func TestUnreadableSectorFailsOnlyItsBlock(t *testing.T) {
	t.Parallel()
	const size, badBlock blockNumber = 4 * slotsPerSegment, 7
	var badOffset atomic.Int64
	disk := osFileOperations
	disk.readAt = func(source file, buffer []byte, offset int64) error {
		if bad := badOffset.Load(); bad != 0 && offset <= bad && bad < offset+int64(len(buffer)) {
			return unix.ENODATA
		}
		return source.readAt(buffer, offset)
	}
	opened, err := openLogStore(createLogStore(t, uint64(size.offset())), uint64(size.offset()), disk)
	require.NoError(t, err)
	store, buffer := opened.(*logStore), make([]byte, size.offset())
	require.NoError(t, store.Write(buffer, 0))
	require.NoError(t, store.Deallocate(base.NewRange[base.DeviceOffset](maxReadSize, maxReadSize))) // The first segment becomes a victim.
	store.stopMaintenance()
	require.NoError(t, store.checkpointAll())
	badOffset.Store(store.index.getLocation(badBlock).slot().offset())

	if _, err := store.cleaner.cleanSegments(); err != nil || len(store.segments.unreadable) != 1 {
		t.Errorf("cleaning returned %v with %d unreadable segments, expected it to skip one", err, len(store.segments.unreadable))
	}
	err = store.Read(buffer, 0)
	if corruption, isCorrupt := errors.AsType[*ChecksumError](err); !isCorrupt || corruption.Offset != badBlock.offset() {
		t.Errorf("Read returned %v, expected a ChecksumError at offset %d", err, badBlock.offset())
	}
	require.NoError(t, store.Write(zeroBlock[:], badBlock.offset()))
	require.NoError(t, errors.Join(store.Read(buffer[:(badBlock+1).offset()], 0), store.Close()))
}
