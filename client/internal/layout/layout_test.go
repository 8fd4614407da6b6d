package layout

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

var statesBySymbol = map[rune]base.ExtentState{'W': base.ReadWriteData, 'R': base.ReadData, 'I': base.InvalidData, '0': base.NoneData}

// parseMap returns a map with one symbol per block. A space is a gap.
func parseMap(symbols string) (extents extentio.Map) {
	for index, symbol := range symbols {
		if state, isMapped := statesBySymbol[symbol]; isMapped {
			offset := index * base.BlockSize
			extents.Insert(base.Extent{Range: base.NewRange(base.FileOffset(offset), base.BlockSize), Storage: base.DeviceOffset(offset), State: state})
		}
	}
	return extents
}

func requireMap(t *testing.T, actual extentio.Map, expected string) {
	t.Helper()
	for index := range len(expected) + 1 {
		block := base.NewRange(base.FileOffset(index*base.BlockSize), base.BlockSize)
		actualBlock, expectedBlock := slices.Collect(actual.Clip(block)), slices.Collect(parseMap(expected).Clip(block))
		if !slices.EqualFunc(actualBlock, expectedBlock, func(a, b base.Extent) bool { return a == b || a.State == base.NoneData && b.State == a.State }) {
			t.Errorf("block %d is %v, expected %v of %q", index, actualBlock, expectedBlock, expected)
		}
	}
}

func TestMergeKeepsWhatMayBeNewerThanTheReply(t *testing.T) {
	cache := parseMap("W0WI 0  0")
	Merge(&cache, parseMap(" II0WWWW"), []base.FileRange{{Start: 5 * base.BlockSize, End: 7 * base.BlockSize}})
	requireMap(t, cache, "WIWIW0 W0")
}

func TestUpgradeKeepsOnlyTheExtentsOfAReadLayout(t *testing.T) {
	cache := parseMap("R0WI R")
	KeepReadExtents(&cache)
	Upgrade(cache)
	requireMap(t, cache, "W0   W")
}
