package ring

import (
	"math"

	"github.com/fencefs/fencefs/internal/base"
)

// A page of the table or of the directory is stored twice. Each of its sectors has a header: a checksum (rule 7a),
// the page's address, and the position of the log before which the sector reflects every change. The parent of the
// page records that position too, so a sector whose last write was lost is not current (rule 7d).
const (
	sectorsPerPage   = blockSize / base.SectorSize
	sectorHeaderSize = 24
)

// pageKind tells the pages of the table from those of the directory. It is never 0, so no zeroed sector is valid (rule 7b).
type pageKind uint16

const (
	pageOfTable pageKind = 1 + iota
	pageOfShortDirectory
	pageOfDirectory
)

// pageAddress identifies a page in the store, so that a misdirected one is not valid.
type pageAddress struct {
	kind   pageKind
	number uint64
}

// sectorSet has one bit for each sector of a page.
type sectorSet uint8

const allSectors sectorSet = math.MaxUint8

func (s sectorSet) hasSector(index int) bool { return s&(1<<index) != 0 }

func sliceSector(page []byte, index int) []byte {
	return page[index*base.SectorSize:][:base.SectorSize]
}

// sealSectors gives the selected sectors of page their headers.
func (a pageAddress) sealSectors(page []byte, selected sectorSet, reflected position) {
	for index := range sectorsPerPage {
		if sector := sliceSector(page, index); selected.hasSector(index) {
			byteOrder.PutUint16(sector[4:], uint16(a.kind))
			byteOrder.PutUint16(sector[6:], uint16(index))
			byteOrder.PutUint64(sector[8:], a.number)
			byteOrder.PutUint64(sector[16:], uint64(reflected))
			putLeadingChecksum(sector)
		}
	}
}

// getSectorPosition returns the position in the header of a sector, or 0 unless that sector is intact and belongs there.
func (a pageAddress) getSectorPosition(page []byte, index int) position {
	sector := sliceSector(page, index)
	hasAddress := pageKind(byteOrder.Uint16(sector[4:])) == a.kind && int(byteOrder.Uint16(sector[6:])) == index && byteOrder.Uint64(sector[8:]) == a.number
	if !hasAddress && hasRule(ruleCheckSectorAddress) || !hasLeadingChecksum(sector) && hasRule(ruleChecksumPerSector) {
		return 0
	}
	return position(byteOrder.Uint64(sector[16:]))
}

// isSectorCurrent reports whether a sector is intact, and has the last write that its parent records. A later position is
// that of an interrupted sweep, whose changes are still in the log.
func (a pageAddress) isSectorCurrent(page []byte, index int, expected position) bool {
	actual := a.getSectorPosition(page, index)
	return actual > 0 && (actual >= expected || !hasRule(ruleCheckSectorPosition))
}

// areSectorsCurrent is isSectorCurrent for the sectors [first, end).
func (a pageAddress) areSectorsCurrent(page []byte, first, end int, expected position) bool {
	for index := first; index < end; index++ {
		if !a.isSectorCurrent(page, index, expected) {
			return false
		}
	}
	return true
}

// mergeCopies fills page with the newer copy of each sector. It clears and returns the sectors that have no current copy.
func (a pageAddress) mergeCopies(page []byte, copies [2][]byte, expected position) (lost sectorSet) {
	for index := range sectorsPerPage {
		newer := copies[0]
		if a.getSectorPosition(copies[1], index) > a.getSectorPosition(newer, index) {
			newer = copies[1]
		}
		if a.isSectorCurrent(newer, index, expected) {
			copy(sliceSector(page, index), sliceSector(newer, index))
		} else {
			clear(sliceSector(page, index))
			lost |= 1 << index
		}
	}
	return lost
}
