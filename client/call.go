package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
)

const (
	// maxCallCount bounds the calls that the requests of one inode have in flight.
	maxCallCount = 64
	// Beyond maxClientCallCount calls of all inodes, only an inode without a call fetches or changes extents. The reply to a
	// logged grant can wait for a silent unit in its slot, and the files of other units need the remaining slots.
	maxClientCallCount = 256
	// maxExcessCallCount bounds those further calls for each set of units, so that several silent units leave slots too.
	maxExcessCallCount = 32
	// serverRetryDelay precedes the repetition of a call that runs outside a step.
	serverRetryDelay = 20 * time.Millisecond
)

// call is a server round trip, or a login, that runs beside the inode's requests
// and steps. Only the requests that need its result are blocked on it.
//
// Its goroutine changes nothing in the inode but state and err. The result is applied
// while no step runs, or by a step's waitForCalls. A step that returns a layout, takes the
// image or changes the epoch waits in that way; any other marks what it changes as stale.
type call struct {
	// run is called without the mutex, and apply with it if run has succeeded. apply may be nil.
	run   func() error
	apply func()
	// expected is the range that it fetches. Other requests there wait for it, and start no call.
	expected base.FileRange
	// mutated is the range whose extents it changes in the server.
	mutated base.FileRange
	// stale lists the ranges in which the extents of its reply may be out of date.
	stale []base.FileRange

	state    callState
	err      error
	returned chan struct{} // Closed when state leaves callRunning.
}

type callState uint8

const (
	callRunning callState = iota
	callReturned
	callApplied
)

// callSet is the calls of an inode.
type callSet struct {
	pending     []*call // Not applied yet.
	hasReturned bool    // One of them is in callReturned.
	delay       retry.Backoff
	recalled    chan struct{} // Closed by the next recall. It is nil unless a call may wait in limitExcessCall.
}

// cancelUnsentCalls follows a recall. Its answer waits for every call, and the leader can refuse only those that it has received.
func (s *callSet) cancelUnsentCalls() {
	if s.recalled != nil {
		close(s.recalled)
		s.recalled = nil
	}
}

// add marks as stale in c what the other calls change.
func (s *callSet) add(c *call) {
	for _, other := range s.pending {
		if !other.mutated.IsEmpty() {
			c.stale = append(c.stale, other.mutated)
		}
	}
	c.returned = make(chan struct{})
	s.pending = append(s.pending, c)
}

// findFetch returns the call whose reply is expected to have offset, or nil.
func (s *callSet) findFetch(offset base.FileOffset) *call {
	for _, c := range s.pending {
		if c.expected.Overlaps(base.NewRange(offset, 1)) {
			return c
		}
	}
	return nil
}

func (s *callSet) markStale(fileRange base.FileRange) {
	for _, c := range s.pending {
		c.stale = append(c.stale, fileRange)
	}
}

// blockOnCall starts c for request, unless too many calls run, and blocks request.
func (n *inode) blockOnCall(request *Request, c *call) (prerequisite step, isStarted bool) {
	if n.mayStartCall(c) {
		request.call, request.ownsCall = c, true
		n.limitExcessCall(c)
		n.addCall(c)
		go n.runCall(c, n.epoch, n.calls.delay)
	}
	return n.block(request)
}

// mayStartCall is false only while the inode has another call, whose result makes the blocked requests try again.
func (n *inode) mayStartCall(c *call) bool {
	return len(n.calls.pending) == 0 || len(n.calls.pending) < maxCallCount && !n.isExcessCall(c)
}

func (n *inode) isExcessCall(c *call) bool {
	concernsExtents := !c.expected.IsEmpty() || !c.mutated.IsEmpty() // A login may need no server.
	return concernsExtents && n.client.runningCallCount.Load() >= maxClientCallCount
}

// limitExcessCall makes c wait, without a slot, while the files with the same units have maxExcessCallCount such calls.
// That wait never delays a recall, for which those calls may be waiting.
func (n *inode) limitExcessCall(c *call) {
	if !n.isExcessCall(c) || len(n.expectedUnits) == 0 || len(n.recalls) > 0 {
		return
	}
	if n.calls.recalled == nil {
		n.calls.recalled = make(chan struct{})
	}
	stored, _ := n.client.excessCallsByUnits.LoadOrStore(fmt.Sprint(n.expectedUnits), make(chan struct{}, maxExcessCallCount))
	running, recalled, run := stored.(chan struct{}), n.calls.recalled, c.run
	c.run = func() error {
		select {
		case running <- struct{}{}:
			defer func() { <-running }()
			return run()
		case <-recalled:
			return retry.ErrTransient
		}
	}
}

// blockOnAttempt is blockOnCall for work that a step repeats unless it succeeds. apply gets any result that is not transient.
func (n *inode) blockOnAttempt(request *Request, attempt func() error, apply func(error)) (prerequisite step, isStarted bool) {
	if len(n.recalls) > 0 { // A recall waits until no call runs.
		return nil, false
	}
	var err error
	run := func() error {
		if err = attempt(); retry.IsTransient(err) {
			return err
		}
		return nil
	}
	return n.blockOnCall(request, &call{run: run, apply: func() { apply(err) }})
}

func (n *inode) addCall(c *call) {
	n.calls.add(c)
	n.client.runningCallCount.Add(1)
}

// runCall makes one attempt. After a transient error it returns late, so that the next attempt backs off.
func (n *inode) runCall(c *call, e *session.Epoch, delay retry.Backoff) {
	err := c.run()
	n.client.runningCallCount.Add(-1)
	e.CheckRevocation(err)
	if mustRepeatCall(err) {
		n.client.config.Logger.Debug("retrying", "file", n.id, "error", err)
		delay.Wait(n.client.lifetime)
	} else {
		delay = 0
	}

	n.mutex.Lock()
	c.state, c.err, n.calls.delay, n.calls.hasReturned = callReturned, err, delay, true
	close(c.returned)
	n.advanceAndUnlock()
}

// mustRepeatCall is isTransient, except that the request for an unreachable unit goes through the server instead.
func mustRepeatCall(err error) bool {
	return retry.IsTransient(err) && !errors.Is(err, session.ErrUnreachable)
}

func (n *inode) applyReturnedCalls() {
	for _, c := range n.calls.pending {
		if c.state != callReturned {
			continue
		}
		c.state = callApplied
		if c.err == nil && c.apply != nil {
			c.apply()
		}
	}
	n.calls.pending = slices.DeleteFunc(n.calls.pending, func(c *call) bool { return c.state == callApplied })
	n.calls.hasReturned, n.mustRetryBlocked = false, true
}

// waitForCalls is called by a step, during which no call starts.
func (n *inode) waitForCalls() {
	for _, c := range n.calls.pending {
		<-c.returned
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.applyReturnedCalls()
}

// invalidateExtents removes fileRange from the cache, and from the replies that are on their way.
func (n *inode) invalidateExtents(fileRange base.FileRange) {
	n.cache.Invalidate(fileRange)
	n.rollback.forgetRange(fileRange)
	n.calls.markStale(fileRange)
}

// resumeRequest takes the result of the applied call of request. It returns the step that handles a failed fetch, or nil.
func resumeRequest(request *Request) step {
	c, ownsCall := request.call, request.ownsCall
	request.call, request.ownsCall = nil, false
	switch {
	case !ownsCall || request.isFinished || mustRepeatCall(c.err):
	case !c.mutated.IsEmpty():
		request.finish(c.err)
	case c.err != nil:
		return func(n *inode, request *Request) error { return n.resolveRefusal(request, c.err) }
	}
	return nil
}
