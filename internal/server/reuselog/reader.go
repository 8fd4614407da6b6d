package reuselog

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
)

// BlockReader returns the contents of at most MaxReadSize bytes of a unit.
type BlockReader func(base.DeviceRange) ([]byte, error)

// Segment is a run of consecutive records, from the GetReuseLogStart of unit.
type Segment struct {
	Unit metadata.Unit
	// End is the sequence number of the next segment, or math.MaxUint64.
	End uint64
	// MayFollowGap permits the disk to lack the records that unit has counted.
	MayFollowGap bool
}

// ReadRecords returns the records of s, up to the newest.
func (s Segment) ReadRecords(readBlocks BlockReader) (records []Record, err error) {
	unit := s.Unit
	start, capacity := unit.GetReuseLogStart(), GetRecordCapacity(unit.Size)
	var blocks []byte
	// The record before the start proves that the ring has not passed it since.
	for sequence := max(start, 1) - 1; sequence < s.End; sequence, blocks = sequence+1, blocks[RecordSize:] {
		if len(blocks) == 0 {
			size := min((capacity-sequence%capacity)*RecordSize, MaxReadSize)
			blocks, err = readBlocks(base.NewRange(base.DeviceOffset(GetRecordOffset(unit, sequence)), size))
			if scsi.GetSense(err).Key == scsi.MediumError { // The unreadable block may follow the end of the log.
				blocks, err = readSlotOrStampCopy(unit, sequence, readBlocks)
			}
			if err != nil {
				return nil, fmt.Errorf("read the reuse log: %w", err)
			}
		}
		if sequence >= unit.ZeroingCount && isStampOf(unit, sequence, blocks) { // Its copy need not be readable.
			return records, checkLogEnd(unit, sequence, (&slotReader{readBlocks: readBlocks}).readSlot)
		}
		record, isValid := DecodeUnitRecord(unit, blocks[:RecordSize])
		if !isValid {
			record, isValid, err = replaceTornRecord(unit, sequence, readBlocks)
			if err != nil {
				return nil, err
			}
		}
		isMissing := !isValid || record.Sequence < sequence
		switch {
		case isValid && record.Sequence == sequence:
			if sequence >= start {
				records = append(records, record.selectUnknownBatches(unit))
			}
		case sequence < unit.ZeroingCount && isMissing && s.MayFollowGap:
		case sequence >= unit.ZeroingCount && (slices.Max(blocks[:RecordSize]) == 0 || isMissing && sequence+1 == s.End):
			return records, nil
		case sequence >= unit.ZeroingCount && isMissing: // A batch was interrupted.
			return records, checkLogEnd(unit, sequence, readBlocks)
		default:
			return nil, fmt.Errorf("%w, which holds %d records and lacks number %d", ErrLogWrapped, capacity, sequence)
		}
	}
	return records, nil
}

// checkLogEnd fails if a later record follows the one at sequence, which is then damaged or overwritten.
func checkLogEnd(unit metadata.Unit, sequence uint64, readBlocks BlockReader) error {
	record, isValid, err := ReadRecord(unit, sequence+1, readBlocks)
	if isValid && record.Sequence > sequence {
		return fmt.Errorf("%w, whose record %d is damaged", ErrLogWrapped, sequence)
	}
	return err
}

// ReadRecord returns the record in the slot of sequence.
func ReadRecord(unit metadata.Unit, sequence uint64, readBlocks BlockReader) (record Record, isValid bool, err error) {
	block, err := readBlocks(GetSlotRange(unit, sequence))
	if err != nil {
		return record, false, fmt.Errorf("read the reuse log: %w", err)
	}
	record, isValid = DecodeUnitRecord(unit, block)
	return record, isValid, nil
}

// slotReader reads single slots of a reuse log, and returns zeros for one that the target cannot read.
type slotReader struct {
	readBlocks     BlockReader
	hasMediumError bool
}

func (r *slotReader) readSlot(slot base.DeviceRange) ([]byte, error) {
	block, err := r.readBlocks(slot)
	if scsi.GetSense(err).Key == scsi.MediumError {
		r.hasMediumError = true
		return make([]byte, RecordSize), nil
	}
	return block, err
}

// IgnoreMediumErrors returns a reader of single slots that gives zeros for one that the target cannot read.
func IgnoreMediumErrors(readBlocks BlockReader) BlockReader {
	return (&slotReader{readBlocks: readBlocks}).readSlot
}
