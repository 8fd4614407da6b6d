package layer_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/store"
)

func TestUnitWithoutLayersStoresNothing(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	require.NoError(t, f.Reset(wholeUnit[0]))
	f.deleteLayerIfAbsent(1)
	f.expectConsistent()
	zeros, err := f.FindZeros(wholeUnit[0], nil)
	require.NoError(t, err)
	require.Equal(t, zeros, wholeUnit)
	require.ErrorIs(t, f.Write(newBlock(1), getAddress(1, 0)), layer.ErrUnknownLayer)
	require.Equal(t, device.changeCount, 0)
}

func (f *fixture) deleteLayerIfAbsent(handle base.LayerHandle) {
	require.NoError(f.t, f.RemoveLayer(handle, wholeUnit, nil))
	f.setLayer(handle, 0, base.LayerAbsent)
	f.flush()
}

func TestTableRefusesRowsThatWouldChangeContent(t *testing.T) {
	f, _ := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.writeValue(1, 0, 1)
	f.setLayer(2, 1, base.LayerLive)
	f.setLayer(3, 0, base.LayerLive)
	f.writeValue(3, 0, 3)
	f.setLayer(3, 0, base.LayerDeleted)
	_, expected, _ := f.GetLayers(0, 10)
	for cause, row := range map[string]base.LayerRow{
		"invalid handle":      newRow(0, 0, base.LayerLive),
		"handle or state":     newRow(4, 0, base.LayerDeleted+1),
		"another layer":       {Handle: 2, Parent: 1, File: 2, Generation: 2, State: base.LayerLive},
		"erase pages":         newRow(1, 0, base.LayerAbsent),
		"undo a deletion":     newRow(3, 0, base.LayerLive),
		"absent parent":       newRow(4, 5, base.LayerLive),
		"is being removed":    newRow(4, 3, base.LayerLive),
		"its own ancestor":    newRow(1, 2, base.LayerLive),
		"ancestors that have": newRow(2, 0, base.LayerLive),
	} {
		if err := f.SetLayers([]base.LayerRow{row}); !errors.Is(err, layer.ErrConflict) || !strings.Contains(err.Error(), cause) {
			t.Errorf("row %+v gave error %v, expected a conflict with %q", row, err, cause)
		}
	}
	_, actual, _ := f.GetLayers(0, 10)
	require.Equal(t, actual, expected)
	require.ErrorIs(t, f.Read(newBlock(0), getAddress(3, 0)), layer.ErrUnknownLayer)
	require.ErrorIs(t, f.RemoveLayer(1, wholeUnit, nil), layer.ErrConflict)
	require.ErrorIs(t, f.Write(newBlock(1), getAddress(2, memoryUnitSize/blockSize)), store.ErrInvalidRange)

	f.setLayer(base.MaxLayerHandle, 1, base.LayerLive)
	f.setLayer(2, base.MaxLayerHandle, base.LayerLive)
	f.writeValue(base.MaxLayerHandle, 1, 4)
	f.flush()
	f.reopen()
	f.expectValue(2, 0, 1)
	f.expectValue(2, 1, 4)
}

// A snapshot of 16 blocks and its head of 8 fill the pool or the disk.
func TestDeletionLetsWritesResumeOnAFullUnit(t *testing.T) {
	for name, dataBlockLimit := range map[string]uint64{"pool": 16 + 8 + 2, "disk": 0} {
		t.Run(name, func(t *testing.T) {
			f, device := newMemoryFixture(t, dataBlockLimit)
			f.setLayer(1, 0, base.LayerLive)
			for index := range uint64(16) {
				f.writeValue(1, index, 1)
			}
			f.setLayer(2, 1, base.LayerLive)
			for index := range uint64(8) {
				f.writeValue(2, index, 2)
			}
			if maxBlockCount := len(device.current); dataBlockLimit == 0 {
				device.checkChange = func(_, needsSpace bool) error {
					if needsSpace && len(device.current) >= maxBlockCount {
						return store.ErrNoSpace
					}
					return nil
				}
			}
			for range 200 {
				require.ErrorIs(t, f.Write(newBlock(2), getAddress(2, 8)), store.ErrNoSpace)
			}
			f.writeValue(2, 0, 3)
			f.flush()
			device.cutPower(newRandom(1), 1)
			f.reopen()
			f.expectValue(1, 0, 1)
			f.expectValue(2, 0, 3)
			f.expectValue(2, 8, 1)

			f.deleteLayer(1, 0, wholeUnit)
			for index := range uint64(8) {
				f.writeValue(2, 16+index, 4)
			}
			f.expectValue(2, 15, 1)
			f.expectConsistent()
		})
	}
}

func TestCopyHomeContinuesPastARegionThatLacksSpace(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	const lastBlock = memoryUnitSize/blockSize - 1
	f.setLayer(1, 0, base.LayerLive)
	for index := range uint64(32) {
		require.NoError(t, device.Write(newBlock(1), getAddress(0, lastBlock-index)))
		f.writeValue(1, lastBlock-index, 2)
	}
	maxBlockCount := len(device.current)
	device.checkChange = func(_, needsSpace bool) error {
		if needsSpace && len(device.current) >= maxBlockCount {
			return store.ErrNoSpace
		}
		return nil
	}
	require.NoError(t, f.CopyHome(1, wholeUnit, nil))
	f.deleteLayer(1, 0, wholeUnit)
	require.Equal(t, device.current[getAddress(0, lastBlock)][0], 2)
}

// firstPageOffset follows the first block of data.
var firstPageOffset = memoryAreas.Pool.Start + blockSize

func TestDamagedMetadataIsAnError(t *testing.T) {
	damages := map[string]func(*memoryDevice, base.DeviceOffset){
		"checksum error": func(d *memoryDevice, offset base.DeviceOffset) { d.corrupt[offset] = true },
		"wrong content":  func(d *memoryDevice, offset base.DeviceOffset) { d.current[offset] = (*block)(newBlock(1)) },
		"zeros":          func(d *memoryDevice, offset base.DeviceOffset) { delete(d.current, offset) },
	}
	areas := map[string]base.DeviceRange{
		"superblock": memoryAreas.Superblock, "journal": memoryAreas.Journal, "table": memoryAreas.Table,
		"directory": memoryAreas.Directory, "bitmap": memoryAreas.Bitmap, "page": {Start: firstPageOffset},
	}
	for damageName, damage := range damages {
		for areaName, area := range areas {
			if damageName == "zeros" && areaName == "directory" {
				continue // That is an unused directory. Only the store can tell the difference.
			}
			t.Run(areaName+"/"+damageName, func(t *testing.T) {
				f, device := newMemoryFixture(t, 0)
				f.setLayer(1, 0, base.LayerLive)
				f.writeValue(1, 0, 1)
				require.NoError(t, f.Checkpoint())
				intact := device.current[area.Start]
				damage(device, area.Start)
				f.reopen()
				if err := f.Read(newBlock(0), getAddress(1, 0)); err == nil || errors.Is(err, layer.ErrUnknownLayer) {
					t.Fatalf("error is %v, expected one about the damage", err)
				}
				require.NoError(t, device.Write(intact[:], area.Start)) // As a repair from the mirror does.
				f.expectValue(1, 0, 1)
			})
		}
	}
}

func TestRecoveryRefusesAJournalThatLacksFlushedRecords(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.flush()
	old := device.current[memoryAreas.Journal.Start]
	for index := range uint64(200) {
		f.writeValue(1, index, 1)
	}
	f.flush()
	device.current[memoryAreas.Journal.Start] = old
	f.reopen()
	require.ErrorIs(t, f.Recover(), layer.ErrCorrupt)
}

func TestCheckFindsEachWrongOwner(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.writeValue(1, 0, 1)
	f.writeValue(1, 1, 1)
	f.writeValue(1, 2, 1)
	require.NoError(t, f.Checkpoint())
	page := device.current[firstPageOffset]
	copy(page[8:16], page[:8])
	binary.LittleEndian.PutUint64(page[16:], binary.LittleEndian.Uint64(page[16:])+8*10)
	f.reopen()
	problems, err := f.Check(nil)
	require.NoError(t, err)
	describe := func(text string, blockIndex base.DeviceOffset) string {
		return fmt.Sprintf("%s; the first is at offset %d", text, memoryAreas.Pool.Start+blockIndex*blockSize)
	}
	require.Equal(t, problems, []string{
		describe("1 pool blocks have several owners", 0), describe("1 pool blocks have an owner but are free", 13),
		describe("2 pool blocks are used but have no owner", 2),
	})
}

func TestRegionHoldsMorePagesThanOneDirectoryBlock(t *testing.T) {
	const cloneCount = 1100
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.writeValue(1, 1, 1)
	for handle := base.LayerHandle(2); handle < 2+cloneCount; handle++ {
		f.setLayer(handle, 1, base.LayerLive)
		f.writeValue(handle, 0, uint64(handle))
	}
	for count, index := range newRandom(1).Perm(cloneCount) {
		if count%100 == 0 {
			f.flush()
			f.reopen()
			f.expectConsistent()
		}
		handle := base.LayerHandle(2 + index)
		f.expectValue(handle, 0, uint64(handle))
		f.expectValue(handle, 1, 1)
		f.deleteLayer(handle, 1, wholeUnit[:1])
	}
	f.deleteLayer(1, 0, wholeUnit)
	require.NoError(t, f.Checkpoint())
	require.Equal(t, device.listAllocatedBlocks(memoryAreas.Pool), []base.DeviceOffset{})
}

func TestSpaceReturnsAfterACrashAtEachStepOfARelease(t *testing.T) {
	for changeCount, hasCrashed := 0, true; hasCrashed; changeCount++ {
		f, device := newMemoryFixture(t, 0)
		f.setLayer(1, 0, base.LayerLive)
		f.writeValue(1, 0, 1)
		f.deleteLayer(1, 0, wholeUnit)
		remainingCount := changeCount
		device.checkChange = func(bool, bool) error {
			if remainingCount--; remainingCount < 0 {
				return errCrashed
			}
			return nil
		}
		hasCrashed = f.Checkpoint() != nil
		device.checkChange = newMemoryDevice().checkChange
		device.cutPower(newRandom(1), 1)
		f.reopen()
		require.NoError(t, f.Recover())
		require.NoError(t, f.Checkpoint())
		require.Equal(t, device.listAllocatedBlocks(memoryAreas.Pool), []base.DeviceOffset{})
	}
}

func TestCommandsEndAtAnAbort(t *testing.T) {
	f, _ := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	require.NoError(t, f.Deallocate(base.LayerHandle(1).GetRange(wholeUnit[0])))
	f.setLayer(1, 0, base.LayerDeleted)
	errPreempted, callCount := errors.New("preempted"), 0
	require.ErrorIs(t, f.RemoveLayer(1, wholeUnit, func() error {
		if callCount++; callCount > 3 {
			return errPreempted
		}
		return nil
	}), errPreempted)
	_, rows, _ := f.GetLayers(1, 1)
	require.Equal(t, rows[0].PageCount, memoryUnitSize/regionSize-3)
}

func TestFindZerosNeedsZerosInEveryLayer(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	require.NoError(t, device.Write(make([]byte, 2*blockSize), 0))
	f.setLayer(1, 0, base.LayerLive)
	require.NoError(t, f.Deallocate(base.NewRange(getAddress(1, 1), 2*blockSize)))
	f.setLayer(2, 1, base.LayerLive)
	f.writeValue(2, 3, 1)
	require.NoError(t, f.CopyHome(1, wholeUnit, nil))
	zeros, err := f.FindZeros(wholeUnit[0], nil)
	require.NoError(t, err)
	require.Equal(t, zeros, []base.DeviceRange{{Start: blockSize, End: 3 * blockSize}, {Start: 4 * blockSize, End: memoryUnitSize}})
}

// Each guest has every fourth block, so that all share the regions, and takes and deletes its own snapshots.
func TestConcurrentGuestsWithBackgroundMaintenance(t *testing.T) {
	const guestCount, blocksPerGuest, roundCount = 4, 64, 30
	device := newMemoryDevice()
	f := newFixture(t, layer.Options{Device: device, UnitSize: memoryUnitSize, CacheSize: 8 * blockSize}, layer.Tuning{JournalBlockCount: 16, ReserveBlockCount: 64})
	getIndex := func(guest, position int) uint64 { return uint64(position*64 + guest) }
	var values [guestCount][blocksPerGuest]uint64
	runGuest := func(guest int) error {
		random, buffer, head := newRandom(uint64(guest)), newBlock(0), base.LayerHandle(1+guest*100)
		errs := []error{f.SetLayers([]base.LayerRow{newRow(head, 0, base.LayerLive)})}
		for range roundCount {
			snapshot, expected := head, values[guest]
			head++
			errs = append(errs, f.SetLayers([]base.LayerRow{newRow(head, snapshot, base.LayerLive)}))
			for range 60 {
				position, value := random.IntN(blocksPerGuest), random.Uint64N(4)
				values[guest][position] = value
				errs = append(errs, f.Write(newBlock(value), getAddress(head, getIndex(guest, position))), f.WriteJournal())
				if errs = append(errs, f.Read(buffer, getAddress(snapshot, getIndex(guest, position)))); uint64(buffer[0]) != expected[position] {
					return fmt.Errorf("snapshot %d has %d at position %d, expected %d", snapshot, buffer[0], position, expected[position])
				}
			}
			errs = append(errs, f.SetLayers([]base.LayerRow{newRow(snapshot, 0, base.LayerDeleted)}), f.RemoveLayer(snapshot, wholeUnit, nil),
				f.SetLayers([]base.LayerRow{newRow(snapshot, 0, base.LayerAbsent)}),
				f.CopyHome(head, []base.DeviceRange{base.NewRange(getAddress(0, getIndex(guest, random.IntN(blocksPerGuest))), blockSize)}, nil))
			if problems, err := f.Check(nil); err != nil || len(problems) > 0 {
				return fmt.Errorf("problems are %q: %w", problems, err)
			}
		}
		return errors.Join(errs...)
	}
	var group errgroup.Group
	for guest := range guestCount {
		group.Go(func() error { return runGuest(guest) })
	}
	require.NoError(t, group.Wait())
	f.flush()
	f.Close()
	device.cutPower(newRandom(1), 0.5)
	f.reopen()
	for guest := range guestCount {
		for position, expected := range values[guest] {
			f.expectValue(base.LayerHandle(1+guest*100+roundCount), getIndex(guest, position), expected)
		}
	}
	f.expectConsistent()
}

// nullDevice discards writes.
type nullDevice struct{ *memoryDevice }

func (nullDevice) Write([]byte, base.DeviceOffset) error  { return nil }
func (nullDevice) TryRead([]byte, base.DeviceOffset) bool { return true }

func TestDataPathDoesNotAllocate(t *testing.T) {
	f := newFixture(t, layer.Options{Device: nullDevice{newMemoryDevice()}, UnitSize: memoryUnitSize}, layer.Tuning{IsSynchronous: true})
	f.setLayer(1, 0, base.LayerLive)
	f.setLayer(2, 1, base.LayerLive)
	data, address, errs := newBlock(1), getAddress(2, 0), make([]error, 4)
	allocationCount := testing.AllocsPerRun(500, func() {
		errs[0], errs[1], errs[2] = f.Write(data, address), f.Write(data[:base.SectorSize], address), f.WriteJournal()
		if !f.TryRead(data, address) {
			errs[3] = errors.New("TryRead failed")
		}
		address += blockSize
	})
	require.NoError(t, errors.Join(errs...))
	require.Equal(t, allocationCount, 0)
}

func TestCorruptPageWithRecoveredChangesBlocksNoOtherRegion(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.writeValue(1, 0, 1)
	require.NoError(t, f.Checkpoint())
	f.writeValue(1, 1, 2)
	f.writeValue(1, 0, 0)
	f.flush()
	device.corrupt[firstPageOffset] = true
	for range 2 {
		device.cutPower(newRandom(1), 1)
		f.reopen()
		for round := range uint64(2) {
			f.writeValue(1, blocksPerRegion+round, 3)
			require.NoError(t, f.Checkpoint())
		}
		if f.Read(newBlock(0), getAddress(1, 1)) == nil {
			t.Fatal("the corrupt page has become readable")
		}
	}
	delete(device.corrupt, firstPageOffset) // As a repair from the mirror does.
	for range 2 {
		f.expectValue(1, 0, 0)
		f.expectValue(1, 1, 2)
		f.expectConsistent()
		require.NoError(t, f.Checkpoint())
		f.reopen()
	}
}

func TestDirectoryWithoutPagesTakesNoSpace(t *testing.T) {
	f, device := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	f.setLayer(2, 0, base.LayerLive)
	f.writeValue(1, 0, 1)
	f.writeValue(1, blocksPerRegion, 1)
	f.deleteLayer(1, 0, wholeUnit)
	f.writeValue(2, 0, 2)
	require.NoError(t, f.Checkpoint())
	require.Equal(t, device.listAllocatedBlocks(memoryAreas.Directory), []base.DeviceOffset{memoryAreas.Directory.Start})
	f.writeValue(2, blocksPerRegion, 3)
	f.flush()
	f.reopen()
	f.expectValue(2, 0, 2)
	f.expectValue(2, blocksPerRegion, 3)
}

// Recovery takes a new directory that is zero for a lost write, and would drop the flushed transactions after it.
func TestEmptyDirectoryStaysWhileTheJournalHasItsRecords(t *testing.T) {
	f, _ := newMemoryFixture(t, 0)
	f.setLayer(1, 0, base.LayerLive)
	require.NoError(t, f.RefillReserve()) // Its flush would otherwise follow the first record.
	f.writeValue(1, 0, 1)
	f.writeValue(1, blocksPerRegion, 2)
	require.NoError(t, f.Reset(base.DeviceRange{End: regionSize}))
	f.flush()
	require.NoError(t, f.ReleaseDirectories())
	f.reopen()
	f.expectValue(1, blocksPerRegion, 2)
}
