package client

import (
	"time"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// A cleanup can take minutes to free the space that a sync or a mutation of an image needs. Such a request
// is blocked between its attempts, so later requests pass it unless they must follow it: see blocked.go.
// The server has answered each attempt, so none can take effect after a request that has passed.

// spaceRetryInterval is the time after a failed attempt in which no request that lacks space makes another.
// It is shared, because the attempts of several requests would otherwise leave no time between steps.
const spaceRetryInterval = 250 * time.Millisecond

// mustWaitForSpace reports whether request, which may be nil, is blocked after its step has returned err.
func mustWaitForSpace(request *Request, err error) bool {
	return request != nil && (request.Operation == OperationSync || request.isMutation()) && nfsclient.HasStatus(err, nfs.StatusSpaceReturning)
}

// delaySpaceRetry blocks request, and the others that lack space, for spaceRetryInterval.
func (n *inode) delaySpaceRetry(request *Request) {
	request.lacksSpace = true
	n.spaceTimerCount++
	time.AfterFunc(spaceRetryInterval, func() {
		n.mutex.Lock()
		n.spaceTimerCount--
		if len(n.blocked) == 0 && n.waiting.isEmpty() { // The inode may have been released.
			n.mutex.Unlock()
			return
		}
		n.mustRetryBlocked = true
		n.advanceAndUnlock()
	})
}
