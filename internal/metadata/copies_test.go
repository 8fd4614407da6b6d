package metadata

import (
	"fmt"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// newPairFixture returns pairCount synchronized pairs, and a file with three blocks on the first.
func newPairFixture(t *testing.T, pairCount int) (*fixture, Client, base.FileID) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	mustApply(f, newWriteLayout(newRequester(client), file, 0, 3))
	mustApply(f, newCommit(client, file, 0, 3))
	f.returnLayout(client, file)
	for range pairCount - 1 {
		f.addUnit(testUnitSize)
	}
	f.zeroDirtySpace()
	for _, id := range f.units.Keys() {
		mustApply(f, AddReplica{Unit: id, Replica: Replica{Name: fmt.Sprint("mirror", id)}})
		f.setRedundancy(id, true)
	}
	return f, client, file
}

func (f *fixture) setRedundancy(id base.UnitID, isRedundant bool) {
	if unit, _ := f.GetUnit(id); isRedundant {
		f.synchronize(unit)
	} else {
		mustApply(f, SetMirrorState{Unit: id, Expected: unit.Mirror, Next: unit.Mirror.BeginEpoch(unit.Mirror.PrimaryIndex)})
	}
}

func TestRelocationWaitsForADestinationWithAsManyCurrentCopies(t *testing.T) {
	f, _, file := newPairFixture(t, 3)
	f.setRedundancy(2, false)
	requireError(f, BeginRelocation{File: file, Destination: 2}, ErrUnitUnavailable)

	mustApply(f, DrainUnit{Unit: 1, Draining: true})
	drain := BeginRelocation{File: file, Unit: 1, MaxBytes: base.BlockSize}
	moveBlock := func(expected base.UnitID) {
		requireEqual(f, "target", mustApply(f, drain).Moves[0].Target.Unit, expected)
		mustApply(f, EndRelocation{file, true})
	}
	moveBlock(3)
	f.setRedundancy(3, false)
	requireError(f, drain, ErrUnitUnavailable)
	f.setRedundancy(2, true)
	moveBlock(2)
}

func TestEachBatchOfALayeredRelocationChecksItsDestination(t *testing.T) {
	f, _, _ := newPairFixture(t, 2)
	image := f.createImageOn("image", 1)
	f.createSnapshot(image, "first")
	batch := BeginRelocation{File: image, Destination: 2, MaxBytes: base.BlockSize, CopiesLayers: true}
	mustApply(f, batch)
	mustApply(f, EndRelocation{image, true})
	f.finishTransfers()
	f.setRedundancy(2, false)
	requireError(f, batch, ErrUnitUnavailable)
}

func TestDegradedUnitIsDrainedToAnother(t *testing.T) {
	f, _, file := newPairFixture(t, 2)
	f.setRedundancy(1, false)
	f.setRedundancy(2, false)
	mustApply(f, DrainUnit{Unit: 1, Draining: true})
	requireEqual(f, "target", mustApply(f, BeginRelocation{File: file, Unit: 1}).Moves[0].Target.Unit, 2)
}

func TestConversionSkipsAnUnmirroredUnitThatIsAddedLater(t *testing.T) {
	f, _, file := newPairFixture(t, 2)
	mustApply(f, ConvertUnit{1, ConversionDrained})
	f.addUnit(4 * testUnitSize)
	f.zeroDirtySpace()
	requireEqual(f, "target", mustApply(f, BeginRelocation{File: file, Unit: 1}).Moves[0].Target.Unit, 2)
}

func TestSpillPrefersAUnitThatIsNotDegraded(t *testing.T) {
	for degraded, expected := range map[base.UnitID]base.UnitID{2: 3, 3: 2} {
		f, client, file := newPairFixture(t, 3)
		f.setRedundancy(degraded, false)
		for block := 3; len(f.usage.Keys(file)) == 1; block += 256 {
			mustApply(f, newWriteLayout(newRequester(client), file, block, block+256))
		}
		requireEqual(f, "units", f.usage.Keys(file), []base.UnitID{1, expected})
	}
}
