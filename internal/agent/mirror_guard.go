package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/block"
)

// A block job whose target is its own source erases the image: it zeroes the target, and then copies those zeros.
// NBD shows neither the job nor whether a migration's source has stopped. But a job begins with the start of the disk,
// and a guest almost never does. So that first modification is refused while a possible source of the job is attached.

// reorderTimeout is how long the copy of the disk's start may follow that of a later part, which the job sends concurrently.
const reorderTimeout = time.Second

var errSecondConnection = errors.New("the same QEMU has another connection to the image")

type guardState int32

const (
	guardArmed      guardState = iota // No modification has arrived.
	guardInspecting                   // Modifications are held.
	guardPassed
	guardRefused // It is final, because QEMU ignores a failed discard, and keeps the qcow2 tables that the job has cleared.
)

// mirrorGuard is the device of a QEMU's connection that could be the target of such a job.
type mirrorGuard struct {
	nbdDevice
	ctx      context.Context // Ends with the agent.
	arrivals chan struct{}   // Signals an append to held.

	mutex sync.Mutex
	state atomic.Int32 // A guardState. It changes under mutex.
	held  []*block.Request
}

func newMirrorGuard(ctx context.Context, device nbdDevice) *mirrorGuard {
	return &mirrorGuard{nbdDevice: device, ctx: ctx, arrivals: make(chan struct{}, 1)}
}

// mayBeMirrorTarget reports whether the image of c has another user that a block job could read it through.
func (c *connection) mayBeMirrorTarget() bool {
	return c.peer.isSystemQEMU && (c.opened.file.Load().IsDestination() || c.opened.hasOtherOpenConnection(c))
}

func (g *mirrorGuard) getState() guardState { return guardState(g.state.Load()) }

func (g *mirrorGuard) setState(state guardState) { g.state.Store(int32(state)) }

func (g *mirrorGuard) Submit(requests []*block.Request) {
	if g.getState() == guardPassed {
		g.nbdDevice.Submit(requests)
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var admitted []*block.Request
	for _, request := range requests {
		if g.getState() == guardArmed && isModifying(request) {
			g.startInspectionLocked(request)
		}
		switch state := g.getState(); {
		case state == guardPassed || !isModifying(request):
			admitted = append(admitted, request)
		case state == guardRefused:
			request.Completer.Complete(syscall.EPERM)
		default:
			g.held = append(g.held, request)
			sendSignal(g.arrivals)
		}
	}
	g.nbdDevice.Submit(admitted)
}

func (g *mirrorGuard) startInspectionLocked(first *block.Request) {
	if first.Operation == block.Write && first.Length < mirrorChunkSize {
		g.setState(guardPassed)
		return
	}
	g.setState(guardInspecting)
	go g.inspectHeldRequests()
}

func (g *mirrorGuard) inspectHeldRequests() {
	var refusal error
	if g.detectMirror() {
		refusal = g.checkNoSource()
	}
	if g.ctx.Err() != nil {
		return // The client repeats its requests to the next agent.
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case refusal != nil:
		g.attachment.logFailure("refused a block job whose target is the image of its source; migrate or copy without this disk", refusal)
		for _, request := range g.held {
			request.Completer.Complete(syscall.EPERM)
		}
		g.setState(guardRefused)
	case !g.connection.canReceiveReplies(): // The source may have been killed together with its destination.
		failRequests(g.held)
		g.setState(guardRefused)
	default:
		g.nbdDevice.Submit(g.held)
		g.setState(guardPassed)
	}
	g.held = nil
}

func (g *mirrorGuard) listHeldRequests() []*block.Request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.held)
}

// detectMirror reports whether a held request starts a job. Others can precede that only if they copy the image onto itself.
func (g *mirrorGuard) detectMirror() bool {
	inspector := requestInspector{g.readImage}
	start := inspector.findDiskStart()
	isJobStart := func(request *block.Request) bool { return inspector.isJobStart(request, start) }
	held := g.listHeldRequests()
	var timeout <-chan time.Time
	for inspectedCount := 0; ; held = g.listHeldRequests() {
		if slices.ContainsFunc(held[inspectedCount:], isJobStart) {
			return true
		}
		if inspectedCount == 0 {
			if !inspector.isSelfCopy(held[0]) {
				return false
			}
			timeout = time.After(reorderTimeout)
		}
		inspectedCount = len(held)
		select {
		case <-g.arrivals:
		case <-timeout:
			return false
		}
	}
}

// readImage returns nil for a range that cannot be read, which a job could not have copied either.
func (g *mirrorGuard) readImage(offset, length int64) []byte {
	data := make([]byte, length)
	if _, err := g.file.Execute(g.ctx, client.Request{Operation: client.OperationRead, Offset: offset, Data: data}); err != nil {
		return nil
	}
	return data
}

func (g *mirrorGuard) checkNoSource() error {
	if g.attachment.hasOtherOpenConnection(g.connection) {
		return errSecondConnection
	}
	if err := g.file.WaitForSourceEnd(g.ctx); err != nil {
		return fmt.Errorf("the migration's source is still attached: %w", err)
	}
	return nil
}
