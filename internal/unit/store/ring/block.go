package ring

import (
	"fmt"
	"unsafe"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// blockSize is the unit of checksums and of changes, in bytes.
	blockSize  = base.BlockSize
	regionSize = BlocksPerRegion * blockSize
)

// regionNumber is the index of the blocks whose entries fill one page of the table.
type regionNumber uint32

func (n BlockNumber) region() regionNumber { return regionNumber(n / BlocksPerRegion) }

func (n regionNumber) firstBlock() BlockNumber { return BlockNumber(n) * BlocksPerRegion }

// countToRegionEnd returns the number of blocks from n to the end of its region.
func (n BlockNumber) countToRegionEnd() int { return BlocksPerRegion - int(n%BlocksPerRegion) }

var zeroBlock [blockSize]byte

// sliceBlock returns the block at index of buffer.
func sliceBlock(buffer []byte, index int) []byte { return buffer[index*blockSize:][:blockSize] }

func getBufferRange(buffer []byte, offset base.DeviceOffset) base.DeviceRange {
	return base.NewRange(offset, uint64(len(buffer)))
}

func validateRange(extent base.DeviceRange, size uint64) error {
	if (extent.Start|extent.End)%base.SectorSize != 0 || extent.Start > extent.End || uint64(extent.End) > size {
		return fmt.Errorf("%w: bytes [%d, %d) of %d", ErrInvalidRange, extent.Start, extent.End, size)
	}
	return nil
}

func validateBlocks(first BlockNumber, count int, size uint64) error {
	if blockCount := BlockNumber(size / blockSize); first > blockCount || BlockNumber(count) > blockCount-first {
		return fmt.Errorf("%w: %d blocks from block %d of %d", ErrInvalidRange, count, first, blockCount)
	}
	return nil
}

// getFirstPiece returns the longest prefix of extent that is either part of one block, or whole blocks of one region.
func getFirstPiece(extent base.DeviceRange) base.DeviceRange {
	start := extent.Start
	if start%blockSize != 0 || extent.Length() < blockSize {
		return base.DeviceRange{Start: start, End: min(extent.End, (BlockAt(start) + 1).Offset())}
	}
	return base.DeviceRange{Start: start, End: min(BlockAt(extent.End).Offset(), start-start%regionSize+regionSize)}
}

// newAlignedBuffer returns memory that O_DIRECT accepts.
func newAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+blockSize)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%blockSize:][:size]
}

// assert stops the process before a broken invariant reaches the disk.
func assert(isTrue bool, invariant string) {
	if !isTrue {
		panic("store invariant violated: " + invariant)
	}
}
