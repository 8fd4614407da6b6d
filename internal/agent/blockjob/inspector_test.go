package blockjob

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/block"
)

func inspectImage(image []byte) Inspector {
	return NewInspector(func(offset, length int64) []byte {
		if offset+length > int64(len(image)) {
			return nil
		}
		return image[offset:][:length]
	})
}

func newWrite(offset int64, data []byte) *block.Request {
	return &block.Request{Operation: block.Write, Offset: offset, Length: int64(len(data)), Buffers: [][]byte{data}}
}

func TestCopyOfAChunkThatTheGuestKeepsWritingStartsAJob(t *testing.T) {
	image := make([]byte, chunkSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image) // It cannot fail.
	for changedSize, expected := range map[int]bool{0: true, 4096: true, chunkSize / 2: false, chunkSize: false} {
		data := slices.Clone(image)
		clear(data[:changedSize])
		if isJobStart := inspectImage(image).isJobStart(newWrite(0, data)); isJobStart != expected {
			t.Errorf("a write that changes %d bytes starts a job: %t, expected %t", changedSize, isJobStart, expected)
		}
	}
}

func TestRequestsOfAGuestAreNeitherRefusedNorDelayed(t *testing.T) {
	const clusterBits, clusterSize = 16, 1 << 16
	const l1Offset, tableOffset, dataOffset, freeOffset = clusterSize, 2 * clusterSize, 3 * clusterSize, 4 * clusterSize
	raw, qcow2 := make([]byte, 8*clusterSize), make([]byte, 8*clusterSize)
	copy(qcow2, qcow2Magic)
	binary.BigEndian.PutUint32(qcow2[qcow2ClusterBitsOffset:], clusterBits)
	binary.BigEndian.PutUint32(qcow2[qcow2L1SizeOffset:], 1)
	binary.BigEndian.PutUint64(qcow2[qcow2L1OffsetOffset:], l1Offset)
	binary.BigEndian.PutUint64(qcow2[l1Offset:], tableOffset)
	binary.BigEndian.PutUint64(qcow2[tableOffset:], dataOffset)
	grownTable := slices.Clone(qcow2[tableOffset:][:clusterSize])
	binary.BigEndian.PutUint64(grownTable[qcow2EntrySize:], freeOffset)
	for _, test := range []struct {
		name    string
		image   []byte
		request *block.Request
	}{
		{"discard of a whole raw disk", raw, &block.Request{Operation: block.Discard, Length: int64(len(raw))}},
		{"zeroing of a new cluster", qcow2, &block.Request{Operation: block.WriteZeroes, Offset: freeOffset, Length: clusterSize}},
		{"write of a new table", qcow2, newWrite(freeOffset, make([]byte, clusterSize))},
		{"new entry in the first table", qcow2, newWrite(tableOffset, grownTable)},
	} {
		if risk := inspectImage(test.image).Classify([]*block.Request{test.request}); risk != RiskNone {
			t.Errorf("%s has risk %d, expected none", test.name, risk)
		}
	}
}
