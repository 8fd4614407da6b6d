package ring

import "bytes"

const tableEntrySize = blockSize / BlocksPerRegion

// version is the state of one block. The checksum is 0 for a hole.
type version struct {
	kind     ChangeKind
	checksum Checksum
	number   Sequence
}

var (
	// unwrittenVersion is that of a block that has never changed.
	unwrittenVersion = version{kind: ChangeDeallocate}
	// unknownVersion is that of a block whose table entry is destroyed.
	unknownVersion = version{kind: ChangeInvalidate, number: MaxSequence}
)

func (v version) toChange(block BlockNumber) Change {
	return Change{Kind: v.kind, BlockCount: 1, Checksum: v.checksum, Block: block, Number: v.number}
}

// computeEntryChecksum depends on block, so that a misdirected page is not valid.
// As the seed of the CRC, a wrong block would look like a flipped bit, and be corrected.
func computeEntryChecksum(encoded []byte, block BlockNumber) uint32 {
	return uint32(ComputeChecksum(encoded[:12])) ^ uint32(uint64(block)*goldenRatio>>32)
}

// encodeTableEntry gives each entry its own checksum (rule 7a). Its kind is never 0, so neither is a hole's entry (rule 7b).
func encodeTableEntry(encoded []byte, block BlockNumber, stored version) {
	byteOrder.PutUint64(encoded, uint64(stored.number)<<8|uint64(stored.kind))
	byteOrder.PutUint32(encoded[8:], uint32(stored.checksum))
	byteOrder.PutUint32(encoded[12:], computeEntryChecksum(encoded, block))
}

func decodeTableEntry(encoded []byte, block BlockNumber) version {
	encoded = encoded[:tableEntrySize]
	isZeroed := bytes.Equal(encoded, zeroBlock[:tableEntrySize])
	switch {
	case isZeroed && !hasRule(ruleEncodeHoles):
		return unwrittenVersion
	case isZeroed || hasRule(ruleChecksumPerEntry) && !correctTableEntry(encoded, block):
		return unknownVersion
	}
	word := byteOrder.Uint64(encoded)
	return version{ChangeKind(word), Checksum(byteOrder.Uint32(encoded[8:])), Sequence(word >> 8)}
}

// correctTableEntry reports whether encoded is valid after it has undone at most one flipped bit.
// Valid entries of a block differ in at least 8 bits, so that cannot turn a few flips into another entry.
func correctTableEntry(encoded []byte, block BlockNumber) bool {
	isValid := func() bool { return byteOrder.Uint32(encoded[12:]) == computeEntryChecksum(encoded, block) }
	if isValid() {
		return true
	}
	for bit := range 8 * tableEntrySize {
		encoded[bit/8] ^= 1 << (bit % 8)
		if isValid() {
			return true
		}
		encoded[bit/8] ^= 1 << (bit % 8)
	}
	return false
}
