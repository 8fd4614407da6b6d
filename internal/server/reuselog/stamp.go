package reuselog

import (
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/metadata"
)

// A stamp replaces the flush counter that a third-party unit lacks (safety rule 13). It is one
// sector, which a power loss does not tear, at the start of the reuse log's next slot: stampMagic,
// the unit's Incarnation, and a metadata.UnitStamp. Readers of the log take it for an interrupted record.
// From cluster version 4 on, the following slot holds a copy, in case the target cannot read the first.

const stampMagic = "fencefs-stamp-1\n"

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

func decodeStamp(unit metadata.Unit, block []byte) (stamp metadata.UnitStamp, isValid bool) {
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
