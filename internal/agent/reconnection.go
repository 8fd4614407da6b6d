package agent

import (
	"syscall"

	"github.com/fencefs/fencefs/internal/block"
)

// nbdDevice is the device of one NBD connection.
//
// A client that closes a connection repeats its unanswered requests on the next one, while the agent may still
// have the originals in a buffer. So a closed connection submits nothing beside another one of its attachment.
// What it has submitted before takes effect first, because both use one client.File.
// A half-closed connection is served: its client still waits for the requests that precede NBD_CMD_DISC.
type nbdDevice struct {
	*device
	connection *connection
	properties block.Properties
}

func (d nbdDevice) GetProperties() block.Properties { return d.properties }

func (d nbdDevice) Submit(requests []*block.Request) {
	d.attachment.submitMutex.Lock()
	defer d.attachment.submitMutex.Unlock()
	if !d.connection.hasSibling.Load() || d.connection.canReceiveReplies() {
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
