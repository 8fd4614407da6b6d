package ring

const (
	minPacedDepth, maxPacedDepth = 2, 64
	// pacedBytesPerRequest is the transfer size that costs a disk about as much as a second request.
	pacedBytesPerRequest = 32 << 10
	// fullDepthRequestCount requests make one batch at maxPacedDepth, of which the device keeps aioQueueDepth in flight.
	fullDepthRequestCount = 8 * aioQueueDepth
)

// computeDepth doubles from minPacedDepth to maxPacedDepth with each sixth of target that remaining lacks.
func computeDepth(remaining, target position) int {
	return min(minPacedDepth<<(6*(target-min(target, remaining))/target), maxPacedDepth)
}

// pacer chooses how many requests a background step has in the disk at a time, because a commit queues behind them.
type pacer struct {
	depth    int
	lastHead position
}

// selectDepth returns at least neededDepth, and doubles the depth for as long as nothing is appended.
func (p *pacer) selectDepth(head position, neededDepth int) int {
	if head != p.lastHead {
		p.depth, p.lastHead = 0, head
	}
	p.depth = max(neededDepth, min(2*p.depth, maxPacedDepth))
	return p.depth
}

// pacedDevice runs the batches of destaging in parts, which grow as the free slots run out.
type pacedDevice struct {
	device
	engine *engine
	pacer  pacer
}

func (d *pacedDevice) readBatch(transfers []transfer)  { d.runInParts(transfers, d.device.readBatch) }
func (d *pacedDevice) writeBatch(transfers []transfer) { d.runInParts(transfers, d.device.writeBatch) }

func (d *pacedDevice) runInParts(transfers []transfer, run func([]transfer)) {
	for len(transfers) > 0 {
		cursors, segments := d.engine.getLogSnapshot()
		budget := d.pacer.selectDepth(cursors.head, computeDepth(cursors.limit-cursors.head, computeFreeTarget(len(segments.list))))
		if budget == maxPacedDepth || d.isMapped() {
			budget = fullDepthRequestCount
		}
		count := 0
		for ; count < len(transfers) && budget > 0; count++ {
			budget -= 1 + len(transfers[count].buffer)/pacedBytesPerRequest
		}
		run(transfers[:count])
		transfers = transfers[count:]
	}
}
