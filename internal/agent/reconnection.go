package agent

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/wait"
)

// halfCloseTimeout bounds a handshake's wait for half-closed connections, whose client may never read their replies.
const halfCloseTimeout = 2 * time.Second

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
	if c := d.connection; !c.isSuperseded.Load() && (!c.hasSibling.Load() || c.canReceiveReplies()) {
		d.device.Submit(requests)
	} else {
		failRequests(requests)
	}
}

func failRequests(requests []*block.Request) {
	for _, request := range requests {
		request.Completer.Complete(syscall.EIO)
	}
}

// updateSiblingsLocked follows each change of a.connections.
func (a *attachment) updateSiblingsLocked() {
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
	a.table.mutex.Lock()
	predecessors := slices.Clone(a.connections[:slices.Index(a.connections, successor)])
	a.table.mutex.Unlock()
	for _, c := range slices.DeleteFunc(predecessors, (*connection).isOpen) {
		for c.canReceiveReplies() && ctx.Err() == nil {
			wait.Sleep(ctx, hangUpPollInterval)
		}
		c.isSuperseded.Store(true)
	}
}
