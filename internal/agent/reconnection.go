package agent

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/wait"
)

// halfCloseTimeout bounds a handshake's wait for half-closed connections, whose client may never read their replies.
const halfCloseTimeout = 2 * time.Second

// maxOverwrittenRangeCount bounds connection.overwrittenRanges. Beyond it the connection is superseded.
const maxOverwrittenRangeCount = 4096

// nbdDevice is the device of one NBD connection.
//
// A client that closes a connection repeats its unanswered requests on the next one, while the agent may still
// have the originals in a buffer. So a closed connection submits nothing beside another one of its attachment.
// What it has submitted before takes effect first, because both use one client.File.
// A half-closed connection is served until it is superseded: its client may still wait for the requests that precede NBD_CMD_DISC.
type nbdDevice struct {
	*device
	connection *connection
	properties block.Properties
}

func (d nbdDevice) GetProperties() block.Properties { return d.properties }

func (d nbdDevice) Submit(requests []*block.Request) {
	d.attachment.submitMutex.Lock()
	defer d.attachment.submitMutex.Unlock()
	switch c := d.connection; {
	case c.isSuperseded.Load(), c.hasSibling.Load() && !c.canReceiveReplies():
		failRequests(requests)
	case c.hasSibling.Load():
		requests = c.failOverwrittenRequests(requests) // A failed request overwrites nothing.
		for _, sibling := range *d.attachment.connectionSnapshot.Load() {
			if sibling != c && slices.ContainsFunc(requests, isModifying) && !sibling.isOpen() {
				sibling.recordOverwrites(requests)
			}
		}
		d.device.Submit(requests)
	default:
		d.device.Submit(c.failOverwrittenRequests(requests))
	}
}

func getRequestRange(request *block.Request) base.FileRange {
	return base.FileRange{Start: base.FileOffset(request.Offset), End: base.FileOffset(request.Offset + request.Length)}
}

// recordOverwrites notes the requests that a sibling submits after the client has half-closed c.
func (c *connection) recordOverwrites(requests []*block.Request) {
	for _, request := range requests {
		if len(c.overwrittenRanges) == maxOverwrittenRangeCount {
			c.isSuperseded.Store(true)
		} else if isModifying(request) {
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

func failRequests(requests []*block.Request) {
	for _, request := range requests {
		request.Completer.Complete(syscall.EIO)
	}
}

// updateSiblingsLocked follows each change of a.connections.
func (a *attachment) updateSiblingsLocked() {
	a.connectionSnapshot.Store(new(slices.Clone(a.connections)))
	hasSiblings := len(a.connections) > 1
	for _, c := range a.connections {
		if hasSiblings || c.canReceiveReplies() {
			c.hasSibling.Store(hasSiblings)
		}
	}
}

// supersedeHalfClosedConnections precedes the first request of successor, which may repeat their unanswered ones.
func (a *attachment) supersedeHalfClosedConnections(ctx context.Context, successor *connection) {
	ctx, cancel := context.WithTimeout(ctx, halfCloseTimeout)
	defer cancel()
	connections := *a.connectionSnapshot.Load()
	predecessors := slices.Clone(connections[:slices.Index(connections, successor)])
	for _, c := range slices.DeleteFunc(predecessors, (*connection).isOpen) {
		for c.canReceiveReplies() && ctx.Err() == nil {
			wait.Sleep(ctx, hangUpPollInterval)
		}
		c.isSuperseded.Store(true)
	}
}
