// Package fairness detects whether a flow of commands shares a unit with a neighbor: another flow that syncs
// small writes. A unit compares its sessions, and a client its files. See journal/decisions/fairness.md.
package fairness

import (
	"sync"
	"time"
)

const (
	// NeighborTimeout is how long a flow counts as a neighbor after its latest small flush.
	NeighborTimeout = time.Second
	// SmallFlushGroup is the SCSI group of a flush that saves few bytes of its file. Only the client can
	// tell: a unit knows nothing about files, and a paced file's flushes look small to it.
	SmallFlushGroup = 2
)

// Tracker records the small flushes at one unit. Its zero value is ready for use. It and its flows are safe for concurrent use.
type Tracker struct {
	mutex      sync.Mutex
	lastFlowID uint64
	// latestTime is that of the latest small flush, which latestFlowID sent. otherTime is that of the latest by any other flow.
	latestFlowID          uint64
	latestTime, otherTime time.Time
}

// Flow is one source of commands.
type Flow struct {
	tracker *Tracker
	id      uint64
}

// NewFlow returns a flow that differs from all earlier ones.
func (t *Tracker) NewFlow() Flow {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastFlowID++
	return Flow{t, t.lastFlowID}
}

// RecordSmallFlush makes f a neighbor of the other flows.
func (f Flow) RecordSmallFlush(now time.Time) {
	t := f.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.latestFlowID != f.id {
		t.latestFlowID, t.otherTime = f.id, t.latestTime
	}
	t.latestTime = now
}

// HasNeighbor reports whether another flow has had a small flush within NeighborTimeout.
func (f Flow) HasNeighbor(now time.Time) bool {
	t := f.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	flushTime := t.latestTime
	if t.latestFlowID == f.id {
		flushTime = t.otherTime
	}
	return now.Sub(flushTime) < NeighborTimeout
}
