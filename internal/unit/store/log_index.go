package store

import (
	"cmp"
	"errors"
	"math/bits"
	"path/filepath"
	"slices"
	"unsafe"

	"github.com/RoaringBitmap/roaring/v2"
)

// tag is a hash of an index entry. Only that of a hole is 0.
type tag uint16

const tagsPerWord = tableEntrySize / 2

func (l location) computeTag() tag {
	if l == holeLocation {
		return 0
	}
	return max(1, tag(uint64(l)*goldenRatio>>48))
}

// logIndex maps each block to its location.
//
// A block's checksum cannot expose an entry that is zeroed, or that is an older
// version of itself because a write of its page was lost: it describes a hole,
// or intact old data. A second file therefore has a tag of each entry.
//
// Unlike a digest of a page, a tag depends only on the last change of one block.
// Replay repairs it without trusting the index, and an error is confined to the
// blocks whose entries were lost.
type logIndex struct {
	locations *blockTable[location]
	// tagTable has the layout of a store that is tagsPerWord times smaller. tags aliases its entries.
	tagTable *blockTable[uint64]
	tags     []tag
	// durableSequences is the header of locations. Releases up to 0.3.0~pre1 left the second copy 0.
	durableSequences *[2]sequenceNumber
	recent           recentRegions
	isMemoryBacked   bool
}

func openLogIndex(options Options, previousSize uint64) (*logIndex, error) {
	locations, err := openBlockTable[location](filepath.Join(options.Directory, indexFileName), options.Size, previousSize)
	if err != nil {
		return nil, err
	}
	tagTable, err := openBlockTable[uint64](filepath.Join(options.Directory, "tags"), options.Size/tagsPerWord, previousSize/tagsPerWord)
	if err != nil {
		return nil, errors.Join(err, locations.close())
	}
	tags := unsafe.Slice((*tag)(unsafe.Pointer(&tagTable.entries[0])), len(locations.entries))
	return &logIndex{
		locations: locations, tagTable: tagTable, tags: tags,
		durableSequences: (*[2]sequenceNumber)(unsafe.Pointer(&locations.mapping[0])), isMemoryBacked: IsMemoryBacked(options.Directory),
	}, nil
}

func (x *logIndex) getBlockCount() blockNumber { return blockNumber(len(x.tags)) }

// getLocation returns invalidLocation for an entry that does not match its tag.
func (x *logIndex) getLocation(number blockNumber) location {
	if x.isEntryIntact(number) {
		return x.locations.entries[number]
	}
	return invalidLocation
}

func (x *logIndex) isEntryIntact(number blockNumber) bool {
	return x.locations.entries[number].computeTag() == x.tags[number]
}

// listPossibleLocations returns an intact entry, or those that one flipped bit would have damaged in this way.
// It returns none if a neighbor has other damage than that, as after a lost write of their page.
func (x *logIndex) listPossibleLocations(number blockNumber) []location {
	for neighbor := blockNumber(number.region()) * blocksPerRegion; neighbor.region() == number.region(); neighbor++ {
		if !x.isEntryIntact(number) && !x.isEntryIntact(neighbor) && len(x.listCorrections(neighbor)) == 0 {
			return nil
		}
	}
	return x.listCorrections(number)
}

func (x *logIndex) listCorrections(number blockNumber) (candidates []location) {
	stored, storedTag := x.locations.entries[number], x.tags[number]
	if bits.OnesCount16(uint16(stored.computeTag()^storedTag)) <= 1 {
		candidates = append(candidates, stored)
	}
	for bit := 0; bit < 64 && !x.isEntryIntact(number); bit++ {
		if corrected := stored ^ 1<<bit; corrected.computeTag() == storedTag {
			candidates = append(candidates, corrected)
		}
	}
	return candidates
}

// setLocation stores an equal entry too: after a failed sync its page is cached as clean, and replay must dirty it.
func (x *logIndex) setLocation(number blockNumber, stored location) {
	storeTag(&x.tags[number], x.tags[number]) // A page fault that fails must precede both stores.
	x.locations.entries[number], x.tags[number] = stored, stored.computeTag()
}

// storeTag is not inlined, so that it also stores an unchanged value.
//
//go:noinline
func storeTag(target *tag, value tag) { *target = value }

// getDurableSequence returns that of a record that was durable. One corrupt copy cannot raise it.
func (x *logIndex) getDurableSequence() sequenceNumber {
	first, second := x.durableSequences[0], x.durableSequences[1]
	return min(first, cmp.Or(second, first))
}

func (x *logIndex) setDurableSequence(sequence sequenceNumber) {
	x.durableSequences[0], x.durableSequences[1] = sequence, sequence
}

// allocatePages reserves disk space for the entries of the region of number.
func (x *logIndex) allocatePages(disk fileOperations, number blockNumber) error {
	if err := disk.allocate(x.tagTable.file, 0, computePageOffset(number/tagsPerWord), blockSize); err != nil {
		return err
	}
	return disk.allocate(x.locations.file, 0, computePageOffset(number), blockSize)
}

// collectRegions adds each region that has an entry in either file to regions.
func (x *logIndex) collectRegions(regions *roaring.Bitmap) error {
	var pages roaring.Bitmap
	if err := errors.Join(x.locations.collectStoredPages(regions), x.tagTable.collectStoredPages(&pages)); err != nil {
		return err
	}
	for page, words := range x.tagTable.scanPages(pages.ToArray()) {
		region := page * tagsPerWord
		for regionWords := range slices.Chunk(words, blocksPerRegion/tagsPerWord) {
			if slices.Max(regionWords) != 0 {
				regions.Add(region)
			}
			region++
		}
	}
	return nil
}

func (x *logIndex) close() error { return errors.Join(x.locations.close(), x.tagTable.close()) }
