package coordinator

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// Without the record of the commit, a restore takes the freed target for an abandoned copy, and maps its source.
func TestRestoreKeepsADiscardThatPrecedesTheRecordOfARelocationsCommit(t *testing.T) {
	f := newFixtureWithFullReserve(t, 2)
	id, writer := f.createFile("file"), f.addHost("writer")
	f.check(writer.writeMediated(id, Segment{0, newBlock(1)}, Segment{base.BlockSize, newBlock(2)}))
	backup := f.takeBackup()
	destination, _ := f.getOtherUnit(id)
	relocation := apply(f, metadata.BeginRelocation{File: id, Destination: destination.ID, MaxBytes: relocationBatchSize})
	f.check(f.copyRelocation(f.Units.ReuseLogs.IdentifyRelocation(relocation), relocation))
	apply(f, metadata.EndRelocation{File: id, Commit: true}) // No RecordCommit follows.

	f.check(f.DeallocateRange(t.Context(), Requester{Requester: writer.Requester}, id, firstBlock))
	if unit, _ := f.Clone().GetUnit(destination.ID); len(unit.UnrecordedCommits) > 0 {
		t.Errorf("the discard returned before commits %v were recorded", unit.UnrecordedCommits)
	}
	if values := f.readRestoredBlocks(backup, id, 2); values[0] != 0 || values[1] != 2 {
		t.Fatalf("the restored blocks have the values %v, expected [0 2]", values)
	}
}
