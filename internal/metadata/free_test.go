package metadata

import (
	"math"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// The leader zeroes what ListPendingFrees returns, and background zeroing can overtake it.
func TestPendingFreeOmitsStorageThatAnotherFileHasSince(t *testing.T) {
	f := newFixture(t, 1)
	mustApply(f, RaiseClusterVersion{base.NewestClusterVersion})
	client, unit := f.connectNative("host"), f.ListUnits()[0].ID
	writeFirstBlock := func(id base.FileID) base.Extent {
		mustApply(f, newMediatedWrite(newRequester(client), id, 0, 1))
		return f.MapExtents(f.mustGetFile(id), newBlockRange(0, 1), 0)[0]
	}
	discarded := f.createSharedFile("discarded")
	freed := writeFirstBlock(discarded)
	mustApply(f, Deallocate{Requester: newRequester(client), File: discarded, Range: newBlockRange(0, 1<<20)})
	ranges, last := f.ListPendingFrees(unit, math.MaxInt, math.MaxUint64)
	requireEqual(f, "the dirty storage is listed", slices.ContainsFunc(ranges, freed.StorageRange().Overlaps), true)

	f.zeroDirtySpace()
	requireEqual(f, "storage of the next file", writeFirstBlock(f.createSharedFile("next")).StorageRange(), freed.StorageRange())
	ranges, lastAfterReuse := f.ListPendingFrees(unit, math.MaxInt, math.MaxUint64)
	requireEqual(f, "ranges after the reuse", ranges, nil)
	requireEqual(f, "number of the last free", lastAfterReuse, last)
}
