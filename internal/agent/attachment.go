package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/agent/blockjob"
	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/agent/resend"
	"github.com/fencefs/fencefs/internal/throttle"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// hangUpTimeout bounds the wait for the last requests of a connection that its client has closed.
	hangUpTimeout      = 500 * time.Millisecond
	hangUpPollInterval = time.Millisecond
	watchRetryInterval = time.Second
)

type attachmentPhase int

const (
	phaseActive attachmentPhase = iota
	phaseEnding                 // Its file is being closed and detached, or has been.
)

// attachment is one process's use of one image.
type attachment struct {
	table   *attachmentTable
	key     attachmentKey
	imageID uint64
	disk    *vhostDisk // Nil for NBD.

	file          atomic.Pointer[client.File]  // Set once, under mutex.
	resendTable   atomic.Pointer[resend.Table] // Set before file, for a writable shared image.
	isBarred      atomic.Bool                  // A request was refused permanently, and no write has succeeded since.
	access        atomic.Uint32                // That of record, for the data path.
	counters      [len(operationLabels)]requestCounters
	incarnation   uint64      // Of counters.
	isUnflushed   atomic.Bool // That of client.Activity.
	isClosed      atomic.Bool // The last connection has ended with NBD_CMD_DISC.
	readOrder     blockjob.ReadOrder
	nodes         nodeSet
	pending       pendingRequests
	throttle      throttle.Throttle
	limitRequests chan struct{}
	sizeRequests  chan struct{} // For followSize.
	nodeRequests  chan struct{} // For watchNodes.
	faultLog      rate.Sometimes
	fetchedSize   atomic.Pointer[int64]
	// hasUnreportedStop means that the previous agent has seen the guest stop, and the file is not open again yet.
	// If the leader learned of the guest's exit meanwhile, it would refuse the guest's destination or restore.
	hasUnreportedStop atomic.Bool
	// connectionCount includes the connections to this agent that have ended.
	connectionCount atomic.Int64
	// hasUnflushedWrite means that a system QEMU has modified the disk since its last flush, which no stopped source of a migration has.
	hasUnflushedWrite atomic.Bool
	wasQueried        atomic.Bool // By a destination.
	// submitMutex makes the check and the submission of nbdDevice.Submit one step.
	submitMutex sync.Mutex

	closeOnce  sync.Once
	fileClosed chan struct{}
	closeError error // Set before fileClosed is closed.

	countMutex sync.Mutex
	countedIO  client.IOCounters // The part of counters that the client has.

	// Changed under both mutex and table.mutex.
	phase       attachmentPhase
	connections atomic.Pointer[[]*connection] // Each slice is immutable.

	mutex         sync.Mutex // Held across opening and closing the file.
	record        attachmentRecord
	stopWatching  context.CancelFunc // Nil until the first open has succeeded.
	hasPeerExited bool
	// handshakeRetryDeadline is zero unless checkReconnectionLocked awaits the repetition of a handshake.
	handshakeRetryDeadline time.Time
}

func newAttachment(table *attachmentTable, record attachmentRecord, imageID uint64) *attachment {
	a := &attachment{table: table, key: record.attachmentKey, imageID: imageID, record: record, incarnation: rand.Uint64() | 1, faultLog: rate.Sometimes{Interval: errorLogInterval}}
	a.limitRequests, a.sizeRequests, a.nodeRequests = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	a.fileClosed = make(chan struct{})
	a.access.Store(uint32(record.Access))
	a.connections.Store(new([]*connection))
	a.nodes.records, a.nodes.key = table.records.nodes, a.key
	if record.ImageID != 0 && a.key.Protocol == ProtocolNBD {
		a.nodes.load()
	}
	if record.IsEnding {
		a.phase = phaseEnding
	}
	if a.key.Protocol == ProtocolVhostUser {
		a.disk = newVhostDisk(a.getAccess, a.throttle.Suspend, table.records.getRuntimePath(orderMarkerKind, a.key), table.records.getRuntimePath(stopFileKind, a.key))
		if stop := a.disk.stop.getRecord(); record.ExpectedFingerprint != 0 && !stop.IsComplete && stop.Bases == nil {
			a.disk.stop.saveFingerprint(record.ExpectedFingerprint)
		}
		a.hasUnreportedStop.Store(record.ImageID != 0 && a.disk.stop.getRecord().IsComplete)
	}
	return a
}

// updateState runs update under the lock that isLive takes. The caller holds a.mutex.
func (a *attachment) updateState(update func()) {
	a.table.mutex.Lock()
	defer a.table.mutex.Unlock()
	update()
}

// isLive reports whether a has a connection, or its process runs and has not closed
// it. It asks the kernel, so an exit or a close that the agent has yet to handle counts.
func (a *attachment) isLive(ctx context.Context) bool {
	deadline := time.Now().Add(hangUpTimeout)
	for {
		a.table.mutex.Lock()
		phase, connections := a.phase, a.listConnections()
		a.table.mutex.Unlock()
		switch {
		case a.hasUnreportedStop.Load():
			if time.Now().After(deadline) || ctx.Err() != nil {
				return true
			}
		case phase != phaseActive:
			return false
		case slices.ContainsFunc(connections, (*connection).isOpen):
			return true
		case a.key.Peer.hasExited():
			return false
		case len(connections) == 0, time.Now().After(deadline), ctx.Err() != nil:
			return true
		}
		wait.Sleep(ctx, hangUpPollInterval) // The unread input may end with NBD_CMD_DISC.
	}
}

// resumeAndUnlock continues an attachment of the previous agent.
func (a *attachment) resumeAndUnlock() {
	defer a.mutex.Unlock()
	t := a.table
	if a.imageID != 0 {
		// The open waits for the replay of retained writes, which must precede a detach.
		err := a.reopenLocked()
		a.logFailure("cannot resume an attachment", ignoreIfDone(t.ctx, err))
		if err == nil && !a.record.IsEnding {
			go a.resumeGuest()
		}
		go a.killRevokedDestination()
	}
	a.hasUnreportedStop.Store(false)
	if a.record.IsEnding {
		a.endLocked()
	} else {
		a.startWatchingLocked()
	}
}

// addConnectionLocked opens the file unless it is open.
func (a *attachment) addConnectionLocked(request openRequest) (err error) {
	a.connectionCount.Add(1)
	a.updateState(func() { a.setConnectionsLocked(append(slices.Clip(a.listConnections()), request.connection)) })
	switch socket := request.connection.socket; {
	case socket != nil && socket.isDetached():
		err = fmt.Errorf("socket %s is detached", socket.Path)
	case socket != nil && socket.imageID != a.imageID:
		err = a.checkReconnectionLocked(request.connection)
	}
	switch {
	case err != nil:
	case a.record.ImageID == 0:
		err = a.openFirstLocked(request)
	case a.file.Load() == nil:
		err = a.reopenLocked()
	}
	if err == nil {
		err = a.saveUnpluggedLocked(false)
	}
	if err != nil {
		a.nodes.restartRetryTimeouts()
		a.removeConnectionLocked(request.connection, a.record.ImageID == 0)
		return err
	}
	a.isClosed.Store(false)
	a.addNodeLocked(request.connection)
	sendSignal(a.nodeRequests)
	return nil
}

// openFirstLocked records the attachment both before the servers know it and before the client does.
func (a *attachment) openFirstLocked(request openRequest) error {
	a.record.History = new(a.table.cluster.HistoryID())
	err := a.table.records.save(a.record)
	if c := request.connection; err == nil && c.peer.isSystemQEMU {
		err = a.openForGuestLocked(c, request.options)
	} else if err == nil {
		_, err = a.openByVerdictLocked(c, request.options, guest.OpenFresh)
	}
	if err == nil && a.disk != nil {
		err = a.fetchIdentityLocked()
	}
	if err != nil {
		return err
	}
	opened := a.addOpenFacts(a.record)
	opened.ImageID, opened.IsReadOnly, opened.RequiresConsistentReads = a.imageID, a.file.Load().IsReadOnly(), request.options.RequireConsistentReads
	err = a.table.records.save(opened)
	if err != nil {
		return err
	}
	a.record = opened
	a.startWatchingLocked()
	return nil
}

// addOpenFacts returns record with what the open has created or learned. A record of an earlier release gets that at its first resumption.
func (a *attachment) addOpenFacts(record attachmentRecord) attachmentRecord {
	record.HasRetentionProof, record.HasResendTable = true, a.resendTable.Load() != nil
	record.Generation = cmp.Or(record.Generation, new(a.file.Load().Generation()))
	return record
}

func (a *attachment) isOfOtherHistoryLocked() bool {
	return a.record.History != nil && !a.table.cluster.IsInHistory(*a.record.History)
}

// reopenLocked resumes the attachment with its role. It never creates one, since the process's view may be outdated.
func (a *attachment) reopenLocked() error {
	if a.record.HasLostWrites {
		return fmt.Errorf("unsynced writes of pid %d to image %q were lost from the agent's runtime directory; restart that guest", a.key.Peer.PID, a.key.Image)
	}
	if _, err := os.Stat(a.table.records.getRuntimePath(resendTableKind, a.key)); err != nil && a.record.HasResendTable {
		return fmt.Errorf("the record of the writes that pid %d may resend to image %q is lost (%s); restart that guest", a.key.Peer.PID, a.key.Image, err.Error())
	}
	imageID, err := a.table.cluster.LookUpID(a.table.ctx, a.key.Image)
	isUnattached := a.record.IsReadOnly && !a.record.RequiresConsistentReads // Otherwise a write must still revoke it.
	// A rename revokes no such reader. An ID identifies its image only within a known history.
	opensByID := isUnattached && a.record.History != nil && (err == nil || errors.Is(err, fs.ErrNotExist)) && imageID != a.imageID
	switch {
	case err != nil && !opensByID:
		return err
	case a.isOfOtherHistoryLocked():
		return fmt.Errorf("the cluster was restored or replaced after pid %d opened image %q; restart that guest", a.key.Peer.PID, a.key.Image)
	case imageID != a.imageID && !opensByID:
		return fmt.Errorf("image %q has been replaced since pid %d opened it", a.key.Image, a.key.Peer.PID)
	}
	mayHaveWrites := !a.record.IsReadOnly && !a.table.wasSynced
	err = a.openFileLocked(client.OpenOptions{
		Resume: !isUnattached, ResumeWrites: mayHaveWrites && a.record.HasRetentionProof, ReadOnly: isUnattached,
		ExpectedGeneration: a.record.Generation, OpensByID: opensByID,
	})
	if errors.Is(err, client.ErrDataLost) {
		return fmt.Errorf("%w; restart the guest with pid %d", err, a.key.Peer.PID)
	}
	if err == nil && a.addOpenFacts(a.record) != a.record {
		a.record = a.addOpenFacts(a.record)
		a.logFailure("cannot update an attachment record", a.table.records.save(a.record))
	}
	return err
}

func (a *attachment) openFileLocked(options client.OpenOptions) error {
	t := a.table
	options.Owner, options.ExpectedID = a.key.formatOwner(), a.imageID
	if a.disk != nil {
		options.Observer = a.disk
	}
	file, err := t.cluster.Open(t.ctx, a.key.Image, options)
	if err != nil {
		return err
	}
	if !file.HasAttachment() && !file.IsReadOnly() && a.resendTable.Load() == nil {
		table, err := resend.Open(t.records.getRuntimePath(resendTableKind, a.key))
		if err != nil {
			return errors.Join(err, file.Close(t.ctx))
		}
		a.resendTable.Store(table)
	}
	a.file.Store(file)
	t.logger.Info("attached", "image", a.key.Image, "pid", a.key.Peer.PID, "read_only", file.IsReadOnly())
	return nil
}

func (a *attachment) startWatchingLocked() {
	if a.stopWatching != nil {
		return
	}
	ctx, cancel := context.WithCancel(a.table.ctx)
	a.stopWatching = cancel
	go a.watchPeer(ctx)
	go a.followLimits(ctx)
	if a.disk == nil {
		go a.followSize(ctx)
		go a.watchNodes(ctx)
	}
}

func (a *attachment) watchPeer(ctx context.Context) {
	for {
		err := a.key.Peer.waitForExit(ctx)
		if err == nil {
			break
		}
		a.logFailure("cannot watch a client process", ignoreIfDone(ctx, err))
		wait.Sleep(ctx, watchRetryInterval)
		if ctx.Err() != nil {
			return
		}
	}
	a.throttle.Suspend() // The image is free only once the last requests have completed.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.hasPeerExited = true
	if len(a.listConnections()) == 0 && a.phase == phaseActive {
		a.endLocked()
	}
}

// removeConnection undoes addConnection. isOrderly means that the client sent NBD_CMD_DISC.
func (a *attachment) removeConnection(removed *connection, isOrderly bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	remaining := nodeSummary{state: nodePresent}
	if isOrderly {
		remaining = a.removeNodeLocked(removed)
	}
	isClosed := remaining.state != nodePresent
	a.isClosed.Store(isClosed && len(a.listConnections()) == 1)
	mayConnectLater := remaining.mayAwaitRetry || remaining.state == nodeUnidentified && !a.record.IsReadOnly
	a.removeConnectionLocked(removed, isClosed && !mayConnectLater && !a.isBarred.Load())
	if removed.socket != nil {
		a.logFailure("cannot finish a detach", a.endIfDetachedLocked(removed.socket.table))
	}
}

func (a *attachment) removeConnectionLocked(removed *connection, isClosed bool) {
	a.updateState(func() {
		a.setConnectionsLocked(slices.DeleteFunc(slices.Clone(a.listConnections()), func(other *connection) bool { return other == removed }))
		if len(a.listConnections()) == 0 && (a.hasPeerExited || isClosed) {
			a.phase = phaseEnding
		}
	})
	if a.phase != phaseEnding {
		sendSignal(a.nodeRequests)
		return
	}
	if a.record.ImageID != 0 {
		a.record.IsEnding = true
		a.logFailure("cannot update an attachment record", a.table.records.save(a.record))
	}
	a.endLocked()
}

func (a *attachment) endLocked() {
	t := a.table
	a.updateState(func() { a.phase = phaseEnding })
	if a.stopWatching != nil {
		a.stopWatching()
	}
	a.logFailure("cannot record the end of a migration's source", a.recordKilledSource())
	if file := a.file.Load(); file != nil {
		if a.disk != nil && isCurrentBoot(a.key.Peer.BootID) {
			a.logFailure("cannot record a guest's orderly end", ignoreIfDone(t.ctx, file.RecordHandoff(t.ctx)))
		}
		a.closeOnce.Do(func() { go a.closeFile(file) })
		a.logFailure("cannot close an image", ignoreIfDone(t.ctx, a.waitForClose(t.ctx)))
		a.countIO()
		sendSignal(t.ioReportRequests)
	}
	if table := a.resendTable.Load(); table != nil {
		table.Close()
	}
	isDeferred := !a.record.IsReadOnlyExport && errors.Is(a.detach(), client.ErrWriteRejected)
	if t.ctx.Err() != nil {
		return // The record stays, so the next agent finishes this.
	}
	if !isDeferred { // Otherwise the client records the handoff and detaches it later, and the next agent does if this one ends first.
		a.logFailure("cannot remove an attachment record", t.records.remove(a.key.getStoreKey()))
		a.logFailure("cannot remove a stop record", os.RemoveAll(t.records.getRuntimePath(stopFileKind, a.key)))
	}
	a.logFailure("cannot remove the record of a source", t.records.watches.remove(a.key.getStoreKey()))
	a.logFailure("cannot remove the record of a QEMU's NBD nodes", t.records.nodes.remove(a.key.getStoreKey()))
	a.logFailure("cannot remove the modification table of an attachment", os.RemoveAll(t.records.getRuntimePath(resendTableKind, a.key)))
	a.logFailure("cannot remove the order marker of an attachment", os.RemoveAll(t.records.getRuntimePath(orderMarkerKind, a.key)))
	a.updateState(func() { delete(t.byKey, a.key) })
}

// closeFile outlasts the agent's context, so that attachmentTable.suspend can wait for its result.
func (a *attachment) closeFile(file *client.File) {
	a.closeError = file.Close(context.WithoutCancel(a.table.ctx))
	close(a.fileClosed)
}

func (a *attachment) waitForClose(ctx context.Context) error {
	select {
	case <-a.fileClosed:
		return a.closeError
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (a *attachment) detach() error {
	t := a.table
	err := t.cluster.Detach(t.ctx, a.key.Image, a.key.formatOwner())
	if err == nil {
		t.logger.Info("detached", "image", a.key.Image, "pid", a.key.Peer.PID)
	} else if !errors.Is(err, fs.ErrNotExist) {
		a.logFailure("cannot detach an image", ignoreIfDone(t.ctx, err))
	}
	return err
}

func (a *attachment) logFailure(message string, err error) {
	if err != nil && !errors.Is(err, fs.ErrClosed) {
		a.table.logger.Warn(message, "image", a.key.Image, "pid", a.key.Peer.PID, "error", err)
	}
}
