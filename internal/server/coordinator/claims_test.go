package coordinator

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestRejectedWriteBreaksClaimsOnlyWhereItIsApplied(t *testing.T) {
	f := newPendingWriteFixtureWithState(t, nil, metadata.NewVersion1State()) // Begin raises it to version 6.
	fenced, claimed := f.other, base.FileRange{End: 4 * base.BlockSize}
	f.check(f.writer.writeMediated(f.file, Segment{0, newBlocks(1, 1, 1, 1)}))
	extent := fenced.getWriteLayout(f.file, claimed)
	fenced.key = apply(f.fixture, metadata.RenewKey{Client: fenced.Client, OldKey: fenced.key})
	corruptRange := base.NewRange(extent.Storage+3*base.BlockSize, base.BlockSize)
	f.check(control.FaultClient{MetricsURL: f.getPrimaryNode(f.file).MetricsURL}.Corrupt(t.Context(), corruptRange))

	// The second segment shares a sector with the first, which is therefore written before the last one
	// fails. The third changes nothing, but a retransmission must not skip it.
	part := newBlock(2)[:100]
	write := f.newWrite(Segment{0, part}, Segment{100, part}, Segment{base.BlockSize, newBlock(1)}, Segment{2 * base.BlockSize, append(newBlock(3), part...)})
	if err := write(); !isMediumError(err) {
		t.Fatalf("the write returned %v, expected a medium error", err)
	}
	f.requireContents(f.file, 0, part)
	client, err := f.GetClient(fenced.Client)
	f.check(err)
	remaining, err := f.FindReplayableRange(t.Context(), client, f.file, claimed)
	if expected := (base.FileRange{Start: base.BlockSize, End: claimed.End}); err != nil || remaining != expected {
		t.Errorf("the claim is %v, error %v; expected %v", remaining, err, expected)
	}
	if pending, _ := f.Clone().FindPendingWrite(f.requester.Request); !pending.Remaining.Covers(base.NewRange(remaining.Start, base.BlockSize)) {
		t.Errorf("a retransmission would write only %v, and leave the claim on the second block", pending.Remaining)
	}
}
