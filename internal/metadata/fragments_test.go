package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// addFragments counts count more fragments for file until the test ends.
func (f *fixture) addFragments(file base.FileID, count int64) {
	f.tallies.fragments.Add(file, count)
	f.t.Cleanup(func() { f.tallies.fragments.Add(file, -count) })
}

func TestSmallStripesGrowAtTheLimitOfFragments(t *testing.T) {
	const blockCount = 4 * MaxFragmentsPerFile
	f := newLargeFixture(t, NewState())
	image := f.createStripedFile(false)
	writer := f.attachImage(f.connectNative("host0"), image, "guest")
	for block := 0; block < blockCount; block += MaxNewExtentsPerCommand {
		mustApply(f, newMediatedWrite(writer, image, block, block+MaxNewExtentsPerCommand))
	}
	requireEqual(f, "extents", f.GetStatistics().ExtentCount, MaxFragmentsPerFile+(blockCount-MaxFragmentsPerFile)/blocksPerExtent)
	grant := mustApply(f, newWriteLayout(writer, image, blockCount, blockCount+1))
	requireEqual(f, "length of a granted extent", grant.Extents[0].Range.Length(), DefaultExtentSize)
}

func TestCoarseFileIsFreedOnlyAtBoundaries(t *testing.T) {
	const slot = blocksPerExtent
	f := newFixture(t, 1)
	image := f.createImage("vm1")
	writer := f.attachImage(f.connectNative("host0"), image, "guest")
	mustApply(f, newMediatedWrite(writer, image, 0, 4*slot))
	mustApply(f, Deallocate{writer, image, newBlockRange(3*slot+8, 3*slot+16)})
	requireEqual(f, "range below the limit", f.FindFreeableRange(image, newBlockRange(1, 2)), newBlockRange(1, 2))

	f.addFragments(image, MaxFragmentsPerFile)
	for _, blocks := range [][4]int{
		{1, 2, 2, 2}, {1, slot + 1, slot, slot}, {1, 2*slot + 1, slot, 2 * slot}, {0, slot, 0, slot},
		{3*slot + 4, 5*slot + 1, 3*slot + 8, 5*slot + 1}, {3 * slot, 3*slot + 20, 3 * slot, 3*slot + 16},
	} {
		requireEqual(f, "freeable range", f.FindFreeableRange(image, newBlockRange(blocks[0], blocks[1])), newBlockRange(blocks[2], blocks[3]))
	}
}

func TestOnlyAnOrdinaryFileIsRefusedForItsFragments(t *testing.T) {
	f := newFixture(t, 1)
	client, file, image := f.connectNative("host0"), f.createSharedFile("file"), f.createImage("vm1")
	f.addFragments(file, minFragmentsPerFile)
	mustApply(f, newWriteLayout(newRequester(client), file, 0, 1))

	f.addFragments(image, MaxFragments)
	mustApply(f, newWriteLayout(newRequester(client), file, 0, 1))
	requireError(f, newWriteLayout(newRequester(client), file, 1, 2), ErrBadLayout)
	mustApply(f, newMediatedWrite(newRequester(client), file, 1, 2))

	f.addFragments(image, hardLimitFactor*MaxFragments)
	mustApply(f, newMediatedWrite(newRequester(client), file, 0, 2))
	requireError(f, newMediatedWrite(newRequester(client), file, blocksPerExtent, blocksPerExtent+1), ErrLimit)
	mustApply(f, newWriteLayout(f.attachImage(client, image, "guest"), image, 0, 1))
}
