package ring

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

const (
	// checkpointPrefixSize covers the checksum, the length, the version and the features, which keep their offsets in every version.
	checkpointPrefixSize = crc32.Size + 3*4
	// formatVersion 2 adds the fields that follow checkpointHeader.Annotation. Release 0.4.0 has version 1.
	formatVersion = 2
	// version2FieldsSize is the size of those fields.
	version2FieldsSize = 8 + 1 + 17
	// knownFeatures has the feature flags that this release implements. A store that uses any other is refused.
	knownFeatures = 0

	segmentStateSize  = 8
	groupRootSize     = 12
	maxShardStateSize = 8 + groupsPerShard*groupRootSize
	// MaxAnnotationSize bounds the argument of Store.SetAnnotation, in bytes.
	MaxAnnotationSize = 2048
)

var checkpointFileNames = [...]string{"checkpoint-0", "checkpoint-1", "checkpoint-2"}

// computeCheckpointCapacity returns the size of the largest checkpoint with shardCount shards, in whole blocks.
func computeCheckpointCapacity(shardCount int) int64 {
	return int64(2*blockSize+segmentStateSize*maxSegmentCount+shardCount*maxShardStateSize) &^ (blockSize - 1)
}

// checkpoint is where recovery starts. Fields are exported for encoding/binary.
type checkpoint struct {
	checkpointHeader
	// segments hold the log from the start of the segment of Tail, and then its free space.
	segments []segmentState
	shards   []shardState
}

type checkpointHeader struct {
	// Generation tells the newest copy from older ones.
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
	Mirrored                 Sequence // See Store.RaiseMirroredSequence.
	HasFullLayout            bool
	SweepPlan                sweepPlan
}

func (h *checkpointHeader) getLayout() directoryLayout {
	if h.HasFullLayout {
		return fullLayout
	}
	return shortLayout
}

type segmentState struct {
	number segmentNumber
	// digest is the checksum of the segment's entries between Tail and Durable (rule 2d).
	digest Checksum
}

type shardState struct {
	number shardNumber
	// roots end with the last group that has a page.
	roots []groupRoot
}

func (c *checkpoint) encode(buffer []byte) []byte {
	c.SegmentCount, c.ShardCount = uint32(len(c.segments)), uint32(len(c.shards))
	encoded, err := binary.Append(append(buffer[:0], zeroBlock[:checkpointPrefixSize]...), byteOrder, &c.checkpointHeader)
	assert(err == nil, "checkpointHeader has a fixed size")
	for _, state := range c.segments {
		encoded = byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, uint32(state.number)), uint32(state.digest))
	}
	for _, state := range c.shards {
		encoded = byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, uint32(state.number)), uint32(len(state.roots)))
		for _, root := range state.roots {
			encoded = byteOrder.AppendUint32(byteOrder.AppendUint64(encoded, uint64(root.position)), uint32(root.digest))
		}
	}
	byteOrder.PutUint32(encoded[4:], uint32(len(encoded)))
	byteOrder.PutUint32(encoded[8:], formatVersion)
	putLeadingChecksum(encoded)
	return encoded
}

// decodeCheckpoint returns a checkpoint of generation 0 unless encoded starts with an intact one. It fails for a later format.
func decodeCheckpoint(encoded []byte) (c checkpoint, err error) {
	if len(encoded) < checkpointPrefixSize {
		return c, nil
	}
	length := int(byteOrder.Uint32(encoded[4:]))
	if length < checkpointPrefixSize || length > len(encoded) || !hasLeadingChecksum(encoded[:length]) {
		return c, nil
	}
	version, features := byteOrder.Uint32(encoded[8:]), byteOrder.Uint32(encoded[12:])
	if version == 0 || version > formatVersion || features&^knownFeatures != 0 {
		return c, fmt.Errorf("%w: the checkpoint has version %d and features %#x, but this release knows version %d and features %#x",
			errUnknownFormat, version, features, formatVersion, knownFeatures)
	}
	encoded = encoded[checkpointPrefixSize:length]
	if end := binary.Size(&c.checkpointHeader) - version2FieldsSize; version == 1 && end <= len(encoded) {
		encoded = slices.Concat(encoded[:end], zeroBlock[:version2FieldsSize], encoded[end:])
	}
	headerSize, err := binary.Decode(encoded, byteOrder, &c.checkpointHeader)
	if err != nil {
		return checkpoint{}, fmt.Errorf("%w: decode a checkpoint of %d bytes: %w", errUnknownFormat, length, err)
	}
	encoded = encoded[headerSize:]
	for range c.SegmentCount {
		c.segments, encoded = append(c.segments, segmentState{segmentNumber(byteOrder.Uint32(encoded)), Checksum(byteOrder.Uint32(encoded[4:]))}), encoded[segmentStateSize:]
	}
	for range c.ShardCount {
		state := shardState{shardNumber(byteOrder.Uint32(encoded)), make([]groupRoot, byteOrder.Uint32(encoded[4:]))}
		encoded = encoded[8:]
		for index := range state.roots {
			state.roots[index], encoded = groupRoot{position(byteOrder.Uint64(encoded)), Checksum(byteOrder.Uint32(encoded[8:]))}, encoded[groupRootSize:]
		}
		c.shards = append(c.shards, state)
	}
	return c, nil
}
