package ring

import (
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// positionBits low bits identify a position of a log that is shorter than 1<<positionBits slots. A block number has the other bits.
	positionBits = 25
	positionMask = 1<<positionBits - 1
	// goldenRatio is the multiplier of Fibonacci hashing, which spreads regular values over the high bits.
	goldenRatio = 0x9e3779b97f4a7c15
)

// blockIndex maps blocks to the low bits of positions, by linear probing. It has one word
// for each, half of what a Go map takes. No change is at a segment's start, so 0 is free.
type blockIndex struct {
	words []uint64
	count int
}

// newBlockIndex returns an index that holds capacity blocks before it grows.
func newBlockIndex(capacity int) blockIndex {
	return blockIndex{words: make([]uint64, 1<<bits.Len(uint(max(capacity*3/2, slotsPerSegment))))}
}

func (x *blockIndex) getHomeIndex(block BlockNumber) int {
	index, _ := bits.Mul64(uint64(block)*goldenRatio, uint64(len(x.words)))
	return int(index)
}

// findWord returns the index of the word of block, or of the free word that would hold it.
func (x *blockIndex) findWord(block BlockNumber) int {
	index := x.getHomeIndex(block)
	for x.words[index] != 0 && BlockNumber(x.words[index]>>positionBits) != block {
		index = (index + 1) & (len(x.words) - 1)
	}
	return index
}

func (x *blockIndex) prefetchWord(block BlockNumber) {
	prefetchMemory((*byte)(unsafe.Pointer(&x.words[x.getHomeIndex(block)])))
}

// decodePosition returns the position of word, given one that is not before it.
func decodePosition(word uint64, later position) (position, bool) {
	return later - (later-position(word))&positionMask, word != 0
}

func (x *blockIndex) getPosition(block BlockNumber, head position) (position, bool) {
	return decodePosition(x.words[x.findWord(block)], head)
}

func (x *blockIndex) swapPosition(block BlockNumber, newest position) (previous position, isFound bool) {
	if 3*x.count >= 2*len(x.words) {
		x.doubleCapacity()
	}
	word := &x.words[x.findWord(block)]
	previous, isFound = decodePosition(*word, newest)
	if !isFound {
		x.count++
	}
	*word = uint64(block)<<positionBits | uint64(newest&positionMask)
	return previous, isFound
}

func (x *blockIndex) doubleCapacity() {
	previous := x.words
	x.words = make([]uint64, 2*len(previous))
	for _, word := range previous {
		if word != 0 {
			x.words[x.findWord(BlockNumber(word>>positionBits))] = word
		}
	}
}

// removeBlock shifts later words back, so that no probe sequence has a gap.
func (x *blockIndex) removeBlock(block BlockNumber) {
	gap, mask := x.findWord(block), len(x.words)-1
	assert(x.words[gap] != 0, "an entry without a successor is in the index")
	for index := (gap + 1) & mask; x.words[index] != 0; index = (index + 1) & mask {
		homeIndex := x.getHomeIndex(BlockNumber(x.words[index] >> positionBits))
		if (index-homeIndex)&mask >= (index-gap)&mask {
			x.words[gap], gap = x.words[index], index
		}
	}
	x.words[gap] = 0
	x.count--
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
