package metadata

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// claimBlocks leaves host0 a claim, and returns its next client.
func (f *fixture) claimBlocks(file base.FileID, firstBlock, endBlock int) Client {
	fenced := f.connectNative("host0")
	f.grantWithoutAllocation(fenced, file, firstBlock, endBlock)
	mustApply(f, BeginFence{Key: fenced.Key})
	f.confirmFences()
	return f.connectNative("host0")
}

func (f *fixture) canReplay(client Client, file base.FileID, blocks base.FileRange) bool {
	return !errors.Is(f.checkClaim(access{Requester: Requester{Resume: true}, client: client, file: f.mustGetFile(file), blocks: blocks}), ErrOwnershipLost)
}

func TestClaimAtItsRangeLimitLosesOnlyTouchedBlocks(t *testing.T) {
	const blockCount, firstBlock = 600, claimBitmapSize*8 - 300 // They lie in two bitmaps.
	f, random := newVersion6Fixture(t, 1), rand.New(rand.NewPCG(1, 2))
	writer, file := f.connectNative("host1"), f.createSharedFile("file")
	owner := f.claimBlocks(file, firstBlock, firstBlock+blockCount)
	isBroken := make([]bool, blockCount)
	for round := range 60 {
		first := random.IntN(blockCount)
		end, isReclaimed := min(blockCount, first+1+random.IntN(20)), round%4 == 3
		if isReclaimed {
			f.setRemainingUsage(ResourceRanges, 8)
			owner = f.claimBlocks(file, firstBlock+first, firstBlock+end)
		} else {
			f.setRemainingUsage(ResourceRanges, 0)
			rangeCount := f.GetHostUsage("host0", ResourceRanges)
			f.grantWithoutAllocation(writer, file, firstBlock+first, firstBlock+end)
			requireEqual(f, "range limit is exceeded", f.GetHostUsage("host0", ResourceRanges) > rangeCount, false)
			f.returnLayout(writer, file)
		}
		copy(isBroken[first:end], slices.Repeat([]bool{!isReclaimed}, end-first))
		for start := range blockCount {
			for _, length := range []int{1, min(11, blockCount-start)} {
				blocks, expected := newBlockRange(firstBlock+start, firstBlock+start+length), isBroken[start:start+length]
				requireEqual(f, "replay is admitted", f.canReplay(owner, file, blocks), !slices.Contains(expected, true))
				requireEqual(f, "write breaks the claim", f.findClaimOwners(file, blocks, "") != nil, slices.Contains(expected, false))
			}
		}
	}
	restored, err := ReadSnapshot(bytes.NewReader(f.encodeSnapshot()))
	require.NoError(t, err)
	requireEqual(f, "bitmap count after a snapshot", restored.claimBitmaps.Len(), 2)
	f.grantWithoutAllocation(writer, file, firstBlock, firstBlock+blockCount)
	requireEqual(f, "bitmap count without a claim", f.claimBitmaps.Len(), 0)
}

func TestClaimWithoutRoomForBitmapsAdmitsNoReplayOverAnotherWriter(t *testing.T) {
	const endBlock = (maxClaimBitmapsPerBreak + 1) * claimBitmapSize * 8
	f := newVersion6Fixture(t, 1)
	f.last.ClusterVersion = base.ClusterVersion5
	file := f.createSharedFile("file")
	owner := f.claimBlocks(file, 0, 8)
	f.claims.Set(file, owner.getOwnerID(), claim{Ranges: RangeSet{newBlockRange(0, endBlock)}})
	f.setRemainingUsage(ResourceRanges, 0)
	f.breakClaims(file, newBlockRange(1, endBlock-1), "")
	requireEqual(f, "bitmap count", f.claimBitmaps.Len(), 0)
	requireEqual(f, "first intact range", f.findIntactRange(file, owner.getOwnerID(), allBlocks), newBlockRange(endBlock-1, endBlock))
}

func TestRestoreClaimsUndoesOnlyItsOwnWrite(t *testing.T) {
	for _, remainingRangeCount := range []int64{0, 100} {
		f := newVersion6Fixture(t, 1)
		writer, file := f.connectNative("host1"), f.createSharedFile("file")
		owner := f.claimBlocks(file, 0, 8)
		f.setRemainingUsage(ResourceRanges, remainingRangeCount)
		mustApply(f, newMediatedWrite(Requester{Client: writer.ID}, file, 3, 4))
		failed := newMediatedWrite(Requester{Client: writer.ID}, file, 2, 6)
		undo := f.AppendBrokenClaims(RestoreClaims{}, failed)
		mustApply(f, failed)
		requireEqual(f, "replay is admitted during the write", f.canReplay(owner, file, newBlockRange(2, 3)), false)
		mustApply(f, undo)
		for block := range 9 {
			requireEqual(f, "replay is admitted", f.canReplay(owner, file, newBlockRange(block, block+1)), block != 3 && block != 8)
		}
		f.startGeneration(f.mustGetFile(file))
		_, err := undo.apply(f.State)
		require.ErrorIs(t, err, ErrOwnershipLost)
	}
}

func TestClaimAtTheBitmapLimitDropsOnlyItsLowestRange(t *testing.T) {
	const blocksPerBitmap, endBlock = claimBitmapSize * 8, (maxClaimBitmaps + 1) * claimBitmapSize * 8
	f := newVersion6Fixture(t, 1)
	f.last.ClusterVersion = base.ClusterVersion5
	file := f.createSharedFile("file")
	owner := f.claimBlocks(file, 0, 8)
	f.claims.Set(file, owner.getOwnerID(), claim{Ranges: RangeSet{newBlockRange(0, 1), newBlockRange(2, endBlock)}})
	f.setRemainingUsage(ResourceRanges, 0)
	for block := 4; block < endBlock; block += blocksPerBitmap {
		requireEqual(f, "the lowest range is intact below the limit", f.canReplay(owner, file, newBlockRange(0, 1)), true)
		f.breakClaims(file, newBlockRange(block, block+1), "")
	}
	requireEqual(f, "bitmap count", f.claimBitmaps.Len(), maxClaimBitmaps)
	requireEqual(f, "the lowest range is intact", f.canReplay(owner, file, newBlockRange(0, 1)), false)
	for block := 4; block < endBlock; block += blocksPerBitmap {
		requireEqual(f, "a replay over another writer is admitted", f.canReplay(owner, file, newBlockRange(block, block+1)), false)
		requireEqual(f, "a replay beside it is admitted", f.canReplay(owner, file, newBlockRange(block+1, block+2)), true)
	}
}

const blocksPerClaimBitmap = claimBitmapSize * 8

func TestLayoutsAndClaimsReserveNoBitmaps(t *testing.T) {
	endBlock := 2 * int(ResourceClaimBitmaps.Limit()) * blocksPerClaimBitmap
	f := newVersion6Fixture(t, 1)
	file, other := f.createSharedFile("file"), f.createSharedFile("other")
	owner := f.claimBlocks(file, 0, endBlock)
	f.grantWithoutAllocation(owner, file, 0, endBlock)
	requireEqual(f, "bitmap usage", f.GetHostUsage("host0", ResourceClaimBitmaps), 0)
	f.setRemainingUsage(ResourceClaimBitmaps, 0)
	mustApply(f, newWriteLayout(newRequester(owner), other, 0, 1))
}

func TestClaimLosesOnlyTouchedBlocksUpToTheBitmapLimitOfItsHost(t *testing.T) {
	spanCount := int(ResourceClaimBitmaps.Limit())
	f := newVersion6Fixture(t, 1)
	file := f.createSharedFile("file")
	f.claimBlocks(file, 0, 1)
	owner := f.claimBlocks(file, 2, (spanCount+1)*blocksPerClaimBitmap)
	f.setRemainingUsage(ResourceRanges, 0)
	for span := range spanCount + 1 {
		requireEqual(f, "the lowest range is intact up to the limit", f.canReplay(owner, file, newBlockRange(0, 1)), true)
		f.breakClaims(file, newBlockRange(span*blocksPerClaimBitmap+4, span*blocksPerClaimBitmap+5), "")
	}
	requireEqual(f, "bitmap count", f.claimBitmaps.Len(), spanCount)
	requireEqual(f, "the lowest range is intact", f.canReplay(owner, file, newBlockRange(0, 1)), false)
	for block := 4; block < (spanCount+1)*blocksPerClaimBitmap; block += blocksPerClaimBitmap {
		requireEqual(f, "a replay over another writer is admitted", f.canReplay(owner, file, newBlockRange(block, block+1)), false)
		requireEqual(f, "a replay beside it is admitted", f.canReplay(owner, file, newBlockRange(block+1, block+2)), true)
	}
	requireEqual(f, "another host has room", f.hasRoomForBitmaps(newClaimKey(file, f.connectNative("host1").getOwnerID()), spanCount), true)
}

func TestLargeAccessesAddABoundedNumberOfRanges(t *testing.T) {
	const stride, accessCount = (maxClaimBitmapsPerBreak + 2) * blocksPerClaimBitmap, 2 * maxExtraClaimRanges
	for _, initialCount := range []int{1, MaxRangesPerStateID} {
		f := newVersion6Fixture(t, 1)
		file := f.createSharedFile("file")
		owner := f.claimBlocks(file, 0, 8)
		var ranges RangeSet
		for index := range initialCount {
			ranges = append(ranges, newBlockRange(2*index, 2*index+1))
		}
		ranges[initialCount-1].End = (accessCount + 2) * stride * base.BlockSize
		f.claims.Set(file, owner.getOwnerID(), claim{Ranges: ranges})
		if initialCount == 1 {
			f.setRemainingUsage(ResourceRanges, 0)
		}
		for index := range accessCount {
			accessed := newBlockRange((index+1)*stride, (index+2)*stride-1)
			f.breakClaims(file, accessed, "")
			requireEqual(f, "the accessed range is unclaimed", f.findIntactRange(file, owner.getOwnerID(), accessed).IsEmpty(), true)
		}
		claimed, _ := f.claims.Get(file, owner.getOwnerID())
		requireEqual(f, "range count", len(claimed.Ranges), initialCount+maxExtraClaimRanges)
	}
}

func TestLargeAccessSplitsAFullClaim(t *testing.T) {
	const endBlock = (maxClaimBitmapsPerBreak + 1) * blocksPerClaimBitmap
	f := newVersion6Fixture(t, 1)
	file := f.createSharedFile("file")
	owner := f.claimBlocks(file, 0, endBlock)
	f.setRemainingUsage(ResourceRanges, 0)
	f.breakClaims(file, newBlockRange(1, endBlock-1), "")
	for block, expected := range map[int]bool{0: true, 1: false, endBlock - 2: false, endBlock - 1: true} {
		requireEqual(f, "replay is admitted", f.canReplay(owner, file, newBlockRange(block, block+1)), expected)
	}
}
