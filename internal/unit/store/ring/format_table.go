package ring

import (
	"math"
	"math/bits"
)

const (
	tableEntrySize        = 12
	tableEntriesPerSector = BlocksPerRegion / sectorsPerPage
	// rootedPositionOffset follows the entries of a sector.
	rootedPositionOffset = sectorHeaderSize + tableEntriesPerSector*tableEntrySize
)

// version is the state of one block. The checksum is 0 for a hole.
type version struct {
	kind     ChangeKind
	checksum Checksum
	number   Sequence
}

var (
	// unwrittenVersion is that of a block that has never changed.
	unwrittenVersion = version{kind: ChangeDeallocate}
	// unknownVersion is that of a block whose table entry is lost.
	unknownVersion = version{kind: ChangeInvalidate, number: MaxSequence}
)

func (v version) toChange(block BlockNumber) Change {
	return Change{Kind: v.kind, BlockCount: 1, Checksum: v.checksum, Block: block, Number: v.number}
}

// tablePage has the versions of the blocks of one region.
type tablePage []byte

func (n regionNumber) getPageAddress() pageAddress { return pageAddress{pageOfTable, uint64(n)} }

func (p tablePage) sliceEntry(index int) []byte {
	return sliceSector(p, index/tableEntriesPerSector)[sectorHeaderSize+index%tableEntriesPerSector*tableEntrySize:][:tableEntrySize]
}

func (p tablePage) getVersion(index int) version {
	encoded := p.sliceEntry(index)
	word := byteOrder.Uint64(encoded)
	return version{ChangeKind(word), Checksum(byteOrder.Uint32(encoded[8:])), Sequence(word >> 8)}
}

// setVersions gives stored to count blocks from the one with index first.
func (p tablePage) setVersions(first, count int, stored version) {
	for index := first; index < first+count; index++ {
		encoded := p.sliceEntry(index)
		byteOrder.PutUint64(encoded, uint64(stored.number)<<8|uint64(stored.kind))
		byteOrder.PutUint32(encoded[8:], uint32(stored.checksum))
	}
}

// getRootedPosition returns the position that the checkpoint's root had for the page when the sweep wrote it. A rebuilt sector has none.
func (p tablePage) getRootedPosition() (rooted position) {
	for index := range sectorsPerPage {
		rooted = max(rooted, position(byteOrder.Uint64(sliceSector(p, index)[rootedPositionOffset:])))
	}
	return rooted
}

func (p tablePage) setRootedPosition(rooted position) {
	for index := range sectorsPerPage {
		byteOrder.PutUint64(sliceSector(p, index)[rootedPositionOffset:], uint64(rooted))
	}
}

// restoreHoles makes the blocks [first, end) holes if they are in record. A page differs from its record
// after an interrupted sweep, and the log may have been discarded since.
func (p tablePage) restoreHoles(first, end int, record *regionRecord) {
	for sectorIndex := first / tableEntriesPerSector; sectorIndex*tableEntriesPerSector < end; sectorIndex++ {
		start := sectorIndex * tableEntriesPerSector
		differing := p.findAllocated(sectorIndex) &^ uint32(record.allocated[start/64]>>(start%64))
		for ; differing != 0; differing &= differing - 1 {
			if index := start + bits.TrailingZeros32(differing); first <= index && index < end {
				p.setVersions(index, 1, version{ChangeDeallocate, 0, record.getNumberBound(index)})
			}
		}
	}
}

// sliceEntries returns the entries of one sector. Loops over them need no bounds checks.
func (p tablePage) sliceEntries(sectorIndex int) *[tableEntriesPerSector * tableEntrySize]byte {
	return (*[tableEntriesPerSector * tableEntrySize]byte)(sliceSector(p, sectorIndex)[sectorHeaderSize:])
}

// findAllocated returns a bit for each entry of a sector that is not a hole.
func (p tablePage) findAllocated(sectorIndex int) (allocated uint32) {
	entries := p.sliceEntries(sectorIndex)
	for offset := len(entries) - tableEntrySize; offset >= 0; offset -= tableEntrySize {
		allocated = allocated<<1 | (uint32(entries[offset]^byte(ChangeDeallocate))+math.MaxUint8)>>8 // No branch to mispredict.
	}
	return allocated
}

// computeRecord returns the directory's record of a page that reflects every change before reflected.
// previous bounds the change numbers of the lost entries. The mirror has every change up to mirrored.
func (p tablePage) computeRecord(reflected position, previous *regionRecord, mirrored Sequence) regionRecord {
	record, floor := regionRecord{position: reflected}, max(previous.recent.floor, mirrored)
	var checksums regionChecksums
	var maxNumber Sequence
	for sectorIndex := range sectorsPerPage {
		entries, allocated, start := p.sliceEntries(sectorIndex), p.findAllocated(sectorIndex), sectorIndex*tableEntriesPerSector
		record.allocated[start/64] |= uint64(allocated) << (start % 64)
		for index := range tableEntriesPerSector {
			encoded := (*[tableEntrySize]byte)(entries[index*tableEntrySize:])
			word := byteOrder.Uint64(encoded[:])
			number := Sequence(word >> 8)
			if number == MaxSequence {
				number = previous.getNumberBound(start + index)
			}
			record.recent.blocks[start/64] |= uint64(floor-number) >> 63 << ((start + index) % 64) // It is set if number exceeds floor.
			if maxNumber = max(maxNumber, number); ChangeKind(word) == ChangeInvalidate {
				record.hasInvalidBlock = true
			}
			checksums[start+index] = Checksum(byteOrder.Uint32(encoded[8:]) & -(allocated >> index & 1))
		}
	}
	record.maxNumber = maxNumber
	record.checksumSummary, record.recent.floor = checksums.computeSummary(), min(floor, record.maxNumber)
	if record.recent.blocks != (blockSet{}) {
		record.recent.summary = checksums.selectBlocks(&record.recent.blocks).computeSummary()
	}
	return record
}
