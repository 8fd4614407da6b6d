package store

import (
	"fmt"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// blockSize is the unit of checksums and of allocation, in bytes.
const blockSize = base.BlockSize

// goldenRatio is the multiplier of Fibonacci hashing, which spreads regular values over the high bits.
const goldenRatio = 0x9e3779b97f4a7c15

// blockNumber is the index of a block in the logical unit.
type blockNumber uint64

func blockAt(offset base.DeviceOffset) blockNumber { return blockNumber(offset / blockSize) }

func (n blockNumber) offset() base.DeviceOffset { return base.DeviceOffset(n) * blockSize }

func (n blockNumber) region() uint32 { return uint32(n / blocksPerRegion) }

// checksum is a ring.Checksum with 0 replaced by 1.
type checksum uint32

// holeChecksum marks a block that is not allocated.
const holeChecksum checksum = 0

var zeroBlock [blockSize]byte

// computeChecksum is the CRC-32C, for the store's own structures.
func computeChecksum(block []byte) checksum { return computeBlockChecksum(datahash.NoKey, block) }

func computeBlockChecksum(key datahash.Key, block []byte) checksum {
	return checksum(max(1, ring.ComputeBlockChecksum(key, block)))
}

// isBlockIntact reports whether block is allocated and has the checksum expected.
func isBlockIntact(hasher *ring.Hasher, block []byte, expected checksum) bool {
	return expected != holeChecksum && hasher.IsIntact(block, ring.Checksum(expected))
}

// sliceBlock returns the block at index of buffer.
func sliceBlock(buffer []byte, index int) []byte { return buffer[index*blockSize:][:blockSize] }

func bufferRange(buffer []byte, offset base.DeviceOffset) base.DeviceRange {
	return base.NewRange(offset, uint64(len(buffer)))
}

func validateRange(extent base.DeviceRange, size uint64) error {
	if (extent.Start|extent.End)%base.SectorSize != 0 || extent.Start > extent.End || uint64(extent.End) > size {
		return fmt.Errorf("%w: bytes [%d, %d) of %d", ErrInvalidRange, extent.Start, extent.End, size)
	}
	return nil
}

// firstPiece returns the longest prefix of extent that is either part of one
// block, or whole blocks that cross no multiple of stride.
func firstPiece(extent base.DeviceRange, stride base.DeviceOffset) base.DeviceRange {
	start := extent.Start
	if start%blockSize != 0 || extent.Length() < blockSize {
		return base.DeviceRange{Start: start, End: min(extent.End, (blockAt(start) + 1).offset())}
	}
	return base.DeviceRange{Start: start, End: min(blockAt(extent.End).offset(), start-start%stride+stride)}
}

// transferPieces validates a read or write and calls transfer for each piece (see firstPiece).
func transferPieces(buffer []byte, offset base.DeviceOffset, size uint64, stride base.DeviceOffset,
	transfer func(piece []byte, offset base.DeviceOffset) error,
) error {
	extent := bufferRange(buffer, offset)
	if err := validateRange(extent, size); err != nil {
		return err
	}
	for !extent.IsEmpty() {
		piece := firstPiece(extent, stride)
		extent.Start = piece.End
		if err := transfer(buffer[piece.Start-offset:piece.End-offset], piece.Start); err != nil {
			return err
		}
	}
	return nil
}

// blockTransfer reads or writes whole blocks.
type blockTransfer func(blocks []byte, first blockNumber) error

var blockPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

// readPiece reads whole blocks or part of one.
func readPiece(buffer []byte, offset base.DeviceOffset, read blockTransfer) error {
	if len(buffer) >= blockSize {
		return read(buffer, blockAt(offset))
	}
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	err := read(block[:], blockAt(offset))
	copy(buffer, block[offset%blockSize:])
	return err
}

// regionLocks serializes changes to the regions that hash to the same lock.
type regionLocks [256]struct {
	sync.Mutex
	_ [56]byte // Pads to a cache line.
}

func computeLockIndex(offset base.DeviceOffset) uint8 {
	return uint8(uint64(offset/regionSize) * goldenRatio >> 56)
}

func (l *regionLocks) lockRegion(offset base.DeviceOffset) *sync.Mutex {
	lock := &l[computeLockIndex(offset)].Mutex
	lock.Lock()
	return lock
}

// deallocatePieces implements Store.Deallocate. It skips holes, writes zeros
// to partial blocks, and calls deallocate for each other piece (see firstPiece).
func deallocatePieces(store Store, extent base.DeviceRange, deallocate func(piece base.DeviceRange) error) error {
	if err := validateRange(extent, store.Size()); err != nil {
		return err
	}
	for !extent.IsEmpty() {
		piece := firstPiece(extent, regionSize)
		allocation, err := store.AllocationStatus(extent)
		switch {
		case err != nil:
		case !allocation.IsAllocated && allocation.Length >= piece.Length():
			holeEnd := extent.Start + base.DeviceOffset(allocation.Length)
			piece.End = max(piece.End, holeEnd-holeEnd%regionSize)
		case piece.Length() < blockSize:
			err = store.Write(zeroBlock[:piece.Length()], piece.Start)
		default:
			err = deallocate(piece)
		}
		if err != nil {
			return err
		}
		extent.Start = piece.End
	}
	return nil
}

// describeAllocation implements Store.AllocationStatus. findRunEnd returns the
// state of block first, and a later block up to which all have that state.
func describeAllocation(extent base.DeviceRange, size uint64,
	findRunEnd func(first blockNumber) (end blockNumber, isAllocated bool, err error),
) (Allocation, error) {
	if err := validateRange(extent, size); err != nil || extent.IsEmpty() {
		return Allocation{}, err
	}
	end, isAllocated, err := findRunEnd(blockAt(extent.Start))
	if err != nil {
		return Allocation{}, err
	}
	return Allocation{Length: uint64(min(end.offset(), extent.End) - extent.Start), IsAllocated: isAllocated}, nil
}

// findRunEndInRegion returns the state of block first, and where it changes or the region ends.
func findRunEndInRegion(first blockNumber, isBlockAllocated func(blockNumber) bool) (end blockNumber, isAllocated bool) {
	end, isAllocated = first+1, isBlockAllocated(first)
	for end%blocksPerRegion != 0 && isBlockAllocated(end) == isAllocated {
		end++
	}
	return end, isAllocated
}
