package reuselog

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// A third-party unit stores its mark in the second sector of the block that follows the newest record.
const markMagic = "fencefs-mark-1\n\x00"

type storedMark struct {
	Magic       [len(markMagic)]byte
	Incarnation uint64
	History     base.HistoryID
	base.Mark
	Checksum uint32 // The CRC-32 of the encoding in which it is 0.
}

func newStoredMark(unit metadata.Unit, history base.HistoryID, mark base.Mark) storedMark {
	stored := storedMark{Magic: [len(markMagic)]byte([]byte(markMagic)), Incarnation: unit.Incarnation, History: history, Mark: mark}
	encoded, _ := binary.Append(nil, binary.BigEndian, stored) // Its size is fixed.
	stored.Checksum = crc32.ChecksumIEEE(encoded)
	return stored
}

func (s storedMark) encodeInto(block []byte) []byte {
	_, _ = binary.Encode(block[base.SectorSize:], binary.BigEndian, s) // It fits.
	return block
}

// ReadStoredMark returns the mark that history has left on unit, or the zero Mark. The log may have records that unit does not count.
func ReadStoredMark(unit metadata.Unit, history base.HistoryID, readBlocks BlockReader) (base.Mark, error) {
	reader := slotReader{readBlocks: readBlocks}
	// The slot after the newest record may be torn or unreadable. The next one then has the mark.
	for sequence, end := unit.ZeroingCount, unit.ZeroingCount; sequence <= end+1; sequence++ {
		block, err := reader.readSlot(GetSlotRange(unit, sequence))
		if err != nil {
			return base.Mark{}, err
		}
		var stored storedMark
		_, _ = binary.Decode(block[base.SectorSize:], binary.BigEndian, &stored)
		if record, isValid := DecodeUnitRecord(unit, block); isValid && startsRecordFrom(block, sequence) {
			sequence, end = record.Sequence, record.Sequence+1
		} else if stored == newStoredMark(unit, history, stored.Mark) {
			return stored.Mark, nil
		}
	}
	return base.Mark{}, nil
}

// AddMark stores mark, unless it is zero, in the block that follows the newest record of unit.
func AddMark(block []byte, unit metadata.Unit, history base.HistoryID, mark base.Mark) {
	if mark.Index != 0 {
		newStoredMark(unit, history, mark).encodeInto(block)
	}
}
