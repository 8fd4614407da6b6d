package unit

import (
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func TestRangeSetMatchesABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawRange := func() (base.DeviceRange, uint64) {
		extent := base.NewRange(base.DeviceOffset(random.IntN(48)), random.Uint64N(16))
		return extent, (1<<extent.Length() - 1) << extent.Start
	}
	var set rangeSet
	var bitmap uint64
	for range 20000 {
		first, firstBits := drawRange()
		second, secondBits := drawRange()
		if ranges := []base.DeviceRange{first, second}; random.IntN(2) == 0 {
			set, bitmap = set.union(ranges), bitmap|firstBits|secondBits
		} else {
			set, bitmap = set.subtract(ranges), bitmap&^(firstBits|secondBits)
		}
		if extent, bits := drawRange(); set.covers(extent) != (bitmap&bits == bits) {
			t.Fatalf("%v.covers(%v) disagrees with bitmap %064b", set, extent, bitmap)
		}
	}
}
