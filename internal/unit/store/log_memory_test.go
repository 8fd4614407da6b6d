package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

func openMemoryLog(t *testing.T) (fileOperations, file) {
	directory := createMemoryDirectory(t)
	log, err := openFile(filepath.Join(directory, logFileName), unix.O_CREAT)
	require.NoError(t, err)
	disk := selectFileOperations(directory)
	t.Cleanup(func() { require.NoError(t, errors.Join(disk.memory.close(), log.close())) })
	return disk, log
}

func TestMemoryLogWritesAcrossChunksAndWindows(t *testing.T) {
	t.Parallel()
	disk, log := openMemoryLog(t)
	require.NoError(t, disk.allocate(log, 0, logWindowSize-segmentSize, 2*segmentSize))
	const offset = logWindowSize - logChunkSize - blockSize
	expected := fillSectors(make([]byte, 3*logChunkSize), offset, 1)
	require.NoError(t, disk.writeAt(log, expected, offset))
	expected = append(expected, make([]byte, 2*logChunkSize)...) // This part ends in a chunk that is not populated.
	for name, readAt := range map[string]func(file, []byte, int64) error{"the mapping": disk.readAt, "pread": file.readAt} {
		actual := bytes.Repeat([]byte{1}, len(expected))
		if require.NoError(t, readAt(log, actual, offset)); !bytes.Equal(actual, expected) {
			t.Errorf("a read through %s differs from the write", name)
		}
	}
	if err := disk.readAt(log, expected, logWindowSize+segmentSize); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a read beyond the file returned %v, expected %v", err, io.ErrUnexpectedEOF)
	}
}

func TestMemoryLogReadsReleasedSegmentWithoutAllocatingIt(t *testing.T) {
	t.Parallel()
	disk, log := openMemoryLog(t)
	buffer := make([]byte, segmentSize)
	require.NoError(t, disk.allocate(log, 0, segmentSize, segmentSize))
	require.NoError(t, disk.writeAt(log, buffer, segmentSize))
	require.NoError(t, disk.allocate(log, punchHoleMode, segmentSize, segmentSize))
	require.NoError(t, disk.readAt(log, buffer, segmentSize))
	if usedBytes := measureSpace(log).UsedBytes; usedBytes != 0 {
		t.Errorf("the log uses %d bytes, expected 0", usedBytes)
	}
}

// SIGKILL can interrupt a copy within a sector, but not a pwrite.
func TestMemoryLogDoesNotMapTheCheckpoint(t *testing.T) {
	t.Parallel()
	disk, log := openMemoryLog(t)
	require.NoError(t, disk.allocate(log, 0, 0, 2*segmentSize))
	require.NoError(t, disk.writeAt(log, zeroBlock[:], 0))
	if disk.memory.findChunk(0) != nil {
		t.Error("the checkpoint was written through the mapping")
	}
}

func TestMemoryLogCleansBeforeItHasReachedItsSpareRatio(t *testing.T) {
	t.Parallel()
	const size = 128 << 20
	withStore(t, Options{Directory: createMemoryDirectory(t), Size: size, Engine: EngineLog}, func(store Store) {
		require.NoError(t, store.Write(make([]byte, size), 0))
		syncStore(t, store)
		initialBytes, random := store.Statistics().UsedBytes, rand.New(rand.NewPCG(1, 1))
		for range size / blockSize {
			require.NoError(t, store.Write(zeroBlock[:], blockNumber(random.IntN(size/blockSize)).offset()))
		}
		syncStore(t, store)
		if statistics := store.Statistics(); statistics.RelocatedBytes == 0 || statistics.UsedBytes <= initialBytes {
			t.Errorf("the log went from %d to %d bytes and relocated %d, expected both growth and cleaning", initialBytes, statistics.UsedBytes, statistics.RelocatedBytes)
		}
	})
}
