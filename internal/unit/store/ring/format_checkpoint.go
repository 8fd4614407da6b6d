package ring

import (
	"encoding/binary"
	"hash/crc32"
)

const (
	// checkpointPrefixSize covers the checksum and the length.
	checkpointPrefixSize = crc32.Size + 4
	maxShardStateSize    = 16 + regionsPerShard/8
	// MaxAnnotationSize bounds the argument of Store.SetAnnotation, in bytes.
	MaxAnnotationSize = 2048
)

var checkpointFileNames = [2]string{"checkpoint-0", "checkpoint-1"}

// computeCheckpointCapacity returns the size of the largest checkpoint with shardCount shards, in whole blocks.
func computeCheckpointCapacity(shardCount int) int64 {
	return int64(2*blockSize+4*maxSegmentCount+shardCount*maxShardStateSize) &^ (blockSize - 1)
}

// checkpoint is where recovery starts. Fields are exported for encoding/binary.
type checkpoint struct {
	checkpointHeader
	// segments hold the log from the start of the segment of Tail, and then its free space.
	segments []segmentNumber
	shards   []shardState
}

type checkpointHeader struct {
	// Generation tells the newer copy from the older one.
	Generation uint64
	// Incarnation is that of every frame from Durable on.
	Incarnation uint64
	Size        uint64
	// See logCursors.
	Tail, Swept, Durable     position
	DurableHead              Head
	SegmentCount, ShardCount uint32
	AnnotationSize           uint32
	Annotation               [MaxAnnotationSize]byte
}

type shardState struct {
	number      shardNumber
	freedNumber Sequence
	tabledWords []uint64
}

func (c *checkpoint) encode(buffer []byte) []byte {
	c.SegmentCount, c.ShardCount = uint32(len(c.segments)), uint32(len(c.shards))
	encoded, err := binary.Append(append(buffer[:0], zeroBlock[:checkpointPrefixSize]...), byteOrder, &c.checkpointHeader)
	assert(err == nil, "checkpointHeader has a fixed size")
	for _, number := range c.segments {
		encoded = byteOrder.AppendUint32(encoded, uint32(number))
	}
	for _, state := range c.shards {
		encoded = byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, uint32(state.number)), uint32(len(state.tabledWords)))
		encoded = byteOrder.AppendUint64(encoded, uint64(state.freedNumber))
		for _, word := range state.tabledWords {
			encoded = byteOrder.AppendUint64(encoded, word)
		}
	}
	byteOrder.PutUint32(encoded[crc32.Size:], uint32(len(encoded)))
	putLeadingChecksum(encoded)
	return encoded
}

// decodeCheckpoint returns a checkpoint of generation 0 unless encoded starts with an intact one.
func decodeCheckpoint(encoded []byte) (c checkpoint) {
	headerEnd := checkpointPrefixSize + binary.Size(&c.checkpointHeader)
	if len(encoded) < headerEnd {
		return c
	}
	length := int(byteOrder.Uint32(encoded[crc32.Size:]))
	if length < headerEnd || length > len(encoded) || !hasLeadingChecksum(encoded[:length]) {
		return c
	}
	_, err := binary.Decode(encoded[checkpointPrefixSize:], byteOrder, &c.checkpointHeader)
	assert(err == nil, "checkpointHeader has a fixed size")
	encoded = encoded[headerEnd:length]
	for range c.SegmentCount {
		c.segments, encoded = append(c.segments, segmentNumber(byteOrder.Uint32(encoded))), encoded[4:]
	}
	for range c.ShardCount {
		state := shardState{shardNumber(byteOrder.Uint32(encoded)), Sequence(byteOrder.Uint64(encoded[8:])), make([]uint64, byteOrder.Uint32(encoded[4:]))}
		encoded = encoded[16:]
		for index := range state.tabledWords {
			state.tabledWords[index], encoded = byteOrder.Uint64(encoded), encoded[8:]
		}
		c.shards = append(c.shards, state)
	}
	return c
}
