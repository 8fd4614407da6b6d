package retention

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// Since version 2, everything but the records' data has a check, so a flipped bit
// cannot drop, reorder or misplace a write. The words that change with each record carry
// 16 parity bits of their own, which keeps their stores atomic and nearly free.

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
	return crc32.Checksum(append(fields, h.label[:h.labelSize]...), crc32.MakeTable(crc32.Castagnoli))
}
