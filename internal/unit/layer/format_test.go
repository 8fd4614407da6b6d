package layer_test

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"hash/crc32"
	"os"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// The sample is the allocated blocks of a memoryDevice, by offset. Home has value 10 in blocks 0 to 3.
// Layer 1 has written 11 to block 0 and 12 to block 600, and has copied block 0 home. Its child 2 has written 21 to
// block 1 and zeros to block 2. After a checkpoint, and so only in the journal, a second child 3 has written 31 to block 600, and layer 2 has written 22 to block 3.
func TestOpenFormatVersion1(t *testing.T) {
	file, err := os.Open("testdata/version1.gob.gz")
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	input, err := gzip.NewReader(file)
	require.NoError(t, err)
	f, device := newMemoryFixture(t, 0)
	require.NoError(t, gob.NewDecoder(input).Decode(&device.current))
	for range 2 {
		for index, values := range [][5]uint64{{11, 10, 10, 10, 12}, {11, 21, 0, 22, 12}, {11, 10, 10, 10, 31}} {
			for step, blockIndex := range []uint64{0, 1, 2, 3, 600} {
				f.expectValue(base.LayerHandle(1+index), blockIndex, values[step])
			}
		}
		_, rows, err := f.GetLayers(3, 2)
		require.NoError(t, err)
		require.Equal(t, rows, []base.LayerRow{{Handle: 3, Parent: 1, File: 1, Generation: 3, State: base.LayerLive, PageCount: 1, BlockCount: 1}})
		f.expectConsistent()
		require.NoError(t, f.Checkpoint())
		f.reopen()
	}
}

// A change of this checksum is a change of what the engine stores. If an earlier release cannot read that, it needs a new format version.
func TestStoredFormatIsStable(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.writeValue(1, 0, 1)
	require.NoError(t, f.Checkpoint())
	f.setLayer(2, 1, base.LayerLive)
	f.writeValue(2, 1, 2)
	f.writeValue(2, 1, 0)
	f.flush()
	hash := crc32.NewIEEE()
	for _, offset := range device.listAllocatedBlocks(base.DeviceRange{End: memoryAreas.Pool.End - memorySpareBlockCount*blockSize}) {
		fmt.Fprint(hash, offset, *device.current[offset])
	}
	require.Equal(t, hash.Sum32(), 3709973900)
}
