// Package crctrailer makes test data whose versions all have one CRC-32C, as the metadata blocks of ext4 do.
// Such data exposes any decision that takes an equal CRC for equal content.
package crctrailer

import (
	"encoding/binary"
	"hash/crc32"
)

// Size is the length of the trailer, in bytes.
const Size = crc32.Size

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// SetTrailer replaces the last Size bytes of record by the CRC-32C of the others, and returns record.
// The CRC-32C of any sequence of such records then depends only on their lengths.
func SetTrailer(record []byte) []byte {
	body := record[:len(record)-Size]
	binary.LittleEndian.PutUint32(record[len(body):], crc32.Checksum(body, castagnoliTable))
	return record
}
