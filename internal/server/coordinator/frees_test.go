package coordinator

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// keepReuseLog is for the tests of a cluster that has not completed its first archive.
func keepReuseLog(config *Config) { config.Units.KeepsReuseLog = true }

// newFixtureWithFullReserve has units whose zeroing collects freed blocks for a second before it records them.
func newFixtureWithFullReserve(t *testing.T, unitCount int) *fixture {
	f := newFixture(t, testcluster.Options{UnitCount: unitCount, UnitSize: 5 << 30}, keepReuseLog)
	f.waitUntil("the reserves are full", func(state *metadata.State) bool { return state.GetPoolSpace().Zeroed >= uint64(unitCount)<<32 })
	return f
}

func (f *fixture) takeBackup() *metadata.State {
	apply(f, metadata.RecordBackup{})
	return f.Clone()
}

// readRestoredBlocks returns the first byte of each of the first blockCount blocks of a file, as a restore of backup would map them.
func (f *fixture) readRestoredBlocks(backup *metadata.State, id base.FileID, blockCount int) (values []byte) {
	state, data := f.planRestore(backup).State, make([]byte, blockCount*base.BlockSize)
	file, err := state.GetFile(id)
	f.check(err)
	f.check(f.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
		return sessions.Read(ctx, state.MapExtents(file, base.FileRange{End: base.FileOffset(len(data))}, 0), 0, data)
	}))
	for index := range blockCount {
		values = append(values, data[index*base.BlockSize])
	}
	return values
}

// After each request, every backup restores the current data of the blocks that it maps and that were never freed, and zeros elsewhere.
func TestRestoreKeepsEveryDiscardAndTruncation(t *testing.T) {
	const blockCount, stepCount = 32, 120
	type backupModel struct {
		state    *metadata.State
		isMapped [blockCount]bool
	}
	f, random := newFixtureWithFullReserve(t, 2), rand.New(rand.NewPCG(1, 1))
	id, writer := f.createOrdinaryFile(), f.addHost("writer")
	requester := Requester{Requester: writer.Requester}
	var values [blockCount]byte
	var backups []*backupModel
	isMapped := func(index int) bool {
		file, _ := f.getFile(id)
		return extentio.HasData(f.Clone().MapExtents(file, base.NewRange(base.FileOffset(index*base.BlockSize), base.BlockSize), 1)[0])
	}
	for step := range stepCount {
		first := random.IntN(blockCount)
		offset, count := base.FileOffset(first*base.BlockSize), 1+random.IntN(min(4, blockCount-first))
		switch random.IntN(9) {
		case 0:
			backup := &backupModel{state: f.takeBackup()}
			for index := range blockCount {
				backup.isMapped[index] = values[index] != 0
			}
			backups = append(backups[max(0, len(backups)-2):], backup)
		case 1, 2:
			f.check(f.DeallocateRange(t.Context(), requester, id, base.NewRange(offset, uint64(count*base.BlockSize))))
			clear(values[first:][:count])
		case 3:
			_, err := f.SetAttributes(t.Context(), requester, id, metadata.Attributes{Size: new(uint64(offset))})
			f.check(err)
			clear(values[first:])
		case 4:
			destination, _ := f.getOtherUnit(id)
			f.check(<-f.startRelocation(id, destination.ID))
		default:
			for index := first; index < first+count; index++ {
				values[index] = byte(step + 1)
				f.check(writer.writeMediated(id, Segment{base.FileOffset(index * base.BlockSize), newBlock(values[index])}))
			}
		}
		for _, backup := range backups {
			for index, value := range f.readRestoredBlocks(backup.state, id, blockCount) {
				backup.isMapped[index] = backup.isMapped[index] && isMapped(index)
				if value != values[index] && (value != 0 || backup.isMapped[index]) {
					t.Fatalf("step %d: block %d is restored with value %d, but has %d", step, index, value, values[index])
				}
			}
		}
	}
}

func TestRestoreKeepsADiscardWithoutARecord(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		t.Run(fmt.Sprint("isDiskFull=", isDiskFull), func(t *testing.T) {
			f := newFixtureWithFullReserve(t, 1)
			id, writer := f.createFile("file"), f.addHost("writer")
			f.check(writer.writeMediated(id, Segment{0, newBlock(1)}, Segment{base.BlockSize, newBlock(2)}))
			f.waitForZeroing()
			backup := f.takeBackup()
			if isDiskFull {
				f.check(control.FaultClient{MetricsURL: f.getPrimaryNode(id).MetricsURL}.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
			} else {
				relocation := metadata.Relocation{Moves: []metadata.Move{{Target: base.Extent{Unit: f.getHomeUnit(id).ID}}}}
				for err := error(nil); err == nil; { // It exhausts the budget of the ring.
					err = f.Units.RecordCommit(t.Context(), metadata.RelocationID{}, relocation)
				}
			}
			f.check(f.DeallocateRange(t.Context(), Requester{Requester: writer.Requester}, id, firstBlock))
			if values := f.readRestoredBlocks(backup, id, 2); values[0] != 0 || values[1] != 2 {
				t.Fatalf("the restored blocks have the values %v, expected [0 2]", values)
			}
		})
	}
}

// The repeated request frees nothing itself.
func TestRepeatedDiscardWaitsForTheFreeOfAnEarlierLeader(t *testing.T) {
	f := newFixtureWithFullReserve(t, 1)
	id, writer := f.createFile("file"), f.addHost("writer")
	f.check(writer.writeMediated(id, Segment{0, newBlock(1)}))
	backup, node := f.takeBackup(), f.getPrimaryNode(id)
	discardBlock := func() error {
		return f.DeallocateRange(t.Context(), Requester{Requester: writer.Requester}, id, firstBlock)
	}
	node.Kill()
	interrupted := startAsync(discardBlock)
	f.waitUntil("the block is freed", func(state *metadata.State) bool { return state.HasPendingFree(f.getHomeUnit(id).ID, math.MaxUint64) })
	f.endTerm()
	f.requireError(<-interrupted, ErrTermEnded)

	f.failOver()
	repeated := startAsync(discardBlock)
	f.check(node.Start())
	f.check(<-repeated)
	if values := f.readRestoredBlocks(backup, id, 1); values[0] != 0 {
		t.Fatalf("the discarded block is restored with value %d", values[0])
	}
}

func TestPendingFreeDelaysOnlyRequestsForItsRange(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 2}, keepReuseLog)
	id, writer := f.createFile("file"), f.addHost("writer")
	requester, unit := Requester{Requester: writer.Requester}, f.getHomeUnit(id)
	f.check(writer.writeMediated(id, Segment{0, newBlock(1)}))
	f.takeBackup()
	f.getPrimaryNode(id).Kill()
	apply(f, metadata.Deallocate{Requester: writer.Requester, File: id, Range: firstBlock})

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f.check(f.DeallocateRange(ctx, requester, id, base.FileRange{Start: fileSize / 2, End: fileSize}))
	f.waitForReason(id, "unit "+unit.Name+" has not recorded")
}

func TestFreesAreRefusedWithoutEffectWhileTheirUnitRejectsZeros(t *testing.T) {
	f := newFixtureWithFullReserve(t, 1)
	id, writer := f.createOrdinaryFile(), f.addHost("writer")
	requester := Requester{Requester: writer.Requester}
	f.check(writer.writeMediated(id, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	backup, faults := f.takeBackup(), control.FaultClient{MetricsURL: f.getPrimaryNode(id).MetricsURL}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()

	f.check(faults.SetFaults(ctx, control.Faults{HasIOErrors: true}))
	_, truncationErr := f.SetAttributes(ctx, requester, id, metadata.Attributes{Size: new(uint64(0))})
	for _, err := range []error{truncationErr, f.DeallocateRange(ctx, requester, id, firstBlock)} {
		if err == nil || metadata.IsTemporary(err) || ctx.Err() != nil {
			t.Fatalf("the request gave %v, expected a final error", err)
		}
	}
	f.check(f.DeallocateRange(ctx, requester, id, base.NewRange(base.FileOffset(1<<30), base.BlockSize))) // It is a hole.
	f.check(faults.SetFaults(ctx, control.Faults{}))
	if file, _ := f.getFile(id); file.Size == 0 || f.readRestoredBlocks(f.Clone(), id, 1)[0] != 1 {
		t.Fatalf("a refused request has changed the file, whose size is %d", file.Size)
	}
	f.check(f.DeallocateRange(ctx, requester, id, firstBlock))
	if values := f.readRestoredBlocks(backup, id, 1); values[0] != 0 {
		t.Fatalf("the discarded block is restored with value %d", values[0])
	}
}

// The unit begins to reject writes between the check and the record.
func TestDiscardWaitsForAUnitThatRejectsItsRecordAfterTheCommit(t *testing.T) {
	f := newFixtureWithFullReserve(t, 1)
	id, writer := f.createFile("file"), f.addHost("writer")
	f.check(writer.writeMediated(id, Segment{0, newBlock(1)}))
	f.waitForZeroing()
	backup, faults := f.takeBackup(), control.FaultClient{MetricsURL: f.getPrimaryNode(id).MetricsURL}
	f.check(faults.SetFaults(t.Context(), control.Faults{HasIOErrors: true}))
	apply(f, metadata.Deallocate{Requester: writer.Requester, File: id, Range: firstBlock})
	reply := startAsync(func() error { return f.WaitForFrees(t.Context(), id, firstBlock) })
	select {
	case err := <-reply:
		t.Fatalf("the wait ended with %v before the unit had recorded the free", err)
	case <-time.After(2 * time.Second):
	}
	f.check(faults.SetFaults(t.Context(), control.Faults{}))
	f.check(<-reply)
	if values := f.readRestoredBlocks(backup, id, 1); values[0] != 0 {
		t.Fatalf("the discarded block is restored with value %d", values[0])
	}
}

func TestRestoreMakesTheTailOfAClosedFileStale(t *testing.T) {
	f := newFixture(t, testcluster.Options{UnitCount: 1}, keepReuseLog)
	id, writer := f.createOrdinaryFile(), f.addHost("writer")
	requester := Requester{Requester: writer.Requester}
	f.check(writer.writeMediated(id, Segment{0, newBlock(1)}))
	_, err := f.SetAttributes(t.Context(), requester, id, metadata.Attributes{Size: new(uint64(100))})
	f.check(err)
	file, _ := f.getFile(id)
	apply(f, metadata.CleanTail{File: id, Tail: file.Tail})
	restored := f.planRestore(f.takeBackup()).State
	if file, _ := restored.GetFile(id); !restored.HasStaleTail(file) {
		t.Fatal("the restored file can grow over the bytes that were appended after the backup")
	}
}

// The disk of a server is a backup too, which no RecordBackup precedes.
func TestDiscardWaitsForAStoppedUnitWithoutABackup(t *testing.T) {
	f := newFixtureWithFullReserve(t, 1)
	id, writer := f.createFile("file"), f.addHost("writer")
	f.check(writer.writeMediated(id, Segment{0, newBlock(1)}))
	serverState, node, unit := f.Clone(), f.getPrimaryNode(id), f.getHomeUnit(id)
	node.Kill()
	testcluster.WaitUntil(t, "the unit is unreachable", func() bool { return !f.Units.IsReachable(unit.ID) })
	reply := startAsync(func() error {
		return f.DeallocateRange(t.Context(), Requester{Requester: writer.Requester}, id, firstBlock)
	})
	select {
	case err := <-reply:
		t.Fatalf("the discard ended with %v before its unit had recorded it", err)
	case <-time.After(2 * time.Second):
	}
	f.check(node.Start())
	f.check(<-reply)
	if values := f.readRestoredBlocks(serverState, id, 1); values[0] != 0 {
		t.Fatalf("the discarded block is restored with value %d", values[0])
	}
}
