package archive

import (
	"encoding/binary"
	"hash/crc64"

	"github.com/fencefs/fencefs/internal/base"
)

// A label's block ends with an unencrypted copy of its zeroing stamp, so that a restore can date a disk from before a change of the cluster's secret.
// It has Zeroing.StartedIndex, Zeroing.CompletedIndex and a CRC-64 of the block before that, in 8 big-endian bytes each. Release 0.4.0 has zeros there.
const (
	publicStampOffset    = base.BlockSize - 24
	publicChecksumOffset = base.BlockSize - 8
)

var publicStampTable = crc64.MakeTable(crc64.ECMA)

// putPublicStamp completes block, whose frame ends at or before publicStampOffset.
func putPublicStamp(block []byte, stamp base.ZeroingStamp) {
	binary.BigEndian.PutUint64(block[publicStampOffset:], stamp.StartedIndex)
	binary.BigEndian.PutUint64(block[publicStampOffset+8:], stamp.CompletedIndex)
	binary.BigEndian.PutUint64(block[publicChecksumOffset:], crc64.Checksum(block[:publicChecksumOffset], publicStampTable))
}

// findPublicStamp returns the newest stamp of the label's blocks. It is zero if one lacks its copy, since that may be the newest version.
func findPublicStamp(blocks [][]byte) (newest base.ZeroingStamp) {
	for _, block := range blocks {
		if binary.BigEndian.Uint64(block[publicChecksumOffset:]) != crc64.Checksum(block[:publicChecksumOffset], publicStampTable) {
			return base.ZeroingStamp{}
		}
		newest.StartedIndex = max(newest.StartedIndex, binary.BigEndian.Uint64(block[publicStampOffset:]))
		newest.CompletedIndex = max(newest.CompletedIndex, binary.BigEndian.Uint64(block[publicStampOffset+8:]))
	}
	return newest
}
