package throttle

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

type recordingSink struct {
	mutex   sync.Mutex
	offsets []int64
}

func (s *recordingSink) Start(requests []*block.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range requests {
		s.offsets = append(s.offsets, request.Offset)
	}
}

func (s *recordingSink) requireCount(t *testing.T, minimum, maximum int) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(s.offsets); count < minimum || count > maximum || !slices.IsSorted(s.offsets) {
		t.Fatalf("%d requests started (in order: %t), expected %d to %d", count, slices.IsSorted(s.offsets), minimum, maximum)
	}
}

func submitRequests(throttle *Throttle, count int64, operation block.Operation, length int64) *recordingSink {
	sink := &recordingSink{}
	for offset := range count {
		throttle.Submit(sink, []*block.Request{{Operation: operation, Offset: offset, Length: length}})
	}
	return sink
}

func TestRateAfterIdleTime(t *testing.T) {
	for name, test := range map[string]struct {
		limits        base.Limits
		operation     block.Operation
		length        int64
		expectedCount int
	}{
		"iops":               {base.Limits{IOPS: 5000}, block.Write, 4096, 10000},
		"bandwidth":          {base.Limits{BytesPerSecond: 100 << 20}, block.Read, 1 << 20, 200},
		"stricter iops":      {base.Limits{IOPS: 100, BytesPerSecond: 100 << 20}, block.Write, 4096, 200},
		"stricter bandwidth": {base.Limits{IOPS: 5000, BytesPerSecond: 1 << 20}, block.Write, 4096, 512},
		"discard":            {base.Limits{IOPS: 100, BytesPerSecond: 1 << 20}, block.Discard, 1 << 30, 200},
		"flush":              {base.Limits{IOPS: 100}, block.Flush, 0, 20000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var throttle Throttle
				throttle.SetLimits(test.limits)
				time.Sleep(time.Hour)
				sink := submitRequests(&throttle, 20000, test.operation, test.length)
				time.Sleep(2 * time.Second)
				sink.requireCount(t, test.expectedCount, test.expectedCount*103/100)

				synctest.Wait()
				throttle.SetLimits(base.Limits{})
				sink.requireCount(t, 20000, 20000)
				if throttle.IsActive() {
					t.Fatal("the throttle is active without limits")
				}
			})
		})
	}
}

func TestMeterIgnoresBurst(t *testing.T) {
	var meter Meter
	const sampleCount = 10000
	for index := range int64(sampleCount) {
		meter.AddSample((index+1)*500, (index+1)*500*base.LoadRequestSize, 10*time.Second)
		if load := meter.GetLoad(); load != 100 {
			t.Fatalf("load after sample %d is %d, expected 100", index, load)
		}
	}
	meter.AddSample(sampleCount*500+100_000, sampleCount*500*base.LoadRequestSize, 10*time.Second)
	if load := meter.GetLoad(); load <= 100 || load > 110 {
		t.Fatalf("load after 10 s at 100 times the rate is %d, expected 101 to 110", load)
	}
}
