package layer_test

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// storeDevice is a store without a mirror. It counts the written bytes.
type storeDevice struct {
	store.Store
	writtenBytes atomic.Uint64
}

func (d *storeDevice) Write(data []byte, offset base.DeviceOffset) error {
	d.writtenBytes.Add(uint64(len(data)))
	return d.Store.Write(data, offset)
}

func (d *storeDevice) Sync() error {
	_, err := store.Sync(d.Store)
	return err
}

func openRing(t testing.TB, size uint64, disk *ring.SimulatedDisk) *storeDevice {
	opened, err := store.Open(store.Options{Directory: t.TempDir(), Size: size, Engine: store.EngineRing, SimulatedDisk: disk})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return &storeDevice{Store: opened}
}

// newRingFixture has the root layer 1. disk may be nil.
func newRingFixture(t testing.TB, unitSize uint64, disk *ring.SimulatedDisk, tuning layer.Tuning) (*fixture, *storeDevice) {
	device := openRing(t, layer.GetStoreSize(unitSize), disk)
	f := newFixture(t, layer.Options{Device: device, UnitSize: unitSize}, tuning)
	f.setLayer(1, 0, base.LayerLive)
	return f, device
}

func (d *storeDevice) countAllocatedBytes(t testing.TB, extent base.DeviceRange) (total uint64) {
	for !extent.IsEmpty() {
		allocation, err := d.AllocationStatus(extent)
		require.NoError(t, err)
		if extent.Start += base.DeviceOffset(allocation.Length); allocation.IsAllocated {
			total += allocation.Length
		}
	}
	return total
}

func TestStoreOfAnEarlierReleaseHasNoLayers(t *testing.T) {
	f := newFixture(t, layer.Options{Device: openRing(t, memoryUnitSize, ring.NewSimulatedDisk()), UnitSize: memoryUnitSize}, layer.Tuning{})
	require.NoError(t, f.Reset(wholeUnit[0]))
	require.ErrorIs(t, f.SetLayers([]base.LayerRow{newRow(1, 0, base.LayerLive)}), layer.ErrConflict)
}

func TestScatteredOverwritesTakeLittleSpaceAndReturnIt(t *testing.T) {
	const unitSize, changedCount = 512 << 20, 512 << 20 / blockSize / 50
	f, device := newRingFixture(t, unitSize, ring.NewSimulatedDisk(), layer.Tuning{})
	areas, ranges := layer.GetAreas(unitSize), []base.DeviceRange{{End: unitSize}}
	f.setLayer(2, 1, base.LayerLive)
	spareBytes := device.countAllocatedBytes(t, areas.Pool)
	formatBytes, indexes := device.writtenBytes.Load(), newRandom(1).Perm(unitSize / blockSize)[:changedCount]
	for _, index := range indexes {
		f.writeValue(2, uint64(index), 1)
	}
	require.NoError(t, f.Checkpoint())
	spaceRatio := float64(device.countAllocatedBytes(t, areas.Directory.Join(areas.Pool))-spareBytes) / (changedCount * blockSize)
	t.Logf("per changed byte: %.2f stored, %.2f written", spaceRatio, float64(device.writtenBytes.Load()-formatBytes)/(changedCount*blockSize))
	if spaceRatio > 1.4 {
		t.Errorf("overwriting 2%% took %.2f times those bytes, expected at most 1.4", spaceRatio)
	}

	f.deleteLayer(1, 0, ranges)
	require.NoError(t, f.CopyHome(2, ranges, nil))
	f.deleteLayer(2, 0, ranges)
	require.NoError(t, f.Checkpoint())
	require.Equal(t, f.GetStatistics().Pool.UsedBytes, 0)
	require.Equal(t, device.countAllocatedBytes(t, areas.Pool), 0)
	require.Equal(t, device.countAllocatedBytes(t, ranges[0]), changedCount*blockSize)
}

func TestErasureOfTheLastLayerReturnsItsSpaceAtOnce(t *testing.T) {
	const unitSize = 4 * regionSize
	f, device := newRingFixture(t, unitSize, ring.NewSimulatedDisk(), layer.Tuning{IsSynchronous: true})
	areas, ranges := layer.GetAreas(unitSize), []base.DeviceRange{{End: unitSize}}
	f.setLayer(2, 1, base.LayerLive)
	f.writeValue(2, 0, 1)
	f.deleteLayer(1, 0, ranges)
	f.deleteLayer(2, 0, ranges)
	require.Equal(t, device.countAllocatedBytes(t, areas.Pool), 0)
	require.Equal(t, device.countAllocatedBytes(t, areas.Directory), 0)
}

// Only the first layer that changes a region writes its directory twice.
func TestLoneWriteCostsItsPageAndItsDirectory(t *testing.T) {
	const regionCount = 100
	f, device := newRingFixture(t, regionCount*regionSize, ring.NewSimulatedDisk(), layer.Tuning{IsSynchronous: true})
	for index, expected := range []uint64{4, 3} {
		head, initialBytes := base.LayerHandle(2+index), device.writtenBytes.Load()
		f.setLayer(head, head-1, base.LayerLive)
		for region := range uint64(regionCount) {
			f.writeValue(head, region*regionSize/blockSize, 1)
		}
		require.NoError(t, f.Checkpoint())
		require.Equal(t, (device.writtenBytes.Load()-initialBytes)/(regionCount*blockSize), expected)
	}
}

func TestCopyChangesWritesNothingInUnchangedRegions(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.writeValue(1, 5, 7)
	f.setLayer(2, 1, base.LayerLive)
	require.NoError(t, errors.Join(f.CopyChanges(1, wholeUnit, nil), f.Checkpoint()))
	f.expectValue(2, 5, 7)
	require.Equal(t, f.GetStatistics().Pool.UsedBytes, blockSize)
	changeCount := device.changeCount
	require.NoError(t, errors.Join(f.CopyChanges(1, wholeUnit, nil), f.WriteJournal()))
	require.Equal(t, device.changeCount, changeCount)
}

const benchmarkGuestCount = 4

// runGuests calls access b.N times in all, with random block indexes below blockCount. Each guest has its own blocks.
func runGuests(b *testing.B, blockCount uint64, access func(buffer []byte, blockIndex uint64, step int) error) {
	var group errgroup.Group
	b.ReportAllocs()
	b.ResetTimer()
	for guest := range uint64(benchmarkGuestCount) {
		group.Go(func() (err error) {
			random, buffer, share := newRandom(guest), newBlock(1), blockCount/benchmarkGuestCount
			for step := 1; step <= b.N/benchmarkGuestCount && err == nil; step++ {
				err = access(buffer, guest*share+random.Uint64N(share), step)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
}

func fillHome(b *testing.B, device *storeDevice, size uint64) {
	data := make([]byte, regionSize)
	for index := range data {
		data[index] = 1
	}
	for offset := base.DeviceOffset(0); uint64(offset) < size; offset += regionSize {
		require.NoError(b, device.Write(data, offset))
	}
	require.NoError(b, device.Sync())
}

// BenchmarkRandomWrites writes 4 KiB blocks over 1 GiB, from a snapshot on. Each guest flushes after 256 of them.
func BenchmarkRandomWrites(b *testing.B) {
	const unitSize = 1 << 30
	for _, handle := range []base.LayerHandle{base.PlainHandle, 1} {
		b.Run(fmt.Sprint("handle=", handle), func(b *testing.B) {
			f, device := newRingFixture(b, unitSize, nil, layer.Tuning{})
			fillHome(b, device, unitSize)
			write, initialBytes := f.Write, device.writtenBytes.Load()
			if handle == base.PlainHandle {
				write = device.Write
			}
			runGuests(b, unitSize/blockSize, func(buffer []byte, blockIndex uint64, step int) error {
				if err := write(buffer, getAddress(handle, blockIndex)); err != nil || step%256 > 0 {
					return err
				}
				return cmp.Or(f.WriteJournal(), device.Sync())
			})
			b.ReportMetric(float64(device.writtenBytes.Load()-initialBytes)/float64(b.N*blockSize), "written/byte")
		})
	}
}

// BenchmarkRedirection has the cost of the layer alone: every write is a first one, and the device discards it.
func BenchmarkRedirection(b *testing.B) {
	const unitSize = 64 << 30
	f := newFixture(b, layer.Options{Device: nullDevice{newMemoryDevice()}, UnitSize: unitSize}, layer.Tuning{})
	f.setLayer(1, 0, base.LayerLive)
	runGuests(b, unitSize/blockSize, func(buffer []byte, blockIndex uint64, _ int) error { return f.Write(buffer, getAddress(1, blockIndex)) })
}

// BenchmarkRandomReads reads 4 KiB blocks of a head. Each snapshot has a page in every region, and the head has none.
func BenchmarkRandomReads(b *testing.B) {
	const unitSize, regionCount, changesPerRegion = 256 << 20, 256 << 20 / regionSize, 100
	for _, snapshotCount := range []uint64{1, 100} {
		f, device := newRingFixture(b, unitSize, nil, layer.Tuning{})
		fillHome(b, device, unitSize)
		head := base.LayerHandle(1)
		for snapshot := range snapshotCount {
			for change := snapshot; change < changesPerRegion; change += snapshotCount {
				for region := range uint64(regionCount) {
					f.writeValue(head, region*regionSize/blockSize+change*5, 1)
				}
			}
			head++
			f.setLayer(head, head-1, base.LayerLive)
		}
		require.NoError(b, f.Checkpoint())
		for _, isCold := range []bool{false, true} {
			b.Run(fmt.Sprint("snapshots=", snapshotCount, "/cold=", isCold), func(b *testing.B) {
				runGuests(b, unitSize/blockSize, func(buffer []byte, blockIndex uint64, _ int) error {
					if isCold {
						f.EvictRegion(blockIndex * blockSize / regionSize)
					}
					return f.Read(buffer, getAddress(head, blockIndex))
				})
			})
		}
	}
}

// BenchmarkRecoveryOfAFullJournal recovers single first writes to 64 GiB of regions, from a store that was not reopened.
func BenchmarkRecoveryOfAFullJournal(b *testing.B) {
	const unitSize = 64 << 30
	f, _ := newRingFixture(b, unitSize, nil, layer.Tuning{IsSynchronous: true})
	for random := newRandom(1); f.GetJournalUsage() < 0.99; {
		f.writeValue(1, random.Uint64N(unitSize/blockSize), 1)
	}
	f.flush()
	var longest time.Duration
	for b.Loop() {
		f.reopen()
		startTime := time.Now()
		require.NoError(b, f.Recover())
		longest = max(longest, time.Since(startTime))
	}
	b.ReportMetric(float64(longest.Milliseconds()), "max-ms")
}

// BenchmarkZeroing80GiB is the unit's part of a rollback past 80 GiB of later extents.
func BenchmarkZeroing80GiB(b *testing.B) {
	const unitSize = 80 << 30
	f, _ := newRingFixture(b, unitSize, nil, layer.Tuning{})
	for handle := base.LayerHandle(2); b.Loop(); handle++ {
		f.setLayer(handle, 1, base.LayerLive)
		require.NoError(b, f.Deallocate(handle.GetRange(base.DeviceRange{End: unitSize})))
		f.flush()
	}
}
