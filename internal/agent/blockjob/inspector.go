// Package blockjob keeps a QEMU block job from erasing its own source, which it zeroes and then copies. It has no I/O and no clock.
//
// A Watch refuses a destination whose source provably runs. Without such a proof, an Inspector selects the
// modifications that need the source's orderly end. See journal/decisions/mirror-onto-its-source.md.
package blockjob

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

// chunkSize is the default granularity of QEMU's block jobs, and so their smallest write of data.
const chunkSize = 64 << 10

// The layout of qcow2, from QEMU's docs/interop/qcow2.txt.
const (
	qcow2Magic             = "QFI\xfb"
	qcow2ClusterBitsOffset = 20
	qcow2MinClusterBits    = 9
	qcow2MaxClusterBits    = 21
	qcow2L1SizeOffset      = 36
	qcow2MaxL1Size         = 32 << 20
	qcow2L1OffsetOffset    = 40
	qcow2ExtendedL2Offset  = 79 // The last byte of the incompatible features.
	qcow2ExtendedL2Flag    = 1 << 4
	qcow2VersionOffset     = 4
	qcow2EntrySize         = 8
	qcow2OffsetMask        = 0x00ff_ffff_ffff_fe00
	qcow2ZeroFlag          = 1
	qcow2ZeroBitmap        = 0xffff_ffff_0000_0000 // The second half of an extended entry whose subclusters are all zero.
	qcow2CompressedBit     = 62
	// qcow2TablePrefixSize maps the 32 MiB of a job's first zeroing, with clusters of the default size.
	qcow2TablePrefixSize = 4096
	// qcow2WindowSize exceeds the 4 writes that allocate or copy the first L2 table, and the 3 that add a refcount block.
	qcow2WindowSize = 8
)

// The layout of LUKS 1, from its specification. QEMU's driver reports no holes, and writes zeros as data.
const (
	luksMagic               = "LUKS\xba\xbe"
	luksPayloadOffsetOffset = 104
	headerSize              = luksPayloadOffsetOffset + 4 // It includes the fields of qcow2.
	// A job has up to maxCopyCount writes of maxCopySize in flight.
	maxCopySize, maxCopyCount = 1 << 20, 16
)

// noOffset lies in no request.
const noOffset = -1

// ReadFunc returns the contents of the image, or nil after an error.
type ReadFunc func(offset, length int64) []byte

// Risk is what a modification could be if a job has sent it.
type Risk uint8

// The risks, in ascending order.
const (
	RiskNone Risk = iota
	// RiskChunk has the size of a job's modification.
	RiskChunk
	// RiskCopy writes a chunk over the first data of the guest's disk, perhaps as it was before the source's last writes.
	RiskCopy
	// RiskErasure erases that data.
	RiskErasure
)

// IsActivation reports whether a request may be the read with which QEMU loads a qcow2 header. A guest reads only whole sectors.
func IsActivation(request *block.Request) bool {
	return request.Operation == block.Read && request.Offset == 0 && request.Length < base.SectorSize
}

// IsFormatRead reports whether a request is a format driver's read of its own structures, and so neither a guest's nor a job's.
func IsFormatRead(request *block.Request) bool {
	return request.Operation == block.Read && request.Length%base.SectorSize != 0
}

// MayBeginImage reports whether a modification may be the first with which QEMU formats an image, in any format.
func MayBeginImage(request *block.Request) bool { return request.Offset < chunkSize }

// HasQCOW2Header is Inspector.IsQCOW2 with a single read.
func HasQCOW2Header(read ReadFunc) bool { return string(read(0, int64(len(qcow2Magic)))) == qcow2Magic }

// Inspector compares modifications with an image. It is outdated once one of them has been applied.
type Inspector struct {
	read        ReadFunc
	clusterSize int64 // Zero for a raw image.
	isExtended  bool  // Each L2 entry is followed by a bitmap of subclusters.
	// dataOffset is that of the guest's first data. It is noOffset if the start of a qcow2 disk has none, so a job may erase any data first.
	dataOffset int64
	// dataEntryOffset is that of the L2 entry of dataOffset, or zero.
	dataEntryOffset int64
	// A job's first change of an L2 entry lies within guardedSize bytes from one of tableOffsets.
	tableOffsets []int64
	guardedSize  int64
	// payloadOffset is zero unless the image has a LUKS header, which may be the guest's own.
	payloadOffset int64
}

// NewInspector locates the start of the guest's disk.
func NewInspector(read ReadFunc) Inspector {
	i := Inspector{read: read}
	header := read(0, headerSize)
	if bytes.HasPrefix(header, []byte(luksMagic)) {
		i.payloadOffset = int64(binary.BigEndian.Uint32(header[luksPayloadOffsetOffset:])) * base.SectorSize
	}
	if !bytes.HasPrefix(header, []byte(qcow2Magic)) {
		return i
	}
	clusterBits := min(max(binary.BigEndian.Uint32(header[qcow2ClusterBitsOffset:]), qcow2MinClusterBits), qcow2MaxClusterBits)
	i.clusterSize, i.guardedSize, i.dataOffset = 1<<clusterBits, 1<<clusterBits, noOffset
	i.isExtended = binary.BigEndian.Uint32(header[qcow2VersionOffset:]) >= 3 && header[qcow2ExtendedL2Offset]&qcow2ExtendedL2Flag != 0
	l1Size := min(int64(binary.BigEndian.Uint32(header[qcow2L1SizeOffset:]))*qcow2EntrySize, qcow2MaxL1Size)
	for entry := range slices.Chunk(read(decodeOffset(header[qcow2L1OffsetOffset:]), l1Size), qcow2EntrySize) {
		i.tableOffsets = append(i.tableOffsets, decodeOffset(entry))
	}
	if len(i.tableOffsets) == 0 || i.tableOffsets[0] == 0 {
		return i
	}
	table := read(i.tableOffsets[0], min(i.clusterSize, qcow2TablePrefixSize))
	for offset := 0; offset < len(table) && i.dataOffset == noOffset; offset += qcow2EntrySize {
		if entry := binary.BigEndian.Uint64(table[offset:]); isDataEntry(entry) && !i.isBitmapOffset(int64(offset)) {
			i.dataEntryOffset = i.tableOffsets[0] + int64(offset)
			i.tableOffsets, i.guardedSize, i.dataOffset = i.tableOffsets[:1], int64(offset)+2*qcow2EntrySize, int64(entry&qcow2OffsetMask)
			if isCompressedEntry(entry) { // The clusterBits-8 bits below the flag are a length.
				i.dataOffset = int64(entry & (1<<(qcow2CompressedBit-(clusterBits-8)) - 1))
			}
		}
	}
	return i
}

func decodeOffset(entry []byte) int64 { return int64(binary.BigEndian.Uint64(entry) & qcow2OffsetMask) }

func isCompressedEntry(entry uint64) bool { return entry&(1<<qcow2CompressedBit) != 0 }

func isDataEntry(entry uint64) bool {
	return entry != qcow2ZeroBitmap && (isCompressedEntry(entry) || entry&qcow2OffsetMask != 0 && entry&qcow2ZeroFlag == 0)
}

// isBitmapOffset reports whether the word at offset, in an L2 table, is the second half of an extended entry.
func (i Inspector) isBitmapOffset(offset int64) bool {
	return i.isExtended && offset%(2*qcow2EntrySize) != 0
}

// IsQCOW2 reports whether the image begins with a qcow2 header.
func (i Inspector) IsQCOW2() bool { return i.clusterSize != 0 }

// GetWindowSize returns the number of modifications within which a job has one with RiskCopy or RiskErasure.
func (i Inspector) GetWindowSize() int {
	if i.IsQCOW2() {
		return qcow2WindowSize
	}
	return 1
}

// Classify returns the highest risk of requests.
func (i Inspector) Classify(requests []*block.Request) (risk Risk) {
	for _, request := range requests {
		risk = max(risk, i.classifyRequest(request))
	}
	return risk
}

// ClassifyResumed is Classify for a job that may have begun on an earlier connection. Any of its zeroings can then arrive first.
// Those of qcow2 do not count, because that driver zeroes new clusters for ordinary writes.
func (i Inspector) ClassifyResumed(requests []*block.Request) Risk {
	isChunkZeroing := func(request *block.Request) bool {
		return request.Operation == block.WriteZeroes && request.Length >= chunkSize
	}
	if !i.IsQCOW2() && slices.ContainsFunc(requests, isChunkZeroing) {
		return RiskErasure
	}
	return i.Classify(requests)
}

// ErasesFirstData reports whether a request with RiskErasure provably erases the qcow2 header or the data at dataOffset, which no write of a guest does.
func (i Inspector) ErasesFirstData(request *block.Request) bool {
	if i.erasesHeader(request) {
		return true
	}
	switch request.Operation {
	case block.Discard:
		return i.IsQCOW2() && i.coversData(request)
	case block.WriteZeroes: // A write to a new subcluster zeroes it first, but never the header.
		return request.Offset == 0 && i.coversData(request)
	case block.Write:
		entrySize := int64(qcow2EntrySize)
		if i.isExtended {
			entrySize *= 2
		}
		return i.dataEntryOffset != 0 && i.isRangeCleared(request, i.dataEntryOffset, i.dataEntryOffset+entrySize)
	}
	return false
}

// UnmapsData reports whether a request with RiskErasure discards a qcow2 cluster or clears its entry, which no write of data does.
func (i Inspector) UnmapsData(request *block.Request) bool {
	return i.IsQCOW2() && request.Operation != block.WriteZeroes && i.classifyRequest(request) == RiskErasure
}

// erasesHeader reports whether a request leaves a qcow2 image without its magic or its L1 table, which the driver of an open image never does.
func (i Inspector) erasesHeader(request *block.Request) bool {
	if len(i.tableOffsets) == 0 || request.Offset != 0 || request.Length < headerSize {
		return false
	}
	header := make([]byte, headerSize)
	if request.Operation == block.Write {
		block.GatherBuffers(header, request.Buffers)
	}
	return !bytes.HasPrefix(header, []byte(qcow2Magic)) || decodeOffset(header[qcow2L1OffsetOffset:]) == 0
}

func (i Inspector) coversData(request *block.Request) bool {
	return request.Offset <= i.dataOffset && i.dataOffset < request.Offset+request.Length
}

func (i Inspector) classifyRequest(request *block.Request) Risk {
	coversData := i.coversData(request)
	isFirstPayload := i.payloadOffset != 0 && request.Length == maxCopySize && uint64(request.Offset-i.payloadOffset) < maxCopyCount*maxCopySize
	switch operation := request.Operation; {
	case operation == block.Discard && i.IsQCOW2() && (coversData || i.dataOffset == noOffset), // Only qcow2 turns a job's zeroings into discards.
		operation == block.WriteZeroes && coversData,
		operation == block.Write && (isFirstPayload || i.isEntryCleared(request)),
		i.erasesHeader(request):
		return RiskErasure
	case operation != block.Write && operation != block.WriteZeroes || request.Length < chunkSize:
		return RiskNone
	case coversData:
		return RiskCopy
	}
	return RiskChunk
}

// isEntryCleared reports whether a write changes a guarded L2 entry into one without data.
func (i Inspector) isEntryCleared(request *block.Request) bool {
	return slices.ContainsFunc(i.tableOffsets, func(tableOffset int64) bool {
		return tableOffset != 0 && request.Offset >= tableOffset && i.isRangeCleared(request, tableOffset, tableOffset+i.guardedSize)
	})
}

// isRangeCleared reports whether a write changes an L2 entry in [start, end) into one without data.
func (i Inspector) isRangeCleared(request *block.Request, start, end int64) bool {
	start, end = max(start, request.Offset), min(end, request.Offset+request.Length)
	if start >= end {
		return false
	}
	written, stored := make([]byte, end-request.Offset), i.read(start, end-start)
	block.GatherBuffers(written, request.Buffers)
	written = written[start-request.Offset:]
	for offset := 0; offset+qcow2EntrySize <= len(stored); offset += qcow2EntrySize {
		word := binary.BigEndian.Uint64(written[offset:])
		isCleared := !isDataEntry(word)
		if i.isBitmapOffset(start + int64(offset)) { // A job zeroes whole clusters.
			isCleared = word == qcow2ZeroBitmap
		}
		if isCleared && word != binary.BigEndian.Uint64(stored[offset:]) {
			return true
		}
	}
	return false
}
