package ring

import "time"

const (
	// minSegmentCount leaves space for destaging to run beside new writes.
	minSegmentCount = 8
	// busySegmentCount is the size to which any sustained writes make the log grow, so that the syncs of rounds and sweeps are rare.
	busySegmentCount = 64
	// mappedSegmentCount is the size that a log on tmpfs may have however little is stored.
	mappedSegmentCount = 32
	// maxSegmentCount, 128 GiB, bounds the index and the time that Open takes to build it.
	maxSegmentCount      = 1<<positionBits/slotsPerSegment - 1
	minRoundSegmentCount = 4
	// slotsPerLiveBlock is the size of a log in which most blocks are overwritten before they reach the tail.
	// A longer one destages less, but exceeds the range in which a disk with a write cache is fast (journal/decisions/ring-speed.md).
	slotsPerLiveBlock = 3
	// slotsPerSweptRegion more slots make the sweeps of a sparse working set rare, for each writes two pages per region.
	slotsPerSweptRegion = 6
	minSweepPageCount   = 512
	// mappedLogRatio is the size of a log on tmpfs over the stored data. With the table, a store then takes under 1.25 times its data.
	mappedLogRatio = 0.19
	// The log leaves minSpaceMargin bytes and a part in spaceMarginDivisor of the free space, for others to use while it shrinks.
	minSpaceMargin     = 32 << 20
	spaceMarginDivisor = 32
	// An import makes the log grow to a part in importSpaceDivisor of the free space. Its blocks all go home, so a longer log only delays that.
	importSpaceDivisor = 16

	// maintenanceInterval is the longest time for which no checkpoint calls a flushed frame durable.
	maintenanceInterval = time.Second
	// A store is idle after idleIntervalCount intervals that each used at most idleSlotCount slots.
	// It then drains its log, which puts all blocks in address order, and gives the space back.
	idleIntervalCount = 5
	idleSlotCount     = 256
	// refusalDuration is how long the log stays below a size at which the file system refused space. A quota shows in no other way.
	refusalDuration = time.Minute
)

// logDemand is the input of computeSizeRange.
type logDemand struct {
	// In bytes. freeSpace is the available space together with that of the log.
	capacity, storedData, freeSpace uint64
	// newData is the part of storedData that was first written since the last sweep.
	newData uint64
	// liveBlockCount counts the blocks whose current version is in the log.
	liveBlockCount int
	// sweptRegionCount is engine.loggedRegionCount.
	sweptRegionCount int
	isIdle, isMapped bool
	// isImporting says that most recent changes are first writes.
	isImporting bool
	// logRatio is Options.LogRatio.
	logRatio float64
}

// sizeRange bounds the segments of the log. A shorter log grows when it runs out of free slots, and a longer one shrinks.
type sizeRange struct {
	lower, upper int
	// mayRelocate says that random writes are costly, and that the log has space to grow, as relocated blocks stay live in it.
	mayRelocate bool
}

// computeSizeRange lets the log absorb the overwrites of its working set, in nearly all of the free space.
// First writes predict more, so it leaves up to half for those.
func (d logDemand) computeSizeRange() sizeRange {
	if d.isIdle {
		return sizeRange{lower: minSegmentCount, upper: minSegmentCount}
	}
	freeSpace, storedData := float64(d.freeSpace), float64(d.storedData)
	limit := min(max(freeSpace/2, freeSpace-freeSpace/spaceMarginDivisor-minSpaceMargin-4*float64(d.newData)), float64(d.capacity))
	if d.isMapped { // The free space of tmpfs is not free memory.
		limit = min(limit, max(mappedLogRatio*storedData, mappedSegmentCount*segmentStride))
	}
	if d.logRatio > 0 {
		limit = min(limit, d.logRatio*storedData)
	}
	limitCount := int(min(limit/segmentStride, maxSegmentCount))
	sweepCount := d.sweptRegionCount * slotsPerSweptRegion / slotsPerSegment
	usefulCount := max(busySegmentCount, d.liveBlockCount*slotsPerLiveBlock/slotsPerSegment+sweepCount)
	lower := min(usefulCount, limitCount-limitCount/64)
	if d.isImporting { // Sparse first writes still need the slots that last through their sweep.
		lower = min(lower, max(busySegmentCount, sweepCount, int(freeSpace/importSpaceDivisor/segmentStride)))
	}
	return sizeRange{
		lower: max(minSegmentCount, lower), upper: max(minSegmentCount, min(2*usefulCount, limitCount)),
		mayRelocate: !d.isMapped && 2*usefulCount <= limitCount,
	}
}

// computeFreeTarget returns the free slots below which destaging runs. They leave it time to run slowly.
func computeFreeTarget(segmentCount int) position {
	return position(min(max(segmentCount/8, 3), 256)) * slotsPerSegment
}

// computeRoundLength returns how many slots one round of destaging frees. Short rounds keep the free slots, and with them the
// pace, steady. But each ends with three syncs and writes the checkpoint twice, so they grow with the depth and with that.
func computeRoundLength(segmentCount, depth, checkpointSize int) position {
	slotCount := max(minRoundSegmentCount*slotsPerSegment*max(1, depth/8), 64*checkpointSize/blockSize)
	return max(slotsPerSegment, min(computeFreeTarget(segmentCount)/4, position(slotCount)).segmentStart())
}

// countSweepMargin returns how many slots can be written before the log is full unless a sweep ends.
func (c logCursors) countSweepMargin() position { return c.swept - c.tail + c.limit - c.head }

// computeSweepWindow returns how many slots can be written from the start of a sweep of about pageCount pages
// until destaging needs its end. The later a sweep starts, the more changes it skips.
func computeSweepWindow(segmentCount, pageCount int) position {
	slotCount := segmentCount * slotsPerSegment
	return position(min(max(pageCount*slotsPerSweptRegion, slotCount/16), slotCount/2))
}

// computeSweepLength returns by how many slots a partial sweep advances. A shorter one skips more changes, but each ends with syncs and the directory.
func computeSweepLength(segmentCount int) position {
	return position(max(segmentCount/8, 1)) * slotsPerSegment
}

// computeSweepPageLimit returns how many pages a partial sweep can write before the log is full. So writers
// that outrun the sweeps wait briefly and often. Each sweep also writes the checkpoint, so the least grows with that.
func computeSweepPageLimit(cursors logCursors, checkpointSize int) int {
	return max(int(cursors.countSweepMargin())/slotsPerSweptRegion, minSweepPageCount, 16*checkpointSize/blockSize)
}

// isDrainWorthwhile reports whether destaging the whole log releases more blocks than it can write.
func isDrainWorthwhile(deallocatedBlockCount uint64, usedSlotCount position) bool {
	return deallocatedBlockCount >= uint64(max(usedSlotCount, slotsPerSegment))
}
