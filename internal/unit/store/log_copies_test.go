package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func readStoreFile(t *testing.T, options Options, name string) []byte {
	content, err := os.ReadFile(filepath.Join(options.Directory, name))
	require.NoError(t, err)
	return content
}

// eraseCopies leaves the tables of an earlier release, until an access restores the copies.
func eraseCopies(t *testing.T, options Options) {
	if options.Engine == EngineLog {
		overwriteFile(t, options, copiesFileName, make([]byte, len(readStoreFile(t, options, copiesFileName))), 0)
	}
}

// listSectorDamages returns contents for the first sector of entries.
func listSectorDamages() map[string][]byte {
	scrambled := make([]byte, base.SectorSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(scrambled)
	return map[string][]byte{"zeros": make([]byte, base.SectorSize), "ones": bytes.Repeat([]byte{0xff}, base.SectorSize), "random": scrambled}
}

func TestDamagedSectorOfEachTableInTurnLosesNothing(t *testing.T) {
	t.Parallel()
	options, extent := createLogStore(t, regionSize), base.DeviceRange{End: 256 * blockSize}
	for index, name := range []string{indexFileName, "tags", copiesFileName, indexFileName} {
		for _, offset := range []int64{0, blockSize} {
			damages, version := listSectorDamages(), uint32(1+int64(index)+offset)
			damages["lost write"] = readStoreFile(t, options, name)[offset:][:base.SectorSize]
			withStore(t, options, func(store Store) { saveVersion(t, store, extent, version) })
			for _, sector := range damages {
				overwriteFile(t, options, name, sector, offset)
				withStore(t, options, func(store Store) {
					requireVersion(t, store, extent, version)
					overwriteFile(t, options, name, sector, blockSize)
					requireVersion(t, store, extent, version)
				})
			}
		}
	}
}

func TestEntryWithoutACopyStillIdentifiesItsLastVersion(t *testing.T) {
	t.Parallel()
	for name, engine := range map[string]Engine{indexFileName: EngineLog, "tags": EngineLog, checksumsFileName: EngineInPlace} {
		for damage, sector := range listSectorDamages() {
			options := Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: engine}
			contents := writeVersions(t, options)
			withStore(t, options, func(store Store) { require.NoError(t, store.Write(fillSectors(contents[:blockSize], 0, 2), 0)) })
			require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, copiesFileName)))
			overwriteFile(t, options, name, sector, blockSize)
			withStore(t, options, func(store Store) {
				if count := requireIntactOrRepairable(t, store, contents, damage+" in "+name); count != flipTestBlockCount {
					t.Errorf("%s in %s: %d blocks are corrupt, expected %d", damage, name, count, flipTestBlockCount)
				}
			})
		}
	}
}

func TestLostWriteWithoutACopyIdentifiesNoOldVersion(t *testing.T) {
	t.Parallel()
	for _, name := range []string{indexFileName, "tags"} {
		options, block := createLogStore(t, regionSize), base.DeviceRange{End: blockSize}
		withStore(t, options, func(store Store) { saveVersion(t, store, block, 1) })
		oldTable := readStoreFile(t, options, name)
		withStore(t, options, func(store Store) {
			saveVersion(t, store, block, 2)
			eraseCopies(t, options)
			overwriteFile(t, options, name, oldTable, 0)
			for version := range uint32(2) {
				if isMatch, err := store.MatchesChecksum(fillSectors(make([]byte, blockSize), 0, version), 0, PeerHistory{}); isMatch || err != nil {
					t.Errorf("after a lost write of %s, version %d matches: %t, with error %v", name, version, isMatch, err)
				}
			}
			requireMatch(t, store, fillSectors(make([]byte, blockSize), 0, 2), true)
		})
	}
}

func TestTwoZeroedTablesDoNotPassForHoles(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{indexFileName, "tags"}, {indexFileName, copiesFileName}, {"tags", copiesFileName}} {
		options := createLogStore(t, regionSize)
		contents := writeVersions(t, options)
		for _, name := range names {
			overwriteFile(t, options, name, zeroBlock[:], blockSize)
		}
		withStore(t, options, func(store Store) {
			checkBlockIsCorrupt(t, store, blockSize)
			requireIntactOrRepairable(t, store, contents, fmt.Sprint(names))
		})
	}
}

func requireMatch(t *testing.T, store Store, content []byte, expected bool) {
	t.Helper()
	if isMatch, err := store.MatchesChecksum(content, 0, PeerHistory{}); isMatch != expected || err != nil {
		t.Errorf("the content matches: %t, with error %v; expected %t", isMatch, err, expected)
	}
}

// The other value may be of a later write, whose segment has been reused.
func TestContradictingValueIdentifiesNoVersion(t *testing.T) {
	t.Parallel()
	for _, name := range []string{indexFileName, "tags"} {
		options := createLogStore(t, regionSize)
		withStore(t, options, func(store Store) { saveVersion(t, store, base.DeviceRange{End: blockSize}, 1) })
		eraseLaterRecord(t, options)
		eraseCopies(t, options)
		overwriteFile(t, options, name, []byte{^readStoreFile(t, options, name)[blockSize]}, blockSize)
		withStore(t, options, func(store Store) { requireMatch(t, store, fillSectors(make([]byte, blockSize), 0, 1), false) })
	}
}

func TestNeighboringTagsWithOneBitAreNotTakenForFlippedHoles(t *testing.T) {
	t.Parallel()
	options := createLogStore(t, regionSize)
	withStore(t, options, func(store Store) { saveVersion(t, store, base.DeviceRange{End: 2 * blockSize}, 1) })
	eraseLaterRecord(t, options)
	eraseCopies(t, options)
	overwriteFile(t, options, indexFileName, zeroBlock[:], blockSize)
	overwriteFile(t, options, "tags", []byte{1, 0, 2, 0}, blockSize)
	withStore(t, options, func(store Store) { requireMatch(t, store, zeroBlock[:], false) })
}

// createStoreWithHole writes and deallocates block, and returns the first sector of the copies from between the two.
func createStoreWithHole(t *testing.T, block base.DeviceRange) (options Options, oldSector []byte) {
	options = createLogStore(t, regionSize)
	withStore(t, options, func(store Store) { saveVersion(t, store, block, 1) })
	oldSector = readStoreFile(t, options, copiesFileName)[blockSize:][:base.SectorSize]
	withStore(t, options, func(store Store) { require.NoError(t, store.Deallocate(block)) })
	return options, oldSector
}

func TestHoleSurvivesADamagedCopy(t *testing.T) {
	t.Parallel()
	block := base.DeviceRange{End: blockSize}
	options, _ := createStoreWithHole(t, block)
	eraseLaterRecord(t, options)
	for _, mask := range []byte{1, 0xff} {
		overwriteFile(t, options, copiesFileName, []byte{readStoreFile(t, options, copiesFileName)[blockSize] ^ mask}, blockSize)
		withStore(t, options, func(store Store) { requireVersion(t, store, block, 0) })
	}
	for _, sector := range listSectorDamages() {
		overwriteFile(t, options, copiesFileName, sector, blockSize)
		withStore(t, options, func(store Store) {
			requireVersion(t, store, base.DeviceRange{End: regionSize - blockSize}, 0)
			overwriteFile(t, options, copiesFileName, sector, blockSize)
			requireVersion(t, store, base.DeviceRange{End: regionSize - blockSize}, 0)
		})
	}
}

func TestLogProvesAHoleWhoseCopyIsOutdated(t *testing.T) {
	t.Parallel()
	options, oldSector := createStoreWithHole(t, base.DeviceRange{End: blockSize})
	overwriteFile(t, options, copiesFileName, oldSector, blockSize)
	withStore(t, options, func(store Store) {
		requireMatch(t, store, zeroBlock[:], true)
		requireMatch(t, store, fillSectors(make([]byte, blockSize), 0, 1), false)
	})
}

func TestTagsBeyondTheLastBlockAreIgnored(t *testing.T) {
	t.Parallel()
	options, block := createLogStore(t, regionSize), base.DeviceRange{End: blockSize}
	withStore(t, options, func(store Store) { saveVersion(t, store, block, 1) })
	overwriteFile(t, options, "tags", listSectorDamages()["random"], 2*blockSize-base.SectorSize)
	withStore(t, options, func(store Store) { requireVersion(t, store, block, 1) })
}

func TestTagsExposeALostIndexPageWithoutCopies(t *testing.T) {
	t.Parallel()
	for _, lostPageCount := range []int64{1, 2} {
		options := createLogStore(t, 2*regionSize)
		withStore(t, options, func(store Store) { saveVersion(t, store, base.DeviceRange{End: 2 * regionSize}, 1) })
		require.NoError(t, os.Remove(filepath.Join(options.Directory, copiesFileName)))
		index, err := openFile(filepath.Join(options.Directory, indexFileName), 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(index.punchHole(blockSize, lostPageCount*blockSize), index.close()))
		for range 2 {
			withStore(t, options, func(store Store) { checkBlockIsCorrupt(t, store, 0) })
		}
	}
}

func TestRegionWithOnlyCopiesRefusesAWriteOnAFullFileSystem(t *testing.T) {
	t.Parallel()
	options, block := createLogStore(t, regionSize), base.DeviceRange{End: blockSize}
	withStore(t, options, func(store Store) {
		saveVersion(t, store, block, 1)
		require.NoError(t, store.Deallocate(block))
	})
	index, err := openFile(filepath.Join(options.Directory, indexFileName), 0)
	require.NoError(t, err)
	require.NoError(t, errors.Join(index.punchHole(blockSize, blockSize), index.close()))
	allocate := func(f file, mode uint32, offset, length int64) error {
		if length == blockSize {
			return ErrNoSpace
		}
		return f.allocate(mode, offset, length)
	}
	store, err := openLogStore(options, regionSize, fileOperations{readAt: file.readAt, writeAt: file.writeAt, allocate: allocate, sync: file.sync})
	require.NoError(t, err)
	require.ErrorIs(t, store.Write(fillSectors(make([]byte, blockSize), 0, 2), 0), ErrNoSpace)
	require.NoError(t, store.Close())
}

func TestCopiesThatAnEarlierReleaseLeftBehindAreRebuilt(t *testing.T) {
	t.Parallel()
	options, block := createLogStore(t, regionSize), base.DeviceRange{End: blockSize}
	withStore(t, options, func(store Store) { saveVersion(t, store, block, 1) })
	oldCopies := readStoreFile(t, options, copiesFileName)
	withStore(t, options, func(store Store) { require.NoError(t, store.Deallocate(block)) })
	overwriteFile(t, options, copiesFileName, oldCopies, 0)
	withStore(t, options, func(store Store) { requireVersion(t, store, block, 0) })
}

func TestStoreWithoutCopiesOpensOnAFullFileSystem(t *testing.T) {
	t.Parallel()
	for _, mkfsCommand := range []string{"mkfs.xfs -q", "mkfs.ext4 -q -m0 -b4096"} {
		options, extent := mountFileSystem(t, mkfsCommand), base.DeviceRange{End: 2 * segmentSize}
		withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
		require.NoError(t, os.Rename(filepath.Join(options.Directory, copiesFileName), options.Directory+".copies"))
		fillFileSystem(t, options)
		withStore(t, options, func(store Store) {
			saveVersion(t, store, extent, 2)
			require.NoError(t, os.Remove(options.Directory+".filler"))
			testcluster.WaitUntil(t, "every region has its copies", func() (isComplete bool) {
				s := store.(*logStore)
				require.NoError(t, s.accessIndex(func() error { isComplete = s.index.copiedRegions.Equals(&s.indexedRegions); return nil }))
				return isComplete
			})
		})
		overwriteFile(t, options, indexFileName, zeroBlock[:], blockSize)
		withStore(t, options, func(store Store) { requireVersion(t, store, extent, 2) })
	}
}

// Power fails after any number of operations, also while the copies are built.
func TestPowerLossAndADamagedSectorLoseNothing(t *testing.T) {
	t.Parallel()
	const size = 4 * regionSize
	options, m, random := createLogStore(t, size), newModel(t, 1, base.DeviceRange{End: size}), rand.New(rand.NewPCG(1, 2))
	for round := range 120 {
		isUpgrade := round%4 == 3
		if isUpgrade {
			require.NoError(t, os.Remove(filepath.Join(options.Directory, copiesFileName)))
		}
		disk := &crashingDisk{t: t, operationCount: round / 3}
		if isUpgrade {
			disk.syncedCopies = make([]byte, computeEntryOffset(size/blockSize))
		}
		store, err := openLogStore(options, size, fileOperations{readAt: file.readAt, writeAt: disk.writeAt, allocate: disk.allocate, sync: disk.sync})
		if err == nil {
			for err == nil {
				if err = m.applyChange(store); err == nil && random.IntN(3) == 0 {
					if _, err = Sync(store); err == nil {
						m.markDurable()
					}
				}
			}
			_ = store.Close() // It reports the power loss.
		} else if !errors.Is(err, errSimulatedCrash) {
			t.Fatal(err)
		}
		disk.revertUnsynced(options.Directory, random)
		if !isUpgrade {
			name := []string{indexFileName, "tags", copiesFileName}[random.IntN(3)]
			overwriteFile(t, options, name, zeroBlock[:base.SectorSize], blockSize+base.SectorSize*random.Int64N(8))
		}
		withStore(t, options, func(store Store) { m.verifyAfterCrash(store) })
	}
}

// A fault on that page would hold the store's mutex for a disk read.
func TestLoadingAnEntryReadsItsCopy(t *testing.T) {
	t.Parallel()
	options := mountFileSystem(t, "mkfs.ext4 -q -m0 -b4096")
	withStore(t, options, func(store Store) { saveVersion(t, store, base.DeviceRange{End: blockSize}, 1) })
	index, err := openLogIndex(options, options.Size)
	require.NoError(t, err)
	copies := index.copies.Load().file
	require.NoError(t, unix.Fadvise(copies.descriptor, 0, 0, unix.FADV_DONTNEED))
	index.loadEntries(0)
	if !copies.tryReadAt(make([]byte, tableEntrySize), computeEntryOffset(0)) {
		t.Error("the page of copies is not in the page cache")
	}
	require.NoError(t, index.close())
}

func TestExhaustedQuotaCountsAsAFullFileSystem(t *testing.T) {
	require.ErrorIs(t, file{}.wrapError("open", unix.EDQUOT), ErrNoSpace)
}

func TestTagWithOneBitIsNoHoleBesideAScrambledLocation(t *testing.T) {
	t.Parallel()
	options := createLogStore(t, regionSize)
	withStore(t, options, func(store Store) { saveVersion(t, store, base.DeviceRange{End: blockSize}, 1) })
	eraseLaterRecord(t, options)
	overwriteEntry(t, options, 0, indexEntry{location: 0x5ac3965a3c69a5c3, tag: 1}) // One in 4,096 written blocks has such a tag.
	withStore(t, options, func(store Store) { requireMatch(t, store, zeroBlock[:], false) })
}
