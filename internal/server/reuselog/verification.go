package reuselog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// ErrWrongDisk means that the URL of a third-party unit leads to a logical unit that is foreign, or older than the metadata.
var ErrWrongDisk = errors.New("the target has the wrong disk")

// ErrUnprovenDisk means that only unreadable blocks could show whether a logical unit is current.
var ErrUnprovenDisk = errors.New("the target cannot read the newest blocks of the reuse log, which would show that its disk is current")

// ErrAddedAgain means that a logical unit holds the data of a later 'unit add', of any cluster.
var ErrAddedAgain = errors.New("its logical unit was erased by another 'unit add'")

var ErrNoReuseLog = errors.New("it holds no reuse log, so it may have another user")

// IdentitySlotCount slots of a reuse log hold at least one record or stamp: one can be torn, and one can follow the newest record.
const IdentitySlotCount = 3

// CheckIncarnation fails unless the reuse log of the logical unit is that of unit. A unit
// that the backup lacks takes the identity that the log has, and its history is returned.
func CheckIncarnation(unit *metadata.Unit, deviceSize uint64, readBlocks BlockReader) ([]base.History, error) {
	reader := slotReader{readBlocks: readBlocks}
	// Each addition starts its log at the first slot, whose offset depends on the device's size at that time.
	for _, size := range []uint64{max(GetAllocatableSize(deviceSize), unit.Size), unit.Size} {
		for index := range uint64(IdentitySlotCount) {
			block, err := reader.readSlot(base.NewRange(base.DeviceOffset(size+index*RecordSize), RecordSize))
			if err != nil {
				return nil, err
			}
			_, isOwnStamp := decodeStamp(*unit, block)
			switch record, isValid := DecodeRecord(block); {
			case isOwnStamp && unit.ID != 0:
				return nil, nil
			case !isValid:
			case unit.ID == 0 && record.Extension.Incarnation != 0:
				unit.Size, unit.Incarnation = size, record.Extension.Incarnation
				return []base.History{{ID: record.Extension.History}}, nil
			case unit.ID == 0 || record.Extension.Incarnation != unit.Incarnation:
				return nil, ErrAddedAgain
			default:
				return nil, nil
			}
		}
	}
	if reader.hasMediumError {
		return nil, ErrUnprovenDisk
	}
	return nil, ErrNoReuseLog
}

// CheckLog fails unless the reuse log has all that unit has counted, and history has written its records between the last restore and end.
func CheckLog(unit metadata.Unit, history base.HistoryID, end uint64, readBlocks BlockReader) error {
	if err := checkLogWasRestored(unit, history, end, readBlocks); err != nil {
		return err
	}
	return CheckLogIsCurrent(unit, readBlocks)
}

// checkLogWasRestored rejects a copy of the disk on which another history has reused blocks that the last restore has mapped.
func checkLogWasRestored(unit metadata.Unit, history base.HistoryID, end uint64, readBlocks BlockReader) error {
	restored, reader := unit.RestoredLog, slotReader{readBlocks: readBlocks}
	for sequence := unit.ZeroingCount - 1; restored.RecordCount > 0 && sequence <= unit.ZeroingCount; sequence++ {
		record, isValid, err := ReadRecord(unit, sequence, reader.readSlot)
		if err != nil {
			return err
		}
		isRewritten := record.Sequence == restored.RecordCount-1 && restored.LastChecksum != 0 && record.ComputeChecksum() != restored.LastChecksum
		isForeign := record.Sequence >= restored.RecordCount && record.Sequence < end && record.Extension.History != history
		if isValid && (isRewritten || isForeign) {
			return fmt.Errorf("%w: it is not the copy that the restore used, and has another record %d in the reuse log", ErrWrongDisk, record.Sequence)
		}
	}
	return nil
}

// CheckLogIsCurrent requires the newest record, zeroing batch and stamp that the metadata has counted. Each was flushed before that.
func CheckLogIsCurrent(unit metadata.Unit, readBlocks BlockReader) error {
	reader := slotReader{readBlocks: readBlocks}
	next, err := reader.readSlot(GetSlotRange(unit, unit.ZeroingCount))
	if reader.hasMediumError {
		next, err = reader.readSlot(GetSlotRange(unit, unit.ZeroingCount+1))
	}
	if err != nil {
		return err
	}
	stamp, isStamp := decodeStamp(unit, next)
	hasStamp := isStamp && stamp.Sequence >= unit.ZeroingCount && stamp.Counter >= unit.Stamp.Counter
	lacksStamp := unit.Stamp.Sequence == unit.ZeroingCount && !hasStamp && !startsRecordFrom(next, unit.ZeroingCount)
	if lacksStamp && (isStamp || !reader.hasMediumError) {
		return fmt.Errorf("%w: it is older than the metadata, and lacks stamp %d", ErrWrongDisk, unit.Stamp.Counter)
	}
	sequence := unit.ZeroingCount - 1
	reader.hasMediumError = false
	record, isValid, err := ReadRecord(unit, sequence, reader.readSlot)
	isUnreadable := reader.hasMediumError
	if err == nil && !isValid {
		record, isValid, err = replaceTornRecord(unit, sequence, reader.readSlot)
	}
	lacksRecord := !isValid && !hasStamp
	lacksBatch := record.Sequence == sequence && unit.OpenRecordCount == 1 && record.IsOpen() && slices.Max(record.BatchNumbers)+1 < unit.OpenBatchCount
	switch {
	case err != nil:
		return err
	case lacksRecord && !isUnreadable || isValid && (record.Sequence < sequence || lacksBatch):
		return fmt.Errorf("%w: it is older than the metadata, and lacks record %d of the reuse log", ErrWrongDisk, sequence)
	case lacksRecord || lacksStamp:
		return ErrUnprovenDisk
	default:
		return nil
	}
}

// startsRecordFrom reports whether the first sector of block is that of a record, whole or torn, of at least minSequence.
func startsRecordFrom(block []byte, minSequence uint64) bool {
	sequence, isRecord := decodeSequence(block)
	return isRecord && sequence >= minSequence && sequence != closingSequence
}

// decodeSequence needs only the first sector of block.
func decodeSequence(block []byte) (sequence uint64, isRecord bool) {
	if !bytes.HasPrefix(block, []byte(recordMagic)) && !bytes.HasPrefix(block, []byte(extendedRecordMagic)) {
		return 0, false
	}
	return binary.BigEndian.Uint64(block[len(recordMagic):]), true
}

// DecodeIncarnation returns the incarnation of the record or stamp in block.
func DecodeIncarnation(block []byte) (incarnation uint64, isValid bool) {
	if string(block[:len(stampMagic)]) == stampMagic {
		return binary.BigEndian.Uint64(block[len(stampMagic):]), true
	}
	record, isValid := DecodeRecord(block)
	return record.Extension.Incarnation, isValid
}
