package extentio

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

func TestMapMatchesArrayModel(t *testing.T) {
	const fileSize = 48
	random := rand.New(rand.NewPCG(1, 2))
	drawRange := func() base.FileRange {
		start := random.Uint64N(fileSize)
		return base.NewRange(base.FileOffset(start), 1+random.Uint64N(min(12, fileSize-start)))
	}
	var extents Map
	var model [fileSize]base.Extent // One byte each; the zero Extent is a gap.
	for range 20000 {
		fileRange, isRemoval := drawRange(), random.IntN(4) == 0
		storage := base.DeviceOffset(fileRange.Start) + base.DeviceOffset(100*random.IntN(2))
		inserted := base.Extent{Range: fileRange, Storage: storage, Unit: 1, State: base.ExtentState(random.IntN(2))}
		if isRemoval {
			extents.Remove(fileRange)
			clear(model[fileRange.Start:fileRange.End])
		} else {
			extents.Insert(inserted)
			for offset := fileRange.Start; offset < fileRange.End; offset++ {
				model[offset] = inserted.Clip(base.NewRange(offset, 1))
			}
		}

		var actual [fileSize]base.Extent
		for index, extent := range extents {
			if index > 0 {
				if previous := extents[index-1]; previous.Range.End > extent.Range.Start ||
					previous.Range.End == extent.Range.Start && isSameMapping(previous, extent) {
					t.Fatalf("extents %v and %v overlap or are not merged", previous, extent)
				}
			}
			for offset := extent.Range.Start; offset < extent.Range.End; offset++ {
				actual[offset] = extent.Clip(base.NewRange(offset, 1))
			}
		}
		if actual != model {
			t.Fatalf("map %v differs from the model after changing %v", extents, fileRange)
		}
		bounds := drawRange()
		expectedIndex := slices.Index(model[bounds.Start:bounds.End], base.Extent{})
		if gap, hasGap := extents.FindGap(bounds); hasGap != (expectedIndex >= 0) || hasGap && int(gap.Start-bounds.Start) != expectedIndex {
			t.Fatalf("FindGap(%v) = %v, %v in %v", bounds, gap, hasGap, extents)
		}
	}
}

var mixedExtents = Map{
	{Range: base.FileRange{End: 512 << 10}, Storage: 1 << 20, Unit: 1, State: base.ReadWriteData},
	{Range: base.FileRange{Start: 512 << 10, End: 516 << 10}, Unit: 1, State: base.NoneData},
	{Range: base.FileRange{Start: 516 << 10, End: 520 << 10}, Storage: 8 << 20, Unit: 1, State: base.InvalidData},
	{Range: base.FileRange{Start: 520 << 10, End: 524 << 10}, Storage: 4096, Unit: 2, State: base.ReadData},
}

func TestAddReadNeverReadsUncommittedStorage(t *testing.T) {
	const offset = 1024
	data := bytes.Repeat([]byte{0xff}, 524<<10-offset)
	commands := new(CommandList).AddRead(mixedExtents, offset, data)

	expectedCDBs := []scsi.CDB{scsi.NewRead(2050, 512), scsi.NewRead(2562, 510), scsi.NewRead(8, 8)}
	if !slices.EqualFunc(commands, expectedCDBs, func(command *Command, cdb scsi.CDB) bool { return command.CDB == cdb }) {
		t.Fatalf("got %d commands that differ from %x", len(commands), expectedCDBs)
	}
	for _, command := range commands {
		copy(command.Input, bytes.Repeat([]byte{byte(command.Unit)}, len(command.Input)))
	}
	if !bytes.Equal(data, slices.Concat(bytes.Repeat([]byte{1}, 511<<10), make([]byte, 8<<10), bytes.Repeat([]byte{2}, 4<<10))) {
		t.Error("the commands' buffers and the zeroed ranges do not tile the data")
	}
}

func TestBlockingIORefusesUnusableExtents(t *testing.T) {
	var sessions Sessions // Nil, because no command may be sent.
	if err := sessions.Read(t.Context(), mixedExtents, 523<<10, make([]byte, 2048)); err == nil {
		t.Error("Read past the last extent succeeded")
	}
	if err := sessions.PrepareWrite(t.Context(), new(CommandList), mixedExtents, 511<<10, make([]byte, 2048)); err == nil {
		t.Error("PrepareWrite into a hole succeeded")
	}
}
