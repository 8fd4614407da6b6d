package agent

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/vhostuser"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// stallTimeout is the age from which each check logs a request.
	stallTimeout       = 30 * time.Second
	stallCheckInterval = 10 * time.Second
)

// pendingRequest is an element of pendingRequests.
type pendingRequest struct {
	source       *block.Request
	startTime    time.Time
	older, newer *pendingRequest
}

// pendingRequests lists the requests that an attachment's file has not completed. Unlike container/list it does not allocate.
type pendingRequests struct {
	mutex          sync.Mutex
	oldest, newest *pendingRequest
}

func (p *pendingRequests) add(r *pendingRequest, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r.startTime, r.older, r.newer = now, p.newest, nil
	if p.newest == nil {
		p.oldest = r
	} else {
		p.newest.newer = r
	}
	p.newest = r
}

// remove precedes the completion of r.source, after which the front end reuses that.
func (p *pendingRequests) remove(r *pendingRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r.older == nil {
		p.oldest = r.newer
	} else {
		r.older.newer = r.newer
	}
	if r.newer == nil {
		p.newest = r.older
	} else {
		r.newer.older = r.older
	}
	r.older, r.newer = nil, nil
}

func (p *pendingRequests) getOldestAge() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.oldest == nil {
		return 0
	}
	return time.Since(p.oldest.startTime)
}

// describeStall returns the log attributes of the requests that are older than stallTimeout, or nil.
func (p *pendingRequests) describeStall(now time.Time) []any {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := 0
	for r := p.oldest; r != nil && now.Sub(r.startTime) >= stallTimeout; r = r.newer {
		count++
	}
	if count == 0 {
		return nil
	}
	oldest := p.oldest.source
	return []any{
		"request_count", count, "oldest_age", now.Sub(p.oldest.startTime).Round(time.Second),
		"operation", operationLabels[oldest.Operation], "offset", oldest.Offset, "length", oldest.Length,
	}
}

// ringBacklog is a ring that has had the same untaken request since startTime.
type ringBacklog struct {
	takenIndex uint16
	startTime  time.Time
}

// ringBacklogs is keyed by the index of the ring.
type ringBacklogs map[int]ringBacklog

// update returns the rings whose next request has been available for stallTimeout.
func (b *ringBacklogs) update(rings []vhostuser.RingIndices, now time.Time) (stalled []vhostuser.RingIndices) {
	previous := *b
	*b = ringBacklogs{}
	for _, ring := range rings {
		if ring.Available == ring.Taken {
			continue
		}
		backlog, found := previous[ring.Ring]
		if !found || backlog.takenIndex != ring.Taken {
			backlog = ringBacklog{ring.Taken, now}
		}
		(*b)[ring.Ring] = backlog
		if now.Sub(backlog.startTime) >= stallTimeout {
			stalled = append(stalled, ring)
		}
	}
	return stalled
}

// watchStalls runs until ctx ends. Requests never time out, so nothing else reports one that hangs.
func (t *attachmentTable) watchStalls(ctx context.Context) {
	for wait.Sleep(ctx, stallCheckInterval); ctx.Err() == nil; wait.Sleep(ctx, stallCheckInterval) {
		for _, a := range t.listAttachments() {
			a.logStalls(t.logger, time.Now())
		}
	}
}

func (a *attachment) logStalls(logger *slog.Logger, now time.Time) {
	logWarning := func(message string, attributes ...any) {
		logger.With("image", a.key.Image, "pid", a.key.Peer.PID).Warn(message, attributes...)
	}
	if attributes := a.pending.describeStall(now); attributes != nil {
		logWarning("requests have not completed", attributes...)
	}
	if a.disk == nil {
		return
	}
	var rings []vhostuser.RingIndices
	if session := a.disk.getRunningSession(); session != nil {
		rings = session.ListRingIndices()
	}
	for _, ring := range a.disk.backlogs.update(rings, now) {
		logWarning("a ring has untaken requests", "ring", ring.Ring, "available_index", ring.Available, "taken_index", ring.Taken,
			"used_index", ring.Used, "available_event", ring.AvailableEvent, "used_event", ring.UsedEvent)
	}
}
