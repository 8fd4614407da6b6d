package agent

import (
	"context"
	"slices"
	"sync"
	"syscall"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

// nbdDevice is the device of one NBD connection. It implements nbd.Drainer.
//
// A client that closes a connection repeats its unanswered requests on the next one, while the agent may still
// have the originals in a buffer. So a closed connection submits nothing beside another one of its attachment.
// What it has submitted before takes effect first, because the throttle releases it, and both use one client.File.
//
// The client of a half-closed connection may still wait for its replies. So that is drained instead, by a sibling's handshake
// or request. A request cannot wait for the drain, so the remaining modifications that it overlaps fail.
type nbdDevice struct {
	resendGuard
	connection *connection
	properties block.Properties
}

func (d nbdDevice) GetProperties() block.Properties { return d.properties }

func (d nbdDevice) GetDrainContext() context.Context { return d.connection.drainContext }

func (d nbdDevice) HandleDrained() {
	d.attachment.throttle.ReleaseQueued()
	d.connection.finishDrain()
}

func (d nbdDevice) Submit(requests []*block.Request) {
	d.attachment.submitMutex.Lock()
	defer d.attachment.submitMutex.Unlock()
	if d.connection.peer.isSystemQEMU {
		requests = d.observeRequestsLocked(requests)
	}
	switch c := d.connection; {
	case c.hasSibling.Load() && !c.canReceiveReplies():
		failRequests(requests, syscall.EIO)
	case c.hasSibling.Load():
		requests = c.failOverwrittenRequests(requests) // A failed request overwrites nothing.
		for _, sibling := range d.attachment.listConnections() {
			if sibling != c && !sibling.isDrained() && !sibling.isOpen() {
				d.attachment.throttle.ReleaseQueued()
				sibling.startDrain()
				sibling.recordOverwrites(requests)
			}
		}
		d.resendGuard.Submit(requests)
	default:
		d.resendGuard.Submit(c.failOverwrittenRequests(requests))
	}
}

func getRequestRange(request *block.Request) base.FileRange {
	return base.FileRange{Start: base.FileOffset(request.Offset), End: base.FileOffset(request.Offset + request.Length)}
}

// recordOverwrites notes the requests that a sibling submits after the client has half-closed c.
func (c *connection) recordOverwrites(requests []*block.Request) {
	for _, request := range requests {
		if isModifying(request) {
			c.overwrittenRanges = append(c.overwrittenRanges, getRequestRange(request))
		}
	}
}

// failOverwrittenRequests returns the requests that modify none of c.overwrittenRanges.
func (c *connection) failOverwrittenRequests(requests []*block.Request) (remaining []*block.Request) {
	if len(c.overwrittenRanges) == 0 {
		return requests
	}
	for _, request := range requests {
		if isModifying(request) && slices.ContainsFunc(c.overwrittenRanges, getRequestRange(request).Overlaps) {
			request.Completer.Complete(syscall.EIO)
		} else {
			remaining = append(remaining, request)
		}
	}
	return remaining
}

func failRequests(requests []*block.Request, errno syscall.Errno) {
	for _, request := range requests {
		request.Completer.Complete(errno)
	}
}

func (a *attachment) listConnections() []*connection { return *a.connections.Load() }

func (a *attachment) setConnectionsLocked(connections []*connection) {
	a.connections.Store(&connections)
	hasSiblings := len(connections) > 1
	for _, c := range connections {
		if hasSiblings || c.canReceiveReplies() {
			c.hasSibling.Store(hasSiblings)
		}
	}
}

// drainHalfClosedConnections precedes the first request of successor, which may repeat their unanswered ones.
func (a *attachment) drainHalfClosedConnections(successor *connection) {
	connections := a.listConnections()
	for _, c := range connections[:slices.Index(connections, successor)] {
		if !c.isOpen() {
			c.startDrain()
			<-c.drained
		}
	}
}

// drainState follows the drain of one connection.
type drainState struct {
	drainContext            context.Context
	drained                 chan struct{} // Closed once the connection can submit no modification.
	startDrain, finishDrain func()
}

func newDrainState() drainState {
	ctx, cancel := context.WithCancel(context.Background())
	drained := make(chan struct{})
	return drainState{ctx, drained, cancel, sync.OnceFunc(func() { close(drained) })}
}

func (s drainState) isDrained() bool {
	select {
	case <-s.drained:
		return true
	default:
		return false
	}
}
