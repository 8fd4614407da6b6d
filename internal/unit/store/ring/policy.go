package ring

import "time"

const (
	// minSegmentCount leaves room for destaging to run beside new writes.
	minSegmentCount = 8
	// maxSegmentCount, 128 GiB, bounds the index and the time that Open takes to build it.
	maxSegmentCount = 1<<positionBits/slotsPerSegment - 1

	// maintenanceInterval is the longest time for which no checkpoint calls a flushed frame durable.
	maintenanceInterval = time.Second
	// idleIntervalCount intervals without a change start a drain, which puts all blocks in address order.
	idleIntervalCount = 5
)

// spaceUsage is the input of computeSegmentTarget, in bytes.
type spaceUsage struct{ home, log, available uint64 }

// computeSegmentTarget returns the size that the log should have. A longer log absorbs more
// overwrites before destaging, but it leaves at least as much space to first writes as it takes.
func computeSegmentTarget(usage spaceUsage, logRatio float64) int {
	size := min(logRatio*float64(usage.home), float64(usage.log+usage.available)/2)
	return int(min(max(size/segmentStride, minSegmentCount), maxSegmentCount))
}

// computeFreeTarget returns the free slots below which destaging runs. They absorb the writes of one round.
func computeFreeTarget(segmentCount int) position {
	return position(min(max(segmentCount/24, 3), 256)) * slotsPerSegment
}

// computeRoundLength returns how many slots one round of destaging frees. Each round ends with three syncs.
func computeRoundLength(segmentCount int) position {
	return (computeFreeTarget(segmentCount) / 2).segmentStart()
}

// isDrainWorthwhile reports whether destaging the whole log releases more blocks than it can write.
func isDrainWorthwhile(deallocatedBlockCount uint64, usedSlotCount position) bool {
	return deallocatedBlockCount >= uint64(max(usedSlotCount, slotsPerSegment))
}
