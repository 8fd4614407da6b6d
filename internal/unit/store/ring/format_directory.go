package ring

import (
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"
)

// These describe fullLayout.
const (
	regionRecordSize       = 112
	regionRecordsPerSector = 4
	// regionsPerGroup regions have their records in one page of the directory.
	regionsPerGroup = regionRecordsPerSector * sectorsPerPage
	groupsPerShard  = regionsPerShard / regionsPerGroup
)

var directoryFileNames = [2]string{"directory-0", "directory-1"}

// groupNumber is the index of a page of the directory.
type groupNumber uint32

// directoryLayout is the format of a directory's pages. A store keeps its first, so an upgrade rewrites nothing and needs no space.
type directoryLayout struct {
	kind                         pageKind
	recordSize, recordsPerSector int
}

var (
	fullLayout = directoryLayout{pageOfDirectory, regionRecordSize, regionRecordsPerSector}
	// shortLayout is that of release 0.4.0. Its records end before regionRecord.recent, so a start takes every block for recent.
	shortLayout = directoryLayout{pageOfShortDirectory, 60, 8}
)

// getGroupSize returns the number of regions that have their records in one page.
func (l directoryLayout) getGroupSize() int { return l.recordsPerSector * sectorsPerPage }

func (l directoryLayout) getGroup(n regionNumber) groupNumber {
	return groupNumber(n / regionNumber(l.getGroupSize()))
}

func (l directoryLayout) getFirstRegion(n groupNumber) regionNumber {
	return regionNumber(n) * regionNumber(l.getGroupSize())
}

// getIndexInShard returns the index of a group in shard.groups and shard.roots.
func (l directoryLayout) getIndexInShard(n groupNumber) int {
	return int(n) % (regionsPerShard / l.getGroupSize())
}

func (l directoryLayout) getPageAddress(n groupNumber) pageAddress {
	return pageAddress{l.kind, uint64(n)}
}

// blockSet has one bit for each block of a region.
type blockSet [BlocksPerRegion / 64]uint64

var allBlocks = blockSet{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}

func (s *blockSet) addBlock(index int)      { s[index/64] |= 1 << (index % 64) }
func (s *blockSet) removeBlock(index int)   { s[index/64] &^= 1 << (index % 64) }
func (s *blockSet) hasBlock(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

// listRuns yields the first index and the length of each run of blocks.
func (s *blockSet) listRuns() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for end := 0; end < BlocksPerRegion && *s != (blockSet{}); end++ {
			first := end
			for end < BlocksPerRegion && s.hasBlock(end) {
				end++
			}
			if end > first && !yield(first, end-first) {
				return
			}
		}
	}
}

// regionChecksums has the checksum of each block of a region, or 0 for a hole.
type regionChecksums [BlocksPerRegion]Checksum

// computeDigest is XXH64. A rebuild tries many candidates against it, and must accept a wrong one far less often than a block's checksum does.
func (c *regionChecksums) computeDigest() uint64 {
	var encoded [4 * BlocksPerRegion]byte
	for index, checksum := range c {
		byteOrder.PutUint32(encoded[4*index:], uint32(checksum))
	}
	return xxhash.Sum64(encoded[:])
}

func (c *regionChecksums) computeParity() (parity Checksum) {
	for _, checksum := range c {
		parity ^= checksum
	}
	return parity
}

// checksumSummary is what a record keeps of a regionChecksums.
type checksumSummary struct {
	digest uint64
	parity Checksum
}

func (c *regionChecksums) computeSummary() checksumSummary {
	return checksumSummary{c.computeDigest(), c.computeParity()}
}

// correctOne replaces one wrong checksum among suspects. The parity of summary gives the error, and its digest the block.
func (c *regionChecksums) correctOne(summary checksumSummary, suspects *blockSet) (isCorrected bool) {
	difference := c.computeParity() ^ summary.parity
	for index := range BlocksPerRegion {
		if c[index] ^= difference; suspects.hasBlock(index) && c.computeDigest() == summary.digest {
			return true
		}
		c[index] ^= difference
	}
	return false
}

// regionRecord is the parent of a page of the table. It has what is needed to rebuild that page from the data, and to verify the result.
type regionRecord struct {
	// position is that of the page's last write, or 0 if the region has no page.
	position position
	// maxNumber is at least each change number in the page, including those that are lost.
	maxNumber Sequence
	// checksumSummary is that of the page.
	checksumSummary
	hasInvalidBlock bool
	// allocated has the blocks that are not holes.
	allocated blockSet
	recent    recentBlocks
}

// newLostRecord stands in for a record in a page whose last write had position latest. It accepts no older page of the table, and knows of no hole.
func newLostRecord(latest position, maxNumber Sequence) regionRecord {
	return regionRecord{position: latest, maxNumber: maxNumber, hasInvalidBlock: true, allocated: allBlocks, recent: recentBlocks{blocks: allBlocks}}
}

// groupRecords are the content of a page of the directory.
type groupRecords []regionRecord

func (l directoryLayout) sliceRecord(page []byte, index int) []byte {
	return sliceSector(page, index/l.recordsPerSector)[sectorHeaderSize+index%l.recordsPerSector*l.recordSize:][:l.recordSize]
}

func (l directoryLayout) encodeRecords(page []byte, records groupRecords) {
	clear(page)
	for index, record := range records {
		var encoded [regionRecordSize]byte
		byteOrder.PutUint64(encoded[:], uint64(record.position))
		byteOrder.PutUint64(encoded[8:], uint64(record.maxNumber)<<8)
		byteOrder.PutUint64(encoded[16:], record.digest)
		byteOrder.PutUint32(encoded[56:], uint32(record.parity))
		byteOrder.PutUint64(encoded[60:], uint64(record.recent.floor))
		byteOrder.PutUint64(encoded[68:], record.recent.summary.digest)
		byteOrder.PutUint32(encoded[108:], uint32(record.recent.summary.parity))
		if record.hasInvalidBlock {
			encoded[8] = 1
		}
		for wordIndex, word := range record.allocated {
			byteOrder.PutUint64(encoded[24+8*wordIndex:], word)
			byteOrder.PutUint64(encoded[76+8*wordIndex:], record.recent.blocks[wordIndex])
		}
		copy(l.sliceRecord(page, index), encoded[:])
	}
}

func (l directoryLayout) decodeRecords(page []byte) groupRecords {
	records := make(groupRecords, l.getGroupSize())
	for index := range records {
		var encoded [regionRecordSize]byte
		copy(encoded[:], l.sliceRecord(page, index))
		record := &records[index]
		*record = regionRecord{
			position: position(byteOrder.Uint64(encoded[:])), maxNumber: Sequence(byteOrder.Uint64(encoded[8:]) >> 8),
			checksumSummary: decodeChecksumSummary(encoded[16:], encoded[56:]), hasInvalidBlock: encoded[8] != 0,
			recent: recentBlocks{floor: Sequence(byteOrder.Uint64(encoded[60:])), summary: decodeChecksumSummary(encoded[68:], encoded[108:])},
		}
		for wordIndex := range record.allocated {
			record.allocated[wordIndex] = byteOrder.Uint64(encoded[24+8*wordIndex:])
			record.recent.blocks[wordIndex] = byteOrder.Uint64(encoded[76+8*wordIndex:])
		}
		if l == shortLayout && record.position > 0 {
			record.recent = recentBlocks{blocks: allBlocks, summary: record.checksumSummary}
		}
	}
	return records
}

func decodeChecksumSummary(digest, parity []byte) checksumSummary {
	return checksumSummary{byteOrder.Uint64(digest), Checksum(byteOrder.Uint32(parity))}
}

// groupRoot is the parent of a page of the directory, in the checkpoint.
type groupRoot struct {
	// position is that of the page's last write, or 0 if the group has no page.
	position position
	// digest covers the positions of the records, each of which identifies the content of a page of the table.
	digest Checksum
}

func (g groupRecords) computeRoot(reflected position) groupRoot {
	encoded := make([]byte, 0, 8*len(g))
	for index := range g {
		encoded = byteOrder.AppendUint64(encoded, uint64(g[index].position))
	}
	return groupRoot{reflected, ComputeChecksum(encoded)}
}
