package agent

import (
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/throttle"
)

// loadReportInterval also bounds the delay of a new limit whose notification was lost.
const loadReportInterval = 5 * time.Second

// limitUpdates is the state with which an attachmentTable follows the limits of its images.
type limitUpdates struct {
	// mutex is held across a call and the use of its reply: shared by opens, and exclusively by
	// followLimits. So the reply that follows a change is applied after every older one.
	mutex    sync.RWMutex
	requests chan struct{}
}

// findThrottleLocked returns the throttle that the attachments of an image share, or a new one.
func (t *attachmentTable) findThrottleLocked(imageID uint64) *throttle.Throttle {
	for _, a := range t.byKey {
		if a.imageID == imageID {
			return a.throttle
		}
	}
	return new(throttle.Throttle)
}

// handleImageChange implements client.Config.OnImageChange.
func (t *attachmentTable) handleImageChange(uint64) { sendSignal(t.limitUpdates.requests) }

// fetchLimits precedes the first request of a.
func (a *attachment) fetchLimits() error {
	a.table.limitUpdates.mutex.RLock()
	defer a.table.limitUpdates.mutex.RUnlock()
	return a.table.exchangeLoads([]*attachment{a}, map[uint64]uint64{a.imageID: 0})
}

// followLimits reports the loads of the images and updates their limits, until the agent ends.
func (t *attachmentTable) followLimits() {
	ticker := time.NewTicker(loadReportInterval)
	defer ticker.Stop()
	for sampleTime := time.Now(); t.ctx.Err() == nil; {
		select {
		case <-t.ctx.Done():
		case <-ticker.C:
		case <-t.limitUpdates.requests:
		}
		elapsed := time.Since(sampleTime)
		sampleTime = sampleTime.Add(elapsed)
		err := ignoreIfDone(t.ctx, t.reportLoads(elapsed))
		if err != nil {
			t.logger.Warn("cannot update the limits of the images", "error", err)
		}
	}
	for _, a := range t.listAttachments() { // The agent's exit waits for the queued requests.
		a.throttle.SetLimits(base.Limits{})
	}
}

func (t *attachmentTable) reportLoads(elapsed time.Duration) error {
	t.limitUpdates.mutex.Lock()
	defer t.limitUpdates.mutex.Unlock()
	attachments, loads := t.listAttachments(), map[uint64]uint64{}
	for _, a := range attachments {
		reads, writes := &a.counters[block.Read], &a.counters[block.Write]
		a.meter.AddSample(reads.requestCount.Load()+writes.requestCount.Load(), reads.byteCount.Load()+writes.byteCount.Load(), elapsed)
		loads[a.imageID] += uint64(a.meter.GetLoad())
	}
	return t.exchangeLoads(attachments, loads)
}

func (t *attachmentTable) exchangeLoads(attachments []*attachment, loads map[uint64]uint64) error {
	limits, err := t.cluster.ExchangeLoads(t.ctx, loads)
	if err != nil {
		return err
	}
	for _, a := range attachments {
		a.throttle.SetLimits(base.Limits(limits[a.imageID]))
	}
	return nil
}
