// Package vhostuser is the back end of a vhost-user-blk device: it serves a guest's virtio
// rings from the guest's own memory, with no hypervisor on the data path.
//
// The guest is untrusted. A malformed ring stops that ring until the guest resets the device,
// and a malformed message ends that connection.
package vhostuser

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/cpucache"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

const (
	// maxQueueCount is what the messages can address. QEMU asks for a queue per vCPU.
	maxQueueCount = 256
	maxQueueSize  = 1024
)

var (
	errUnsealed     = errors.New("its file is not sealed against shrinking")
	errHeadInFlight = errors.New("that descriptor is already in flight")
)

// StopKind tells how the last running ring of a Session has stopped.
type StopKind uint8

const (
	// StopDisconnected means that the connection has ended while the rings ran.
	StopDisconnected StopKind = iota
	// StopUnordered means that the front end has stopped them, and only this front end can continue them.
	StopUnordered
	// StopOrdered means that the front end has stopped them, and Session.IsOrdered holds.
	StopOrdered
)

// Backend is the device of a Session, and the observer of its rings.
type Backend interface {
	block.Device
	// PrepareStart precedes the settings of rings that are about to start. QEMU waits for it before it runs the guest.
	PrepareStart() error
	// HandleStart precedes the first request after all rings have been stopped. An error ends the connection.
	HandleStart(fingerprint Fingerprint) error
	// HandleStop follows the last request of the last running ring. The front end waits for it.
	// With StopDisconnected, state has only the result of Session.GetUnchangedFingerprint.
	HandleStop(kind StopKind, state RingState)
	// HandleIdle follows the last reply of a stop. The front end then reads the whole dirty log, whatever happens to this process.
	HandleIdle()
	// MustCompleteInOrder is called on the data path. While it returns true, each ring completes its requests in order.
	MustCompleteInOrder() bool
	// ReportFault reports a ring that has stopped because it is malformed. It must not block.
	ReportFault(err error)
}

// Options modify a Session.
type Options struct {
	// Serial is the disk's serial number, of which the first 20 bytes count.
	Serial string
	// SectorSize is the disk's logical block size. 0 means virtio.SectorSize.
	SectorSize uint32
	// SuspendLimits, unless nil, makes the Backend delay no request while a ring stops.
	SuspendLimits func() (resume func())
	// WorkingSet is the memory that Backend.Submit accesses, whatever the request. It may be nil.
	WorkingSet cpucache.Set
	// HasMemorySlots offers protocol.ProtocolMemorySlots.
	HasMemorySlots bool
	// CheckSharing, unless nil, can refuse the memory region at that address of the front end.
	CheckSharing func(frontendAddress uint64, kind FileKind) error
	// Keeper may be nil.
	Keeper Keeper
	// Channel is the back-end channel of a connection that a Keeper has held, or nil.
	Channel *net.UnixConn
	// Settings are those with which a Keeper has held that connection. The caller closes the files that remain in them.
	Settings []protocol.Message
	// WereRingsOrdered means that the rings of Settings have completed their requests in order.
	WereRingsOrdered bool
	// Bases are those of a stop that the previous process may not have finished reporting on that connection.
	Bases []uint16
	// GathersWrites gives the backend each write in one buffer. Those copies count against the session's transfer budget.
	GathersWrites bool
	// GetBlockedReadBytes, unless nil, returns the size of the submitted reads that wait for a server. It must not block.
	GetBlockedReadBytes func() int64
	// IsSizeUnknown leaves the front end with the size that it has read on an earlier connection. A new device is refused.
	IsSizeUnknown bool
	// MayHaveOutdatedGuestSize means that the guest's memory has come from another front end, whose size may have been smaller.
	MayHaveOutdatedGuestSize bool
}

// Session is one connection of a front end.
type Session struct {
	connection *net.UnixConn
	backend    Backend
	options    Options

	hasNewRequest atomic.Bool
	budget        transferBudget
	submitMutex   sync.Mutex

	mutex      sync.Mutex // Held while a message is handled, which may wait for the device.
	properties block.Properties
	features   uint64
	memory     guestMemory
	log        mapping
	inflight   inflightBuffer
	rings      []*ring
	isStarted  bool // Between Backend.HandleStart and Backend.HandleStop.
	channel    *net.UnixConn
	// isIdle is false from the first message that prepares the start of the rings until all of them are stopped.
	isIdle     bool
	isHeld     bool // By Options.Keeper.
	wasStarted bool // isStarted has been true.
	hasLogGap  bool // See Activity.
	// heldFingerprint is that of setUnchangedFingerprint.
	heldFingerprint Fingerprint
	// mappingMessages has the last message of each of mappingRequests, with its files.
	mappingMessages [len(mappingRequests)]protocol.Message
	slots           []memorySlot
	hasMemoryTable  bool
	// reportedSize is the size that the front end has read, or has been told to read, since the rings started, or unreportedSize.
	reportedSize int64
	// mustForceResize holds from Options.MayHaveOutdatedGuestSize until the front end has read a size under running rings.
	mustForceResize bool
}

// ring is what the front end has said about one virtqueue.
type ring struct {
	index         int
	size          uint16
	addresses     *protocol.RingAddresses
	kick          eventFile // noEventFile while the ring is stopped.
	call, failure eventFile
	isEnabled     bool
	isInUse       bool // From its kick until all rings have stopped.

	queue *queue // Nil unless the ring is being served.
	// After a queue has stopped: its used index, and its isOrdered.
	base       uint16
	wasOrdered bool
}

// NewSession returns a session that Serve starts.
func NewSession(connection *net.UnixConn, backend Backend, options Options) *Session {
	return &Session{
		connection: connection, backend: backend, options: options, budget: transferBudget{getBlockedBytes: options.GetBlockedReadBytes},
		properties: backend.GetProperties(), channel: options.Channel, isIdle: true, isHeld: true, mustForceResize: options.MayHaveOutdatedGuestSize,
	}
}

// Serve handles messages until the connection or ctx ends. The error wraps io.EOF if the front end has closed
// the connection. Unless ctx has ended, every request has completed before Serve returns. The caller then closes the connection.
func (s *Session) Serve(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { _ = s.connection.SetReadDeadline(time.Now()) })() // A shutdown would reach the Keeper too.
	defer s.close(ctx)
	if err := s.applySettings(ctx); err != nil {
		return err
	}
	for {
		message, isPeeked, err := s.receiveMessage()
		if err != nil {
			return err
		}
		err = s.serveMessage(ctx, &message, isPeeked)
		message.CloseFiles()
		if err != nil {
			return fmt.Errorf("vhost-user request %d: %w", message.Request, err)
		}
	}
}

func (s *Session) close(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.rings {
		if r.queue != nil {
			r.queue.beginStop(false) // The front end reads the used index as soon as it sees the connection end.
		}
	}
	for index := range s.mappingMessages {
		s.mappingMessages[index].CloseFiles()
	}
	s.closeSlots()
	state := RingState{Fingerprint: s.getUnchangedFingerprintLocked()}
	err := s.stopQueues(ctx)
	if s.isStarted {
		s.isStarted = false
		s.backend.HandleStop(StopDisconnected, state)
	}
	if err != nil {
		s.holdConnectionUntilDrained()
		return // A read may still fill the guest's memory, so that stays mapped until the process exits.
	}
	for _, r := range s.rings {
		r.replaceKick(noEventFile)
		r.call.close()
		r.failure.close()
	}
	s.rings = nil
	s.replaceChannel(nil)
	s.memory.unmap()
	s.log.unmap()
	s.inflight.unmap()
	s.inflight = inflightBuffer{}
}

// holdConnectionUntilDrained keeps the front end from completing a reset, after which the guest reuses the buffers of active requests.
func (s *Session) holdConnectionUntilDrained() {
	duplicate, err := s.connection.File()
	if err != nil {
		s.backend.ReportFault(err)
		return
	}
	var queues []*queue
	for _, r := range s.rings {
		if r.queue != nil {
			queues = append(queues, r.queue)
		}
	}
	go func() {
		defer func() { _ = duplicate.Close() }()
		for _, q := range queues {
			<-q.drained
		}
	}()
}

func (s *Session) getRing(index uint32) (*ring, error) {
	if index >= maxQueueCount {
		return nil, fmt.Errorf("ring %d exceeds the limit of %d queues", index, maxQueueCount)
	}
	for len(s.rings) <= int(index) {
		r := &ring{index: len(s.rings), kick: noEventFile, call: noEventFile, failure: noEventFile}
		if r.index < len(s.options.Bases) {
			r.base = s.options.Bases[r.index]
		}
		s.rings = append(s.rings, r)
	}
	return s.rings[index], nil
}

func (r *ring) replaceKick(kick eventFile) {
	r.kick.close()
	r.kick = kick
}

// isRunning reports whether the front end has started and enabled r. After a reconnection
// during a migration, the dirty log arrives after the kick and before SetRingEnable.
func (s *Session) isRunning(r *ring) bool {
	return r.kick != noEventFile && (r.isEnabled || s.features&protocol.FeatureProtocolFeatures == 0)
}

// synchronizeQueues makes the queues match what the front end has said.
func (s *Session) synchronizeQueues(ctx context.Context) error {
	hasRunningRing := false
	for _, r := range s.rings {
		var err error
		if s.isRunning(r) {
			hasRunningRing, err = true, s.runQueue(r)
		} else {
			err = s.stopQueue(ctx, r)
		}
		if err != nil {
			return err
		}
	}
	if s.isStarted && !hasRunningRing {
		kind := StopUnordered
		if s.isOrderedLocked() {
			kind = StopOrdered
		}
		s.isStarted = false
		s.backend.HandleStop(kind, s.getRingState())
		for _, r := range s.rings {
			r.isInUse = false
		}
		return ctx.Err() // HandleStop may have been interrupted.
	}
	return nil
}

func (s *Session) newQueueSettings(r *ring) queueSettings {
	settings := queueSettings{
		disk:          disk{sectorCount: uint64(s.properties.Size) / virtio.SectorSize, isReadOnly: s.properties.IsReadOnly, serial: s.options.Serial},
		call:          r.call,
		hasEventIndex: s.features&virtio.FeatureEventIndex != 0,
		usedAddress:   r.addresses.UsedGuestAddress,
	}
	if s.features&virtio.BlockFeatureFlush == 0 {
		settings.disk.modificationFlags = block.FUA
	}
	if s.isLogging() {
		settings.log = getDirtyLog(s.log)
	}
	return settings
}

// runQueue starts the queue of r, or updates its settings.
func (s *Session) runQueue(r *ring) error {
	switch {
	case r.addresses == nil:
		return fmt.Errorf("ring %d was started without addresses", r.index)
	case r.queue != nil:
		r.queue.updateSettings(s.newQueueSettings(r))
		return nil
	case s.isLogging() && s.log.bytes == nil:
		return nil // SetLogBase starts it.
	case s.isWaitingForMemory(r):
		return nil
	case !s.isStarted:
		err := s.backend.HandleStart(s.getRingState().Fingerprint)
		if err != nil {
			return err
		}
		if s.isLogging() && !s.wasStarted {
			s.markLostPages()
		}
		s.isStarted, s.wasStarted, s.reportedSize = true, true, unreportedSize
	}
	failure := r.failure
	reportFault := func(err error) {
		s.backend.ReportFault(fmt.Errorf("ring %d: %w", r.index, err))
		failure.signal()
	}
	q := &queue{
		backend: s.backend, memory: s.memory, mayFault: s.memory.mayFault(), gathersWrites: s.options.GathersWrites, budget: &s.budget, submitMutex: &s.submitMutex,
		reportFault: reportFault, backendWorkingSet: s.options.WorkingSet, hasNewRequest: &s.hasNewRequest, queueSettings: s.newQueueSettings(r),
		wasOrdered: s.options.Settings != nil && s.options.WereRingsOrdered,
	}
	if r.index < s.inflight.queueCount {
		q.inflight = s.inflight.getTable(r.index)
	} else {
		q.inflight, q.isUntracked = newPrivateInflightTable(r.size), true
	}
	var err error
	q.ring, err = s.mapRing(r)
	if err == nil {
		faultError := s.memory.catchFault(func() { err = q.start(r.kick) })
		err = errors.Join(err, faultError)
	}
	r.wasOrdered = false
	if err == nil {
		r.queue = q
	} else { // The guest chooses the ring's size and addresses, and can correct them after a reset.
		r.replaceKick(noEventFile)
		reportFault(err)
	}
	return nil
}

func (s *Session) stopQueue(ctx context.Context, r *ring) error {
	if r.queue == nil {
		return nil
	}
	r.queue.beginStop(true)
	if suspend := s.options.SuspendLimits; suspend != nil {
		resume := suspend()
		defer resume()
	}
	err := r.queue.waitUntilStopped(ctx)
	if err != nil {
		return err
	}
	r.wasOrdered = r.queue.isOrdered()
	r.base, r.queue = r.queue.publishedIndex, nil
	return nil
}

// stopQueues precedes a change of what all queues use. synchronizeQueues starts them again.
func (s *Session) stopQueues(ctx context.Context) error {
	for _, r := range s.rings {
		err := s.stopQueue(ctx, r)
		if err != nil {
			return err
		}
	}
	return nil
}

// IsOrdered reports whether, in every ring, the requests that the guest has seen complete are a prefix of those that
// it has made. Another host can then continue the guest, even if this process is killed. That stays so while
// Backend.MustCompleteInOrder returns true. IsOrdered does not block, and is false unless the rings are running.
func (s *Session) IsOrdered() bool {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	return s.isStarted && s.isOrderedLocked()
}

func (s *Session) isOrderedLocked() bool {
	for index := range max(len(s.rings), s.inflight.queueCount) {
		switch {
		case index < len(s.rings) && s.rings[index].queue != nil:
			if !s.rings[index].queue.isOrdered() {
				return false
			}
		case index < len(s.rings) && s.rings[index].wasOrdered:
		case index < s.inflight.queueCount && !s.inflight.getTable(index).isEmpty():
			return false
		}
	}
	return true
}

// HasNewRequest reports whether the guest has made a request while this session's rings ran, which proves that it has run too.
func (s *Session) HasNewRequest() bool { return s.hasNewRequest.Load() }

// UpdateSize reads the device's size, and tells the guest if that has changed.
func (s *Session) UpdateSize() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.properties.Size = s.backend.GetProperties().Size
	s.updateQueueSettings()
	s.announceSize()
}

func (s *Session) updateQueueSettings() {
	for _, r := range s.rings {
		if r.queue != nil {
			r.queue.updateSettings(s.newQueueSettings(r))
		}
	}
}
