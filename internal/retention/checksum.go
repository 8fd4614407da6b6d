package retention

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
)

// Since version 2, everything but the records' data has a check, so a flipped bit
// cannot drop, reorder or misplace a write. The words that change with each record carry
// 16 parity bits of their own, which keeps their stores atomic and nearly free.
// Version 3 adds a CRC-32C of each record's data and writer.

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

const (
	sequenceBitCount = 48
	paddingBitCount  = 16
)

// computeParity returns the XOR of the 16-bit parts of value, or 0 in a log of version 1.
func (l *Log) computeParity(value uint64) uint16 {
	if !l.hasChecks {
		return 0
	}
	value ^= value >> 32
	return uint16(value ^ value>>16)
}

func (l *Log) encodeSequence(sequence Sequence) uint64 {
	return uint64(sequence) | uint64(l.computeParity(uint64(sequence)))<<sequenceBitCount
}

func (l *Log) decodeSequence(word uint64) (sequence Sequence, isValid bool) {
	sequence = Sequence(word & (1<<sequenceBitCount - 1))
	return sequence, l.encodeSequence(sequence) == word
}

// newDescriptor includes sequence in the parity, so that an entry from an earlier pass over the ring is invalid.
func (l *Log) newDescriptor(sequence Sequence, record Record, position uint32) descriptor {
	parity := l.computeParity(uint64(sequence) ^ uint64(record.Range.Start) ^ bits.RotateLeft64(uint64(record.Range.End), 7) ^
		uint64(position)<<32 ^ uint64(record.PaddingSize))
	return descriptor{record.Range, position, record.PaddingSize | uint32(parity)<<paddingBitCount}
}

func (d *descriptor) getPaddingSize() uint32 { return d.paddingAndParity & (1<<paddingBitCount - 1) }

// computeChecksum covers the constant fields.
func (h *header) computeChecksum() uint32 {
	fields := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, h.version), h.labelSize)
	if h.hasExtensions() {
		fields = append(fields, h.boot[:]...)
	}
	return crc32.Checksum(append(fields, h.label[:h.labelSize]...), castagnoliTable)
}

func (h *header) hasExtensions() bool { return h.version >= 3 }

// computeRecordChecksum reads the log's copy of the data, because a guest can change its own at any time.
func (l *Log) computeRecordChecksum(sequence Sequence) uint32 {
	record := l.Get(sequence)
	return crc32.Update(uint32(record.Writer), castagnoliTable, record.Data)
}

func (l *Log) verifyRecords() error {
	for sequence := l.start; sequence < l.end && l.header.hasExtensions(); sequence++ {
		if l.extensions.checksums[sequence%descriptorCount] != l.computeRecordChecksum(sequence) {
			return fmt.Errorf("%w: record %d, of range %v, does not match its checksum", errDamaged, sequence, l.Get(sequence).Range)
		}
	}
	return nil
}
