package ring

import (
	"math"
	"time"
)

const (
	minPacedDepth, maxPacedDepth = 2, 64
	// pacedBytesPerRequest is the transfer size that costs a disk about as much as a second request.
	pacedBytesPerRequest = 32 << 10
	// fullDepthRequestCount requests make one batch at maxPacedDepth, of which the device keeps aioQueueDepth in flight.
	fullDepthRequestCount = 8 * aioQueueDepth
)

// computeDepth grows exponentially from minPacedDepth to maxPacedDepth as margin falls from 1 to 0.
func computeDepth(margin float64) int {
	return int(math.Round(minPacedDepth * math.Pow(maxPacedDepth/minPacedDepth, 1-min(max(margin, 0), 1))))
}

// computeRoundDepth returns the depth of a round of destaging that starts with freeCount slots.
// It is highest at half of the target, so that the other half lasts until the round has ended.
func computeRoundDepth(freeCount position, segmentCount int) int {
	return computeDepth(2*float64(freeCount)/float64(computeFreeTarget(segmentCount)) - 1)
}

// computeSweepDepth returns the depth at which a sweep, of whose pages pendingFraction is left, ends before destaging needs it.
func computeSweepDepth(cursors logCursors, segmentCount int, window position, pendingFraction float64) int {
	const finishFraction = 0.2 // For the syncs and the directory.
	neededCount := float64(window) * (finishFraction + (1-finishFraction)*pendingFraction)
	return computeDepth((float64(cursors.countSweepMargin()) - float64(computeFreeTarget(segmentCount))) / neededCount)
}

// pacer chooses how many requests a background step has in the disk at a time, because a commit queues behind them.
type pacer struct {
	depth    int
	lastHead position
}

// selectDepth returns at least neededDepth, and doubles the depth for as long as nothing is appended or read from the disk.
func (p *pacer) selectDepth(head position, isReading bool, neededDepth int) int {
	if head != p.lastHead || isReading {
		p.depth, p.lastHead = 0, head
	}
	p.depth = max(neededDepth, min(2*p.depth, maxPacedDepth))
	return p.depth
}

func (e *engine) isReadingDisk() bool { return len(e.diskReadSemaphore) > 0 }

// pacedDevice runs the batches of destaging in parts.
type pacedDevice struct {
	device
	engine *engine
	pacer  pacer
	// roundDepth is constant within a round, because the free slots fall during each round and rise only at its end.
	roundDepth int
	// The reads of the log are sequential, so their rate says nothing about that of the writes.
	readLimit, writeLimit stepLimit
}

func (d *pacedDevice) readBatch(transfers []transfer) {
	d.runInParts(transfers, &d.readLimit, d.device.readBatch)
}
func (d *pacedDevice) writeBatch(transfers []transfer) {
	d.runInParts(transfers, &d.writeLimit, d.device.writeBatch)
}

// selectDepth returns the depth of the next part.
func (d *pacedDevice) selectDepth() int {
	cursors, segments := d.engine.getLogSnapshot()
	neededDepth := d.roundDepth
	if cursors.limit-cursors.head < computeFreeTarget(len(segments.list))/4 {
		neededDepth = maxPacedDepth
	}
	return d.pacer.selectDepth(cursors.head, d.engine.isReadingDisk(), neededDepth)
}

func (d *pacedDevice) runInParts(transfers []transfer, limit *stepLimit, run func([]transfer)) {
	for len(transfers) > 0 {
		budget := d.selectDepth()
		if budget == maxPacedDepth || d.isMapped() {
			budget = fullDepthRequestCount
		}
		budget = d.engine.limitStepSize(limit, budget)
		count, size, startTime := 0, 0, time.Now()
		for ; count < len(transfers) && size < budget; count++ {
			size += 1 + len(transfers[count].buffer)/pacedBytesPerRequest
		}
		run(transfers[:count])
		limit.recordStep(size, startTime)
		transfers = transfers[count:]
	}
}
