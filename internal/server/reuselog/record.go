// Package reuselog is the format of the ring of blocks that follows the allocatable space of each unit. It has no I/O of its own.
package reuselog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// The reuse log lets an old backup of the metadata be restored safely. A backup
// maps files to blocks that may have been freed and given to other files since.
// A block changes its owner only by being zeroed, so each zeroing batch first
// records its ranges, under the unit's ZeroingCount, in a ring of blocks after the
// unit's allocatable space. A relocation records its moves on their source and
// target units before it commits them, and then the commit, so that a restore can follow it.
//
// A record is one block: recordMagic, which ends with the format version, the
// sequence number, the range count, the ranges as pairs of offsets, the move count,
// the moves, and in the last four bytes a CRC-32 of the rest. Numbers are big-endian,
// and counts are 64 bits wide. Release 0.2.0 wrote zeros after the ranges and ignores
// the moves. The block after the newest record is zeroed, apart from a stamp and a mark.
//
// From cluster version 3 on, a record that needs them starts with extendedRecordMagic, and
// has three more fields after the moves: a Extension, the batch numbers and a host's name.

const (
	recordMagic         = "fencefs-reuse-1\n"
	extendedRecordMagic = "fencefs-reuse-2\n"
	RecordSize          = base.BlockSize
	storedExtensionSize = 26
	recordHeaderSize    = len(recordMagic) + 5*8 + storedExtensionSize
	recordChecksumSize  = 4
	recordPayloadSize   = RecordSize - recordHeaderSize - recordChecksumSize
	storedRangeSize     = 16
	storedMoveSize      = 76
	// A record has either ranges or moves.
	MaxRangesPerRecord = recordPayloadSize / storedRangeSize
	MaxMovesPerRecord  = recordPayloadSize / storedMoveSize
	// MaxRangesPerOpenRecord leaves space for the batch numbers.
	MaxRangesPerOpenRecord = recordPayloadSize / (storedRangeSize + 4)
	// MaxReadSize bounds one read of a restore.
	MaxReadSize = 256 << 10
)

// ErrLogWrapped means that a reuse log has lost records that a backup needs.
var ErrLogWrapped = errors.New("the backup is older than the reuse log")

type Record struct {
	Sequence  uint64
	Ranges    []base.DeviceRange
	Moves     []Move
	Extension Extension
	// BatchNumbers, in an open record, has the latest batch that zeroed each of Ranges.
	BatchNumbers    []uint32
	RemovedHostName []byte
}

// Extension is the part of an extended record that has a fixed size.
type Extension struct {
	// Incarnation is that of the unit. History is the writer's, if Incarnation is not 0 or the unit has a RestoredLog.
	Incarnation uint64
	History     base.HistoryID
	// SecretGeneration is that of the removed host.
	SecretGeneration uint64
	// IsSpare marks a copy of the open record that follows it.
	IsSpare bool
	// IsUnitRemoval marks the record that precedes a RemoveUnit. Its range is the whole unit.
	IsUnitRemoval bool
}

// Move is the stored form of a metadata.RecordedMove, or with Length 0 of the commit of its relocation.
type Move struct {
	File           base.FileID
	Relocation     metadata.RelocationID
	Start          base.FileOffset
	Length         uint64
	Source, Target Location
	Checksum       uint32
}

// IsForeignCommit reports whether m is a commit on a unit other than its target. Only such a commit has a Target.Tag.
func (m Move) IsForeignCommit() bool { return m.Length == 0 && m.Target.Tag != 0 }

type Location struct {
	Tag     UnitTag
	Storage base.DeviceOffset
}

// UnitTag identifies a unit in every history, which its id does not.
type UnitTag uint64

func GetUnitTag(unit metadata.Unit) UnitTag {
	hash := fnv.New64a()
	hash.Write(unit.Designator)
	return UnitTag(hash.Sum64() ^ unit.Incarnation)
}

// ResolveUnits converts r. A unit that is missing from ids becomes unit 0.
func (r Record) ResolveUnits(ids map[UnitTag]base.UnitID) metadata.ReuseRecord {
	record := metadata.ReuseRecord{Ranges: r.Ranges}
	for _, stored := range r.Moves {
		if stored.Length == 0 {
			record.Commits = append(record.Commits, stored.Relocation)
			continue
		}
		newExtent := func(location Location) base.Extent {
			return base.Extent{Range: base.NewRange(stored.Start, stored.Length), Storage: location.Storage, Unit: ids[location.Tag]}
		}
		record.Moves = append(record.Moves, metadata.RecordedMove{
			Move: metadata.Move{Source: newExtent(stored.Source), Target: newExtent(stored.Target)},
			File: stored.File, RelocationID: stored.Relocation, Checksum: stored.Checksum,
		})
	}
	return record
}

// GetRecordCapacity returns how many records follow size bytes of allocatable space: about 0.4% of it, at most 4 GiB.
func GetRecordCapacity(size uint64) uint64 { return min(max(size>>20, 16), 1<<20) }

// GetAllocatableSize returns the part of a device that leaves space for the reuse log.
func GetAllocatableSize(deviceSize uint64) uint64 {
	deviceSize -= deviceSize % base.BlockSize
	return deviceSize - min(deviceSize, GetRecordCapacity(deviceSize)*RecordSize)
}

func GetRecordOffset(unit metadata.Unit, sequence uint64) base.FileOffset {
	return base.FileOffset(unit.Size + sequence%GetRecordCapacity(unit.Size)*RecordSize)
}

func GetSlotRange(unit metadata.Unit, sequence uint64) base.DeviceRange {
	return base.NewRange(base.DeviceOffset(GetRecordOffset(unit, sequence)), RecordSize)
}

func (r Record) Encode() []byte {
	magic, fields := recordMagic, []any{r.Sequence, uint64(len(r.Ranges)), r.Ranges, uint64(len(r.Moves)), r.Moves}
	if r.Extension != (Extension{}) || r.IsOpen() {
		magic = extendedRecordMagic
		fields = append(fields, r.Extension, uint64(len(r.BatchNumbers)), r.BatchNumbers, uint64(len(r.RemovedHostName)), r.RemovedHostName)
	}
	block := append(make([]byte, 0, RecordSize), magic...)
	for _, field := range fields {
		block, _ = binary.Append(block, binary.BigEndian, field) // Each has a fixed size.
	}
	return appendChecksum(block)
}

// appendChecksum completes a record in place. block has the capacity RecordSize.
func appendChecksum(block []byte) []byte {
	block = block[:RecordSize-recordChecksumSize]
	return binary.BigEndian.AppendUint32(block, crc32.ChecksumIEEE(block))
}

func (r Record) ComputeChecksum() uint32 {
	return binary.BigEndian.Uint32(r.Encode()[RecordSize-recordChecksumSize:])
}

func DecodeRecord(block []byte) (record Record, isValid bool) {
	body, checksum := block[:RecordSize-recordChecksumSize], block[RecordSize-recordChecksumSize:]
	magic, fields := string(body[:len(recordMagic)]), body[len(recordMagic):]
	if magic != recordMagic && magic != extendedRecordMagic || binary.BigEndian.Uint32(checksum) != crc32.ChecksumIEEE(body) {
		return record, false
	}
	input := bytes.NewReader(fields)
	err := errors.Join(binary.Read(input, binary.BigEndian, &record.Sequence), decodeList(input, &record.Ranges), decodeList(input, &record.Moves))
	if magic == extendedRecordMagic {
		err = errors.Join(err, binary.Read(input, binary.BigEndian, &record.Extension), decodeList(input, &record.BatchNumbers), decodeList(input, &record.RemovedHostName))
	}
	return record, err == nil && (!record.IsOpen() || len(record.BatchNumbers) == len(record.Ranges))
}

// DecodeUnitRecord also rejects a record that another addition of the logical unit has left.
func DecodeUnitRecord(unit metadata.Unit, block []byte) (record Record, isValid bool) {
	record, isValid = DecodeRecord(block)
	return record, isValid && record.Extension.Incarnation == unit.Incarnation
}

func decodeList[Element any](input *bytes.Reader, list *[]Element) error {
	var count uint64
	err := binary.Read(input, binary.BigEndian, &count)
	switch {
	case err != nil || count == 0:
		return err
	case count > uint64(input.Len()):
		return fmt.Errorf("a record has %d elements in %d bytes", count, input.Len())
	}
	*list = make([]Element, count)
	return binary.Read(input, binary.BigEndian, *list)
}

var copyChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateCopyChecksum extends the checksum of a move, which starts at 0, by data.
func UpdateCopyChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, copyChecksumTable, data)
}
