package agent

import (
	"bytes"
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/block"
)

// mirrorChunkSize is the default granularity of QEMU's block jobs, and so their smallest write.
const mirrorChunkSize = 64 << 10

// The layout of qcow2, from QEMU's docs/interop/qcow2.txt.
const (
	qcow2Magic          = "QFI\xfb"
	qcow2L1OffsetOffset = 40
	qcow2EntrySize      = 8
	qcow2OffsetMask     = 0x00ff_ffff_ffff_fe00
	// qcow2TablePrefixSize is the smallest cluster, and so the smallest table.
	qcow2TablePrefixSize = 512
)

// requestInspector compares requests with the image's contents. read returns nil after an error.
type requestInspector struct {
	read func(offset, length int64) []byte
}

// findDiskStart returns the offset of the guest's first data: that of its first cluster in qcow2, and otherwise 0.
func (i requestInspector) findDiskStart() int64 {
	header := i.read(0, qcow2L1OffsetOffset+qcow2EntrySize)
	if !bytes.HasPrefix(header, []byte(qcow2Magic)) {
		return 0
	}
	return i.findFirstEntry(i.findFirstEntry(decodeQCOW2Offset(header[qcow2L1OffsetOffset:])))
}

// findFirstEntry returns the first offset in the prefix of a qcow2 table, or 0.
func (i requestInspector) findFirstEntry(tableOffset int64) int64 {
	if tableOffset == 0 {
		return 0
	}
	for entries := i.read(tableOffset, qcow2TablePrefixSize); len(entries) > 0; entries = entries[qcow2EntrySize:] {
		if offset := decodeQCOW2Offset(entries); offset != 0 {
			return offset
		}
	}
	return 0
}

func decodeQCOW2Offset(entry []byte) int64 {
	return int64(binary.BigEndian.Uint64(entry) & qcow2OffsetMask)
}

// isJobStart reports whether a modification erases the data at diskStart, or copies it onto itself.
func (i requestInspector) isJobStart(request *block.Request, diskStart int64) bool {
	coversStart := request.Offset <= diskStart && diskStart < request.Offset+request.Length
	return coversStart && (request.Operation != block.Write || i.isIdenticalCopy(request))
}

// isIdenticalCopy reports whether a modification has at least one chunk, and does not change the first.
func (i requestInspector) isIdenticalCopy(request *block.Request) bool {
	if request.Length < mirrorChunkSize {
		return false
	}
	chunk := make([]byte, mirrorChunkSize)
	block.GatherBuffers(chunk, request.Buffers)
	return bytes.Equal(chunk, i.read(request.Offset, mirrorChunkSize))
}
