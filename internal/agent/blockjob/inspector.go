// Package blockjob keeps a QEMU block job from erasing its own source, which it zeroes and then copies. It has no I/O and no clock.
//
// A Watch refuses a destination whose source provably runs. Without such a proof, an Inspector selects the
// modifications that wait for one, or for the source's end. See journal/decisions/mirror-onto-its-source.md.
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

// noOffset lies in no request.
const noOffset = -1

// ReadFunc returns the contents of the image, or nil after an error.
type ReadFunc func(offset, length int64) []byte

// Risk is what a modification could be if a job has sent it.
type Risk uint8

// The risks, in ascending order.
const (
	RiskNone Risk = iota
	// RiskCopy rewrites a later chunk, which a job sends concurrently with its first.
	RiskCopy
	// RiskErasure erases the first data of the guest's disk, or copies that onto itself.
	RiskErasure
)

// IsActivation reports whether a request may be the read with which QEMU loads a qcow2 header. A guest reads only whole sectors.
func IsActivation(request *block.Request) bool {
	return request.Operation == block.Read && request.Offset == 0 && request.Length < base.SectorSize
}

// Inspector compares modifications with an image. It is outdated once one of them has been applied.
type Inspector struct {
	read        ReadFunc
	clusterSize int64 // Zero for a raw image.
	// dataOffset is that of the guest's first data. It is noOffset if the start of a qcow2 disk has none, so a job may erase any data first.
	dataOffset int64
	// A job's first change of an L2 entry lies within guardedSize bytes from one of tableOffsets.
	tableOffsets []int64
	guardedSize  int64
}

// NewInspector locates the start of the guest's disk.
func NewInspector(read ReadFunc) Inspector {
	i := Inspector{read: read}
	header := read(0, qcow2L1OffsetOffset+qcow2EntrySize)
	if !bytes.HasPrefix(header, []byte(qcow2Magic)) {
		return i
	}
	clusterBits := min(max(binary.BigEndian.Uint32(header[qcow2ClusterBitsOffset:]), qcow2MinClusterBits), qcow2MaxClusterBits)
	i.clusterSize, i.guardedSize, i.dataOffset = 1<<clusterBits, 1<<clusterBits, noOffset
	l1Size := min(int64(binary.BigEndian.Uint32(header[qcow2L1SizeOffset:]))*qcow2EntrySize, qcow2MaxL1Size)
	for entry := range slices.Chunk(read(decodeOffset(header[qcow2L1OffsetOffset:]), l1Size), qcow2EntrySize) {
		i.tableOffsets = append(i.tableOffsets, decodeOffset(entry))
	}
	if len(i.tableOffsets) == 0 || i.tableOffsets[0] == 0 {
		return i
	}
	table := read(i.tableOffsets[0], min(i.clusterSize, qcow2TablePrefixSize))
	for offset := 0; offset < len(table) && i.dataOffset == noOffset; offset += qcow2EntrySize {
		if entry := binary.BigEndian.Uint64(table[offset:]); isDataEntry(entry) {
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

// IsQCOW2 reports whether the image begins with a qcow2 header.
func (i Inspector) IsQCOW2() bool { return i.clusterSize != 0 }

// GetWindowSize returns the number of modifications within which a job has one with RiskErasure, not counting those with RiskCopy.
func (i Inspector) GetWindowSize() int {
	if i.IsQCOW2() {
		return qcow2WindowSize
	}
	return 1
}

// Classify returns the highest risk of requests.
func (i Inspector) Classify(requests []*block.Request) Risk {
	switch {
	case slices.ContainsFunc(requests, i.isJobStart):
		return RiskErasure
	case slices.ContainsFunc(requests, i.mayOvertakeJobStart):
		return RiskCopy
	}
	return RiskNone
}

func (i Inspector) isJobStart(request *block.Request) bool {
	coversData := request.Offset <= i.dataOffset && i.dataOffset < request.Offset+request.Length
	switch request.Operation {
	case block.Discard: // A job sends zeroings, which only qcow2 turns into discards.
		return i.IsQCOW2() && (coversData || i.dataOffset == noOffset)
	case block.WriteZeroes:
		return coversData
	case block.Write:
		return i.isEntryCleared(request) || coversData && i.isSelfCopy(request)
	}
	return false
}

// isEntryCleared reports whether a write changes a guarded L2 entry into one without data.
func (i Inspector) isEntryCleared(request *block.Request) bool {
	for _, tableOffset := range i.tableOffsets {
		length := min(request.Length, tableOffset+i.guardedSize-request.Offset)
		if tableOffset == 0 || request.Offset < tableOffset || length <= 0 {
			continue
		}
		written, stored := copyPrefix(request, int(length)), i.read(request.Offset, length)
		for offset := 0; offset+qcow2EntrySize <= len(stored); offset += qcow2EntrySize {
			if entry := binary.BigEndian.Uint64(written[offset:]); entry != binary.BigEndian.Uint64(stored[offset:]) && !isDataEntry(entry) {
				return true
			}
		}
	}
	return false
}

// mayOvertakeJobStart is false for the tables and new clusters of qcow2, which are mostly unchanged too, but are written singly.
func (i Inspector) mayOvertakeJobStart(request *block.Request) bool {
	isCopy := request.Operation == block.Write && request.Length > i.clusterSize || request.Operation == block.WriteZeroes && !i.IsQCOW2()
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
