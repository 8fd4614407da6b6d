package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const flipTestBlockCount = 8

// writeVersions gives block 0 a hole, and each other block versions 1 and 2. It returns the final contents.
func writeVersions(t *testing.T, options Options) []byte {
	contents := make([]byte, flipTestBlockCount*blockSize)
	withStore(t, options, func(store Store) {
		require.NoError(t, store.GetHasher().InitializeKey(testKey))
		for version := range uint32(2) {
			require.NoError(t, store.Write(fillSectors(contents[blockSize:], blockSize, version+1), blockSize))
			syncStore(t, store)
		}
	})
	return contents
}

// requireIntactOrRepairable reads each block. Of a corrupt one, the store must recognize the last version and no other.
func requireIntactOrRepairable(t *testing.T, store Store, contents []byte, description string) (corruptCount int) {
	for index := range flipTestBlockCount {
		offset, expected, actual := blockNumber(index).offset(), sliceBlock(contents, index), make([]byte, blockSize)
		err := store.Read(actual, offset)
		if _, isCorrupt := errors.AsType[*ChecksumError](err); !isCorrupt {
			if err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("%s: block %d has wrong data or error %v", description, index, err)
			}
			continue
		}
		corruptCount++
		for version := range uint32(3) {
			isMatch, err := store.MatchesChecksum(fillSectors(actual, offset, version), offset, PeerHistory{})
			if err != nil || isMatch != bytes.Equal(actual, expected) {
				t.Fatalf("%s: version %d of block %d matches: %t, with error %v", description, version, index, isMatch, err)
			}
		}
		require.NoError(t, store.Write(expected, offset))
	}
	return corruptCount
}

func TestFlippedBitInATableLeavesItsBlockRepairable(t *testing.T) {
	t.Parallel()
	options := Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: EngineLog}
	contents := writeVersions(t, options)
	withStore(t, options, func(store Store) {
		for name, entryBitCount := range map[string]int64{indexFileName: 64, "tags": 16} {
			for bit := range 2 * entryBitCount { // Of the hole, and of block 1.
				require.NoError(t, store.Deallocate(base.NewRange[base.DeviceOffset](0, blockSize)))
				syncStore(t, store)
				eraseCopies(t, options)
				testcluster.FlipBit(t, filepath.Join(options.Directory, name), 8*blockSize+bit)
				if description := fmt.Sprint("bit ", bit, " of ", name); requireIntactOrRepairable(t, store, contents, description) != 1 {
					t.Errorf("%s: the flip was not detected", description)
				}
			}
		}
	})
}

func TestFlippedBitInAnyFileNeverGivesWrongData(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		random, root := rand.New(rand.NewPCG(1, 0)), options.Directory
		writeVersions(t, options)
		entries, err := os.ReadDir(root)
		require.NoError(t, err)
		for _, entry := range entries {
			if entry.Name() == "reserve" || entry.Name() == "cluster" { // They have no content.
				continue
			}
			for range 4 {
				options.Directory = filepath.Join(root, "copy")
				contents, path := writeVersions(t, options), filepath.Join(options.Directory, entry.Name())
				bit := testcluster.FlipRandomBit(t, random, path)
				store, err := Open(options)
				if err == nil {
					requireIntactOrRepairable(t, store, contents, fmt.Sprint("bit ", bit, " of ", entry.Name()))
					require.NoError(t, store.Close())
				}
				require.NoError(t, os.RemoveAll(options.Directory))
			}
		}
	})
}

func TestCorruptManifestIsRebuilt(t *testing.T) {
	runOnEachEngine(t, 3*regionSize+blockSize, func(t *testing.T, options Options) {
		contents, path := writeVersions(t, options), filepath.Join(options.Directory, manifestFileName)
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, corrupt := range [][]byte{
			nil, bytes.Replace(intact, []byte("size"), []byte("sizg"), 1),
			fmt.Appendf(nil, `{"version":1,"engine":%q,"sizg":%d}`, options.Engine, options.Size),
			fmt.Appendf(nil, `{"version":1,"engine":%q,"size":%d}`, options.Engine, options.Size^8),
		} {
			require.NoError(t, os.WriteFile(path, corrupt, 0o600))
			_, err := Open(Options{Directory: options.Directory, Size: regionSize})
			if err == nil {
				t.Fatalf("manifest %q let the store shrink", corrupt)
			}
			withStore(t, options, func(store Store) {
				require.NoError(t, store.Write(make([]byte, regionSize), regionSize))
				syncStore(t, store)
				if requireIntactOrRepairable(t, store, contents, string(corrupt)) > 0 {
					t.Errorf("manifest %q damaged a block", corrupt)
				}
			})
			if rebuilt, _ := os.ReadFile(path); !bytes.Equal(rebuilt, intact) {
				t.Errorf("manifest %q became %q, expected %q", corrupt, rebuilt, intact)
			}
		}
	})
}

func TestNeighboringEntriesWithFlippedBitsAreRepairable(t *testing.T) {
	t.Parallel()
	for name, entryBitCount := range map[string]int64{indexFileName: 64, "tags": 16} {
		options := Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: EngineLog}
		contents, path := writeVersions(t, options), filepath.Join(options.Directory, name)
		flipEntries := func() {
			eraseCopies(t, options)
			testcluster.FlipBit(t, path, 8*blockSize+entryBitCount)
			testcluster.FlipBit(t, path, 8*blockSize+2*entryBitCount+10)
		}
		flipEntries()
		withStore(t, options, func(store Store) {
			if count := requireIntactOrRepairable(t, store, contents, "two flips in "+name); count != 2 {
				t.Errorf("%s: %d blocks are corrupt, expected 2", name, count)
			}
		})
		eraseLaterRecord(t, options)
		flipEntries()
		withStore(t, options, func(store Store) {
			for _, hasVersionOfOpen := range []bool{false, true} {
				if isMatch, err := store.MatchesChecksum(sliceBlock(contents, 1), blockSize, PeerHistory{HasVersionOfOpen: hasVersionOfOpen}); isMatch != hasVersionOfOpen || err != nil {
					t.Errorf("%s: with hasVersionOfOpen %t, the block matches: %t, with error %v", name, hasVersionOfOpen, isMatch, err)
				}
			}
		})
	}
}
