package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

var crashCount = flag.Int("crashes", 25, "number of power losses in TestLogSurvivesPowerLoss")

var errSimulatedCrash = errors.New("simulated power loss")

// crashingDisk is a fileOperations that loses power after a number of operations,
// and can then revert any part of what was not synced.
type crashingDisk struct {
	t              *testing.T
	mutex          sync.Mutex
	operationCount int // Until the power loss.
	syncedIndex    []byte
	syncedTags     []byte
	syncedCopies   []byte
	overwritten    []undoRecord // Of the log file, since its last sync.
}

func (d *crashingDisk) runOperation(operation func() error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.operationCount--; d.operationCount < 0 {
		return errSimulatedCrash
	}
	return operation()
}

func (d *crashingDisk) writeAt(target file, data []byte, offset int64) error {
	return d.runOperation(func() error {
		previous := undoRecord{base.DeviceOffset(offset), make([]byte, len(data))}
		d.overwritten = append(d.overwritten, previous)
		return errors.Join(target.readAt(previous.data, offset), target.writeAt(data, offset))
	})
}

func (d *crashingDisk) allocate(target file, mode uint32, offset, length int64) error {
	return d.runOperation(func() error { return target.allocate(mode, offset, length) })
}

func (d *crashingDisk) sync(target file) error {
	return d.runOperation(func() (err error) {
		switch filepath.Base(target.path) {
		case "index":
			d.syncedIndex, err = os.ReadFile(target.path)
		case "tags":
			d.syncedTags, err = os.ReadFile(target.path)
		case copiesFileName:
			d.syncedCopies, err = os.ReadFile(target.path)
		default:
			d.overwritten = nil
		}
		return err
	})
}

func (d *crashingDisk) revertUnsynced(directory string, random *rand.Rand) {
	for name, records := range map[string][]undoRecord{
		"log": d.overwritten, "index": {{data: d.syncedIndex}}, "tags": {{data: d.syncedTags}}, copiesFileName: {{data: d.syncedCopies}},
	} {
		target, err := openFile(filepath.Join(directory, name), 0)
		require.NoError(d.t, err)
		for _, record := range slices.Backward(records) {
			require.NoError(d.t, record.revertSectors(random, MaxSize, func(sector []byte, offset base.DeviceOffset) error {
				return target.writeAt(sector, int64(offset))
			}))
		}
		require.NoError(d.t, target.close())
	}
}

// createLogStore creates a closed store, and returns complete options for openLogStore.
func createLogStore(t *testing.T, size uint64) Options {
	options := Options{Directory: createMemoryDirectory(t), Size: size, Engine: EngineLog, SpareRatio: 0.2, Logger: slog.New(slog.DiscardHandler)}
	withStore(t, options, func(store Store) {
		options.hasher = store.GetHasher()
		require.NoError(t, options.hasher.InitializeKey(testKey))
	})
	return options
}

func TestLogSurvivesPowerLoss(t *testing.T) { runWithEachPolicy(t, testLogSurvivesPowerLoss) }

func testLogSurvivesPowerLoss(t *testing.T, memory *memoryLog) {
	const size = 32 << 20
	options, m := createLogStore(t, size), newModel(t, 1, base.DeviceRange{End: size})
	random, relocatedBytes, lostCount := rand.New(rand.NewPCG(1, 1)), uint64(0), 0
	for crashIndex := 0; crashIndex < *crashCount || relocatedBytes == 0 || lostCount == 0; crashIndex++ {
		disk := &crashingDisk{t: t, operationCount: random.IntN(8 << random.IntN(7))}
		if store, err := openLogStore(options, size, fileOperations{readAt: file.readAt, writeAt: disk.writeAt, allocate: disk.allocate, sync: disk.sync, memory: memory}); err == nil {
			disk.mutex.Lock() // The power stays on during the verification.
			lostCount += m.verifyAfterCrash(store)
			disk.mutex.Unlock()
			for m.applyChange(store) == nil {
				if random.IntN(12) > 0 {
					continue
				}
				if counter, err := Sync(store); err == nil {
					m.counter = counter
					m.markDurable()
				}
			}
			relocatedBytes += store.Statistics().RelocatedBytes
			if err := store.Close(); !strings.Contains(fmt.Sprint(err), errSimulatedCrash.Error()) {
				t.Fatalf("Close returned %v, expected the simulated power loss", err)
			}
		} else if !errors.Is(err, errSimulatedCrash) {
			t.Fatal(err)
		}
		disk.revertUnsynced(options.Directory, random)
	}
}

func TestCleanerSurvivesCorruptHeaders(t *testing.T) {
	t.Parallel()
	const size = 32 << 20
	options, coldModel := createLogStore(t, size), newModel(t, 1, base.DeviceRange{End: size / 2})
	withStore(t, options, func(store Store) { coldModel.applyChanges(store, 500) })
	log, err := openFile(filepath.Join(options.Directory, "log"), 0)
	require.NoError(t, err)
	logSize, _ := log.seek(0, io.SeekEnd)
	for offset := int64(segmentSize); offset < logSize; offset += segmentSize {
		require.NoError(t, log.writeAt(zeroBlock[:], offset))
	}
	require.NoError(t, log.close())
	withStore(t, options, func(store Store) {
		cleaner := &store.(*logStore).cleaner
		cleaner.store.stopMaintenance()
		if hasCleaned, err := cleaner.cleanSegments(); !hasCleaned || err != nil || store.Statistics().RelocatedBytes == 0 {
			t.Errorf("cleaning returned %t and %v, expected it to relocate blocks", hasCleaned, err)
		}
		coldModel.verifyLatest(store)
	})
}

// The checkpoint is moved back, so that Open replays records that are known to be durable.
func TestCorruptSavedRecordIsNotTakenForTorn(t *testing.T) {
	t.Parallel()
	for corruptSlot, expected := range []string{"the log is corrupt", "checksum mismatch"} {
		options, checkpoint := createLogStore(t, regionSize), make([]byte, blockSize)
		log, err := openFile(filepath.Join(options.Directory, "log"), 0)
		require.NoError(t, err)
		withStore(t, options, func(store Store) {
			require.NoError(t, errors.Join(log.readAt(checkpoint, 0), store.Write(zeroBlock[:], 0)))
		})
		require.NoError(t, errors.Join(log.writeAt(checkpoint, 0), log.writeAt([]byte("corrupt"), slot(slotsPerSegment+corruptSlot).offset()), log.close()))
		store, err := Open(options)
		if err == nil {
			err = errors.Join(store.Read(checkpoint, 0), store.Close())
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("got %v, expected %q", err, expected)
		}
	}
}

func TestChangesKeepTheirOrderAcrossStreams(t *testing.T) {
	t.Parallel()
	withStore(t, createLogStore(t, segmentSize), func(opened Store) {
		store, block := opened.(*logStore), make([]byte, blockSize)
		require.NoError(t, store.Write(make([]byte, segmentSize), 0))
		syncStore(t, store)
		const hotLifetime, coldLifetime = 0.001, 1000
		writeVersion := func(offset base.DeviceOffset, version uint32, lifetime float32) {
			require.NoError(t, store.accessIndex(func() error {
				store.lastCommitSize, store.lifetimes[0] = minSeparatedCommitSize, lifetime
				return nil
			}))
			require.NoError(t, store.Write(fillSectors(block, offset, version), offset))
		}
		for name, applyEarlierChange := range map[string]func(){
			"write":      func() { writeVersion(0, 1, coldLifetime) },
			"deallocate": func() { require.NoError(t, store.Deallocate(base.DeviceRange{End: blockSize})) },
		} {
			applyEarlierChange()
			// A record of the hot stream would fill, and be sealed, before that of the earlier change.
			for number := range blockNumber(maxChangesPerRecord + 1) {
				writeVersion(number.offset(), 2, hotLifetime)
			}
			syncStore(t, store)
			if require.NoError(t, store.Read(block, 0)); block[0] != 2 {
				t.Errorf("an earlier %s replaced a later write", name)
			}
		}
	})
}

// Recovery does not verify relocated blocks, so a torn copy would replace saved data.
func TestCopiesAreDurableBeforeTheirRelocation(t *testing.T) {
	t.Parallel()
	const size = 32 << 20
	var mutex sync.Mutex
	disk, hasUnsyncedCopies := osFileOperations, false
	disk.writeAt = func(target file, data []byte, offset int64) error {
		mutex.Lock()
		defer mutex.Unlock()
		header, _ := decodeRecordHeader(data, 0)
		hasUnsyncedCopies = hasUnsyncedCopies || header.sequence == 0
		if hasUnsyncedCopies && slices.ContainsFunc(header.changes, func(c change) bool { return c.kind == changeRelocate }) {
			t.Error("a relocation was written before its copy was synced")
		}
		return target.writeAt(data, offset)
	}
	disk.sync = func(file) error {
		mutex.Lock()
		defer mutex.Unlock()
		hasUnsyncedCopies = false
		return nil
	}
	store, err := openLogStore(createLogStore(t, size), size, disk)
	require.NoError(t, err)
	for m := newModel(t, 1, base.DeviceRange{End: size}); store.Statistics().RelocatedBytes < 8<<20; {
		m.applyChanges(store, 100)
	}
	require.NoError(t, store.Close())
}

// Cleaning and overwrites reuse segments, whose old content must not be served from the page cache.
func TestCachedReadsFollowReusedSegments(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	withStore(t, Options{Directory: t.TempDir(), Size: size, Engine: EngineLog}, func(store Store) {
		content, block := make([]byte, size), make([]byte, blockSize)
		for version := uint32(1); version <= 30; version++ {
			require.NoError(t, store.Write(fillSectors(content, 0, version), 0))
			syncStore(t, store)
			for offset := base.DeviceOffset(0); offset < size; offset += 16 * blockSize {
				for range 2 {
					if !store.TryRead(block, offset) {
						require.NoError(t, store.Read(block, offset))
					}
					if !bytes.Equal(block, content[offset:][:blockSize]) {
						t.Fatalf("the block at offset %d does not have version %d", offset, version)
					}
				}
			}
		}
	})
}
