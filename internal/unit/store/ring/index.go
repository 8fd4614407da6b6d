package ring

import (
	"math/bits"
	"slices"

	"github.com/fencefs/fencefs/internal/cpucache"
)

const (
	// positionBits low bits identify a position of a log that is shorter than 1<<positionBits slots. A block number has the other bits.
	positionBits     = 25
	positionMask     = 1<<positionBits - 1
	indexPartBits    = 8
	minIndexPartSize = 64
	// goldenRatio is the multiplier of Fibonacci hashing, which spreads regular values over the high bits.
	goldenRatio = 0x9e3779b97f4a7c15
)

// blockIndex maps blocks to the low bits of positions, by linear probing. It has one word
// for each, half of what a Go map takes. No change is at a segment's start, so 0 is free.
// Its parts are resized one at a time, because that happens with engine.mutex held.
type blockIndex struct {
	parts [1 << indexPartBits]indexPart
	count int
}

type indexPart struct {
	// The length of words is a power of 2.
	words []uint64
	count int
}

// initialize makes an empty index that holds about capacity blocks before it grows.
func (x *blockIndex) initialize(capacity int) {
	for index := range x.parts {
		x.parts[index] = indexPart{words: make([]uint64, 1<<bits.Len(uint(max(capacity*3/2/len(x.parts), minIndexPartSize-1))))}
	}
}

func (x *blockIndex) getPart(block BlockNumber) *indexPart {
	return &x.parts[uint64(block)*goldenRatio>>(64-indexPartBits)]
}

func (x *indexPart) getHomeIndex(block BlockNumber) int {
	index, _ := bits.Mul64(uint64(block)*goldenRatio<<indexPartBits, uint64(len(x.words)))
	return int(index)
}

// findWord returns the index of the word of block, or of the free word that would hold it.
func (x *indexPart) findWord(block BlockNumber) int {
	index := x.getHomeIndex(block)
	for x.words[index] != 0 && BlockNumber(x.words[index]>>positionBits) != block {
		index = (index + 1) & (len(x.words) - 1)
	}
	return index
}

func (x *indexPart) resize(wordCount int) {
	previous := x.words
	x.words = make([]uint64, wordCount)
	for _, word := range previous {
		if word != 0 {
			x.words[x.findWord(BlockNumber(word>>positionBits))] = word
		}
	}
}

func (x *blockIndex) prefetchWord(block BlockNumber) {
	part := x.getPart(block)
	cpucache.PrefetchObject(&part.words[part.getHomeIndex(block)])
}

// decodePosition returns the position of word, given one that is not before it.
func decodePosition(word uint64, later position) (position, bool) {
	return later - (later-position(word))&positionMask, word != 0
}

func (x *blockIndex) getPosition(block BlockNumber, head position) (position, bool) {
	part := x.getPart(block)
	return decodePosition(part.words[part.findWord(block)], head)
}

func (x *blockIndex) swapPosition(block BlockNumber, newest position) (previous position, isFound bool) {
	part := x.getPart(block)
	if 3*part.count >= 2*len(part.words) {
		part.resize(2 * len(part.words))
	}
	word := &part.words[part.findWord(block)]
	previous, isFound = decodePosition(*word, newest)
	if !isFound {
		x.count, part.count = x.count+1, part.count+1
	}
	*word = uint64(block)<<positionBits | uint64(newest&positionMask)
	return previous, isFound
}

// removeBlock shifts later words back, so that no probe sequence has a gap.
func (x *blockIndex) removeBlock(block BlockNumber) {
	part := x.getPart(block)
	gap, mask := part.findWord(block), len(part.words)-1
	assert(part.words[gap] != 0, "an entry without a successor is in the index")
	for index := (gap + 1) & mask; part.words[index] != 0; index = (index + 1) & mask {
		homeIndex := part.getHomeIndex(BlockNumber(part.words[index] >> positionBits))
		if (index-homeIndex)&mask >= (index-gap)&mask {
			part.words[gap], gap = part.words[index], index
		}
	}
	part.words[gap] = 0
	x.count, part.count = x.count-1, part.count-1
	if len(part.words) > minIndexPartSize && 16*part.count < len(part.words) {
		part.resize(len(part.words) / 2)
	}
}

// deallocation is a ChangeDeallocate in the log.
type deallocation struct {
	first, end BlockNumber
	position   position
}

// deallocationIndex lists the deallocations of each region, oldest first, except those that a later one covers.
type deallocationIndex map[regionNumber][]deallocation

func (x deallocationIndex) addDeallocation(added deallocation) {
	region := added.first.region()
	x[region] = append(slices.DeleteFunc(x[region], func(older deallocation) bool { return added.first <= older.first && older.end <= added.end }), added)
}

// removeOldest drops the deallocation at oldest, if region still lists it.
func (x deallocationIndex) removeOldest(region regionNumber, oldest position) {
	switch listed := x[region]; {
	case len(listed) == 0 || listed[0].position != oldest:
	case len(listed) == 1:
		delete(x, region)
	default:
		x[region] = listed[1:]
	}
}

func (x deallocationIndex) getPosition(block BlockNumber) (position, bool) {
	return findDeallocation(x[block.region()], block)
}

// findDeallocation returns the position of the last of deallocations that covers block.
func findDeallocation(deallocations []deallocation, block BlockNumber) (position, bool) {
	for _, candidate := range slices.Backward(deallocations) {
		if candidate.first <= block && block < candidate.end {
			return candidate.position, true
		}
	}
	return 0, false
}
