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
	"github.com/fencefs/fencefs/internal/agent/blockjob"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/wait"
)

// A block job whose target is its own source erases the image: it zeroes the target, and then copies those zeros.
// So a modification that looks like the start of a job is refused while a possible source of that job is attached.

// reorderTimeout is how long the copy of the disk's start may follow that of a later part, which the job sends concurrently.
const reorderTimeout = time.Second

var errSecondConnection = errors.New("the same QEMU has another connection to the image")

type guardState int32

const (
	guardArmed      guardState = iota // No modification is held.
	guardInspecting                   // Modifications are held.
	guardPassed
	guardRefused // It is final, because QEMU ignores a failed discard, and keeps the qcow2 tables that the job has cleared.
)

// mirrorGuard is the device of a QEMU's connection that could be the target of such a job.
type mirrorGuard struct {
	nbdDevice
	ctx context.Context // Ends with the agent.

	mutex       sync.Mutex
	state       atomic.Int32 // A guardState. It changes under mutex.
	held        []*block.Request
	passedCount int // Of modifications. It changes only at the end of an inspection.
}

func newMirrorGuard(ctx context.Context, device nbdDevice) *mirrorGuard {
	g, c := &mirrorGuard{nbdDevice: device, ctx: ctx}, device.connection
	if c.server.guests.getGuest(c.peer).Phase == guest.Running && !g.file.IsDestination() && !c.opened.hasOtherOpenConnection(c) {
		g.passedCount = 1 // An earlier agent may have passed only the allocation that precedes a job's start.
	}
	return g
}

// mayBeMirrorTarget reports whether the image of c may have another user that a block job could read it through.
func (c *connection) mayBeMirrorTarget() bool {
	return c.peer.isSystemQEMU && (c.peer.channel != guest.ChannelNone || c.opened.file.Load().IsDestination() || c.opened.hasOtherOpenConnection(c))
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
		switch state := g.getState(); {
		case state == guardPassed || !isModifying(request):
			admitted = append(admitted, request)
		case state == guardRefused:
			request.Completer.Complete(syscall.EPERM)
		default:
			g.held = append(g.held, request)
		}
	}
	if len(g.held) > 0 && g.getState() == guardArmed {
		g.setState(guardInspecting)
		go g.inspectHeldRequests()
	}
	g.nbdDevice.Submit(admitted)
}

func (g *mirrorGuard) inspectHeldRequests() {
	inspector := blockjob.NewInspector(g.readImage)
	if g.passedCount == 0 && inspector.MayOvertakeJobStart(g.listHeldRequests()[0]) {
		wait.Sleep(g.ctx, reorderTimeout)
	}
	var refusal error
	inspected := g.listHeldRequests()
	if g.passedCount < inspector.GetWindowSize() && slices.ContainsFunc(inspected, inspector.IsJobStart) {
		refusal = g.checkNoSource()
	}
	if g.ctx.Err() != nil {
		return // The client repeats its requests to the next agent.
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch g.passedCount += len(inspected); {
	case refusal != nil:
		g.attachment.logFailure("refused a block job whose target is the image of its source; migrate or copy without this disk", refusal)
		for _, request := range g.held {
			request.Completer.Complete(syscall.EPERM)
		}
		g.setState(guardRefused)
	case !g.connection.canReceiveReplies(): // The source may have been killed together with its destination.
		failRequests(g.held)
		g.setState(guardRefused)
	case g.passedCount >= inspector.GetWindowSize():
		g.nbdDevice.Submit(g.held)
		g.setState(guardPassed)
	default:
		g.nbdDevice.Submit(inspected)
		if g.held = g.held[len(inspected):]; len(g.held) > 0 {
			go g.inspectHeldRequests()
			return
		}
		g.setState(guardArmed)
	}
	g.held = nil
}

func (g *mirrorGuard) listHeldRequests() []*block.Request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.held)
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
	destination := g.file
	for _, other := range g.attachment.listPeerAttachments() { // The servers know no source of a shared image.
		if file := other.file.Load(); !g.file.HasAttachment() && file != nil && file.IsDestination() {
			destination = file
		}
	}
	if err := destination.WaitForSourceEnd(g.ctx); err != nil {
		return fmt.Errorf("the migration's source is still attached: %w", err)
	}
	return nil
}
