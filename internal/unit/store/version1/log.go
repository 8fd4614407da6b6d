package version1

import (
	"errors"
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sys/unix"
)

const (
	tagSize = 2
	// The log's first segment has only the checkpoint.
	slotsPerSegment = 1024
)

// logStore has its blocks in the slots of a log. The table has a location for each block, and the auxiliary file a tag.
type logStore struct{ files }

// location is a slot (high half) and the block's checksum XOR its index.
type location uint64

const (
	holeLocation    location = 0
	invalidLocation location = 1
)

func (l location) slot() uint64 { return uint64(l >> 32) }

func (l location) hasSlot() bool { return l.slot() >= slotsPerSegment }

func (l location) isChecksumOf(content []byte, block uint64) bool {
	return computeChecksum(content)^uint32(block) == uint32(l)
}

func (l location) computeTag() uint16 {
	if l == holeLocation {
		return 0
	}
	return max(1, uint16(uint64(l)*0x9e3779b97f4a7c15>>48))
}

// readLocations gives invalidLocation for an entry that does not match its tag.
func (s logStore) readLocations(first uint64, count int) ([]location, error) {
	entries, err := s.readEntries(s.table, entrySize, first, count)
	tags, tagError := s.readEntries(s.auxiliary, tagSize, first, count)
	locations := make([]location, count)
	for index := range locations {
		locations[index] = location(byteOrder.Uint64(entries[index*entrySize:]))
		if locations[index].computeTag() != byteOrder.Uint16(tags[index*tagSize:]) {
			locations[index] = invalidLocation
		}
	}
	return locations, errors.Join(err, tagError)
}

func (s logStore) SkipHoles(first uint64) uint64 {
	return min(seekData(s.table, blockSize, entrySize, first), seekData(s.auxiliary, blockSize, tagSize, first))
}

// listSlotRuns yields the start and end of each run of adjacent slots of locations.
func listSlotRuns(locations []location) iter.Seq2[uint64, uint64] {
	sorted := slices.DeleteFunc(slices.Sorted(slices.Values(locations)), func(stored location) bool { return !stored.hasSlot() })
	return func(yield func(uint64, uint64) bool) {
		for start, end := 0, 1; start < len(sorted); end++ {
			if end < len(sorted) && sorted[end].slot() == sorted[end-1].slot()+1 {
				continue
			}
			if !yield(sorted[start].slot(), sorted[end-1].slot()+1) {
				return
			}
			start = end
		}
	}
}

func (s logStore) ReadBlocks(buffer []byte, first uint64, states []BlockState) error {
	locations, err := s.readLocations(first, len(states))
	if err != nil {
		return err
	}
	for start, end := range listSlotRuns(locations) { // The disk reads them in parallel.
		_ = unix.Fadvise(int(s.data.Fd()), int64(start)*blockSize, int64(end-start)*blockSize, unix.FADV_WILLNEED)
	}
	for index, stored := range locations {
		switch {
		case stored == holeLocation:
			states[index] = Hole
		case !stored.hasSlot():
			states[index] = Corrupt
		default:
			content := buffer[index*blockSize:][:blockSize]
			_, err = s.data.ReadAt(content, int64(stored.slot())*blockSize)
			states[index] = Allocated
			if err != nil || !stored.isChecksumOf(content, first+uint64(index)) {
				states[index] = Corrupt
			}
		}
	}
	return nil
}

func (s logStore) ReleaseBlocks(first uint64, count int) error {
	locations, err := s.readLocations(first, count)
	if err != nil {
		return err
	}
	for start, end := range listSlotRuns(locations) {
		err = s.punchBlocks(start, end)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s logStore) ReleaseGarbage() error {
	var liveSlots roaring.Bitmap
	for first := s.SkipHoles(0); first < s.blockCount; first = s.SkipHoles(first + blocksPerRegion) {
		locations, err := s.readLocations(first, blocksPerRegion)
		if err != nil {
			return err
		}
		for start, end := range listSlotRuns(locations) {
			liveSlots.AddRange(start, end)
		}
	}
	info, err := s.data.Stat()
	if err != nil {
		return err
	}
	garbageStart, slotCount := uint64(slotsPerSegment), uint64(info.Size()/blockSize)
	for iterator := liveSlots.Iterator(); garbageStart < slotCount && err == nil; {
		garbageEnd := slotCount
		if iterator.HasNext() {
			garbageEnd = uint64(iterator.Next())
		}
		if garbageEnd > garbageStart {
			err = s.punchBlocks(garbageStart, garbageEnd)
		}
		garbageStart = garbageEnd + 1
	}
	return err
}
