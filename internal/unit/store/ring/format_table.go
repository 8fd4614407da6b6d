package ring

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
	for index := first; index < end; index++ {
		if !record.allocated.hasBlock(index) && ChangeKind(p.sliceEntry(index)[0]) != ChangeDeallocate {
			p.setVersions(index, 1, version{ChangeDeallocate, 0, record.maxNumber})
		}
	}
}

// computeRecord returns the directory's record of a page that reflects every change before reflected.
// No lost entry had a change number above lostBound.
func (p tablePage) computeRecord(reflected position, lostBound Sequence) regionRecord {
	record := regionRecord{position: reflected}
	var checksums regionChecksums
	for index := range BlocksPerRegion {
		stored := p.getVersion(index)
		if stored.kind != ChangeDeallocate {
			record.allocated.addBlock(index)
			checksums[index] = stored.checksum
		}
		if stored.number == MaxSequence {
			stored.number = lostBound
		}
		record.maxNumber = max(record.maxNumber, stored.number)
		record.hasInvalidBlock = record.hasInvalidBlock || stored.kind == ChangeInvalidate
	}
	record.digest, record.parity = checksums.computeDigest(), checksums.computeParity()
	return record
}
