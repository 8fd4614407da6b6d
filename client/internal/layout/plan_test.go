package layout

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/require"
)

func TestFetchStartsAtTheFirstBlockThatIsNotPermitted(t *testing.T) {
	const read, write = base.IOModeRead, base.IOModeReadWrite
	for name, test := range map[string]struct {
		access     Access
		mode       base.IOMode
		startIndex int
		end        base.FileOffset
		minLength  uint64
	}{
		"read":                  {Access{Purpose: PurposeRead}, read, 4, 5*base.BlockSize + unlimitedGrantSize, 0},
		"read by the holder":    {Access{PurposeRead, true, true}, write, 4, 5*base.BlockSize + unlimitedGrantSize, 0},
		"write":                 {Access{Purpose: PurposeWrite}, write, 2, initialGrantSize, 3 * base.BlockSize},
		"write by the holder":   {Access{PurposeWrite, true, true}, write, 2, 5*base.BlockSize + maxGrantSize, 3 * base.BlockSize},
		"zeroing by the holder": {Access{PurposeZeroing, true, true}, write, 4, 5*base.BlockSize + unlimitedGrantSize, 0},
	} {
		t.Run(name, func(t *testing.T) {
			cache := Cache{Extents: parseMap("WI00")}
			_, isMissing := cache.PlanFetch(test.access, base.NewRange[base.FileOffset](1, base.BlockSize))
			require.Equal(t, isMissing, false)
			plan, _ := cache.PlanFetch(test.access, base.NewRange[base.FileOffset](1, 4*base.BlockSize))
			planned := base.FileRange{Start: newBlocks(test.startIndex, 1).Start, End: test.end}
			require.Equal(t, plan, nfsclient.LayoutRequest{Mode: test.mode, Range: planned, MinLength: test.minLength})
		})
	}
}

func TestGrantsShrinkAtARecallAndGrowWhileSequential(t *testing.T) {
	var cache Cache
	cache.RecordRecall()
	var blockCounts []uint64
	for blocks := newBlocks(7, 1); len(blockCounts) < 5; {
		plan, _ := cache.PlanFetch(Access{Purpose: PurposeWrite}, blocks)
		blockCounts, blocks = append(blockCounts, plan.Range.Length()/base.BlockSize), base.NewRange(plan.Range.End, base.BlockSize)
	}
	require.Equal(t, blockCounts, []uint64{1, 2, 2, 4, 16})
}

func TestPreallocationEndsWithTheImage(t *testing.T) {
	plan := AddPreallocation(nfsclient.LayoutRequest{Range: newBlocks(2, 1), MinLength: base.BlockSize}, 8*base.BlockSize, 5*base.BlockSize+1)
	require.Equal(t, plan.MinLength, 4*base.BlockSize)
}
