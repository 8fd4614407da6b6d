package layout

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/require"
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
	cache := Cache{Extents: parseMap("W0WI 0  0")}
	cache.Merge(parseMap(" II0WWWW"), []base.FileRange{{Start: 5 * base.BlockSize, End: 7 * base.BlockSize}})
	requireMap(t, cache.Extents, "WIWIW0 W0")
}

func TestUpgradeKeepsOnlyTheExtentsOfAReadLayout(t *testing.T) {
	cache := Cache{Extents: parseMap("R0WI R")}
	cache.PrepareTake(true)
	cache.Upgrade()
	requireMap(t, cache.Extents, "W0   W")
}

func newBlocks(index, count int) base.FileRange {
	return base.NewRange(base.FileOffset(index*base.BlockSize), uint64(count*base.BlockSize))
}

func TestOnlyWritableDataCountsAsWritten(t *testing.T) {
	cache := Cache{Extents: parseMap("WWIR0 W")}
	var isWritten, isCovered []bool
	for _, blocks := range []base.FileRange{newBlocks(0, 2), newBlocks(1, 2), newBlocks(3, 1), newBlocks(4, 1), newBlocks(5, 2)} {
		isWritten, isCovered = append(isWritten, cache.IsWritten(blocks)), append(isCovered, cache.Covers(blocks))
	}
	require.Equal(t, isWritten, []bool{true, false, false, false, false})
	require.Equal(t, isCovered, []bool{true, true, true, true, false})
}

func TestFreedBlocksAreCachedOnlyUnderTheHomeUnit(t *testing.T) {
	cache := Cache{Extents: extentio.Map{{Range: newBlocks(0, 2), Unit: 2, State: base.ReadWriteData}}}
	cache.Invalidate(newBlocks(0, 1))
	require.Equal(t, cache.GetVersion(), 1)
	cache.InsertHole(newBlocks(0, 1))
	requireMap(t, extentio.Map(slices.Collect(cache.Extents.Clip(newBlocks(0, 1)))), " ")

	cache.Extents.Insert(base.Extent{Range: newBlocks(5, 1), Unit: 1, State: base.NoneData})
	cache.InsertHole(newBlocks(0, 1))
	require.Equal(t, cache.Extents[0], base.Extent{Range: newBlocks(0, 1), Unit: 1, State: base.NoneData})
	unit, isPreferred := cache.SelectUnit(false, func(unit base.UnitID) bool { return unit == 1 })
	require.Equal(t, []any{unit, isPreferred}, []any{base.UnitID(2), false})
}
