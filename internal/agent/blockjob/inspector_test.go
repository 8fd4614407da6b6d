package blockjob

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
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

func TestChunkAtTheStartIsACopyWhateverItsData(t *testing.T) {
	inspector, data := inspectImage(make([]byte, 2*chunkSize)), slices.Repeat([]byte{7}, chunkSize)
	for request, expected := range map[*block.Request]Risk{newWrite(0, data): RiskCopy, newWrite(chunkSize, data): RiskChunk, newWrite(0, data[1:]): RiskNone} {
		if risk := inspector.Classify([]*block.Request{request}); risk != expected {
			t.Errorf("a write of %d bytes at offset %d has risk %d, expected %d", request.Length, request.Offset, risk, expected)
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
		if risk := inspectImage(test.image).Classify([]*block.Request{test.request}); (Watch{}).MustWait(risk, false, []base.Source{{}}) {
			t.Errorf("%s has risk %d, and waits for a silent source", test.name, risk)
		}
	}
}

func TestOnlyAnErasureOfTheFirstDataIsCertain(t *testing.T) {
	const clusterBits, clusterSize = 16, 1 << 16
	const l1Offset, tableOffset, dataOffset, nextOffset = clusterSize, 2 * clusterSize, 3 * clusterSize, 4 * clusterSize
	encodeTable := func(words ...uint64) []byte {
		table := make([]byte, clusterSize)
		for index, word := range words {
			binary.BigEndian.PutUint64(table[index*qcow2EntrySize:], word)
		}
		return table
	}
	createImage := func(features byte, words ...uint64) []byte {
		image := make([]byte, 8*clusterSize)
		copy(image, qcow2Magic)
		binary.BigEndian.PutUint32(image[qcow2VersionOffset:], 3)
		binary.BigEndian.PutUint32(image[qcow2ClusterBitsOffset:], clusterBits)
		binary.BigEndian.PutUint32(image[qcow2L1SizeOffset:], 1)
		binary.BigEndian.PutUint64(image[qcow2L1OffsetOffset:], l1Offset)
		binary.BigEndian.PutUint64(image[l1Offset:], tableOffset)
		image[qcow2ExtendedL2Offset] = features
		copy(image[tableOffset:], encodeTable(words...))
		return image
	}
	newRequest := func(operation block.Operation, offset int64) *block.Request {
		return &block.Request{Operation: operation, Offset: offset, Length: clusterSize}
	}
	standard, extended := createImage(0, dataOffset, nextOffset), createImage(qcow2ExtendedL2Flag, dataOffset, 0b1100)
	for _, test := range []struct {
		name         string
		image        []byte
		request      *block.Request
		expectedRisk Risk
		isCertain    bool
	}{
		{"write to a new subcluster", extended, newWrite(tableOffset, encodeTable(dataOffset, 0b1111)), RiskChunk, false},
		{"zeroing of a new subcluster", extended, &block.Request{Operation: block.WriteZeroes, Offset: dataOffset, Length: 2048}, RiskErasure, false},
		{"zeroing of all subclusters", extended, newWrite(tableOffset, encodeTable(dataOffset, qcow2ZeroBitmap)), RiskErasure, true},
		{"discard without first data", createImage(0), newRequest(block.Discard, nextOffset), RiskErasure, false},
		{"clearing of the second entry", standard, newWrite(tableOffset, encodeTable(dataOffset, qcow2ZeroFlag)), RiskErasure, false},
		{"clearing of the first entry", standard, newWrite(tableOffset, encodeTable(qcow2ZeroFlag, nextOffset)), RiskErasure, true},
		{"update of the header", standard, newWrite(0, standard[:clusterSize]), RiskChunk, false},
		{"header of a new image", standard, newWrite(0, append([]byte(qcow2Magic), make([]byte, clusterSize-len(qcow2Magic))...)), RiskErasure, true},
		{"zeroing of the header", createImage(0), newRequest(block.WriteZeroes, 0), RiskErasure, true},
		{"discard of the first data", standard, newRequest(block.Discard, dataOffset), RiskErasure, true},
		{"zeroing of the start of a raw disk", make([]byte, clusterSize), newRequest(block.WriteZeroes, 0), RiskErasure, true},
	} {
		inspector := inspectImage(test.image)
		if risk, isCertain := inspector.Classify([]*block.Request{test.request}), inspector.ErasesFirstData(test.request); risk != test.expectedRisk || isCertain != test.isCertain {
			t.Errorf("%s has risk %d and isCertain %t, expected %d and %t", test.name, risk, isCertain, test.expectedRisk, test.isCertain)
		}
		if expected := test.expectedRisk == RiskErasure && test.request.Operation != block.WriteZeroes; inspector.UnmapsData(test.request) != expected {
			t.Errorf("%s: UnmapsData is %t, expected %t", test.name, !expected, expected)
		}
	}
}

func TestAnyZeroingOfAResumedJobIsAnErasure(t *testing.T) {
	inspector := inspectImage(make([]byte, chunkSize))
	zeroing := &block.Request{Operation: block.WriteZeroes, Offset: 2 << 30, Length: 1 << 30}
	for request, expected := range map[*block.Request]Risk{zeroing: RiskErasure, newWrite(chunkSize, make([]byte, chunkSize)): RiskChunk} {
		if risk := inspector.ClassifyResumed([]*block.Request{request}); risk != expected {
			t.Errorf("the request at offset %d has risk %d, expected %d", request.Offset, risk, expected)
		}
	}
}
