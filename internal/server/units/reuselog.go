package units

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// The reuse log lets an old backup of the metadata be restored safely. A backup
// maps files to blocks that may have been freed and given to other files since.
// A block changes its owner only by being zeroed, so each zeroing batch also
// records its ranges, under the unit's ZeroingCount, in a ring of blocks after the
// unit's allocatable space. The records from a backup's ZeroingCount onwards name
// every block of that backup that may now hold another file's data.
//
// A record is one block: recordMagic, which ends with the format version, the
// sequence number, the range count, the ranges as pairs of offsets, and in the last
// four bytes a CRC-32 of the rest. Numbers are big-endian and 64 bits wide. A
// zeroed block follows the newest record.

const (
	recordMagic        = "fencefs-reuse-1\n"
	recordSize         = base.BlockSize
	recordHeaderSize   = len(recordMagic) + 16
	recordChecksumSize = 4
	maxRangesPerRecord = (recordSize - recordHeaderSize - recordChecksumSize) / 16
)

type reuseRecord struct {
	Sequence uint64
	Ranges   []base.DeviceRange
}

// getRecordCapacity returns how many records follow size bytes of allocatable space: about 0.4% of it, at most 4 GiB.
func getRecordCapacity(size uint64) uint64 { return min(max(size>>20, 16), 1<<20) }

// getAllocatableSize returns the part of a device that leaves space for the reuse log.
func getAllocatableSize(deviceSize uint64) uint64 {
	deviceSize -= deviceSize % base.BlockSize
	return deviceSize - min(deviceSize, getRecordCapacity(deviceSize)*recordSize)
}

func getRecordOffset(unit metadata.Unit, sequence uint64) base.FileOffset {
	return base.FileOffset(unit.Size + sequence%getRecordCapacity(unit.Size)*recordSize)
}

func (r reuseRecord) encode() []byte {
	block := append(make([]byte, 0, recordSize), recordMagic...)
	block = binary.BigEndian.AppendUint64(block, r.Sequence)
	block = binary.BigEndian.AppendUint64(block, uint64(len(r.Ranges)))
	for _, zeroed := range r.Ranges {
		block = binary.BigEndian.AppendUint64(block, uint64(zeroed.Start))
		block = binary.BigEndian.AppendUint64(block, uint64(zeroed.End))
	}
	block = block[:recordSize-recordChecksumSize]
	return binary.BigEndian.AppendUint32(block, crc32.ChecksumIEEE(block))
}

func decodeReuseRecord(block []byte) (record reuseRecord, isValid bool) {
	body, checksum := block[:recordSize-recordChecksumSize], block[recordSize-recordChecksumSize:]
	fields, hasMagic := bytes.CutPrefix(body, []byte(recordMagic))
	if !hasMagic || binary.BigEndian.Uint32(checksum) != crc32.ChecksumIEEE(body) {
		return record, false
	}
	getField := func(index uint64) uint64 { return binary.BigEndian.Uint64(fields[8*index:]) }
	record.Sequence = getField(0)
	for index := range min(getField(1), uint64(maxRangesPerRecord)) {
		record.Ranges = append(record.Ranges, base.DeviceRange{Start: base.DeviceOffset(getField(2 + 2*index)), End: base.DeviceOffset(getField(3 + 2*index))})
	}
	return record, true
}

// readReuseLog returns what has been zeroed since unit had its ZeroingCount.
func readReuseLog(unit metadata.Unit, readBlock func(base.FileOffset) ([]byte, error)) (metadata.RestoredUnit, error) {
	restored := metadata.RestoredUnit{Mirror: unit.Mirror}
	// The backup's own last record proves that the ring has not passed it since.
	for sequence := max(unit.ZeroingCount, 1) - 1; ; sequence++ {
		block, err := readBlock(getRecordOffset(unit, sequence))
		if err != nil {
			return restored, err
		}
		record, isValid := decodeReuseRecord(block)
		switch isPresent, isNew := isValid && record.Sequence == sequence, sequence >= unit.ZeroingCount; {
		case isPresent && isNew:
			restored.Reused = append(restored.Reused, record.Ranges...)
		case isNew && (!isValid || record.Sequence < sequence):
			restored.ZeroingCount = sequence
			return restored, nil
		case !isPresent:
			return restored, fmt.Errorf("the backup is older than the last %d zeroing batches, which the unit records; use a newer one", getRecordCapacity(unit.Size))
		}
	}
}
