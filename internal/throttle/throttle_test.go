package throttle

import (
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

// guest keeps its requests outstanding: each is submitted again 100 µs after its start.
type guest struct {
	t *testing.T
	Throttle
	mutex       sync.Mutex
	startCounts map[block.Operation]float64
	isQueued    map[*block.Request]bool
	hasEnded    bool
}

func runGuest(t *testing.T, limits base.Limits, test func(*guest)) {
	synctest.Test(t, func(t *testing.T) {
		g := &guest{t: t, startCounts: map[block.Operation]float64{}, isQueued: map[*block.Request]bool{}}
		g.SetLimits(limits)
		test(g)
		g.mutex.Lock()
		g.hasEnded = true
		g.mutex.Unlock()
		g.SetLimits(base.Limits{})
		time.Sleep(time.Second)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if len(g.isQueued) > 0 {
			t.Errorf("%d requests never started", len(g.isQueued))
		}
	})
}

func (g *guest) submitRequest(request *block.Request) {
	g.mutex.Lock()
	g.isQueued[request] = true
	g.mutex.Unlock()
	g.Submit(g, []*block.Request{request})
}

func (g *guest) addRequests(operation block.Operation, length int64, count int) {
	for range count {
		g.submitRequest(&block.Request{Operation: operation, Length: length})
	}
}

func (g *guest) Start(requests []*block.Request) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, request := range requests {
		if !g.isQueued[request] {
			g.t.Errorf("request %+v started twice", request)
		}
		delete(g.isQueued, request)
		if g.startCounts[request.Operation]++; !g.hasEnded {
			time.AfterFunc(100*time.Microsecond, func() { g.submitRequest(request) })
		}
	}
}

// requireRates checks the requests per second of the coming duration, within 3%.
func (g *guest) requireRates(duration time.Duration, expected map[block.Operation]float64) {
	g.t.Helper()
	g.mutex.Lock()
	clear(g.startCounts)
	g.mutex.Unlock()
	time.Sleep(duration)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for operation, expectedRate := range expected {
		if rate := g.startCounts[operation] / duration.Seconds(); math.Abs(rate-expectedRate) > 0.03*expectedRate {
			g.t.Errorf("operation %d ran at %.1f/s, expected %.1f/s", operation, rate, expectedRate)
		}
	}
}

func TestStricterLimitHoldsAndChangesLive(t *testing.T) {
	limits := base.Limits{TotalIOPS: base.Limit{Rate: 1000}, TotalBytes: base.Limit{Rate: 500 * 4096}}
	runGuest(t, limits, func(g *guest) {
		g.addRequests(block.Read, 4096, 8)
		g.addRequests(block.Write, 4096, 8)
		g.requireRates(2*time.Second, map[block.Operation]float64{block.Read: 250, block.Write: 250})
		limits.TotalBytes.Rate *= 4
		g.SetLimits(limits)
		g.requireRates(2*time.Second, map[block.Operation]float64{block.Read: 500, block.Write: 500})
	})
}

func TestWriteLimitDelaysNeitherReadsNorFlushes(t *testing.T) {
	runGuest(t, base.Limits{WriteIOPS: base.Limit{Rate: 100}}, func(g *guest) {
		g.addRequests(block.Discard, 1<<30, 32)
		g.addRequests(block.Read, 4096, 1)
		g.addRequests(block.Flush, 0, 1)
		g.requireRates(time.Second, map[block.Operation]float64{block.Discard: 100, block.Read: 10000, block.Flush: 10000})
	})
}

func TestBurstLastsItsLength(t *testing.T) {
	runGuest(t, base.Limits{ReadIOPS: base.Limit{Rate: 100, BurstRate: 1000, BurstSeconds: 3}}, func(g *guest) {
		g.addRequests(block.Read, 4096, 4)
		g.requireRates(3*time.Second, map[block.Operation]float64{block.Read: 1000})
		g.requireRates(10*time.Second, map[block.Operation]float64{block.Read: 100})
	})
}

func TestRequestAboveTheBurstStarts(t *testing.T) {
	runGuest(t, base.Limits{WriteBytes: base.Limit{Rate: 1 << 20, BurstRate: 2 << 20}}, func(g *guest) {
		g.addRequests(block.Write, 32<<20, 2)
		g.requireRates(3200*time.Second, map[block.Operation]float64{block.Write: 1.0 / 32})
	})
}

func TestSuspensionReleasesRequestsAndKeepsTheMeanRate(t *testing.T) {
	runGuest(t, base.Limits{TotalIOPS: base.Limit{Rate: 10}}, func(g *guest) {
		g.addRequests(block.Write, 4096, 51)
		g.Suspend()()
		if len(g.isQueued) > 0 {
			t.Errorf("%d requests are still queued", len(g.isQueued))
		}
		g.requireRates(5*time.Second, map[block.Operation]float64{block.Write: 0})
		g.requireRates(10*time.Second, map[block.Operation]float64{block.Write: 10})
	})
}

type recordingSink struct{ operations []block.Operation }

func (s *recordingSink) Start(requests []*block.Request) {
	for _, request := range requests {
		s.operations = append(s.operations, request.Operation)
	}
}

func TestReleasedRequestsPrecedeLaterOnesAndStillCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		var sink recordingSink
		throttle.SetLimits(base.Limits{WriteIOPS: base.Limit{Rate: 1}})
		throttle.Submit(&sink, []*block.Request{{Operation: block.Write}, {Operation: block.Write}, {Operation: block.Write}})
		throttle.ReleaseQueued()
		throttle.Submit(&sink, []*block.Request{{Operation: block.Flush}, {Operation: block.Read}, {Operation: block.Write}})
		time.Sleep(2 * time.Second)
		if expected := []block.Operation{block.Write, block.Write, block.Write, block.Flush, block.Read}; !slices.Equal(sink.operations, expected) {
			t.Errorf("started %v, expected %v", sink.operations, expected)
		}
	})
}
