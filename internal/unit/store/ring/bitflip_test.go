package ring

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const flipTestBlockCount = 8

// writeVersions gives block 0 a hole, and each other block versions 1 and 2. Half of them stay in the log. It returns the final contents.
func writeVersions(t *testing.T, options Options) []byte {
	contents := make([]byte, flipTestBlockCount*blockSize)
	withStore(t, options, func(store Store) {
		for version := range uint32(2) {
			require.NoError(t, NewLocalWriter(store).Write(fillSectors(contents[blockSize:], blockSize, version+1), blockSize))
			drainLog(t, store.(*engine))
		}
		require.NoError(t, NewLocalWriter(store).Write(contents[4*blockSize:], 4*blockSize))
	})
	return contents
}

// requireIntactOrRepairable reads each block. Of a corrupt one, the store must recognize the last version and no other.
func requireIntactOrRepairable(t *testing.T, store Store, contents []byte, description string) (corruptCount int) {
	for index := range flipTestBlockCount {
		offset, expected, actual := BlockNumber(index).Offset(), sliceBlock(contents, index), make([]byte, blockSize)
		err := store.Read(actual, offset)
		if _, isCorrupt := errors.AsType[*ChecksumError](err); !isCorrupt {
			if err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("%s: block %d has wrong data or error %v", description, index, err)
			}
			continue
		}
		corruptCount++
		var versions [1]Change
		require.NoError(t, store.ReadVersions(actual, BlockNumber(index), versions[:]))
		if versions[0].Kind != ChangeInvalidate || versions[0].Checksum != ComputeChecksum(expected) {
			t.Fatalf("%s: corrupt block %d has version %+v", description, index, versions[0])
		}
		require.NoError(t, NewLocalWriter(store).Write(expected, offset))
	}
	return corruptCount
}

func TestFlippedBitInATableEntryIsCorrected(t *testing.T) {
	t.Parallel()
	options := Options{Directory: createMemoryDirectory(t), Size: regionSize}
	contents, path := writeVersions(t, options), filepath.Join(options.Directory, "table-00000")
	withStore(t, options, func(store Store) {
		for bit := range int64(2 * 8 * tableEntrySize) { // Of the hole, and of block 1.
			testcluster.FlipBit(t, path, bit)
			if requireIntactOrRepairable(t, store, contents, fmt.Sprint("bit ", bit)) > 0 {
				t.Errorf("bit %d was not corrected", bit)
			}
			testcluster.FlipBit(t, path, bit)
		}
	})
}

func TestFlippedBitInAnyFileNeverGivesWrongData(t *testing.T) {
	runOnEachDevice(t, regionSize, func(t *testing.T, options Options) {
		random, root := rand.New(rand.NewPCG(1, 0)), options.Directory
		writeVersions(t, options)
		entries, err := os.ReadDir(root)
		require.NoError(t, err)
		for _, entry := range entries {
			for range 8 {
				options.Directory = filepath.Join(root, "copy")
				contents, path := writeVersions(t, options), filepath.Join(options.Directory, entry.Name())
				bit := testcluster.FlipRandomBit(t, random, path)
				store, err := Open(options)
				require.NoError(t, err)
				requireIntactOrRepairable(t, store, contents, fmt.Sprint("bit ", bit, " of ", entry.Name()))
				require.NoError(t, store.Close())
				require.NoError(t, os.RemoveAll(options.Directory))
			}
		}
	})
}
