package agent

import (
	"bytes"
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

// mirrorChunkSize is the default granularity of QEMU's block jobs, and so their smallest write.
const mirrorChunkSize = 64 << 10

// The layout of qcow2, from QEMU's docs/interop/qcow2.txt.
const (
	qcow2Magic             = "QFI\xfb"
	qcow2ClusterBitsOffset = 20
	qcow2L1OffsetOffset    = 40
	qcow2EntrySize         = 8
	qcow2OffsetMask        = 0x00ff_ffff_ffff_fe00
	qcow2ZeroFlag          = 1
	qcow2CompressedBit     = 62
	// qcow2TablePrefixSize is the smallest cluster, and so the smallest table.
	qcow2TablePrefixSize = 512
)

// noOffset lies in no request.
const noOffset = -1

// diskStart locates a guest's first data in its image.
type diskStart struct {
	dataOffset int64
	// entryOffset is that of the data's entry in a qcow2 L2 table.
	entryOffset int64
}

// requestInspector compares requests with the image's contents. read returns nil after an error.
type requestInspector struct {
	read func(offset, length int64) []byte
}

func (i requestInspector) findDiskStart() diskStart {
	header := i.read(0, qcow2L1OffsetOffset+qcow2EntrySize)
	if !bytes.HasPrefix(header, []byte(qcow2Magic)) {
		return diskStart{0, noOffset}
	}
	l1Entry, _ := i.findFirstEntry(binary.BigEndian.Uint64(header[qcow2L1OffsetOffset:]))
	entry, entryOffset := i.findFirstEntry(l1Entry)
	switch clusterBits := binary.BigEndian.Uint32(header[qcow2ClusterBitsOffset:]); {
	case entryOffset == noOffset:
		return diskStart{noOffset, noOffset}
	case isCompressedEntry(entry): // The clusterBits-8 bits below the flag are a length.
		return diskStart{int64(entry & (1<<(qcow2CompressedBit-(clusterBits-8)) - 1)), entryOffset}
	default:
		return diskStart{int64(entry & qcow2OffsetMask), entryOffset}
	}
}

func isCompressedEntry(entry uint64) bool { return entry&(1<<qcow2CompressedBit) != 0 }

func isDataEntry(entry uint64) bool {
	return isCompressedEntry(entry) || entry&qcow2OffsetMask != 0 && entry&qcow2ZeroFlag == 0
}

// findFirstEntry returns the first entry with data in the prefix of the qcow2 table that parent points to, or 0 and noOffset.
func (i requestInspector) findFirstEntry(parent uint64) (entry uint64, entryOffset int64) {
	if tableOffset := int64(parent & qcow2OffsetMask); tableOffset != 0 {
		table := i.read(tableOffset, qcow2TablePrefixSize)
		for offset := 0; offset < len(table); offset += qcow2EntrySize {
			if entry = binary.BigEndian.Uint64(table[offset:]); isDataEntry(entry) {
				return entry, tableOffset + int64(offset)
			}
		}
	}
	return 0, noOffset
}

// isJobStart reports whether a modification erases the data at start or its entry, or copies that data onto itself.
func (i requestInspector) isJobStart(request *block.Request, start diskStart) bool {
	coversData := request.Offset <= start.dataOffset && start.dataOffset < request.Offset+request.Length
	switch {
	case request.Operation != block.Write:
		return coversData
	case request.Offset == start.entryOffset/qcow2TablePrefixSize*qcow2TablePrefixSize && start.entryOffset != noOffset:
		return !isDataEntry(binary.BigEndian.Uint64(copyPrefix(request, qcow2TablePrefixSize)[start.entryOffset-request.Offset:]))
	default:
		return coversData && i.isSelfCopy(request)
	}
}

// isSelfCopy reports whether a modification has at least one chunk, and leaves most sectors of the first unchanged.
// The source's guest may have written the others since the job read them.
func (i requestInspector) isSelfCopy(request *block.Request) bool {
	if request.Length < mirrorChunkSize {
		return false
	}
	written, stored, unchangedSize := copyPrefix(request, mirrorChunkSize), i.read(request.Offset, mirrorChunkSize), 0
	for offset := 0; offset < len(stored); offset += base.SectorSize {
		if bytes.Equal(written[offset:][:base.SectorSize], stored[offset:][:base.SectorSize]) {
			unchangedSize += base.SectorSize
		}
	}
	return unchangedSize > mirrorChunkSize/2
}

// copyPrefix returns the first length bytes that a modification stores, padded with zeros.
func copyPrefix(request *block.Request, length int) []byte {
	prefix := make([]byte, length)
	block.GatherBuffers(prefix, request.Buffers)
	return prefix
}
