package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/cpucache"
	"github.com/fencefs/fencefs/internal/vhostuser"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
)

const (
	// destinationPollInterval is how often rings that complete in order ask whether they still have to.
	destinationPollInterval = time.Second
	// sizePollInterval makes up for a lost report of a resize.
	sizePollInterval = time.Minute
	// guestActivityTimeout is how long a guest may ignore completions before it is treated as paused.
	guestActivityTimeout = 2 * time.Second
)

// vhostDisk is the part of a vhost-user attachment that outlasts its connections. It implements client.FingerprintObserver.
type vhostDisk struct {
	*ringOrder
	// sessionMutex makes a connection wait for the requests of its predecessor, which it would repeat.
	sessionMutex  sync.Mutex
	isNew         atomic.Bool // This agent has made the attachment, and has served no connection of it.
	getAccess     func() guest.Access
	suspendLimits func() (resume func())
	fetchedSize   atomic.Int64
	sizeRequests  chan struct{}
	backlogs      ringBacklogs // Used only by watchStalls.
}

func newVhostDisk(getAccess func() guest.Access, suspendLimits func() (resume func()), markerPath, stopPath string) *vhostDisk {
	return &vhostDisk{
		getAccess: getAccess, suspendLimits: suspendLimits,
		ringOrder: newRingOrder(markerPath, loadStopFile(stopPath)), sizeRequests: make(chan struct{}, 1),
	}
}

func (d *vhostDisk) HandleResize() { sendSignal(d.sizeRequests) }

// vhostBackend implements vhostuser.Backend for one connection.
type vhostBackend struct {
	resendGuard
	ctx           context.Context
	disk          *vhostDisk
	session       *vhostuser.Session
	conn          *net.UnixConn
	peer          peer
	guests        *guestTable
	isReadOnly    bool
	hasAttachment bool
	// isOutdated means that the running rings do not continue the image's last stop.
	isOutdated bool
	lastStop   vhostuser.StopKind
	// mayBePaused holds until the first start of a reconnection.
	mayBePaused bool
}

func (b *vhostBackend) GetProperties() block.Properties {
	properties := b.device.GetProperties()
	properties.Size = max(properties.Size, b.disk.fetchedSize.Load())
	return properties
}

// MustCompleteInOrder is always true for a disk without an attachment, about which no destination can ask.
func (b *vhostBackend) MustCompleteInOrder() bool {
	return !b.hasAttachment || b.disk.isRequired.Load()
}

func (b *vhostBackend) Submit(requests []*block.Request) {
	if b.isOutdated {
		failRequests(requests, syscall.EIO)
		return
	}
	b.resendGuard.Submit(requests)
}

func (b *vhostBackend) ReportFault(err error) {
	b.attachment.faultLog.Do(func() { b.attachment.logFailure("stopped a malformed ring until the guest resets the device", err) })
}

// watchImage follows the image's size and destinations until ctx ends.
func (b *vhostBackend) watchImage(ctx context.Context) {
	sizeTicker := time.NewTicker(sizePollInterval)
	defer sizeTicker.Stop()
	var baseTimeout <-chan time.Time
	for {
		var destinationTimeout <-chan time.Time
		mustRepeat := b.disk.relax(func() (bool, error) { return b.file.HasDestination(ctx) })
		if mustRepeat {
			destinationTimeout = time.After(destinationPollInterval)
		}
		if _, isOutdated := b.disk.hasOutdatedBases(); isOutdated && baseTimeout == nil {
			baseTimeout = time.After(guestActivityTimeout)
		}
		select {
		case <-ctx.Done():
			return
		case <-baseTimeout:
			baseTimeout = nil
			b.refreshBases()
		case <-destinationTimeout:
		case <-b.disk.checkRequests:
		case <-b.disk.sizeRequests:
			b.updateSize(ctx)
		case <-sizeTicker.C:
			b.updateSize(ctx)
		}
	}
}

// refreshBases makes the QEMU of a guest that seems paused reconnect, because only then does it read the used indices again.
func (b *vhostBackend) refreshBases() {
	if activity, isOutdated := b.disk.hasOutdatedBases(); isOutdated && activity.IsDrained && !activity.IsLogging {
		b.attachment.table.logger.Info("making the QEMU of a paused guest reconnect", "image", b.attachment.key.Image, "pid", b.peer.PID)
		_ = b.conn.CloseRead() // It fails only if the connection has ended.
	}
}

func (b *vhostBackend) updateSize(ctx context.Context) {
	size, err := b.file.FetchSize(ctx)
	if err == nil {
		b.disk.fetchedSize.Store(size)
		b.session.UpdateSize()
	}
}

// serveVhostConnection closes conn, channel and the files of settings. For an adopted connection, socket is nil if it has been detached.
func (s *server) serveVhostConnection(conn, channel *net.UnixConn, settings []protocol.Message, socket *imageSocket, isAdopted bool) {
	kept := keptConnection{s, conn}
	defer func() {
		if s.ctx.Err() == nil {
			kept.Release()
		}
		_ = conn.Close()
		if channel != nil {
			_ = channel.Close()
		}
		for index := range settings {
			settings[index].CloseFiles()
		}
	}()
	if socket == nil {
		return
	}
	c, err := s.admitConnection(conn, socket)
	if err == nil {
		// QEMU 7.2 sends no memory slot again on a connection without a handshake, so only a guest that needs slots gets them.
		hasSlots := !c.peer.isSystemQEMU || c.peer.mayHaveManyRegions
		options := vhostuser.Options{Channel: channel, Settings: settings, HasMemorySlots: hasSlots, CheckSharing: c.peer.checkSharing}
		if c.peer.isSystemQEMU {
			options.Keeper = kept
			kept.Hold(channel, settings)
		}
		c.isAdopted = isAdopted
		err = c.serveVhostUser(conn, options)
	}
	if ignoreIfDone(s.ctx, err) != nil {
		s.reportRefusal(fmt.Errorf("vhost-user socket %s: %w", socket.Path, err))
	}
}

// serveVhostUser opens the image before the first reply, because the protocol can refuse only by closing the connection.
func (c *connection) serveVhostUser(conn *net.UnixConn, sessionOptions vhostuser.Options) error {
	s, socket := c.server, c.socket
	releaseSlots := sync.OnceFunc(c.releaseSlots)
	defer releaseSlots()
	if !s.waitUntilReady() {
		return context.Cause(s.ctx)
	}
	key := attachmentKey{Image: socket.Image, Peer: c.peer.process, Tag: string(socket.Role), Protocol: ProtocolVhostUser, SocketPath: socket.Path}
	options := newOpenOptions(c.peer, key.Tag)
	if !options.ReadOnly {
		options.Guest, options.RequireWritable, options.RequireHandoff = true, true, options.Incoming
	}
	a, err := s.attachments.addConnection(openRequest{key, c, options})
	if lost := s.attachments.findAttachment(key); err != nil && c.peer.isSystemQEMU && lost != nil && lost.isLostBy(err) {
		lost.logFailure("cannot resume a vhost-user disk; its requests fail", err)
		return serveFailedDisk(s.ctx, conn, sessionOptions, failedDisk{lost})
	}
	if err != nil && c.peer.isSystemQEMU && s.attachments.records.checkFormerAttachment(key) != nil {
		s.reportRefusal(fmt.Errorf("vhost-user socket %s: %w", socket.Path, err))
		return serveFailedDisk(s.ctx, conn, sessionOptions, failedDisk{})
	}
	if err != nil {
		return explainMissingImage(key.Image, err)
	}
	isUnplugged := false
	if a.hasOtherOpenConnection(c) {
		err = fmt.Errorf("pid %d already has a device on this socket", c.peer.PID)
	} else {
		isUnplugged, err = c.serveSession(conn, a, sessionOptions)
	}
	releaseSlots()
	if s.ctx.Err() == nil {
		a.removeVhostConnection(c, isUnplugged)
	}
	return err
}

// serveSession reports whether the front end has closed the connection with its rings stopped.
func (c *connection) serveSession(conn *net.UnixConn, a *attachment, options vhostuser.Options) (isUnplugged bool, err error) {
	a.disk.sessionMutex.Lock()
	defer a.disk.sessionMutex.Unlock()
	isReconnection := !a.disk.isNew.Swap(false)
	b := &vhostBackend{
		resendGuard: newResendGuard(newDevice(a, nil), c), ctx: c.server.ctx, disk: a.disk, isReadOnly: a.file.Load().IsReadOnly(),
		conn: conn, peer: c.peer, guests: c.server.guests, hasAttachment: a.file.Load().HasAttachment(),
		lastStop: vhostuser.StopOrdered, mayBePaused: isReconnection,
	}
	options.WereRingsOrdered = a.disk.hadMarker
	if c.isAdopted && !vhostuser.HasRunningRings(options.Settings) {
		a.disk.stop.markComplete()
		options.Bases = a.disk.stop.getRecord().Bases
	}
	options.Serial, options.SectorSize = a.getIdentity()
	options.MayHaveOutdatedGuestSize, options.SuspendLimits = c.peer.channel != guest.ChannelNone, a.throttle.Suspend
	options.GetBlockedReadBytes, options.GathersWrites = b.file.BlockedReadBytes, a.resendTable.Load() != nil
	options.WorkingSet = slices.Concat(cpucache.ListLines(b), cpucache.ListLines(b.device), cpucache.ListLines(a), cpucache.ListLines(b.file))
	b.session = vhostuser.NewSession(conn, b, options)
	watchContext, stopWatching := context.WithCancel(b.ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { b.watchImage(watchContext) })
	err = b.session.Serve(b.ctx)
	stopWatching()
	watcher.Wait()
	if errors.Is(err, io.EOF) {
		return b.lastStop != vhostuser.StopDisconnected, nil
	}
	return false, err
}

func (a *attachment) hasOtherOpenConnection(c *connection) bool {
	return slices.ContainsFunc(a.listConnections(), func(other *connection) bool { return other != c && other.isOpen() })
}

// removeVhostConnection undoes addConnection. The protocol has no orderly end, so the attachment
// of a running process ends only once the socket is detached too.
func (a *attachment) removeVhostConnection(removed *connection, isUnplugged bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.removeConnectionLocked(removed, isUnplugged && removed.socket.isDetached())
	if a.phase == phaseActive {
		a.logFailure("cannot update an attachment record", a.saveUnpluggedLocked(isUnplugged && len(a.listConnections()) == 0))
		a.logFailure("cannot finish a detach", a.endIfDetachedLocked(removed.socket.table))
	}
}

func (a *attachment) saveUnpluggedLocked(isUnplugged bool) error {
	if a.record.IsUnplugged == isUnplugged {
		return nil
	}
	updated := a.record
	updated.IsUnplugged = isUnplugged
	err := a.table.records.save(updated)
	if err == nil {
		a.record = updated
	}
	return err
}
