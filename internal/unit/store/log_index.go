package store

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"
)

// logIndex maps each block to its location.
//
// A block's checksum cannot expose an entry that is zeroed, or that is an older
// version of itself because a write of its page was lost: it describes a hole,
// or intact old data. A second file therefore has a tag of each entry, and a third a copy.
//
// Invariant: any two of the tables determine a block's location, so damage to one loses
// neither its data nor its checksum, which is what proves a peer's copy to be the last version.
//
// Unlike a digest or the parity of a page, these values depend only on the last
// change of one block, so replay repairs them without trusting any table.
type logIndex struct {
	locations *blockTable[location]
	// tagTable has the layout of a store that is tagsPerWord times smaller. tags aliases its entries.
	tagTable *blockTable[uint64]
	tags     []tag
	// copies is nil while a full file system refuses to create it. Only copiedRegions have a page in it.
	copies        atomic.Pointer[blockTable[locationCopy]]
	copiedRegions roaring.Bitmap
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
	x := &logIndex{
		locations: locations, tagTable: tagTable, tags: tags,
		durableSequences: (*[2]sequenceNumber)(unsafe.Pointer(&locations.mapping[0])), isMemoryBacked: IsMemoryBacked(options.Directory),
	}
	if err := x.openCopies(options); err != nil && !errors.Is(err, ErrNoSpace) {
		return nil, errors.Join(err, x.close())
	}
	return x, nil
}

func (x *logIndex) getBlockCount() blockNumber { return blockNumber(len(x.tags)) }

func (x *logIndex) loadEntry(number blockNumber) indexEntry {
	entry := indexEntry{location: x.locations.entries[number], tag: x.tags[number]}
	if copied := x.findCopy(number); copied != nil {
		entry.copied = *copied
	}
	return entry
}

// findCopy returns nil if the region of number has no page of copies.
func (x *logIndex) findCopy(number blockNumber) *locationCopy {
	if !x.copiedRegions.Contains(number.region()) {
		return nil
	}
	return &x.copies.Load().entries[number]
}

// getLocation returns invalidLocation for an entry on which no two tables agree.
func (x *logIndex) getLocation(number blockNumber) location {
	stored, _ := x.loadEntry(number).resolveLocation()
	return stored
}

// repairLocation is getLocation that also rewrites a value which the other two tables outvote.
func (s *logStore) repairLocation(number blockNumber) location {
	x := s.index
	entry := x.loadEntry(number)
	stored, isResolved := entry.resolveLocation()
	if !isResolved && entry.copied != missingCopy && entry.admitsOnly(holeLocation, 0, len(s.segments.states)) && entry.location == holeLocation {
		stored, isResolved = holeLocation, true // The copy is beyond the log, which never shrinks, so it describes no version.
	}
	if !isResolved || entry == newIndexEntry(stored) || x.findCopy(number) == nil {
		return stored
	}
	err := x.locations.file.accessMapping(func() error { x.setLocation(number, stored); return nil })
	if entry != (indexEntry{}) { // No record restores the copy of a hole after a power loss.
		s.repairLog.Do(func() {
			s.options.Logger.Warn("rewriting a corrupt table entry from the other tables", "offset", number.offset(), "error", err)
		})
	}
	return stored
}

// setLocation stores an equal entry too: after a failed sync its page is cached as clean, and replay must dirty it.
func (x *logIndex) setLocation(number blockNumber, stored location) {
	entry, copied := newIndexEntry(stored), x.findCopy(number)
	// A page fault that fails must precede every change.
	storeValue(&x.tags[number], x.tags[number])
	if copied != nil {
		storeValue(&x.locations.entries[number], x.locations.entries[number])
		*copied = entry.copied
	}
	x.locations.entries[number], x.tags[number] = entry.location, entry.tag
}

// storeValue is not inlined, so that it also stores an unchanged value.
//
//go:noinline
func storeValue[Value tag | location](target *Value, value Value) { *target = value }

// getDurableSequence returns that of a record that was durable. One corrupt copy or sector cannot raise it.
func (x *logIndex) getDurableSequence() sequenceNumber {
	first, second := x.durableSequences[0], x.durableSequences[1]
	return min(first, cmp.Or(second, first), cmp.Or(x.getCopiedSequence(), first))
}

func (x *logIndex) setDurableSequence(sequence sequenceNumber) {
	x.durableSequences[0], x.durableSequences[1] = sequence, sequence
	if copies := x.copies.Load(); copies != nil {
		copies.header.counter.Store(uint64(sequence))
	}
}

// allocatePages reserves disk space for the entries of the region of number.
func (x *logIndex) allocatePages(disk fileOperations, number blockNumber) error {
	if err := disk.allocate(x.tagTable.file, 0, computePageOffset(number/tagsPerWord), blockSize); err != nil {
		return err
	}
	if copies := x.copies.Load(); copies != nil {
		if err := disk.allocate(copies.file, 0, computePageOffset(number), blockSize); err != nil {
			return err
		}
	}
	return disk.allocate(x.locations.file, 0, computePageOffset(number), blockSize)
}

// collectRegions adds each region that has a location or a tag to regions.
func (x *logIndex) collectRegions(regions *roaring.Bitmap) error {
	var pages roaring.Bitmap
	if err := errors.Join(x.locations.collectStoredPages(regions), x.tagTable.collectStoredPages(&pages)); err != nil {
		return err
	}
	for page, words := range x.tagTable.scanPages(pages.ToArray(), nil) {
		region := page * tagsPerWord
		for regionWords := range slices.Chunk(words, blocksPerRegion/tagsPerWord) {
			if slices.Max(regionWords) != 0 && blockNumber(region)*blocksPerRegion < x.getBlockCount() { // The last page can extend beyond the unit.
				regions.Add(region)
			}
			region++
		}
	}
	return nil
}

func (x *logIndex) listFiles() []file {
	files := []file{x.locations.file, x.tagTable.file}
	if copies := x.copies.Load(); copies != nil {
		files = append(files, copies.file)
	}
	return files
}

func (x *logIndex) syncTables(disk fileOperations) error {
	var group errgroup.Group
	for _, table := range x.listFiles() {
		group.Go(func() error { return disk.sync(table) })
	}
	return group.Wait()
}

func (x *logIndex) close() (err error) {
	if copies := x.copies.Load(); copies != nil {
		err = copies.close()
	}
	return errors.Join(err, x.locations.close(), x.tagTable.close())
}
