package layer_test

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/layer/layertest"
	"github.com/fencefs/fencefs/internal/unit/store"
)

var seedCount = flag.Uint64("seeds", 25, "number of simulations, each with 40 crashes")

const (
	simulatedRegionCount = 3
	simulatedUnitSize    = simulatedRegionCount * regionSize
	crashesPerSeed       = 40
	maxSimulatedLayers   = 7
)

// imageRanges are the extents of the simulated image and its clones. Each crosses a region boundary.
var imageRanges = []base.DeviceRange{
	{Start: regionSize - 3*blockSize, End: regionSize + 3*blockSize},
	{Start: 2*regionSize - 2*blockSize, End: 2*regionSize + 2*blockSize},
}

func TestRandomCrashesMatchTheReference(t *testing.T) {
	for seed := range *seedCount {
		if err := simulate(seed, ""); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, rule := range layer.Rules {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			const maxSeedCount = 300
			for seed := range uint64(maxSeedCount) {
				if err := simulate(seed, string(rule)); err != nil {
					t.Logf("seed %d: %.200v", seed, err)
					return
				}
			}
			t.Fatalf("%d simulations passed without the rule", maxSeedCount)
		})
	}
}

// simulation plays the leader and the guests of one unit. The reference gets a change once a flush has covered it.
type simulation struct {
	random      *rand.Rand
	removedRule string
	device      *memoryDevice
	engine      *layer.Engine
	reference   *layertest.Reference
	// unsaved has the versions of each block that was written since the last flush, by address.
	unsaved map[base.DeviceOffset][]block
	heads   []base.LayerHandle
	// isUndefined selects the blocks that the operation in progress may have changed.
	isUndefined       func(base.LayerHandle, base.DeviceOffset) bool
	changesUntilCrash int
	crashCount        int
	generation        uint64
}

// violation ends a simulation by a panic.
type violation struct{ error }

func failIf(isViolated bool, format string, arguments ...any) {
	if isViolated {
		panic(violation{fmt.Errorf(format, arguments...)})
	}
}

func failOnError(err error) { failIf(err != nil, "unexpected error: %w", err) }

func simulate(seed uint64, removedRule string) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			found, isViolation := recovered.(violation)
			if err = found; !isViolation {
				panic(recovered)
			}
		}
	}()
	home := newMemoryDevice()
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), removedRule: removedRule, device: newMemoryDevice(), unsaved: map[base.DeviceOffset][]block{},
		reference: layertest.NewReference(layer.Options{Device: home, UnitSize: simulatedUnitSize}),
	}
	initial := s.generateData(imageRanges[0].Length())
	failOnError(errors.Join(home.Write(initial, imageRanges[0].Start), s.device.Write(initial, imageRanges[0].Start), s.device.Sync()))
	s.device.checkChange = s.injectFault
	s.restart()
	s.heads = append(s.heads, s.addLayer(base.PlainHandle))
	for s.crashCount < crashesPerSeed {
		s.takeStep()
	}
	s.removeAllLayers()
	return nil
}

func (s *simulation) injectFault(isSync, _ bool) error {
	if s.changesUntilCrash--; s.changesUntilCrash < 0 {
		return errCrashed
	}
	if !isSync && s.random.IntN(200) == 0 {
		return store.ErrNoSpace
	}
	return nil
}

func (s *simulation) restart() {
	options := layer.Options{Device: s.device, UnitSize: simulatedUnitSize}
	s.engine = layer.NewEngine(options, layer.Tuning{JournalBlockCount: 4, ReserveBlockCount: 8, SpareBlockCount: 4, IsSynchronous: true, RemovedRule: s.removedRule})
	s.changesUntilCrash = s.random.IntN([]int{3, 20, 100, 600}[s.random.IntN(4)])
}

// crash is a power loss, or a promotion, which keeps the unflushed blocks without making them durable.
func (s *simulation) crash() {
	for err := errCrashed; err != nil; {
		if errors.Is(err, errCrashed) {
			if s.crashCount++; s.random.IntN(4) > 0 {
				s.device.cutPower(s.random, []float64{0.1, 0.5, 1}[s.random.IntN(3)])
			}
			s.restart()
		} else if !errors.Is(err, store.ErrNoSpace) {
			failOnError(err)
		}
		err = s.engine.Recover()
	}
	var ambiguous []base.DeviceOffset
	for _, address := range slices.Sorted(maps.Keys(s.unsaved)) {
		actual, saved := readBlock(s.engine, address), readBlock(s.reference, address)
		isLater := slices.Contains(s.unsaved[address], actual)
		failIf(actual != saved && !isLater, "after a crash, address %#x has neither its saved value nor a later one", address)
		if actual != saved {
			failOnError(s.reference.Write(actual[:], address))
		} else if isLater {
			ambiguous = append(ambiguous, address)
		}
	}
	clear(s.unsaved)
	s.verifyContent()
	for _, address := range ambiguous { // The content does not show whether the layer owns the block.
		content := readBlock(s.reference, address)
		s.unsaved[address] = []block{content}
	}
	for _, address := range ambiguous {
		content := readBlock(s.reference, address)
		if s.hasCrashed(func() error { return s.engine.Write(content[:], address) }) {
			s.crash()
			return
		}
	}
}

// hasCrashed repeats operation until it succeeds or the device crashes.
func (s *simulation) hasCrashed(operation func() error) bool {
	for {
		if err := operation(); err == nil || errors.Is(err, errCrashed) {
			return err != nil
		} else if !errors.Is(err, store.ErrNoSpace) {
			failOnError(err)
		}
	}
}

func (s *simulation) runOnce(operation func() error) {
	if s.hasCrashed(operation) {
		s.crash()
	}
}

func readBlock(volume layer.Volume, address base.DeviceOffset) (content block) {
	failOnError(volume.Read(content[:], address))
	return content
}

func (s *simulation) getExpectedBlock(address base.DeviceOffset) block {
	if versions := s.unsaved[address]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return readBlock(s.reference, address)
}

func listRows(volume layer.Volume) []base.LayerRow {
	_, rows, err := volume.GetLayers(0, int(base.MaxLayerHandle))
	failOnError(err)
	return rows
}

func (s *simulation) verifyContent() {
	for _, row := range listRows(s.reference) {
		for _, extent := range imageRanges {
			if row.State != base.LayerDeleted {
				s.verifyRange(row.Handle, extent)
			}
		}
	}
	problems, err := s.engine.Check(nil)
	failIf(err != nil || len(problems) > 0, "Check returned %q and error %v", problems, err)
}

func (s *simulation) verifyRange(handle base.LayerHandle, extent base.DeviceRange) {
	if s.isUndefined != nil && s.isUndefined(handle, 0) {
		return
	}
	actual := bytes.Repeat([]byte{0xee}, int(extent.Length()))
	if !s.engine.TryRead(actual, handle.GetAddress(extent.Start)) {
		failOnError(s.engine.Read(actual, handle.GetAddress(extent.Start)))
	}
	for start := extent.Start &^ (blockSize - 1); start < extent.End; start += blockSize {
		expected, part := s.getExpectedBlock(handle.GetAddress(start)), extent.Intersect(base.NewRange(start, blockSize))
		content := actual[part.Start-extent.Start : part.End-extent.Start]
		isEqual := bytes.Equal(content, expected[part.Start-start:part.End-start])
		failIf(!isEqual && (s.isUndefined == nil || !s.isUndefined(handle, start)), "layer %d differs from the reference at offset %d", handle, start)
		allocation, err := s.engine.AllocationStatus(handle.GetRange(part))
		failOnError(err)
		failIf(!allocation.IsAllocated && bytes.Count(content, []byte{0}) < len(content), "layer %d has data in a hole at offset %d", handle, start)
	}
}

func (s *simulation) generateData(length uint64) []byte {
	data := make([]byte, length)
	isZero := s.random.IntN(6) == 0
	for offset := 0; offset < len(data); offset += base.SectorSize {
		if isZero = isZero != (s.random.IntN(20) == 0); !isZero {
			copy(data[offset:], fmt.Sprint(s.random.Uint64()))
		}
	}
	return data
}

func (s *simulation) drawRange(alignment uint64) base.DeviceRange {
	bounds := imageRanges[s.random.IntN(len(imageRanges))]
	start := bounds.Start + base.DeviceOffset(s.random.Uint64N(bounds.Length()/alignment)*alignment)
	return base.NewRange(start, (1+s.random.Uint64N(3*blockSize/alignment))*alignment).Intersect(bounds)
}

// writeAsGuest repeats a write that lacks space, as a host does.
func (s *simulation) writeAsGuest() error {
	addresses := s.heads[s.random.IntN(len(s.heads))].GetRange(s.drawRange([]uint64{blockSize, blockSize, base.SectorSize}[s.random.IntN(3)]))
	data, change := s.generateData(addresses.Length()), func() error { return s.engine.Deallocate(addresses) }
	if s.random.IntN(5) == 0 {
		clear(data)
	} else {
		change = func() error { return s.engine.Write(data, addresses.Start) }
	}
	for start := addresses.Start &^ (blockSize - 1); start < addresses.End; start += blockSize {
		content, part := s.getExpectedBlock(start), addresses.Intersect(base.NewRange(start, blockSize))
		copy(content[part.Start-start:], data[part.Start-addresses.Start:])
		s.unsaved[start] = append(s.unsaved[start], content)
	}
	if s.hasCrashed(change) {
		return errCrashed
	}
	return nil
}

func (s *simulation) flush() error {
	if err := s.engine.WriteJournal(); err != nil {
		return err
	}
	if s.random.IntN(8) == 0 { // The journal is now ahead of every other block.
		s.changesUntilCrash = 0
	}
	if err := s.device.Sync(); err != nil {
		return err
	}
	for address, versions := range s.unsaved {
		failOnError(s.reference.Write(versions[len(versions)-1][:], address))
	}
	clear(s.unsaved)
	return nil
}

// runAsLeader repeats command until a flush has covered it.
func (s *simulation) runAsLeader(command func(layer.Volume) error) {
	for s.hasCrashed(func() error { return command(s.engine) }) || s.hasCrashed(s.flush) {
		s.crash()
	}
	s.isUndefined = nil
	failOnError(command(s.reference))
}

func (s *simulation) setRow(row base.LayerRow, state base.LayerState) {
	row.State = state
	s.isUndefined = func(handle base.LayerHandle, _ base.DeviceOffset) bool { return handle == row.Handle }
	s.runAsLeader(func(volume layer.Volume) error { return volume.SetLayers([]base.LayerRow{row}) })
}

func (s *simulation) addLayer(parent base.LayerHandle) base.LayerHandle {
	handle, rows := base.LayerHandle(1), listRows(s.reference)
	for slices.ContainsFunc(rows, func(row base.LayerRow) bool { return row.Handle == handle }) {
		handle++
	}
	s.generation++
	s.setRow(base.LayerRow{Handle: handle, Parent: parent, File: 1, Generation: s.generation}, base.LayerLive)
	return handle
}

func countChildren(rows []base.LayerRow, parent base.LayerHandle) int {
	return len(slices.DeleteFunc(slices.Clone(rows), func(row base.LayerRow) bool { return row.Parent != parent }))
}

// writeBetweenRegions is an AbortCheck that lets guests write during a command.
func (s *simulation) writeBetweenRegions() error {
	if len(s.heads) == 0 || s.random.IntN(2) == 0 || s.engine.IsSpareInUse() { // A first write would be repeated until the command ends.
		return nil
	}
	return s.writeAsGuest()
}

func (s *simulation) deleteLayer(row base.LayerRow) {
	s.runAsLeader(func(layer.Volume) error { return nil })
	s.heads = slices.DeleteFunc(s.heads, func(head base.LayerHandle) bool { return head == row.Handle })
	s.setRow(row, base.LayerDeleted)
	if countChildren(listRows(s.reference), row.Handle) > 1 {
		s.expectConflict(func() error { return s.engine.RemoveLayer(row.Handle, imageRanges, nil) })
		return
	}
	s.runAsLeader(func(volume layer.Volume) error {
		return volume.RemoveLayer(row.Handle, imageRanges, s.writeBetweenRegions)
	})
	s.setRow(row, base.LayerAbsent)
}

// expectConflict also verifies the content, so that a missing refusal shows its damage.
func (s *simulation) expectConflict(command func() error) {
	s.runOnce(func() error {
		err := command()
		if err == nil {
			s.verifyContent()
		}
		if failIf(err == nil, "an invalid command succeeded"); errors.Is(err, layer.ErrConflict) {
			return nil
		}
		return err
	})
}

func (s *simulation) copyHome(row base.LayerRow, ranges []base.DeviceRange) {
	if copyBlocks := layer.Volume.CopyChanges; row.Parent == base.PlainHandle {
		if slices.Contains(s.heads, row.Handle) {
			copyBlocks = layer.Volume.CopyHome
		}
		s.runAsLeader(func(volume layer.Volume) error { return copyBlocks(volume, row.Handle, ranges, s.writeBetweenRegions) })
		return
	}
	s.runAsLeader(func(layer.Volume) error { return nil })
	first := base.NewRange(ranges[0].Start, blockSize)
	own, err := s.engine.CompareLayers(row.Handle, row.Parent, first, nil)
	moved, _ := s.engine.CompareLayers(row.Handle, base.PlainHandle, first, nil)
	if err == nil && len(own) == 0 && len(moved) > 0 && readBlock(s.engine, row.Handle.GetAddress(first.Start)) != (block{}) {
		s.expectConflict(func() error { return s.engine.CopyHome(row.Handle, []base.DeviceRange{first}, nil) })
	}
}

// changeAllLayers runs a command after which extent is defined only once it has been repeated.
func (s *simulation) changeAllLayers(extent base.DeviceRange, command func(layer.Volume) error) {
	s.runAsLeader(func(layer.Volume) error { return nil })
	s.isUndefined = func(_ base.LayerHandle, offset base.DeviceOffset) bool {
		return extent.Start <= offset && offset < extent.End
	}
	s.runAsLeader(command)
}

func (s *simulation) takeStep() {
	rows := listRows(s.reference)
	row, extent := rows[s.random.IntN(len(rows))], s.drawRange(blockSize)
	isHead, isLive := slices.Contains(s.heads, row.Handle), row.State == base.LayerLive
	switch choice := s.random.IntN(100); {
	case choice < 4 && isLive && len(rows) < maxSimulatedLayers: // A snapshot of a head, or a clone of a snapshot.
		child := s.addLayer(row.Handle)
		s.heads = append(slices.DeleteFunc(s.heads, func(head base.LayerHandle) bool { return head == row.Handle }), child)
	case choice >= 4 && choice < 7 && (!isHead || len(s.heads) > 1):
		s.deleteLayer(row)
	case choice >= 7 && choice < 10 && isLive:
		s.copyHome(row, []base.DeviceRange{extent, s.drawRange(blockSize)})
	case choice == 10:
		s.changeAllLayers(extent, func(volume layer.Volume) error { return volume.Reset(extent) })
	case choice == 11 && isLive: // A relocation writes to snapshots.
		data := s.generateData(extent.Length())
		s.changeAllLayers(extent, func(volume layer.Volume) error { return volume.Write(data, row.Handle.GetAddress(extent.Start)) })
	case choice == 12:
		s.runAsLeader(func(layer.Volume) error { return nil })
		s.verifyQueries()
	case choice >= 13 && choice < 15:
		s.runOnce(s.engine.Checkpoint)
	case choice == 15:
		s.runOnce(s.engine.RefillReserve)
	case choice >= 16 && choice < 20:
		s.engine.EvictRegion(s.random.Uint64N(simulatedRegionCount))
	case choice >= 20 && choice < 24:
		s.runOnce(s.flush)
	case choice >= 24 && choice < 34: // The first half of a flush.
		s.runOnce(s.engine.WriteJournal)
	case choice >= 34 && choice < 44 && isLive:
		s.verifyRange(row.Handle, s.drawRange(base.SectorSize))
	default:
		s.runOnce(s.writeAsGuest)
	}
}

func containsOffset(runs []base.DeviceRange, offset base.DeviceOffset) bool {
	return slices.ContainsFunc(runs, base.NewRange(offset, blockSize).Overlaps)
}

// verifyQueries compares the table, the differences and the zeros. Only the reference distinguishes two writes of zeros.
func (s *simulation) verifyQueries() {
	actualRows, rows := listRows(s.engine), listRows(s.reference)
	failIf(!slices.EqualFunc(actualRows, rows, func(a, b base.LayerRow) bool {
		a.PageCount, a.BlockCount = b.PageCount, b.BlockCount // They depend on the order of commands and writes. Check verifies them.
		return a == b
	}), "the table is %+v, expected %+v", actualRows, rows)
	rows = slices.DeleteFunc(rows, func(row base.LayerRow) bool { return row.State != base.LayerLive })
	a, b, extent := rows[s.random.IntN(len(rows))].Handle, rows[s.random.IntN(len(rows))].Handle, imageRanges[s.random.IntN(len(imageRanges))]
	actualRuns, err1 := s.engine.CompareLayers(a, b, extent, nil)
	expectedRuns, err2 := s.reference.CompareLayers(a, b, extent, nil)
	actualZeros, err3 := s.engine.FindZeros(extent, nil)
	failOnError(cmp.Or(err1, err2, err3))
	for offset := extent.Start; offset < extent.End; offset += blockSize {
		isZero := readBlock(s.reference, a.GetAddress(offset)) == block{} && readBlock(s.reference, b.GetAddress(offset)) == block{}
		isReported, isExpected := containsOffset(actualRuns, offset), containsOffset(expectedRuns, offset)
		failIf(isReported != isExpected && (isReported || !isZero), "layers %d and %d differ in %v, expected %v", a, b, actualRuns, expectedRuns)
		failIf(containsOffset(actualZeros, offset) && !isZero, "zeros are %v, but offset %d has data", actualZeros, offset)
	}
}

// removeAllLayers keeps the content of one head, and requires that the pool then takes no space.
func (s *simulation) removeAllLayers() {
	kept := s.heads[0]
	for rows := listRows(s.reference); len(rows) > 1; rows = listRows(s.reference) {
		s.deleteLayer(rows[slices.IndexFunc(rows, func(row base.LayerRow) bool { return row.Handle != kept && countChildren(rows, row.Handle) < 2 })])
	}
	row := listRows(s.reference)[0]
	s.copyHome(row, imageRanges)
	for _, extent := range imageRanges {
		for offset := extent.Start; offset < extent.End; offset += blockSize {
			var home block
			failOnError(s.device.Read(home[:], offset))
			failIf(home != readBlock(s.reference, kept.GetAddress(offset)), "home differs from the last layer at offset %d", offset)
		}
	}
	s.deleteLayer(row)
	for s.hasCrashed(s.engine.Checkpoint) {
		s.crash()
	}
	usage, rows, err := s.engine.GetLayers(0, 1)
	failIf(err != nil || usage.UsedBytes > 0 || len(rows) > 0, "after the last layer, the pool has %+v and the table %+v; error %v", usage, rows, err)
}
