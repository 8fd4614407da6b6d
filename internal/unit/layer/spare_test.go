package layer_test

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const blocksPerRegion = regionSize / blockSize

// limitSpace lets the device store only freeCount blocks more than it does now.
func (d *memoryDevice) limitSpace(freeCount int) {
	maxBlockCount := len(d.current) + freeCount
	d.checkChange = func(_, needsSpace bool) error {
		if needsSpace && len(d.current) >= maxBlockCount {
			return store.ErrNoSpace
		}
		return nil
	}
}

// countPoolBlocks returns the data blocks of layer 1.
func (f *fixture) countPoolBlocks() uint64 {
	_, rows, err := f.GetLayers(1, 1)
	require.NoError(f.t, err)
	return rows[0].BlockCount
}

func TestDiscardOnAFullDiskUsesTheSpareAreaWhichWritesThenRefill(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	require.NoError(t, device.Write(newBlock(1), 0))
	f.setLayer(1, 0, base.LayerLive)
	f.setLayer(2, 1, base.LayerLive)
	device.limitSpace(0)
	require.ErrorIs(t, f.Write(newBlock(2), getAddress(2, 0)), store.ErrNoSpace)
	require.NoError(t, f.Deallocate(base.LayerHandle(2).GetRange(wholeUnit[0])))
	f.expectValue(1, 0, 1)
	f.expectValue(2, 0, 0)

	device.limitSpace(4)
	require.ErrorIs(t, f.Write(newBlock(2), getAddress(2, 0)), store.ErrNoSpace)
	require.ErrorIs(t, f.PreparePlainWrite(base.NewRange(getAddress(0, 1), blockSize)), store.ErrNoSpace)
	require.NoError(t, f.PreparePlainWrite(base.NewRange(getAddress(0, 0), blockSize)))

	device.limitSpace(2 * memorySpareBlockCount)
	f.writeValue(2, 0, 2)
	spare := base.DeviceRange{Start: memoryAreas.Pool.End - memorySpareBlockCount*blockSize, End: memoryAreas.Pool.End}
	require.Equal(t, len(device.listAllocatedBlocks(spare)), memorySpareBlockCount)
	f.expectConsistent()
}

// Each region has a block whose home is a hole, or has only such blocks.
func TestCopyOnAFullDiskFreesEveryPoolBlock(t *testing.T) {
	for _, allocatedCount := range []uint64{15, 0} {
		f, device := newMemoryFixture(t, 0)
		f.setLayer(1, 0, base.LayerLive)
		var indexes []uint64
		for first := uint64(0); first < memoryUnitSize/blockSize; first += blocksPerRegion {
			for step := range uint64(16) {
				if indexes = append(indexes, first+15-step); step < allocatedCount {
					require.NoError(t, device.Write(newBlock(1), getAddress(0, first+15-step)))
				}
				f.writeValue(1, first+15-step, 2)
			}
		}
		device.limitSpace(0)
		require.NoError(t, f.CopyChanges(1, wholeUnit, nil))
		require.Equal(t, f.countPoolBlocks(), 0)
		f.deleteLayer(1, 0, wholeUnit)
		for _, index := range indexes {
			require.Equal(t, device.current[getAddress(0, index)][0], 2)
		}
	}
}

func TestCopyLeavesOnlyACorruptBlockInThePool(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	for _, index := range []uint64{1, 0, 2, blocksPerRegion} {
		f.writeValue(1, index, 1)
	}
	device.corrupt[memoryAreas.Pool.Start] = true
	if err := f.CopyChanges(1, wholeUnit, nil); err == nil {
		t.Fatal("the copy of a corrupt block has succeeded")
	}
	require.Equal(t, f.countPoolBlocks(), 1)
	if f.Read(newBlock(0), getAddress(1, 1)) == nil {
		t.Fatal("the corrupt block has become readable")
	}
	f.writeValue(1, 1, 2)
	require.NoError(t, f.CopyChanges(1, wholeUnit, nil))
	require.Equal(t, f.countPoolBlocks(), 0)
	f.expectValue(1, 1, 2)
	f.expectValue(1, 2, 1)
}

// Release 0.4.0 has no spare area, and may have allocated its blocks.
func TestSpareAreaExcludesUsedBlocks(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	for index := range uint64(8) {
		f.writeValue(1, index, 1+index)
	}
	f.flush()
	f.tuning.SpareBlockCount = memoryAreas.Pool.Length()/blockSize - 4
	f.reopen()
	device.limitSpace(0)
	require.ErrorIs(t, f.Deallocate(base.NewRange(getAddress(1, blocksPerRegion), blockSize)), store.ErrNoSpace)
	f.flush()
	for index := range uint64(8) {
		f.expectValue(1, index, 1+index)
	}
}

func TestCopyKeepsItsProgressAtItsDeadline(t *testing.T) {
	f, _ := newMemoryFixture(t, 0)
	f.tuning.MaxCopyTime = -time.Second
	f.reopen()
	f.setLayer(1, 0, base.LayerLive)
	const regionCount = memoryUnitSize / regionSize
	for region := range uint64(regionCount) {
		f.writeValue(1, region*blocksPerRegion, 1)
	}
	for remainingCount := uint64(regionCount - 1); remainingCount > 0; remainingCount-- {
		require.ErrorIs(t, f.CopyChanges(1, wholeUnit, nil), layer.ErrIncomplete)
		require.Equal(t, f.countPoolBlocks(), remainingCount)
	}
	require.NoError(t, f.CopyChanges(1, wholeUnit, nil))
	require.Equal(t, f.countPoolBlocks(), 0)
	f.expectValue(1, 0, 1)
}
