package load

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/require"
)

const serviceTime = time.Millisecond

// simulatedHost runs an Engine for 2 s of virtual time on devices in memory.
type simulatedHost struct {
	workload   *workload.Workload
	devices    []*memoryDevice
	statistics Statistics

	mutex                                 sync.Mutex
	outstandingCount, maxOutstandingCount int
}

type memoryDevice struct {
	host    *simulatedHost
	sectors map[int64][base.SectorSize]byte
	// stalledUntil delays every completion until then.
	stalledUntil time.Time
	dropsWrites  bool
	isInvolved   *atomic.Bool

	requestCounts                               map[client.Operation]int
	outstandingSyncCount, writesDuringSyncCount int
}

func (d *memoryDevice) Close(context.Context) error { return nil }

func (d *memoryDevice) submit(r *request) {
	d.countRequest(r, 1)
	time.AfterFunc(max(serviceTime, time.Until(d.stalledUntil)), func() {
		d.transferData(r)
		d.countRequest(r, -1)
		r.complete(nil)
	})
}

func (d *memoryDevice) countRequest(r *request, change int) {
	d.host.mutex.Lock()
	defer d.host.mutex.Unlock()
	d.requestCounts[r.Operation] += max(0, change)
	d.host.outstandingCount += change
	d.host.maxOutstandingCount = max(d.host.maxOutstandingCount, d.host.outstandingCount)
	if r.Operation == client.OperationSync {
		d.outstandingSyncCount += change
	} else if r.Operation == client.OperationWrite && d.outstandingSyncCount > 0 {
		d.writesDuringSyncCount++
	}
}

func (d *memoryDevice) transferData(r *request) {
	d.host.mutex.Lock()
	defer d.host.mutex.Unlock()
	for position := int64(0); position < r.Length; position += base.SectorSize {
		switch sector := d.sectors[r.Offset+position]; {
		case r.Operation == client.OperationRead:
			copy(r.Data[position:], sector[:])
		case r.Operation != client.OperationWrite:
			delete(d.sectors, r.Offset+position)
		case !d.dropsWrites:
			d.sectors[r.Offset+position] = [base.SectorSize]byte(r.Data[position:])
		}
	}
}

func newSimulatedHost(t testing.TB, overrides ...string) *simulatedHost {
	t.Helper()
	defaults := []string{"hosts=1", "images=4", "duration_s=2", "warmup_s=0", "working_set_mib=0.25", "rate_ops_per_s=4000", "allocations_per_minute=0"}
	w, err := workload.Load("smoke", append(defaults, overrides...)...)
	require.NoError(t, err)
	h := &simulatedHost{workload: w}
	for range w.ImageCount {
		h.devices = append(h.devices, &memoryDevice{host: h, sectors: map[int64][base.SectorSize]byte{}, requestCounts: map[client.Operation]int{}})
	}
	return h
}

// runtimeTimer follows the virtual time of package synctest.
type runtimeTimer struct{ *time.Timer }

func (t runtimeTimer) setDeadline(deadline time.Time) { t.Reset(time.Until(deadline)) }
func (t runtimeTimer) close()                         { t.Stop() }

func runEngine[D Device](t testing.TB, w *workload.Workload, statistics *Statistics, devices []D) (report history.Report) {
	t.Helper()
	journal, engine := history.OpenJournal(make([]byte, 4<<20)), NewEngine(w, 0, w.ComputeImageRates(), statistics)
	var attachments []*Attachment
	for index := range w.ImageCount {
		geometry := w.NewGeometry(index)
		attachments = append(attachments, NewAttachment(devices[index], journal, history.Attachment{
			Image: history.ImageID(index), Epoch: 1, GranuleSize: int(geometry.GranuleSize), WritableGranuleCount: geometry.WritableGranuleCount(),
		}))
		if device, isSimulated := any(devices[index]).(*memoryDevice); isSimulated {
			attachments[index].IsInvolved = device.isInvolved
		}
		engine.StartImage(attachments[index], geometry)
	}
	engine.newTimer = func(expire func()) (timer, error) { return runtimeTimer{time.AfterFunc(workload.Never, expire)}, nil }
	require.NoError(t, engine.Start(t.Context(), time.Now()))
	time.Sleep(w.Duration.Duration() + 10*serviceTime) // The sync of StopImage does not wait for a queue slot.
	for _, attachment := range attachments {
		<-engine.StopImage(attachment)
	}
	require.NoError(t, report.CheckJournals(journal.Bytes()))
	return report
}

func (h *simulatedHost) runWithoutViolation(t *testing.T) {
	t.Helper()
	if report := runEngine(t, h.workload, &h.statistics, h.devices); report.Err() != nil {
		t.Fatalf("%+v", report)
	}
}

func requireNear[T int | uint64 | time.Duration](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if math.Abs(float64(actual)/float64(expected)-1) > 0.06 {
		t.Errorf("%s is %v, expected about %v", name, actual, expected)
	}
}

func TestOpenLoopHoldsItsRates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimulatedHost(t, "allocations_per_minute=3000")
		h.runWithoutViolation(t)
		requireNear(t, "OperationCount", h.statistics.OperationCount, 8100)
		requireNear(t, "SavedWriteCount", h.statistics.SavedWriteCount, 6100)
		requireNear(t, "sync count", h.statistics.Sync.Count, 6100/8)
		requireNear(t, "AllocationCount", h.statistics.AllocationCount, 100)
		requireNear(t, "median read latency", h.statistics.Read.GetQuantile(0.5), serviceTime)
		requireNear(t, "median sync latency", h.statistics.Sync.GetQuantile(0.5), 2*serviceTime)
	})
}

func TestStallIsMeasuredFromDueTimesAndSparesOtherImages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimulatedHost(t, "image_zipf=0", `operations=[{"op":"read"}]`)
		h.devices[0].stalledUntil = time.Now().Add(time.Second)
		h.runWithoutViolation(t)
		// An eighth of all requests arrive at the stalled image, evenly over its stall.
		requireNear(t, "latency of the other images", h.statistics.Read.GetQuantile(0.8), serviceTime)
		requireNear(t, "latency of an early stalled request", h.statistics.Read.GetQuantile(0.99), 920*time.Millisecond)
	})
}

func TestSeveralStalledImagesLeaveSlotsAndAreMeasuredApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimulatedHost(t, "image_zipf=2", "images=8", "queue_depth_per_host=16", "rate_ops_per_s=8000")
		rates := h.workload.ComputeImageRates()
		for index, device := range h.devices {
			if rates[index] == slices.Min(rates) {
				continue
			}
			device.stalledUntil, device.isInvolved = time.Now().Add(time.Second), new(atomic.Bool)
			device.isInvolved.Store(true)
		}
		h.runWithoutViolation(t)
		if uninvolved, involved := h.statistics.Sync.GetQuantile(0.9), h.statistics.InvolvedSync.Max; uninvolved > 20*serviceTime || involved < time.Second/2 {
			t.Fatalf("p90 of the uninvolved syncs is %v, and the longest involved one took %v", uninvolved, involved)
		}
	})
}

func TestClosedLoopKeepsItsDepthAndChecksEveryOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimulatedHost(t, "rate_ops_per_s=0", "queue_depth_per_host=5", "wait_for_sync=true", "alignment_bytes=512",
			`operations=[{"size_bytes":1536},{"op":"read","size_bytes":8192},{"op":"discard","size_bytes":512},{"op":"write_zeroes"}]`)
		h.runWithoutViolation(t)
		counts := h.devices[0].requestCounts
		mutationCount := counts[client.OperationWrite] + counts[client.OperationDiscard] + counts[client.OperationWriteZeroes]
		if h.maxOutstandingCount != 5 || h.devices[0].writesDuringSyncCount > 0 || counts[client.OperationSync] != (mutationCount+7)/8 {
			t.Fatalf("depth %d, %d writes during a sync, requests %v", h.maxOutstandingCount, h.devices[0].writesDuringSyncCount, counts)
		}
	})
}

func TestClosedLoopFollowsSkewUpToTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimulatedHost(t, "rate_ops_per_s=0", "queue_depth_per_host=8", "images=3", "image_zipf=1", "max_image_ops_per_s=3500", `operations=[{"op":"read"}]`)
		h.runWithoutViolation(t)
		expectedByWeight := map[float64]int{1: 7000, 1.0 / 2: 5400, 1.0 / 3: 3600}
		for index, weight := range h.workload.ComputeImageRates() {
			requireNear(t, "read count", h.devices[index].requestCounts[client.OperationRead], expectedByWeight[weight])
		}
	})
}

func TestIntervalBoundsTheAgeOfAnUnsyncedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimulatedHost(t, "sync_every_writes=0", "sync_interval_ms=100")
		h.runWithoutViolation(t)
		requireNear(t, "maximum save latency", h.statistics.Save.Max, 100*time.Millisecond)
	})
}

func TestLostWritesAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimulatedHost(t)
		h.devices[1].dropsWrites = true
		if report := runEngine(t, h.workload, &h.statistics, h.devices); report.ViolationCount == 0 {
			t.Fatalf("no violation in %+v", report)
		}
	})
}

func TestQuantileErrorIsBounded(t *testing.T) {
	for latency := time.Duration(1); latency < time.Hour; latency += latency/7 + 1 {
		var histogram Histogram
		histogram.Record(latency)
		histogram.Record(workload.Never)
		if actual := histogram.GetQuantile(0.5); actual < latency || actual > latency+latency/64 {
			t.Fatalf("the quantile of %v is %v", latency, actual)
		}
	}
}

type nullDevice struct{ Device }

func (nullDevice) submit(r *request) { r.complete(nil) }

// BenchmarkEngine reports the cost of generating, recording and measuring one 4 KiB write.
func BenchmarkEngine(b *testing.B) {
	h := newSimulatedHost(b, "images=18", "duration_s=1", "working_set_mib=4", "rate_ops_per_s=0", "max_image_ops_per_s=0", "operations=[{}]")
	for b.Loop() {
		runEngine(b, h.workload, &h.statistics, make([]nullDevice, 18))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(h.statistics.SavedWriteCount), "ns/write")
}
