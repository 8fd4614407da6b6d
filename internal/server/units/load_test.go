package units

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/server/balance"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestLoadMeterMeasuresOneProcess(t *testing.T) {
	var meter loadMeter
	now := time.Now()
	record := func(processID uint64, counters control.Counters) {
		now = now.Add(time.Second)
		meter.recordStatus(control.Status{ProcessID: processID, Counters: counters}, now.Add(-time.Millisecond), now)
	}
	record(1, control.Counters{WrittenBytes: 1 << 40})
	record(2, control.Counters{WrittenBytes: 100, FlushCount: 1})
	if sample, isKnown := meter.takeSample(); isKnown {
		t.Fatalf("the sample across a restart is %+v, expected none", sample)
	}
	record(2, control.Counters{WrittenBytes: 200, FlushCount: 2})
	record(2, control.Counters{WrittenBytes: 400, ReadBytes: 100, FlushCount: 3, ReadCount: 2, WaitNanoseconds: uint64(8 * time.Millisecond)})
	if sample, _ := meter.takeSample(); sample != (balance.Sample{BytesPerSecond: 200, Latency: 3 * time.Millisecond}) {
		t.Fatalf("the sample is %+v, expected 200 bytes per second and 3ms", sample)
	}
	record(3, control.Counters{FlushCount: 1})
	record(3, control.Counters{FlushCount: 2})
	if sample, isKnown := meter.takeSample(); isKnown {
		t.Fatalf("the sample of a unit that reports no wait is %+v, expected none", sample)
	}
}
