package balance

import (
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
)

const (
	// MaxBatchSize bounds the data of one batch, which the leader holds in memory.
	MaxBatchSize = 32 << 20
	// targetStall leaves room within 100 ms for variation, and for the guest to get its layout back.
	targetStall = 30 * time.Millisecond
)

// GetNextBatchSize returns the size that keeps a file without layouts for targetStall, after a batch of size has
// done so for stall. It is in whole extents, which stay aligned on the unit, and at most one more than before.
func GetNextBatchSize(size uint64, stall time.Duration) uint64 {
	const extentSize = metadata.DefaultExtentSize
	fitting := size * uint64(targetStall) / uint64(max(stall, 1))
	return max(min(fitting/extentSize*extentSize, size+extentSize, MaxBatchSize), extentSize)
}
