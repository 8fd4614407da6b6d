package vhostuser

import (
	"fmt"
	"syscall"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/virtio"
)

// The limits that the configuration space reports.
const (
	// maxSegmentCount lets a request fit QEMU's default queue of 128 entries without indirect descriptors.
	maxSegmentCount = 126
	maxSegmentBytes = 256 << 10
	maxRangeSectors = 1 << 22
)

const (
	// maxTransferBytes is the most that the device gets at once. A driver that negotiates no limits, such as OVMF's, may ask for more.
	maxTransferBytes = 32 << 20
	// maxChainBytes is the limit of virtio 1.2, section 2.7.5.2.
	maxChainBytes = 1 << 32
)

// request is one virtio-blk request, from the available ring until the used ring.
type request struct {
	operation block.Request
	queue     *queue
	// older and newer link the queue's pending requests.
	older, newer *request
	inflightRequest
	chain  chain
	bounce bounceBuffer
	// remainingBuffers follow the part of a transfer that operation describes.
	remainingBuffers [][]byte
	statusByte       *byte
	status           virtio.BlockStatus
	// isFinished means that status is final.
	isFinished bool
	// The slices of chain start here, which saves a small request two cache misses.
	firstBuffers [3][]byte
	firstRanges  [2]guestRange
}

// Complete implements block.Completer.
func (r *request) Complete(errno syscall.Errno) { r.queue.completeRequest(r, errno) }

// disk is what the requests of a guest are checked against.
type disk struct {
	sectorCount uint64
	isReadOnly  bool
	serial      string
	// modificationFlags is block.FUA for a driver that cannot flush (virtio 1.2, section 5.2.6.2).
	modificationFlags block.Flags
}

// decode fills in r.operation from r.chain, or finishes r if it needs no device. It fails if r cannot be answered.
func (r *request) decode(d *disk) error {
	c := &r.chain
	if c.readableBytes < virtio.BlockHeaderSize || c.writableBytes == 0 {
		return fmt.Errorf("a request with %d readable and %d writable bytes lacks a header or a status", c.readableBytes, c.writableBytes)
	}
	var encoded [virtio.BlockHeaderSize]byte
	var output [][]byte
	input := consumePrefix(c.buffers[:c.readableCount], encoded[:])
	output, r.statusByte = cutLastByte(c.buffers[c.readableCount:])
	inputBytes, outputBytes := c.readableBytes-virtio.BlockHeaderSize, c.writableBytes-1
	r.operation.Flags, r.operation.Offset, r.operation.Length, r.operation.Buffers = 0, 0, 0, nil
	r.status, r.isFinished, r.remainingBuffers = virtio.BlockStatusOK, false, nil

	var writtenBytes uint64
	switch header := virtio.DecodeBlockHeader(encoded[:]); header.Type {
	case virtio.BlockRead:
		r.decodeTransfer(d, block.Read, header.Sector, output, outputBytes, inputBytes)
		writtenBytes = uint64(r.operation.Length)
	case virtio.BlockWrite:
		r.decodeTransfer(d, block.Write, header.Sector, input, inputBytes, outputBytes)
	case virtio.BlockFlush:
		r.operation.Operation = block.Flush
	case virtio.BlockDiscard:
		r.decodeRange(d, block.Discard, input, inputBytes, 0)
	case virtio.BlockWriteZeroes:
		r.decodeRange(d, block.WriteZeroes, input, inputBytes, virtio.BlockRangeUnmap)
	case virtio.BlockGetSerial:
		var serial [virtio.BlockSerialSize]byte
		copy(serial[:], d.serial)
		block.ScatterBuffer(output, serial[:])
		writtenBytes = virtio.BlockSerialSize
		r.finish(virtio.BlockStatusOK)
	default:
		r.finish(virtio.BlockStatusUnsupported)
	}
	c.trimWritableRanges(writtenBytes) // The guest can list a terabyte, which would take seconds to mark.
	if r.getTransferBytes() > maxTransferBytes {
		r.remainingBuffers, r.operation.Length = r.operation.Buffers, 0
		r.selectNextPart()
	}
	return nil
}

// selectNextPart advances r.operation to the next maxTransferBytes of r.remainingBuffers.
func (r *request) selectNextPart() {
	part := &r.operation
	part.Tag += 1 << 56 // The guest sees no reply between the parts.
	part.Offset, part.Length, part.Buffers = part.Offset+part.Length, 0, nil
	for len(r.remainingBuffers) > 0 && part.Length < maxTransferBytes {
		buffer := r.remainingBuffers[0]
		length := min(int64(len(buffer)), maxTransferBytes-part.Length)
		part.Buffers, part.Length, r.remainingBuffers[0] = append(part.Buffers, buffer[:length]), part.Length+length, buffer[length:]
		if length == int64(len(buffer)) {
			r.remainingBuffers = r.remainingBuffers[1:]
		}
	}
}

// getTransferBytes returns the size of the data of a request that the device gets.
func (r *request) getTransferBytes() int64 {
	if len(r.operation.Buffers) == 0 {
		return 0
	}
	return r.operation.Length
}

func (r *request) finish(status virtio.BlockStatus) { r.status, r.isFinished = status, true }

// decodeTransfer handles a read or a write. oppositeBytes is the size of its buffers in the other direction.
func (r *request) decodeTransfer(d *disk, operation block.Operation, sector uint64, buffers [][]byte, length, oppositeBytes int64) {
	if length%virtio.SectorSize != 0 || length > maxChainBytes || oppositeBytes != 0 {
		r.finish(virtio.BlockStatusIOError)
		return
	}
	r.operation.Buffers = buffers
	r.setOperation(d, operation, sector, uint64(length/virtio.SectorSize))
}

func (r *request) decodeRange(d *disk, operation block.Operation, input [][]byte, inputBytes int64, allowedFlags uint32) {
	if inputBytes != virtio.BlockRangeSize {
		r.finish(virtio.BlockStatusUnsupported)
		return
	}
	var encoded [virtio.BlockRangeSize]byte
	consumePrefix(input, encoded[:])
	switch blockRange := virtio.DecodeBlockRange(encoded[:]); {
	case blockRange.Flags&^allowedFlags != 0:
		r.finish(virtio.BlockStatusUnsupported)
	case blockRange.SectorCount > maxRangeSectors:
		r.finish(virtio.BlockStatusIOError)
	default:
		r.setOperation(d, operation, blockRange.Sector, uint64(blockRange.SectorCount))
	}
}

func (r *request) setOperation(d *disk, operation block.Operation, sector, sectorCount uint64) {
	switch {
	case sector > d.sectorCount || sectorCount > d.sectorCount-sector, d.isReadOnly && operation.IsModifying():
		r.finish(virtio.BlockStatusIOError)
	case sectorCount == 0:
		r.finish(virtio.BlockStatusOK)
	default:
		r.operation.Operation, r.operation.Offset, r.operation.Length = operation, int64(sector)*virtio.SectorSize, int64(sectorCount)*virtio.SectorSize
		if operation.IsModifying() {
			r.operation.Flags = d.modificationFlags
		}
	}
}
