package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestAllocateExtentsNeedsTheWriteLayoutAndIsAtomic(t *testing.T) {
	f := newFixture(t, 1)
	writer, image := f.connectNative("host0"), f.createImage("image")
	requester := f.attachImage(writer, image, "vm")
	command := AllocateExtents{requester, writer.Key, image, []base.FileRange{newBlockRange(2048, 2049), newBlockRange(4096, 4097)}}
	requireError(f, command, ErrBadLayout)
	mustApply(f, newWriteLayout(requester, image, 0, 1))

	pastEnd, oldKey, allocatedBytes := command, command, f.GetPoolSpace().Allocated
	pastEnd.Ranges, oldKey.Key = []base.FileRange{command.Ranges[0], base.WholeFile()}, writer.Key-1
	requireError(f, pastEnd, ErrInvalid)
	requireError(f, oldKey, ErrBadLayout)
	requireEqual(f, "allocated bytes", f.GetPoolSpace().Allocated, allocatedBytes)

	extents := mustApply(f, command)
	requireEqual(f, "extent count", len(extents), 2)
	requireEqual(f, "state", extents[1].State, base.InvalidData)
	requireEqual(f, "extents of a repetition", mustApply(f, command), extents)
	mustApply(f, newCommit(writer, image, 2048, 2049))
	f.returnLayout(writer, image)
	requireError(f, command, ErrBadLayout)
	requireEqual(f, "uncommitted extent", f.getReadState(image, 4096), base.NoneData)
	f.requireConsistent()
}
