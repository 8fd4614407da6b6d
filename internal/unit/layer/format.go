package layer

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/fencefs/fencefs/internal/base"
)

// This file has the stored format, which docs/layers.md describes. Every block is 512 little-endian words.

const (
	blockSize       = base.BlockSize
	wordsPerBlock   = blockSize / 8
	blocksPerRegion = base.LayerRegionSize / blockSize

	formatVersion = 1
	// The first word of each block, except for map pages: 7 letters and the version.
	superblockMagic = formatVersion<<56 | 0x5055_5352_594c_46 // "FLYRSUP"
	journalMagic    = formatVersion<<56 | 0x4e52_4a52_594c_46 // "FLYRJRN"
	tableMagic      = formatVersion<<56 | 0x4241_5452_594c_46 // "FLYRTAB"
	directoryMagic  = formatVersion<<56 | 0x5249_4452_594c_46 // "FLYRDIR"
	bitmapMagic     = formatVersion<<56 | 0x5449_4252_594c_46 // "FLYRBIT"

	maxJournalBlockCount = 4096
	journalHeaderWords   = 4
	recordsPerBlock      = (wordsPerBlock - journalHeaderWords) / 2

	wordsPerRow        = 8
	rowsPerBlock       = wordsPerBlock / wordsPerRow
	maxTableBlockCount = (uint64(base.MaxLayerHandle) + 1) / rowsPerBlock

	bitsPerBitmapBlock = (wordsPerBlock - 1) * 64

	directoryNextWord    = 1 // The pool block that continues the directory, or 0.
	directoryHeaderWords = 2
	slotsPerBlock        = wordsPerBlock - directoryHeaderWords
	slotHandleShift      = 40 // A slot is a handle above the number of its map page. Used slots come first.
)

// The words of a table row. Word 0 is unused, since the first row has the block's magic there.
const (
	rowParentAndState = iota + 1
	rowFile
	rowGeneration
	rowPageCount
	rowBlockCount
)

// blockNumber is an offset in the device, in blocks.
type blockNumber uint64

func (n blockNumber) getOffset() base.DeviceOffset { return base.DeviceOffset(n) * blockSize }

// blockRun is count blocks from first.
type blockRun struct {
	first blockNumber
	count uint64
}

func (r blockRun) getEnd() blockNumber { return r.first + blockNumber(r.count) }

func (r blockRun) contains(n blockNumber) bool { return r.first <= n && n < r.getEnd() }

func (r blockRun) getRange() base.DeviceRange {
	return base.NewRange(r.first.getOffset(), r.count*blockSize)
}

// appendRun extends the last of runs if next follows it, up to the size of a region.
func appendRun(runs []blockRun, next blockRun) []blockRun {
	if last := len(runs) - 1; last >= 0 && runs[last].getEnd() == next.first && runs[last].count+next.count <= blocksPerRegion {
		runs[last].count += next.count
		return runs
	}
	return append(runs, next)
}

// geometry has the areas above the unit's own addresses.
type geometry struct {
	superblock                              blockNumber
	journal, table, directory, bitmap, pool blockRun
}

func computeGeometry(unitSize uint64) (g geometry) {
	end := blockNumber(GetStoreSize(unitSize) / blockSize)
	g.superblock = blockNumber((unitSize + blockSize - 1) / blockSize)
	g.journal = blockRun{g.superblock + 1, maxJournalBlockCount}
	g.table = blockRun{g.journal.getEnd(), maxTableBlockCount}
	g.directory = blockRun{g.table.getEnd(), (unitSize + base.LayerRegionSize - 1) / base.LayerRegionSize}
	g.bitmap = blockRun{g.directory.getEnd(), uint64(end-g.superblock)/bitsPerBitmapBlock + 1}
	g.pool = blockRun{g.bitmap.getEnd(), uint64(end - g.bitmap.getEnd())}
	return g
}

type words [wordsPerBlock]uint64

func (w *words) encode(data []byte) {
	for index, word := range w {
		binary.LittleEndian.PutUint64(data[8*index:], word)
	}
}

func (w *words) decode(data []byte) {
	for index := range w {
		w[index] = binary.LittleEndian.Uint64(data[8*index:])
	}
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// encodeWithChecksum is encode with the CRC-32C of the later words in word 1.
func (w *words) encodeWithChecksum(data []byte) {
	w.encode(data)
	binary.LittleEndian.PutUint32(data[8:], crc32.Checksum(data[16:blockSize], checksumTable))
}

// decodeWithChecksum reports whether data has magic and its checksum.
func (w *words) decodeWithChecksum(data []byte, magic uint64) bool {
	w.decode(data)
	return w[0] == magic && uint32(w[1]) == crc32.Checksum(data[16:blockSize], checksumTable)
}

// superblock is all zeros in a unit that never had a layer.
type superblock struct {
	unitSize          uint64
	journalBlockCount uint64
	tail              position // Of the first record to replay.
	// The blocks of the table and of the bitmap that have been written.
	tableBlockCount, bitmapBlockCount uint64
	// isReleasing is set while free blocks of the pool may still occupy space in the store.
	isReleasing bool
}

func (s *superblock) encode() []byte {
	content := words{superblockMagic, 0, s.unitSize, s.journalBlockCount, uint64(s.tail), s.tableBlockCount, s.bitmapBlockCount}
	if s.isReleasing {
		content[7] = 1
	}
	data := make([]byte, blockSize)
	content.encodeWithChecksum(data)
	return data
}

func decodeSuperblock(data []byte, unitSize uint64) (superblock, error) {
	var content words
	if !content.decodeWithChecksum(data, superblockMagic) {
		return superblock{}, fmt.Errorf("%w: the superblock has magic %#x or a wrong checksum, expected %#x (format %d)", ErrCorrupt, content[0], uint64(superblockMagic), formatVersion)
	}
	s, g := superblock{content[2], content[3], position(content[4]), content[5], content[6], content[7] != 0}, computeGeometry(unitSize)
	if s.unitSize != unitSize || s.journalBlockCount == 0 || s.journalBlockCount > g.journal.count || s.tableBlockCount > g.table.count || s.bitmapBlockCount > g.bitmap.count {
		return s, fmt.Errorf("%w: superblock %+v does not fit a unit of %d bytes", ErrCorrupt, s, unitSize)
	}
	return s, nil
}

// position counts the records since the format.
type position uint64

// getSequence returns the sequence number of the journal block that holds p.
func (p position) getSequence() uint64 { return uint64(p) / recordsPerBlock }

type recordKind uint64

const (
	recordFill     recordKind = iota // Sets count words of a block, from index on, to value.
	recordAllocate                   // Marks count pool blocks as used. They were written before the record.
	recordFree                       // Marks count pool blocks as free.
	recordRequire                    // Changes nothing. The block was written before the record.
)

// record is one idempotent change in the journal.
type record struct{ header, value uint64 }

// recordIsLast marks the last record of a transaction.
const recordIsLast = 1 << 3

func newRecord(kind recordKind, block blockNumber, index int, count, value uint64) record {
	return record{uint64(kind) | uint64(index)<<4 | count<<13 | uint64(block)<<23, value}
}

func (r record) getKind() recordKind { return recordKind(r.header & 7) }
func (r record) isLast() bool        { return r.header&recordIsLast != 0 }
func (r record) getIndex() uint64    { return r.header >> 4 & 511 }

// getRun returns the record's block and count.
func (r record) getRun() blockRun {
	return blockRun{blockNumber(r.header >> 23), r.header >> 13 & 1023}
}

func (r record) fillWords(content *words) {
	for index := range r.getRun().count {
		content[r.getIndex()+index] = r.value
	}
}

// journalBlock is the decoded form of one block of the journal.
type journalBlock struct {
	sequence uint64
	durable  position // A flush had covered the records below it when the block was written.
	records  []record
}

func (b journalBlock) encode(data []byte) {
	content := words{journalMagic, 0, b.sequence<<8 | uint64(len(b.records)), uint64(b.durable)}
	for index, r := range b.records {
		content[journalHeaderWords+2*index], content[journalHeaderWords+2*index+1] = r.header, r.value
	}
	content.encodeWithChecksum(data)
}

func decodeJournalBlock(data []byte) (b journalBlock, isIntact bool) {
	var content words
	if !content.decodeWithChecksum(data, journalMagic) || content[2]&0xff > recordsPerBlock {
		return b, false
	}
	b = journalBlock{content[2] >> 8, position(content[3]), make([]record, content[2]&0xff)}
	for index := range b.records {
		b.records[index] = record{content[journalHeaderWords+2*index], content[journalHeaderWords+2*index+1]}
	}
	return b, true
}

// entry says where a layer has one block. 0 is invalid, so that a page of zeros is never taken for home.
//
// An entry without entryIsOwned equals that in the page of the nearest ancestor, apart from that bit.
type entry uint64

const (
	entryHome entry = iota + 1
	entryZero
	entryPool // The number of the block is above the flag.

	entryKindMask entry = 3
	entryIsOwned  entry = 4
	// entryStride is the difference between the entries of adjacent pool blocks.
	entryStride entry = 8
)

func newPoolEntry(n blockNumber) entry { return entry(n)*entryStride | entryIsOwned | entryPool }

func (e entry) getKind() entry        { return e & entryKindMask }
func (e entry) getBlock() blockNumber { return blockNumber(e / entryStride) }
func (e entry) getTarget() entry      { return e &^ entryIsOwned }
func (e entry) isOwned() bool         { return e&entryIsOwned != 0 }
func (e entry) ownsPoolBlock() bool   { return e.isOwned() && e.getKind() == entryPool }

// getSuccessor returns the entry that continues a run after e.
func (e entry) getSuccessor() entry {
	if e.getKind() == entryPool {
		return e + entryStride
	}
	return e
}
