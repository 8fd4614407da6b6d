package client

import (
	"context"
	"time"
)

// While a migration destination is attached, the guest may continue there with every
// write that it has seen complete. So the holder is write-through: it completes a
// mutation only once that is saved (safety rule 8). The destination's open recalls the
// holder's layout, which saves the earlier writes, and the next take reports the mode.
// An ordinary file is always write-through: see ordinary.go.

// destinationCheckInterval is how often a write-through holder that writes asks whether it still has a destination.
const destinationCheckInterval = time.Second

func (f *File) isWriteThrough() bool { return !f.isImage() || f.attachment.isWriteThrough }

// mustSaveRetainedPart reports whether a write-through mutation may have records that no flush will save.
// It can neither continue nor complete before the server has saved them.
func (n *inode) mustSaveRetainedPart(request *Request) bool {
	return request.recordCount > 0 && n.log.IsMediated() && request.file.isWriteThrough()
}

// acknowledgeMutation completes a mutation that is wholly in the log, or makes it wait for the next flush.
func (n *inode) acknowledgeMutation(request *Request) {
	switch {
	case !request.file.isWriteThrough() || n.log.IsEmpty() || request.recordCount == 0:
		n.complete(request, request.err)
	case n.log.IsFlushSent():
		n.startSync(request)
	default:
		n.log.WaitForNextFlush(request)
	}
}

// flushUnacknowledgedMutations sends one flush for the mutations that acknowledgeMutation has made wait.
func (n *inode) flushUnacknowledgedMutations() {
	if n.log.IsFlushAwaited() {
		n.flush()
	}
}

// checkDestinations precedes a mutation of a write-through holder. The call runs in the
// background, so that the holder keeps writing while the cluster has no leader.
func (n *inode) checkDestinations(holder *File) {
	now := time.Now()
	if now.Before(holder.attachment.nextCheckTime) {
		return
	}
	holder.attachment.nextCheckTime = now.Add(destinationCheckInterval)
	e, reference, takeCount := n.epoch, holder.newReference(n.epoch), holder.attachment.takeCount
	go func() {
		ctx, cancel := context.WithTimeout(e.Lifetime, destinationCheckInterval)
		defer cancel()
		result, err := e.Server.Companion.CheckAttachment(ctx, reference, true)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		// A destination that has joined since the reply was sent has caused another take.
		if err == nil && holder.attachment.takeCount == takeCount {
			holder.attachment.isWriteThrough = result.IsWriteThrough
		}
	}()
}
