package client

import (
	"io"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client/internal/layout"
	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/client/internal/writeback"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// inode is the I/O state of one file. Layouts are granted to a client and not
// to an open, so all Files of one file share it. It orders their requests, and does the I/O
// for three cores: the writeback.Log, the layout.Cache and the session.Links.
//
// It is a state machine without a goroutine of its own. Each event (a Submit,
// a SCSI completion, a recall) takes the mutex, changes the state, and calls
// advanceAndUnlock, which starts whatever can start without blocking. In the
// common case that is everything: a write is copied into the log, a sync sends
// the held writes and a flush in one socket write, and the flush's completion
// releases them.
//
// A request that needs a layout, a login or a change of extents is blocked on a
// call, and others pass it: see call.go and blocked.go. Whatever else has to block
// is a step. A step runs on a new goroutine, and until it ends nothing else starts
// on the inode. That rule orders every take, return and replay of a file. The request at
// the head of the queue names the step that it needs. A call or a step makes one attempt;
// afterwards the request is examined afresh, so a recall or a fence in between needs no special case.
type inode struct {
	client         *Client
	id             base.FileID
	referenceCount int // Files and pending recalls. Guarded by Client.mutex.

	// mutex guards the other fields, and those of the inode's Files. A step may
	// read without it the fields that only steps change.
	mutex sync.Mutex

	files           []*File
	isClientClosing bool
	// isInvalidated is set permanently when the cluster is restored: see history.go.
	isInvalidated bool

	// Requests.
	waiting          requestQueue // Not started yet.
	blocked          []*Request   // In the order of submission, before those in waiting.
	mustRetryBlocked bool         // The next event may let a blocked request start.
	spaceTimerCount  int          // The running timers of delaySpaceRetry.
	completed        requestQueue // OnComplete not called yet.
	isDelivering     bool
	// lastStarted is the newest incomplete request with a Progress. Only it can have a saved part and an unsent one.
	lastStarted *Request

	// Work in flight.
	isStepRunning    bool
	stepDelay        retry.Backoff
	inFlightCount    int // SCSI commands and layout commits.
	calls            callSet
	reads            readSet
	prefetch         prefetch
	deallocationDone chan struct{} // Closed once the latest deferred ranges are freed. It may be nil.

	// Layouts and sessions, all of which belong to epoch.
	epoch         *session.Epoch
	links         session.Links
	expectedUnits []base.UnitID // Those of the file at its latest open for writing.
	cache         layout.Cache
	discards      layout.DiscardPolicy
	// layeredDiscards has the ranges of recordLayeredDiscards that no allocation has followed.
	layeredDiscards extentio.Map
	recalls         []nfsclient.Recall
	holder          *File         // It has taken the image, with a layout of all of it if its writes are retained. It may be nil.
	unnamedGrant    *unnamedGrant // Nil once any layout stateid has been seen.
	rollback        rollbackDetector
	// Until these times, a request that lacks a layout or a session goes through the server.
	mediateReadsUntil, mediateWritesUntil time.Time

	// log has the unsynced writes, and the state that says how they are saved.
	log writeback.Log[*Request]
	// writers are the Files that may have records in the log. An image has at most one.
	writers       []*File
	recovery      recovery
	size          base.FileOffset // Includes unsynced writes.
	committedSize base.FileOffset // Last known at the server.
}

// step is blocking work for a request, which is nil for a recall or a recovery.
// It is called without the mutex. A transient error leads to another attempt,
// and any other error fails the request.
type step func(n *inode, request *Request) error

func newInode(c *Client, e *session.Epoch, id base.FileID, size base.FileOffset) *inode {
	n := &inode{client: c, id: id, epoch: e, links: e.NewLinks(), size: size, committedSize: size, reads: readSet{mediated: map[*Request]base.FileRange{}}}
	n.log = writeback.NewLog(c.config.MaxRetainedBytes, n.completeBatchCommand)
	return n
}

// advanceAndUnlock ends the handling of an event.
func (n *inode) advanceAndUnlock() {
	n.advance()
	if n.client.config.HoldTimeout < 0 && !n.log.MustRecover() {
		n.sendHeldRecords()
	}
	n.links.Send(n.inFlightCount > 0)
	if !n.isDelivering {
		n.deliverCompletions()
	}
	n.mutex.Unlock()
}

// deliverCompletions calls OnComplete without the mutex. Completions that a
// callback causes join the same loop, so a closed loop of requests does not recurse.
func (n *inode) deliverCompletions() {
	n.isDelivering = true
	for !n.completed.isEmpty() {
		var requests requestQueue
		requests.pushAll(&n.completed)
		n.mutex.Unlock()
		for request := requests.pop(); request != nil; request = requests.pop() {
			request.OnComplete(request, request.err)
		}
		n.mutex.Lock()
	}
	n.isDelivering = false
}

// advance starts what can start: a recovery before a recall, and a recall before a request.
func (n *inode) advance() {
	if n.isStepRunning {
		return
	}
	if n.lastStarted != nil && n.log.IsEmpty() { // Its layout may now be returned.
		n.recordRelease(n.lastStarted)
	}
	if n.calls.hasReturned {
		n.applyReturnedCalls()
		if len(n.recalls) > 0 && n.isUsable() {
			// Use the grant before returning it, or two hosts could recall each other forever.
			n.startWaitingRequests()
		}
	}
	if len(n.blocked) > 0 && !n.isUsable() {
		n.requeueBlockedRequests()
	}
	switch {
	case n.isInvalidated:
		if n.inFlightCount == 0 {
			n.failInvalidatedInode()
		}
	case !n.isUsable():
		if n.inFlightCount == 0 && (!n.log.IsEmpty() || !n.waiting.isEmpty() || len(n.recalls) > 0) {
			n.log.RequireRecovery()
			n.startStep((*inode).recoverSessions, nil)
		}
	case len(n.recalls) > 0:
		if next := n.afterDrain((*inode).returnRecalledLayout); len(n.calls.pending) == 0 {
			n.startStep(next, nil)
		}
	case n.discards.IsDue():
		n.startStep(n.afterDrain((*inode).startFreeingDeferredRanges), nil)
	default:
		n.startStep(n.startWaitingRequests())
		n.startPrefetching()
	}
}

func (n *inode) isUsable() bool {
	return !n.log.MustRecover() && !n.isInvalidated && !n.epoch.IsRevoked()
}

// startWaitingRequests returns the first request that cannot start, and its
// step. The step is nil if the request waits for a completion instead.
func (n *inode) startWaitingRequests() (step, *Request) {
	defer n.flushUnacknowledgedMutations()
	n.reportRollback()
	n.closeDrainedFiles()
	if n.mustRetryBlocked {
		n.requeueBlockedRequests()
	}
	for request := n.waiting.pop(); request != nil; request = n.waiting.pop() {
		if prerequisite, isStarted := n.startRequest(request); !isStarted {
			n.waiting.pushFront(request)
			return prerequisite, request
		}
	}
	return nil, nil
}

func (n *inode) startRequest(request *Request) (prerequisite step, isStarted bool) {
	file := request.file
	if request.Operation == operationClose && !request.isFinished && !file.isClosed && n.canCloseInBackground(file) {
		return n.startBackgroundClose(request)
	}
	request.isBackgroundClose = false
	if request.call != nil || len(n.blocked) > 0 {
		if n.mustStayBlocked(request) {
			return n.block(request)
		}
		prerequisite = resumeRequest(request)
		if prerequisite != nil {
			return prerequisite, false
		}
	}
	if !request.isFinished && request.Operation != operationClose {
		file.checkAccess(request)
	}
	switch {
	case request.isFinished && request.err != nil && request.isMutation() && !file.isImage() && !n.log.IsMediated():
		n.acknowledgeMutation(request) // Its retained part takes effect first.
		return nil, true
	case request.isFinished:
		n.complete(request, request.err)
		return nil, true
	case request.Operation == operationClose:
		if len(n.reads.mediated) > 0 {
			return nil, false
		}
		return n.afterDrain((*inode).closeFile), false
	case request.lacksSpace && n.spaceTimerCount > 0:
		return n.block(request)
	case file.session != n.epoch.Server:
		return n.startOpen(request)
	case n.mustFollowRead(request):
		n.mustRetryBlocked = true
		return n.block(request)
	case n.mustSaveRetainedPart(request):
		return (*inode).saveMediatedLog, false
	case request.Operation == operationTruncate && file.isImage() && n.holder != file:
		return n.afterDrain((*inode).takeImageForTruncation), false
	case request.Operation == operationTruncate:
		return n.afterDrain((*inode).truncate), false
	case request.Operation == operationReturnLayouts:
		return n.afterDrain((*inode).returnLayoutsOnRequest), false
	case request.Operation == OperationSync:
		return n.startSyncRequest(request)
	case request.Operation == operationOpen && request.remaining.End != n.size && !request.isSizeCurrent:
		return (*inode).fetchSize, false // Its offset is the size that the lookup returned, which may be the older of the two.
	case request.remaining.End > n.size && (request.Operation != OperationWrite || file.isImage()):
		return n.startRequestPastEnd(request)
	case request.remaining.IsEmpty() && request.isMutation():
		n.acknowledgeMutation(request)
		return nil, true
	case request.remaining.IsEmpty():
		n.complete(request, nil)
		return nil, true
	case request.Operation == OperationAllocate:
		return n.startAllocation(request)
	case request.isMutation():
		return n.startMutation(request)
	default:
		return n.startRead(request)
	}
}

// complete queues the callback of a request that is in no queue.
func (n *inode) complete(request *Request, err error) {
	if err != nil {
		request.file.run = sequentialRun{} // A later discard must not be widened to a failed one.
		err = newPathError(request.Operation.String(), request.file.name, request.file.detectBarring(err))
	} else if request.Operation == OperationRead && request.remaining.Length() < uint64(len(request.Data)) {
		err = io.EOF
	}
	n.recordRelease(request)
	request.err = err
	request.file.pendingCount--
	n.completed.push(request)
}

// afterDrain returns next if every record is durable and no command is in
// flight. Otherwise it is startSaving.
func (n *inode) afterDrain(next step) step {
	if !n.log.IsEmpty() || n.inFlightCount > 0 {
		return n.startSaving()
	}
	return next
}

// startSaving returns the step that makes the records durable, or sends the commands that do and returns nil.
func (n *inode) startSaving() step {
	if n.log.IsMediated() {
		return (*inode).saveMediatedLog
	}
	n.flush()
	return nil
}

func (n *inode) startStep(next step, request *Request) {
	if next != nil {
		n.isStepRunning = true
		go n.runStep(next, request)
	}
}

func (n *inode) runStep(current step, request *Request) {
	err := current(n, request)
	n.epoch.CheckRevocation(err)
	lacksSpace := mustWaitForSpace(request, err)
	if retry.IsTransient(err) {
		n.client.config.Logger.Debug("retrying", "file", n.id, "error", err)
		if !lacksSpace {
			n.stepDelay.Wait(n.client.lifetime)
		}
		err = nil
	} else {
		n.stepDelay = 0
	}

	n.mutex.Lock()
	n.isStepRunning = false
	if request != nil {
		if err != nil {
			request.finish(err)
		} else if lacksSpace {
			n.delaySpaceRetry(request)
		}
		if len(n.recalls) > 0 && n.isUsable() {
			n.startWaitingRequests() // As in advance.
		}
	}
	n.advanceAndUnlock()
}
