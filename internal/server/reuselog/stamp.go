package reuselog

import (
	"encoding/binary"
	"math"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// A stamp replaces the flush counter that a third-party unit lacks (safety rule 13). It is one
// sector, which a power loss does not tear, at the start of the reuse log's next slot: stampMagic,
// the unit's Incarnation, and a metadata.UnitStamp. Readers of the log take it for an interrupted record.
// From cluster version 4 on, the following slot holds a copy, in case the target cannot read the first.
//
// From version 8, that copy of a log that the archive has closed is inside a record with closingSequence. Release 0.3.0 would take
// a closed log for one without later zeroings. With that record it takes it for one that has wrapped, and refuses the restore.

const (
	stampMagic      = "fencefs-stamp-1\n"
	closingSequence = math.MaxUint64
	// closingStampOffset follows the sectors of the record's fields and of the mark.
	closingStampOffset = 2 * base.SectorSize
)

type storedStamp struct {
	Magic       [len(stampMagic)]byte
	Incarnation uint64
	metadata.UnitStamp
}

// EncodeStamp returns a whole block, because a target cannot write part of an unreadable one.
func EncodeStamp(unit metadata.Unit, stamp metadata.UnitStamp) []byte {
	block := make([]byte, RecordSize)
	_, _ = binary.Encode(block, binary.BigEndian, storedStamp{[len(stampMagic)]byte([]byte(stampMagic)), unit.Incarnation, stamp}) // It fits.
	return block
}

// EncodeClosingRecord returns the copy of stampBlock, a result of EncodeStamp and AddMark, for a closed log.
func EncodeClosingRecord(unit metadata.Unit, history base.HistoryID, stampBlock []byte) []byte {
	block := Record{Sequence: closingSequence, Extension: Extension{Incarnation: unit.Incarnation, History: history}}.Encode()
	copy(block[base.SectorSize:closingStampOffset], stampBlock[base.SectorSize:])
	copy(block[closingStampOffset:], stampBlock[:base.SectorSize])
	return appendChecksum(block)
}

func isClosingRecord(block []byte) bool {
	sequence, isRecord := decodeSequence(block)
	return isRecord && sequence == closingSequence
}

func decodeStamp(unit metadata.Unit, block []byte) (stamp metadata.UnitStamp, isValid bool) {
	if isClosingRecord(block) {
		block = block[closingStampOffset:]
	}
	var stored storedStamp
	_, err := binary.Decode(block, binary.BigEndian, &stored)
	return stored.UnitStamp, err == nil && string(stored.Magic[:]) == stampMagic && stored.Incarnation == unit.Incarnation
}

func isStampOf(unit metadata.Unit, sequence uint64, block []byte) bool {
	stamp, isValid := decodeStamp(unit, block)
	return isValid && stamp.Sequence == sequence
}

// readSlotOrStampCopy returns the slot of sequence. If that is unreadable and held a stamp, it returns the stamp's copy.
func readSlotOrStampCopy(unit metadata.Unit, sequence uint64, readBlocks BlockReader) ([]byte, error) {
	block, err := readBlocks(GetSlotRange(unit, sequence))
	if err == nil {
		return block, nil
	}
	next, _ := readBlocks(GetSlotRange(unit, sequence+1)) // The write of a record at sequence zeroes it.
	if isStampOf(unit, sequence, next) {
		return next, nil
	}
	return nil, err
}
