package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestPreallocationFillsOnlyHoles(t *testing.T) {
	const size = DefaultExtentSize
	f := newFixture(t, 1)
	image := f.createImage("vm")
	writer := f.attachImage(f.connectNative("host0"), image, "guest")
	written := mustApply(f, newMediatedWrite(writer, image, 0, 1))
	for range 2 {
		mustApply(f, PreallocateExtents{image, []base.FileOffset{0, 2 * size, size, 3 * size}})
		requireEqual(f, "extent count", f.GetStatistics().ExtentCount, 4)
		requireEqual(f, "allocated bytes", f.GetAllocatedBytes(image), 4*size)
	}
	requireEqual(f, "written extents", mustApply(f, newMediatedWrite(writer, image, 0, 1)), written)
	for _, offsets := range [][]base.FileOffset{{1}, {4 * size, 4 * size}, {1 << 62}} {
		requireError(f, PreallocateExtents{image, offsets}, ErrInvalid)
	}
	f.requireConsistent()
}
