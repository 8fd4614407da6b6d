package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func saveVersion(t *testing.T, store Store, extent base.DeviceRange, version uint32) {
	t.Helper()
	require.NoError(t, store.Write(fillSectors(make([]byte, extent.Length()), extent.Start, version), extent.Start))
	syncStore(t, store)
}

func requireVersion(t *testing.T, store Store, extent base.DeviceRange, version uint32) {
	t.Helper()
	actual := make([]byte, extent.Length())
	require.NoError(t, store.Read(actual, extent.Start))
	if !bytes.Equal(actual, fillSectors(make([]byte, extent.Length()), extent.Start, version)) {
		t.Fatalf("range %v does not have version %d", extent, version)
	}
}

func overwriteFile(t *testing.T, options Options, name string, data []byte, offset int64) {
	t.Helper()
	target, err := openFile(filepath.Join(options.Directory, name), 0)
	require.NoError(t, errors.Join(err, target.writeAt(data, offset), target.close()))
}

func TestFlushCounterDoesNotFallWhileTheCacheIsFull(t *testing.T) {
	const size, highestCounter = 64 << 20, 16
	options := createLogStore(t, size)
	synctest.Test(t, func(t *testing.T) {
		disk, canSync := osFileOperations, make(chan struct{})
		disk.writeAt = func(target file, data []byte, offset int64) error {
			if offset > 0 {
				<-canSync
			}
			return target.writeAt(data, offset)
		}
		store, err := openLogStore(options, size, disk)
		require.NoError(t, err)
		var callers sync.WaitGroup
		callers.Go(func() { require.NoError(t, store.Write(make([]byte, 40<<20), 0)) })
		// The highest counter is in the middle, so it is not the last to wake in either order.
		for index := range base.FlushCounter(highestCounter) {
			synctest.Wait()
			callers.Go(func() { store.RaiseFlushCounter(1 + (index+highestCounter/2)%highestCounter) })
		}
		synctest.Wait()
		close(canSync)
		callers.Wait()
		if counter := syncStore(t, store); counter != highestCounter {
			t.Errorf("flush counter = %d, expected %d", counter, highestCounter)
		}
		require.NoError(t, store.Close())
	})
}

func TestWritesAfterATruncationOfTheLogAreKept(t *testing.T) {
	t.Parallel()
	const length = 96 << 20
	options := createLogStore(t, 3*length)
	first, second, third := base.DeviceRange{End: length}, base.DeviceRange{Start: length, End: 2 * length}, base.DeviceRange{Start: 2 * length, End: 3 * length}
	withStore(t, options, func(store Store) { saveVersion(t, store, first, 1) })
	var checkpoint recordHeader
	withStore(t, options, func(store Store) { checkpoint = store.(*logStore).durable })
	checkpoint.next.heads[mainStream] = segmentNumber(2).firstSlot() + slotsPerSegment/2
	checkpoint.next.heads[1] = segmentNumber(1).firstSlot() // All heads precede the cut.
	block := make([]byte, blockSize)
	checkpoint.encode(block)
	overwriteFile(t, options, logFileName, block, 0)
	require.NoError(t, os.Truncate(filepath.Join(options.Directory, logFileName), length/2))

	withStore(t, options, func(store Store) {
		checkBlockIsCorrupt(t, store, length-blockSize)
		if isMatch, err := store.MatchesChecksum(fillSectors(block, length-blockSize, 1), length-blockSize, PeerHistory{}); !isMatch {
			t.Errorf("a lost block does not match its checksum, with error %v", err)
		}
		saveVersion(t, store, second, 2)
		require.NoError(t, store.Deallocate(first))
		saveVersion(t, store, first, 3)
		saveVersion(t, store, third, 4)
		requireVersion(t, store, second, 2)
		requireVersion(t, store, first, 3)
	})
}

// crashAfterRecords saves recordCount records of blockCount blocks, and then reverts the
// checkpoint and both tables, as a power loss may. It returns the range written and the slot of each header.
func crashAfterRecords(t *testing.T, recordCount, blockCount int) (options Options, written base.DeviceRange, headers []slot) {
	options = createLogStore(t, 4*segmentSize)
	synced := map[string][]byte{}
	withStore(t, options, func(store Store) {
		for _, name := range []string{logFileName, indexFileName, "tags"} {
			content, err := os.ReadFile(filepath.Join(options.Directory, name))
			require.NoError(t, err)
			synced[name] = content
		}
		for range recordCount {
			extent := base.NewRange(written.End, uint64(blockCount*blockSize))
			saveVersion(t, store, extent, 1)
			written.End, headers = extent.End, append(headers, store.(*logStore).index.getLocation(blockAt(extent.Start)).slot()-1)
		}
	})
	synced[logFileName] = synced[logFileName][:blockSize]
	for name, content := range synced {
		overwriteFile(t, options, name, content, 0)
	}
	return options, written, headers
}

func TestFlippedBitInARecordHeaderIsCorrected(t *testing.T) {
	t.Parallel()
	const headerBitCount = 8 * (recordHeaderSize + encodedChangeSize)
	options, written, headers := crashAfterRecords(t, headerBitCount, 1)
	path := filepath.Join(options.Directory, logFileName)
	testcluster.FlipBit(t, path, 200) // In the checkpoint.
	for bit, header := range headers {
		testcluster.FlipBit(t, path, 8*header.offset()+int64(bit))
	}
	withStore(t, options, func(store Store) { requireVersion(t, store, written, 1) })
}

func TestZeroedHeaderOfADurableRecordIsNotTakenForTheEnd(t *testing.T) {
	t.Parallel()
	const recordsPerSegment = 8
	for _, recordIndex := range []int{2, recordsPerSegment - 1} {
		options, written, headers := crashAfterRecords(t, recordsPerSegment+2, slotsPerSegment/recordsPerSegment-1)
		intact, err := os.ReadFile(filepath.Join(options.Directory, logFileName))
		require.NoError(t, err)
		offset := headers[recordIndex].offset()
		overwriteFile(t, options, logFileName, zeroBlock[:], offset)
		_, err = Open(options)
		require.ErrorIs(t, err, errLogCorrupt)

		options.AllowsCorruptLog = true
		withStore(t, options, func(store Store) {
			require.ErrorIs(t, store.GetLogCorruption(), errLogCorrupt)
			require.ErrorIs(t, store.Read(make([]byte, blockSize), 0), ErrFailed)
		})
		overwriteFile(t, options, logFileName, intact[offset:][:blockSize], offset) // The fault was transient.
		withStore(t, options, func(store Store) { requireVersion(t, store, written, 1) })
	}
}

func TestStoredDataDoesNotPassForALaterRecord(t *testing.T) {
	t.Parallel()
	options, written, headers := crashAfterRecords(t, 1, 1)
	forged, block := recordHeader{position: headers[0] + 10, sequence: 9, durableSequence: 8}, make([]byte, blockSize)
	forged.encode(block)
	overwriteFile(t, options, logFileName, block, forged.position.offset())
	withStore(t, options, func(store Store) { requireVersion(t, store, written, 1) })
}

func TestFlippedBitInTheIndexHeaderDoesNotPreventOpen(t *testing.T) {
	t.Parallel()
	options, extent := createLogStore(t, regionSize), base.DeviceRange{End: blockSize}
	withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
	for _, bit := range []int64{40, 64 + 40} {
		testcluster.FlipBit(t, filepath.Join(options.Directory, indexFileName), bit)
		withStore(t, options, func(store Store) { requireVersion(t, store, extent, 1) })
	}
}

func TestSegmentIsUnpinnedAfterAReadError(t *testing.T) {
	options := createLogStore(t, segmentSize)
	synctest.Test(t, func(t *testing.T) {
		withStore(t, options, func(opened Store) {
			store := opened.(*logStore)
			saveVersion(t, store, base.DeviceRange{End: segmentSize}, 1)
			store.abandonVictim(&victim{number: 1}, unix.EIO)
			require.NoError(t, store.Deallocate(base.DeviceRange{End: segmentSize}))
			time.Sleep(2 * unreadableRetryInterval)
			synctest.Wait()
			if state := store.segments.states[1]; state.isUsed() {
				t.Errorf("segment 1 has state %+v, expected it to be unused", state)
			}
		})
	})
}

func TestOnlyPersistentlyUnreadableTableSectorsAreReplaced(t *testing.T) {
	const badOffset = blockSize + 3*base.SectorSize
	for name, test := range map[string]struct {
		unreadable base.DeviceRange
		duration   time.Duration
		isReplaced bool
	}{
		"BadSector":      {base.NewRange[base.DeviceOffset](badOffset, base.SectorSize), time.Hour, true},
		"TransientError": {base.NewRange[base.DeviceOffset](badOffset, base.SectorSize), 2 * sectorRetryInterval, false},
		"FailedDisk":     {base.DeviceRange{End: 2 * blockSize}, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			expected, actual := bytes.Repeat([]byte{1}, 2*blockSize), make([]byte, 2*blockSize)
			table, err := openFile(filepath.Join(t.TempDir(), indexFileName), unix.O_CREAT)
			require.NoError(t, errors.Join(err, table.writeAt(expected, 0)))
			disk, startTime := osFileOperations, time.Now()
			disk.readAt = func(source file, buffer []byte, offset int64) error {
				if time.Since(startTime) < test.duration && !bufferRange(buffer, base.DeviceOffset(offset)).Intersect(test.unreadable).IsEmpty() {
					return unix.EIO
				}
				return source.readAt(buffer, offset)
			}
			err = replaceUnreadableSectors(disk, table, blockSize)
			if test.isReplaced {
				clear(expected[badOffset:][:base.SectorSize])
			}
			require.NoError(t, errors.Join(table.readAt(actual, 0), table.close()))
			if !bytes.Equal(actual, expected) {
				t.Errorf("%s: the table has unexpected content, with error %v", name, err)
			}
		})
	}
}
