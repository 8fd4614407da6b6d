package store

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

const (
	blocksPerWord  = 64
	wordsPerRegion = blocksPerRegion / blocksPerWord
)

// allocationBitmap has a set bit for each block whose index entry is not a
// hole. It distinguishes a hole from an entry that corruption has zeroed.
//
// It is updated, synced and replayed with the index. Unlike a digest of an
// index page, a bit depends only on the last change of one block. Replay
// therefore repairs it without trusting the index, and an error is confined to
// the blocks whose entries were lost.
type allocationBitmap struct {
	// The table has the layout of a store that is blocksPerWord times smaller.
	*blockTable[uint64]
}

func openAllocationBitmap(path string, storeSize, previousSize uint64) (allocationBitmap, error) {
	table, err := openBlockTable[uint64](path, storeSize/blocksPerWord, previousSize/blocksPerWord)
	return allocationBitmap{table}, err
}

func (b allocationBitmap) allocatePage(number blockNumber) error {
	return b.blockTable.allocatePage(number / blocksPerWord)
}

func (b allocationBitmap) isAllocated(number blockNumber) bool {
	return b.entries[number/blocksPerWord]&(1<<(number%blocksPerWord)) != 0
}

func (b allocationBitmap) setAllocated(number blockNumber, isAllocated bool) {
	if word, mask := &b.entries[number/blocksPerWord], uint64(1)<<(number%blocksPerWord); isAllocated {
		*word |= mask
	} else {
		*word &^= mask
	}
}

// collectAllocatedRegions adds each region that has a set bit to regions.
func (b allocationBitmap) collectAllocatedRegions(regions *roaring.Bitmap) error {
	var pages roaring.Bitmap
	if err := b.collectStoredPages(&pages); err != nil {
		return err
	}
	for page, words := range b.scanPages(pages.ToArray()) {
		region := page * blocksPerWord
		for regionWords := range slices.Chunk(words, wordsPerRegion) {
			if slices.Max(regionWords) != 0 {
				regions.Add(region)
			}
			region++
		}
	}
	return nil
}
