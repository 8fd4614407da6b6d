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

func TestDestagingDeepensOnlyWhenSlotsRunOutOrNothingIsWritten(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isWriting, isFull bool
		expectedMaxSize   int
	}{"busy": {true, false, minPacedDepth}, "idle": {false, false, aioQueueDepth}, "full": {true, true, aioQueueDepth}} {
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
		s.destageDurable()
		if actual := slices.Max(recorder.sizes); min(actual, aioQueueDepth) != test.expectedMaxSize {
			t.Errorf("%s: the largest batch has %d requests, expected %d", name, actual, test.expectedMaxSize)
		}
		s.reopen(s.disk.applyCrash(dropBlock)).verifyPrefix(int64(len(s.history)))
	}
}
