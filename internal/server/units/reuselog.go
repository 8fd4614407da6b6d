package units

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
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
// has three more fields after the moves: a recordExtension, the batch numbers and a host's name.

const (
	recordMagic         = "fencefs-reuse-1\n"
	extendedRecordMagic = "fencefs-reuse-2\n"
	recordSize          = base.BlockSize
	storedExtensionSize = 26
	recordHeaderSize    = len(recordMagic) + 5*8 + storedExtensionSize
	recordChecksumSize  = 4
	recordPayloadSize   = recordSize - recordHeaderSize - recordChecksumSize
	storedRangeSize     = 16
	storedMoveSize      = 76
	// A record has either ranges or moves.
	maxRangesPerRecord = recordPayloadSize / storedRangeSize
	maxMovesPerRecord  = recordPayloadSize / storedMoveSize
	// maxRangesPerOpenRecord leaves space for the batch numbers.
	maxRangesPerOpenRecord = recordPayloadSize / (storedRangeSize + 4)
	// maxReadSize bounds one read of a restore.
	maxReadSize = 256 << 10
)

// errLogWrapped means that a reuse log has lost records that a backup needs.
var errLogWrapped = errors.New("the backup is older than the reuse log")

type reuseRecord struct {
	Sequence  uint64
	Ranges    []base.DeviceRange
	Moves     []storedMove
	Extension recordExtension
	// BatchNumbers, in an open record, has the latest batch that zeroed each of Ranges.
	BatchNumbers    []uint32
	RemovedHostName []byte
}

// recordExtension is the part of an extended record that has a fixed size.
type recordExtension struct {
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

// storedMove is the stored form of a metadata.RecordedMove, or with Length 0 of the commit of its relocation.
type storedMove struct {
	File           base.FileID
	Relocation     metadata.RelocationID
	Start          base.FileOffset
	Length         uint64
	Source, Target storedLocation
	Checksum       uint32
}

// isForeignCommit reports whether m is a commit on a unit other than its target. Only such a commit has a Target.Tag.
func (m storedMove) isForeignCommit() bool { return m.Length == 0 && m.Target.Tag != 0 }

type storedLocation struct {
	Tag     unitTag
	Storage base.DeviceOffset
}

// unitTag identifies a unit in every history, which its id does not.
type unitTag uint64

func getUnitTag(unit metadata.Unit) unitTag {
	hash := fnv.New64a()
	hash.Write(unit.Designator)
	return unitTag(hash.Sum64() ^ unit.Incarnation)
}

// resolveUnits converts r. A unit that is missing from ids becomes unit 0.
func (r reuseRecord) resolveUnits(ids map[unitTag]base.UnitID) metadata.ReuseRecord {
	record := metadata.ReuseRecord{Ranges: r.Ranges}
	for _, stored := range r.Moves {
		if stored.Length == 0 {
			record.Commits = append(record.Commits, stored.Relocation)
			continue
		}
		newExtent := func(location storedLocation) base.Extent {
			return base.Extent{Range: base.NewRange(stored.Start, stored.Length), Storage: location.Storage, Unit: ids[location.Tag]}
		}
		record.Moves = append(record.Moves, metadata.RecordedMove{
			Move: metadata.Move{Source: newExtent(stored.Source), Target: newExtent(stored.Target)},
			File: stored.File, RelocationID: stored.Relocation, Checksum: stored.Checksum,
		})
	}
	return record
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

func getSlotRange(unit metadata.Unit, sequence uint64) base.DeviceRange {
	return base.NewRange(base.DeviceOffset(getRecordOffset(unit, sequence)), recordSize)
}

func (r reuseRecord) encode() []byte {
	magic, fields := recordMagic, []any{r.Sequence, uint64(len(r.Ranges)), r.Ranges, uint64(len(r.Moves)), r.Moves}
	if r.Extension != (recordExtension{}) || r.isOpen() {
		magic = extendedRecordMagic
		fields = append(fields, r.Extension, uint64(len(r.BatchNumbers)), r.BatchNumbers, uint64(len(r.RemovedHostName)), r.RemovedHostName)
	}
	block := append(make([]byte, 0, recordSize), magic...)
	for _, field := range fields {
		block, _ = binary.Append(block, binary.BigEndian, field) // Each has a fixed size.
	}
	block = block[:recordSize-recordChecksumSize]
	return binary.BigEndian.AppendUint32(block, crc32.ChecksumIEEE(block))
}

func (r reuseRecord) computeChecksum() uint32 {
	return binary.BigEndian.Uint32(r.encode()[recordSize-recordChecksumSize:])
}

func decodeReuseRecord(block []byte) (record reuseRecord, isValid bool) {
	body, checksum := block[:recordSize-recordChecksumSize], block[recordSize-recordChecksumSize:]
	magic, fields := string(body[:len(recordMagic)]), body[len(recordMagic):]
	if magic != recordMagic && magic != extendedRecordMagic || binary.BigEndian.Uint32(checksum) != crc32.ChecksumIEEE(body) {
		return record, false
	}
	input := bytes.NewReader(fields)
	err := errors.Join(binary.Read(input, binary.BigEndian, &record.Sequence), decodeList(input, &record.Ranges), decodeList(input, &record.Moves))
	if magic == extendedRecordMagic {
		err = errors.Join(err, binary.Read(input, binary.BigEndian, &record.Extension), decodeList(input, &record.BatchNumbers), decodeList(input, &record.RemovedHostName))
	}
	return record, err == nil && (!record.isOpen() || len(record.BatchNumbers) == len(record.Ranges))
}

// decodeUnitRecord also rejects a record that another addition of the logical unit has left.
func decodeUnitRecord(unit metadata.Unit, block []byte) (record reuseRecord, isValid bool) {
	record, isValid = decodeReuseRecord(block)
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

// blockReader returns the contents of at most maxReadSize bytes of a unit.
type blockReader func(base.DeviceRange) ([]byte, error)

// logSegment is a run of consecutive records, from the GetReuseLogStart of unit.
type logSegment struct {
	unit metadata.Unit
	// end is the sequence number of the next segment, or math.MaxUint64.
	end uint64
	// mayFollowGap permits the disk to lack the records that unit has counted.
	mayFollowGap bool
}

// readRecords returns the records of s, up to the newest.
func (s logSegment) readRecords(readBlocks blockReader) (records []reuseRecord, err error) {
	unit := s.unit
	start, capacity := unit.GetReuseLogStart(), getRecordCapacity(unit.Size)
	var blocks []byte
	// The record before the start proves that the ring has not passed it since.
	for sequence := max(start, 1) - 1; sequence < s.end; sequence, blocks = sequence+1, blocks[recordSize:] {
		if len(blocks) == 0 {
			size := min((capacity-sequence%capacity)*recordSize, maxReadSize)
			blocks, err = readBlocks(base.NewRange(base.DeviceOffset(getRecordOffset(unit, sequence)), size))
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
		record, isValid := decodeUnitRecord(unit, blocks[:recordSize])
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
		case sequence < unit.ZeroingCount && isMissing && s.mayFollowGap:
		case sequence >= unit.ZeroingCount && (slices.Max(blocks[:recordSize]) == 0 || isMissing && sequence+1 == s.end):
			return records, nil
		case sequence >= unit.ZeroingCount && isMissing: // A batch was interrupted.
			return records, checkLogEnd(unit, sequence, readBlocks)
		default:
			return nil, fmt.Errorf("%w, which holds %d records and lacks number %d", errLogWrapped, capacity, sequence)
		}
	}
	return records, nil
}

// checkLogEnd fails if a later record follows the one at sequence, which is then damaged or overwritten.
func checkLogEnd(unit metadata.Unit, sequence uint64, readBlocks blockReader) error {
	record, isValid, err := readRecord(unit, sequence+1, readBlocks)
	if isValid && record.Sequence > sequence {
		return fmt.Errorf("%w, whose record %d is damaged", errLogWrapped, sequence)
	}
	return err
}

// readRecord returns the record in the slot of sequence.
func readRecord(unit metadata.Unit, sequence uint64, readBlocks blockReader) (record reuseRecord, isValid bool, err error) {
	block, err := readBlocks(getSlotRange(unit, sequence))
	if err != nil {
		return record, false, fmt.Errorf("read the reuse log: %w", err)
	}
	record, isValid = decodeUnitRecord(unit, block)
	return record, isValid, nil
}
