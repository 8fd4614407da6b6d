package ring

import (
	"hash/crc32"

	"github.com/fencefs/fencefs/internal/base"
)

// Sequence numbers a unit's records. A block's change number is the Sequence of the record that last changed it.
type Sequence uint64

const (
	// InitialSequence is the change number of the blocks of a migrated store, and the Sequence of its head.
	// A new store's head has Sequence 0.
	InitialSequence Sequence = 1
	// MaxSequence is the largest Sequence that the format holds.
	MaxSequence Sequence = 1<<56 - 1

	// MaxRecordChanges bounds the changes of one record.
	MaxRecordChanges = 256
	// BlocksPerRegion is the size of a region. A ChangeDeallocate lies within one.
	BlocksPerRegion = 256
)

// BlockNumber is the index of a block of base.BlockSize bytes in the logical unit.
type BlockNumber uint64

// BlockAt returns the block that contains offset.
func BlockAt(offset base.DeviceOffset) BlockNumber { return BlockNumber(offset / blockSize) }

// Offset returns the start of the block.
func (n BlockNumber) Offset() base.DeviceOffset { return base.DeviceOffset(n) * blockSize }

// Checksum is a result of ComputeBlockChecksum for guest data, and of ComputeChecksum for the store's own structures.
type Checksum uint32

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) Checksum { return Checksum(crc32.Checksum(data, castagnoliTable)) }

// ChangeKind says what a Change makes of its blocks. The values are stored.
type ChangeKind uint8

const (
	// ChangeWrite replaces one block.
	ChangeWrite ChangeKind = 1 + iota
	// ChangeDeallocate makes blocks of one region read as zeros.
	ChangeDeallocate
	// ChangeInvalidate makes one block give a *ChecksumError.
	ChangeInvalidate
)

// Change is a new version of whole blocks.
type Change struct {
	Kind ChangeKind
	// BlockCount is 1, except for ChangeDeallocate.
	BlockCount uint16
	// Checksum is that of Data. The store keeps it without verifying it.
	Checksum Checksum
	Block    BlockNumber
	// Number is the change number. In Append, 0 stands for the record's Sequence, or else InitialSequence; a copy or a repair sets it.
	Number Sequence
	// Data has base.BlockSize bytes for ChangeWrite.
	Data []byte
}

// Head identifies the last record of a store. It becomes durable together with that record's changes.
type Head struct {
	Sequence     Sequence
	FlushCounter base.FlushCounter
}

// Record is a batch of changes, and the store's Head after them. A field of Head that is lower than
// the store's leaves that one as it is, so a record with a zero Head carries only copies or repairs.
type Record struct {
	Head
	Changes []Change
}
