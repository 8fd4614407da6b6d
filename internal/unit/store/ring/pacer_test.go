package ring

import (
	"slices"
	"testing"
)

// batchRecorder notes the size of each batch, and can append beside it.
type batchRecorder struct {
	device
	sizes      []int
	afterBatch func()
}

func (r *batchRecorder) writeBatch(transfers []transfer) {
	r.device.writeBatch(transfers)
	r.sizes = append(r.sizes, len(transfers))
	r.afterBatch()
}

func (r *batchRecorder) readBatch(transfers []transfer) {
	r.device.readBatch(transfers)
	r.afterBatch()
}

func TestDestagingDeepensOnlyWhenSlotsRunOutOrTheStoreIsIdle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isWriting, isReading, isFull bool
		expectedMaxSize              int
	}{
		"writing": {true, false, false, minPacedDepth}, "reading": {false, true, false, minPacedDepth},
		"idle": {false, false, false, aioQueueDepth}, "full": {true, true, true, aioQueueDepth},
	} {
		s := newSimulatedStore(t)
		for block := BlockNumber(0); block < 2*BlocksPerRegion; block += 2 {
			s.appendChange(ChangeWrite, block, 1)
		}
		if syncStore(t, s); test.isFull {
			s.fillLog()
		}
		recorder := &batchRecorder{device: s.disk, afterBatch: func() {}}
		if s.destager.device.device = recorder; test.isWriting {
			recorder.afterBatch = func() { s.RaiseFlushCounter(s.FlushCounter() + 1); syncStore(t, s) }
		}
		if test.isReading {
			s.diskReadSemaphore <- struct{}{}
		}
		s.destageDurable()
		if actual := slices.Max(recorder.sizes); min(actual, aioQueueDepth) != test.expectedMaxSize {
			t.Errorf("%s: the largest batch has %d requests, expected %d", name, actual, test.expectedMaxSize)
		}
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(int64(len(s.history)))
	}
}

func TestBackgroundWorkHasItsFullDepthWhileWritesStillHaveSlots(t *testing.T) {
	t.Parallel()
	const segmentCount = 256
	freeTarget, window := computeFreeTarget(segmentCount), computeSweepWindow(segmentCount, 0)
	roundLength := computeRoundLength(segmentCount, maxPacedDepth, 0)
	for name, test := range map[string]struct{ actual, expected int }{
		"round at the target":            {computeRoundDepth(freeTarget, segmentCount), minPacedDepth},
		"round with slots for two":       {computeRoundDepth(2*roundLength, segmentCount), maxPacedDepth},
		"sweep at its start":             {computeSweepDepth(logCursors{limit: freeTarget + window}, segmentCount, window, 1), minPacedDepth},
		"sweep ahead of its schedule":    {computeSweepDepth(logCursors{limit: freeTarget + window/2}, segmentCount, window, 0.25), minPacedDepth},
		"sweep that destaging waits for": {computeSweepDepth(logCursors{limit: freeTarget}, segmentCount, window, 0.25), maxPacedDepth},
	} {
		if test.actual != test.expected {
			t.Errorf("%s: the depth is %d, expected %d", name, test.actual, test.expected)
		}
	}
}
