package agent

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/blockjob"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	sourcePollInterval = 20 * time.Millisecond
	// sourceEndTimeout is how long management gets to end the source of a migration that has completed.
	sourceEndTimeout = 5 * time.Second
)

var (
	errSecondConnection = errors.New("the same QEMU has another connection to the image")
	errUnidentifiedNode = errors.New("the same QEMU may have another connection to the image, from before an upgrade or in another network namespace")
	errNoSourceEnd      = errors.New("the migration's source has not closed the image; end it promptly after a migration, and not with SIGKILL")
)

// guardState is passed to the next agent: never renumber it.
type guardState int32

const (
	guardArmed      guardState = iota // No request is held.
	guardInspecting                   // Requests are held.
	guardPassed
	guardRefused // It is final, because QEMU ignores a failed discard, and keeps the qcow2 tables that the job has cleared.
)

// mirrorGuard is the device of a QEMU's connection that could be the target of a block job that reads the same image.
// It holds the first modifications, and carries out the decisions of package blockjob.
type mirrorGuard struct {
	nbdDevice
	ctx context.Context // Ends with the agent.
	// isFirstNode means that the QEMU had no other node of the image at the open.
	// mayContinueJob means that it had a suspect one, whose job may have read its source already.
	hasWatch, isFirstNode, mayContinueJob bool

	mutex sync.Mutex
	state atomic.Int32 // A guardState. It changes under mutex.
	held  []*block.Request
	// hasLoadedHeader means that the node has opened a qcow2 image on this connection, which a reconnection does not.
	hasLoadedHeader atomic.Bool
	// isUnreadNode means that the node is provably a second one, and has not read. A guest reads a new disk before it writes.
	isUnreadNode atomic.Bool

	// Changed only by inspectHeldRequests.
	watch       watchRecord
	passedCount atomic.Int64
}

// watchRecord exists while an attachment has a source, and has not shown that its guest runs.
type watchRecord struct {
	attachmentKey
	blockjob.Watch
}

// startWatchLocked samples the sources of an NBD disk of a system QEMU, before the reply to its first open.
func (a *attachment) startWatchLocked(g guest.Guest) error {
	file := a.file.Load()
	mayHaveSharedSource := a.resendTable.Load() != nil && g.IsLoading() && (g.Phase != guest.Restoring || RoleIncoming.isDeclaredBy(a.key.Tag))
	if a.disk != nil || !file.IsDestination() && !mayHaveSharedSource {
		return nil
	}
	sources, err := file.QuerySources(a.table.ctx, g.ID, nil, false)
	if len(sources) == 0 {
		return err
	}
	// Only libvirt tells that no file is between the two QEMUs.
	isStreamLive := g.Phase == guest.Announced || blockjob.AreRunning(sources) && g.IsLoading() && g.Phase != guest.Restoring
	return a.table.records.watches.save(watchRecord{a.key, blockjob.Watch{AtOpen: sources, IsStreamLive: isStreamLive, IsShared: !file.IsDestination()}})
}

// newMirrorGuard returns device itself unless a block job could write it.
func newMirrorGuard(ctx context.Context, device nbdDevice) (nbd.Device, error) {
	c, g := device.connection, &mirrorGuard{nbdDevice: device, ctx: ctx}
	var err error
	g.watch, err = c.opened.table.records.watches.load(c.opened.key.getStoreKey())
	if g.hasWatch = !errors.Is(err, fs.ErrNotExist); g.hasWatch && err != nil {
		return nil, err
	}
	switch {
	case c.isAdopted: // The source may resume later.
		g.setState(c.heldGuard.State)
		g.passedCount.Store(c.heldGuard.PassedCount)
		g.isUnreadNode.Store(c.heldGuard.IsUnreadNode)
		g.isFirstNode, g.mayContinueJob = c.heldGuard.IsFirstNode, c.heldGuard.MayContinueJob || c.opened.nodes.summarizeOthers(nil).hasSuspect
	case !g.hasWatch && (!c.peer.isSystemQEMU || device.properties.IsReadOnly):
		g.setState(guardPassed)
	default:
		others, _ := c.opened.summarizeOtherNodes(c)
		g.isFirstNode, g.mayContinueJob = others.state == nodeAbsent, others.hasSuspect
		g.isUnreadNode.Store(others.state == nodePresent && !others.mayReconnect && !c.server.guests.getGuest(c.peer).IsLoading())
	}
	if g.getState() == guardPassed {
		return device, nil
	}
	c.guard = g
	return g, nil
}

// guardProgress is what the next agent needs to continue the guard of a connection.
type guardProgress struct {
	State          guardState `json:"state"`
	PassedCount    int64      `json:"passed_count"`
	IsFirstNode    bool       `json:"is_first_node,omitempty"`
	MayContinueJob bool       `json:"may_continue_job,omitempty"`
	IsUnreadNode   bool       `json:"is_unread_node,omitempty"`
}

// getGuardProgress reports held requests as not inspected, since the next agent gets them again.
func (c *connection) getGuardProgress() guardProgress {
	if c.guard == nil {
		return guardProgress{State: guardPassed}
	}
	progress := guardProgress{c.guard.getState(), c.guard.passedCount.Load(), c.guard.isFirstNode, c.guard.mayContinueJob, c.guard.isUnreadNode.Load()}
	if progress.State == guardInspecting {
		progress.State = guardArmed
	}
	return progress
}

// checkOtherNodes fails if a job of the same QEMU could have sent requests.
// A job erases before it uses its source, which may thus be disconnected, but copies only what it has read.
// An unidentified node is usually this connection's own, so beside it only a certain erasure fails, unless this node is new.
func (g *mirrorGuard) checkOtherNodes(inspector blockjob.Inspector, requests []*block.Request, risk blockjob.Risk) error {
	if g.mayContinueJob {
		risk = inspector.ClassifyResumed(requests)
	}
	if g.isUnreadNode.Load() && slices.ContainsFunc(requests, blockjob.MayBeginImage) {
		risk = blockjob.RiskErasure
	}
	if risk < blockjob.RiskCopy || risk == blockjob.RiskCopy && g.isFirstNode {
		return nil
	}
	isErasure := slices.ContainsFunc(requests, inspector.ErasesFirstData) || g.hasLoadedHeader.Load() && slices.ContainsFunc(requests, inspector.UnmapsData)
	for g.ctx.Err() == nil && g.connection.canReceiveReplies() {
		switch others, isConnected := g.attachment.summarizeOtherNodes(g.connection); {
		case others.state == nodeAbsent, risk == blockjob.RiskCopy && !isConnected && !g.mayContinueJob:
			return nil
		case others.state == nodePresent:
			return errSecondConnection
		case others.state == nodeUnidentified && (g.mayContinueJob || isErasure):
			return errUnidentifiedNode
		case others.state == nodeUnidentified:
			return nil
		}
		wait.Sleep(g.ctx, sourcePollInterval)
	}
	return nil // The requests are not submitted.
}

// isOnlyUser reports whether no job can have a source on the image.
func (g *mirrorGuard) isOnlyUser() bool {
	others, _ := g.attachment.summarizeOtherNodes(g.connection)
	return !g.hasWatch && others.state == nodeAbsent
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
	if g.getState() == guardArmed && slices.ContainsFunc(requests, isModifying) && g.isOnlyUser() {
		g.pass()
	}
	if slices.ContainsFunc(requests, blockjob.IsActivation) {
		g.hasLoadedHeader.Store(true)
	}
	var admitted []*block.Request
	for _, request := range requests {
		if request.Operation == block.Read {
			g.isUnreadNode.Store(false)
		}
		switch state := g.getState(); {
		case state == guardRefused && isModifying(request):
			request.Completer.Complete(syscall.EPERM)
		case state < guardPassed && (isModifying(request) || g.hasWatch && blockjob.IsActivation(request)):
			g.held = append(g.held, request)
		default:
			admitted = append(admitted, request)
		}
	}
	if len(g.held) > 0 && g.getState() == guardArmed {
		g.setState(guardInspecting)
		go g.inspectHeldRequests()
	}
	g.nbdDevice.Submit(admitted)
}

func (g *mirrorGuard) inspectHeldRequests() {
	g.mutex.Lock()
	inspected := slices.Clone(g.held)
	g.mutex.Unlock()
	var refusal error
	isPassed, passedCount := false, g.passedCount.Load()
	if blockjob.IsActivation(inspected[0]) {
		inspected, refusal = inspected[:1], g.recordActivation()
	} else {
		inspector := blockjob.NewInspector(g.readImage)
		risk := inspector.Classify(inspected)
		if refusal = g.checkSources(risk, inspector.IsQCOW2()); refusal == nil {
			refusal = g.checkOtherNodes(inspector, inspected, risk)
		}
		passedCount += int64(len(inspected))
		isPassed = passedCount >= int64(inspector.GetWindowSize())
	}
	if g.ctx.Err() != nil {
		return // The client repeats its requests to the next agent.
	}
	g.passedCount.Store(passedCount)
	if refusal != nil {
		g.recordRefusal(refusal)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case refusal != nil, !g.connection.canReceiveReplies(): // The source may have been killed together with its destination.
		failRequests(g.held, syscall.EPERM)
		g.setState(guardRefused)
	case isPassed:
		g.nbdDevice.Submit(g.held)
		g.pass()
		g.attachment.logFailure("cannot remove the record of a source", g.attachment.table.records.watches.remove(g.attachment.key.getStoreKey()))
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

func (g *mirrorGuard) pass() {
	g.setState(guardPassed)
	g.attachment.logFailure(nodeRecordFailure, g.attachment.nodes.recordWriter(g.connection.nodeSocket))
}

// readImage returns nil for a range that cannot be read, which a job could not have copied either.
func (g *mirrorGuard) readImage(offset, length int64) []byte {
	data := make([]byte, length)
	if _, err := g.file.Execute(g.ctx, client.Request{Operation: client.OperationRead, Offset: offset, Data: data}); err != nil {
		return nil
	}
	return data
}

func (g *mirrorGuard) querySources(loadsTables bool) ([]client.Source, error) {
	if len(g.watch.AtOpen) == 0 {
		return nil, nil
	}
	sources, err := g.file.QuerySources(g.ctx, g.connection.peer.uuid, g.watch.AtOpen, loadsTables)
	if err == nil && len(sources) == 0 {
		g.watch.AtOpen = nil
	}
	return sources, err
}

func (g *mirrorGuard) recordActivation() (err error) {
	if len(g.watch.AtOpen) == 0 || !blockjob.HasQCOW2Header(g.readImage) {
		return nil
	}
	if g.watch.AtActivation, err = g.querySources(true); err != nil {
		return err
	}
	// Only a later connection needs the record, and its earlier sample can only refuse more.
	g.attachment.logFailure("cannot update the record of a source", g.attachment.table.records.watches.save(g.watch))
	return nil
}

// checkSources returns nil once modifications with the given risk may proceed. A QEMU that closes a disk has no
// job request in flight, while one that is killed may have. For qcow2 it asks again
// once no source can write, because one that allocates a cluster meanwhile outdates the destination's tables.
func (g *mirrorGuard) checkSources(risk blockjob.Risk, isQCOW2 bool) error {
	mustTake := isQCOW2 && g.passedCount.Load() == 0
	if !mustTake && (risk == blockjob.RiskNone || risk != blockjob.RiskErasure && g.passedCount.Load() > 0) {
		return nil
	}
	atArrival, err := g.querySources(false)
	deadline := time.Now().Add(sourceEndTimeout)
	for current := atArrival; err == nil && len(current) > 0 && g.connection.canReceiveReplies(); current, err = g.querySources(false) {
		switch err, mustWait := g.watch.Check(atArrival, current), g.watch.MustWait(risk, isQCOW2, atArrival); {
		case err != nil:
			return err
		case mustWait && time.Now().After(deadline):
			return errNoSourceEnd
		case mustWait:
			g.attachment.faultLog.Do(func() {
				g.attachment.logFailure("a write that a block job could have sent waits", errors.New("end the migration's source or, if it copies this disk, its destination"))
			})
			wait.Sleep(g.ctx, sourcePollInterval)
		case !mustTake:
			return nil
		default: // The header has storage, so this only takes the image, with the log entry that the modification needs anyway.
			_, mustTake = g.file.Allocate(g.ctx, 0, base.SectorSize), false // The modification reports a failure.
		}
	}
	return err
}

// recordRefusal makes the refusal of a destination outlast its source, its connection and this agent.
func (g *mirrorGuard) recordRefusal(cause error) {
	a := g.attachment
	a.logFailure("refused a block job whose target is the image of its source; migrate or copy without this disk", cause)
	if len(g.watch.AtOpen) > 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.setAccessLocked(g.connection.peer, guest.Refused)
	}
}
