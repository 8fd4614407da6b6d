package coordinator

import (
	"bytes"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestZeroingSurvivesPowerLossOfUnit(t *testing.T) {
	const blockCount = 64
	f := newDefaultFixture(t)
	f.waitForZeroing()
	create := func(name string) base.FileID {
		placement := metadata.Placement{ExtentSize: base.BlockSize}
		return apply(f, metadata.CreateImage{Directory: metadata.RootID, Name: name, Size: fileSize, Shared: true, Placement: placement}).ID
	}
	freed, kept, writer := create("freed"), create("kept"), f.addHost("writer")
	for index := range base.FileOffset(blockCount) { // The files alternate, so each freed block takes a command of its own.
		f.check(writer.writeMediated(freed, Segment{index * base.BlockSize, newBlock(1)}))
		f.check(writer.writeMediated(kept, Segment{index * base.BlockSize, newBlock(2)}))
	}
	node := f.cluster.Units[0]
	f.check(control.FaultClient{MetricsURL: node.MetricsURL}.SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
	f.check(f.DeallocateRange(t.Context(), Requester{Requester: writer.Requester}, freed, base.FileRange{End: fileSize}))
	f.waitForZeroing()
	f.cutPower(node)

	successor, size := create("successor"), f.Clone().GetPoolSpace().Free()
	f.check(f.AllocateRange(t.Context(), Requester{Requester: writer.Requester}, successor, base.NewRange(base.FileOffset(0), size)))
	const readSize = 16 << 20
	for offset := uint64(0); offset < size; offset += readSize {
		f.requireContents(successor, base.FileOffset(offset), make([]byte, min(readSize, size-offset)))
	}
}

func TestFreedEndOfAFullUnitIsReleased(t *testing.T) {
	const size = 6 << 30 // More than the reserve, which is zeroed in any case.
	f := newFixture(t, testcluster.Options{UnitSize: size}, nil)
	file, requester := f.createFile("file"), Requester{Requester: f.addHost("writer").Requester}
	whole := base.NewRange(base.FileOffset(0), f.Clone().GetPoolSpace().Free())
	f.check(f.AllocateRange(t.Context(), requester, file, whole))
	f.check(f.DeallocateRange(t.Context(), requester, file, whole))
	f.waitForZeroing()
}

// Without open records, each of these cycles takes one record, and the ring has 1,020.
func TestGuestDoesNotWrapTheReuseLogPastABackup(t *testing.T) {
	const size, cycleCount, recordCapacity = 1 << 30, 1100, 1020
	f := newFixture(t, testcluster.Options{UnitSize: size}, keepReuseLog)
	filler, file, writer := f.createFile("filler"), f.createFile("file"), f.addHost("writer")
	requester := Requester{Requester: writer.Requester}
	f.check(f.AllocateRange(t.Context(), requester, filler, base.NewRange(base.FileOffset(0), f.Clone().GetPoolSpace().Free())))
	f.check(f.DeallocateRange(t.Context(), requester, filler, firstBlock))
	apply(f, metadata.RecordBackup{})
	before := f.getHomeUnit(file)
	for range cycleCount {
		f.check(writer.writeMediated(file, Segment{0, bytes.Repeat([]byte{1}, base.SectorSize)}))
		f.requireContents(file, base.SectorSize, make([]byte, base.SectorSize))
		f.check(writer.writeMediated(file, Segment{0, newBlock(2)}))
		f.check(f.DeallocateRange(t.Context(), requester, file, firstBlock))
		f.NotifyChange()
	}
	if recordCount := f.getHomeUnit(file).ZeroingCount - before.ZeroingCount; recordCount > recordCapacity/2 {
		t.Fatalf("%d discards took %d records, expected at most %d", cycleCount, recordCount, recordCapacity/2)
	}
}
