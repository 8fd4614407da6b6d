// Package blockjob recognizes the first requests of a QEMU block job whose target is its own source.
// Such a job begins by erasing or rewriting the start of the guest's disk, which a guest almost never does.
// journal/decisions/mirror-onto-its-source.md explains why no exact evidence exists.
package blockjob

import (
	"bytes"
	"encoding/binary"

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
	qcow2L1OffsetOffset    = 40
	qcow2EntrySize         = 8
	qcow2OffsetMask        = 0x00ff_ffff_ffff_fe00
	qcow2ZeroFlag          = 1
	qcow2CompressedBit     = 62
	// qcow2TablePrefixSize maps the 32 MiB of a job's first zeroing, with clusters of the default size.
	qcow2TablePrefixSize = 4096
	// qcow2WindowSize exceeds the 4 writes that allocate or copy the first L2 table, and the 3 that add a refcount block.
	qcow2WindowSize = 8
)

// noOffset lies in no request.
const noOffset = -1

// ReadFunc returns the contents of the image, or nil after an error.
type ReadFunc func(offset, length int64) []byte

// Inspector compares modifications with an image. It is outdated once one of them has been applied.
type Inspector struct {
	read        ReadFunc
	clusterSize int64 // Zero for a raw image.
	dataOffset  int64 // Of the guest's first data.
	// entry is that of this data in the first L2 table, or the table's first. entryOffset is relative to tableOffset.
	entry                    uint64
	tableOffset, entryOffset int64
}

// NewInspector locates the start of the guest's disk.
func NewInspector(read ReadFunc) Inspector {
	i := Inspector{read: read, tableOffset: noOffset}
	header := read(0, qcow2L1OffsetOffset+qcow2EntrySize)
	if !bytes.HasPrefix(header, []byte(qcow2Magic)) {
		return i
	}
	clusterBits := min(max(binary.BigEndian.Uint32(header[qcow2ClusterBitsOffset:]), qcow2MinClusterBits), qcow2MaxClusterBits)
	i.clusterSize, i.dataOffset = 1<<clusterBits, noOffset
	l1Entry := read(decodeOffset(header[qcow2L1OffsetOffset:]), qcow2EntrySize)
	if l1Entry == nil || decodeOffset(l1Entry) == 0 {
		return i
	}
	i.tableOffset = decodeOffset(l1Entry)
	table := read(i.tableOffset, min(i.clusterSize, qcow2TablePrefixSize))
	for offset := len(table) - qcow2EntrySize; offset >= 0; offset -= qcow2EntrySize {
		if entry := binary.BigEndian.Uint64(table[offset:]); isDataEntry(entry) || offset == 0 && !isDataEntry(i.entry) {
			i.entry, i.entryOffset = entry, int64(offset)
		}
	}
	switch {
	case isCompressedEntry(i.entry): // The clusterBits-8 bits below the flag are a length.
		i.dataOffset = int64(i.entry & (1<<(qcow2CompressedBit-(clusterBits-8)) - 1))
	case isDataEntry(i.entry):
		i.dataOffset = int64(i.entry & qcow2OffsetMask)
	}
	return i
}

func decodeOffset(entry []byte) int64 { return int64(binary.BigEndian.Uint64(entry) & qcow2OffsetMask) }

func isCompressedEntry(entry uint64) bool { return entry&(1<<qcow2CompressedBit) != 0 }

func isDataEntry(entry uint64) bool {
	return isCompressedEntry(entry) || entry&qcow2OffsetMask != 0 && entry&qcow2ZeroFlag == 0
}

func (i Inspector) isQCOW2() bool { return i.clusterSize != 0 }

// GetWindowSize returns the number of modifications within which a job starts.
func (i Inspector) GetWindowSize() int {
	if i.isQCOW2() {
		return qcow2WindowSize
	}
	return 1
}

// IsJobStart reports whether a modification erases the start of the guest's disk, or copies it onto itself.
func (i Inspector) IsJobStart(request *block.Request) bool {
	coversData := request.Offset <= i.dataOffset && i.dataOffset < request.Offset+request.Length
	switch {
	case request.Operation == block.Discard: // A job sends zeroings, which only qcow2 turns into discards.
		return coversData && i.isQCOW2()
	case request.Operation == block.WriteZeroes:
		return coversData
	case request.Offset == i.tableOffset && i.entryOffset+qcow2EntrySize <= request.Length:
		entry := binary.BigEndian.Uint64(copyPrefix(request, qcow2TablePrefixSize)[i.entryOffset:])
		return entry != i.entry && !isDataEntry(entry)
	default:
		return coversData && i.isSelfCopy(request)
	}
}

// MayOvertakeJobStart reports whether a modification could copy a later chunk, which a job sends concurrently with its first.
// The tables and new clusters of qcow2 are mostly unchanged too, but are written singly.
func (i Inspector) MayOvertakeJobStart(request *block.Request) bool {
	isCopy := request.Operation == block.Write && request.Length > i.clusterSize || request.Operation == block.WriteZeroes && !i.isQCOW2()
	return isCopy && i.isSelfCopy(request)
}

// isSelfCopy reports whether a modification has at least one chunk, and leaves most sectors of the first unchanged.
// The source's guest may have written the others since the job read them.
func (i Inspector) isSelfCopy(request *block.Request) bool {
	if request.Length < chunkSize {
		return false
	}
	written, stored, unchangedSize := copyPrefix(request, chunkSize), i.read(request.Offset, chunkSize), 0
	for offset := 0; offset < len(stored); offset += base.SectorSize {
		if bytes.Equal(written[offset:][:base.SectorSize], stored[offset:][:base.SectorSize]) {
			unchangedSize += base.SectorSize
		}
	}
	return unchangedSize > chunkSize/2
}

// copyPrefix returns the first length bytes that a modification stores, padded with zeros.
func copyPrefix(request *block.Request, length int) []byte {
	prefix := make([]byte, length)
	block.GatherBuffers(prefix, request.Buffers)
	return prefix
}
