// Package mirror keeps a unit's store identical on two processes.
//
// The primary applies each change to its own store and appends it to one
// ordered stream. Writes do not wait for the secondary; barriers do. A flush
// barrier passes once both stores are durable. A confirm barrier passes once the
// secondary has applied the stream so far, which also proves that the secondary
// had not been promoted when the barrier began. Reads and reservation commands
// wait for one, so a deposed primary answers neither, whatever its clock says.
//
// In every epoch the primary starts alone, resynchronizes the secondary, starts
// to wait for it, and only then reports the pair synchronized. From that moment
// the servers may promote the secondary, so if the stream breaks, barriers wait
// until the servers assign a new epoch. docs/mirroring.md has the whole protocol.
//
// Each stream has a protocol, which forwards the changes and finds the secondary's stale data.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pathmtu"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// ErrNotPrimary fails the barriers of a replica that has stopped being the primary.
var ErrNotPrimary = errors.New("replica is no longer the primary")

// Owner is the unit that a Volume belongs to. Its state travels in the stream with the data.
type Owner interface {
	// ResendState passes the current state to Volume.SendState and waits for a confirm barrier.
	ResendState() error
	// AdoptState durably stores a state from the primary. The secondary has all flushed data by then.
	AdoptState(state []byte) error
	// DisconnectHosts closes all sessions of a primary that stays blocked, so that hosts try the other replica.
	DisconnectHosts()
	// FailStorage stops a secondary whose store has failed.
	FailStorage(err error)
	// GetHistory returns the history of the data. Replicas of different histories exchange nothing.
	GetHistory() base.History
	// IsDataOld reports whether a witness has shown that the store lacks an acknowledged flush.
	IsDataOld() bool
	// RecordUncopiedBlock durably stores control.MirrorStatus.UncopiedBlockEpoch.
	RecordUncopiedBlock() error
	// SetCommonCounter durably stores a flush counter at which the peer had every version whose checksum here is a CRC, or 0.
	SetCommonCounter(counter base.FlushCounter) error
	GetCommonCounter() base.FlushCounter
	// ListSkippedCounters returns the flush counters that this copy of the data never issued.
	ListSkippedCounters() control.CounterGaps
}

// Options configure a Volume.
type Options struct {
	Store       store.Store
	Owner       Owner
	TargetName  string // Both replicas must have the same one.
	Credentials *pki.Credentials
	Dial        netfault.DialFunc // The default is pathmtu.Dial.
	Gate        *netfault.Gate    // Optional.
	Watchdog    *store.Watchdog   // Optional.
	Logger      *slog.Logger
	// AllowsCleartext ends TLS after the handshake, if the peer allows that too.
	AllowsCleartext bool
	// ResyncBytesPerSecond limits the data that a resynchronization compares or copies.
	ResyncBytesPerSecond uint64
	// ReplyTimeout defaults to replyTimeout.
	ReplyTimeout time.Duration
	// IgnoresSilence is optional, and keeps the stream to a silent secondary while it returns true. It suits a pair without a leader, which would start the next epoch.
	IgnoresSilence func() bool
	// AcknowledgedCounter receives the flush counter of each flush before it is acknowledged.
	AcknowledgedCounter *control.WitnessCounter
	// OpenCounter is the flush counter with which Store was opened, and Divergence that in the unit's state then, or nil.
	OpenCounter base.FlushCounter
	Divergence  *Divergence
	// WasCompleteAtOpen says that OpenCounter is not that of an unfinished resynchronization.
	WasCompleteAtOpen bool
	// UnprovenBlockPath is the sparse file in which a secondary saves the copies that its primary cannot judge.
	UnprovenBlockPath string
}

// Statistics counts the work of checksum verification since the process started.
type Statistics struct {
	ScrubbedBytes      atomic.Uint64
	CorruptBlockCount  atomic.Uint64
	RepairedBlockCount atomic.Uint64
}

// Volume is a store with an optional mirror. Its methods are safe for concurrent
// use, except that the caller serializes BecomePrimary, BecomeSecondary and Resign.
type Volume struct {
	Statistics Statistics

	options Options
	store   store.Store
	locks   rangeLocks

	size          atomic.Uint64 // See SetSize.
	issuedCounter atomic.Uint64 // Of the latest flush started.
	// skippedCounter is the end of a gap, which issuedCounter crosses at the first change or stream.
	skippedCounter atomic.Uint64
	// link carries changes to the secondary. It is set under all range locks.
	link atomic.Pointer[link]
	// requiredLink is the link that barriers wait for, once the secondary has caught up.
	requiredLink atomic.Pointer[link]
	// changes is nil until this primary has had a peer. It is set under all range locks.
	changes      atomic.Pointer[changeMap]
	resyncOffset atomic.Uint64
	copiedBytes  atomic.Uint64
	// unreadableBlocks gave a read error, which may be transient, when the secondary needed them.
	unreadableBlocks blockSet
	readErrorLog     rate.Sometimes
	// tableFailureTimes has, by region, when a catch-up first found its table unreadable since the pair was last in sync.
	tableFailureTimes sync.Map
	// failedChangeCount counts the changes that have failed, and whose effects have yet to be forwarded.
	failedChangeCount atomic.Int32
	// recordPermission is done once PermitRecords has been called.
	recordPermission context.Context
	permitRecords    context.CancelFunc
	// diskMeter times the flushes of store, and peerMeter those of a secondary that barriers wait for.
	diskMeter, peerMeter flushMeter
	isPeerExcluded       atomic.Bool // See SetPeerExcluded.

	mutex      sync.Mutex
	role       role
	assignment control.MirrorAssignment // The latest one. It outlasts its role.
	// lowestPeerCounter is the lowest flush counter in any reply to a hello.
	lowestPeerCounter uint64
}

// role is what a replica does in one epoch: a *primary, a *secondary or unassigned.
type role interface {
	getState() control.MirrorState
	// end returns once the role's goroutines have stopped.
	end(cause error)
}

type unassigned struct{}

func (unassigned) getState() control.MirrorState { return control.MirrorUnassigned }
func (unassigned) end(error)                     {}

// NewVolume returns a volume with no role.
func NewVolume(options Options) *Volume {
	if options.Dial == nil {
		options.Dial = pathmtu.Dial
	}
	options.ReplyTimeout = cmp.Or(options.ReplyTimeout, replyTimeout)
	recordPermission, permitRecords := context.WithCancel(context.Background())
	return &Volume{
		recordPermission: recordPermission, permitRecords: permitRecords,
		options: options, store: options.Store, role: unassigned{}, readErrorLog: rate.Sometimes{Interval: time.Minute},
		lowestPeerCounter: math.MaxUint64,
	}
}

// SetSize limits the comparison with a peer to the first size bytes of the store, which a secondary must have.
// It may grow during a stream, provided that neither replica has data in the added range.
func (v *Volume) SetSize(size uint64) { v.size.Store(size) }

// GetSize returns the argument of SetSize, or else the size of the store.
func (v *Volume) GetSize() uint64 { return cmp.Or(v.size.Load(), v.store.Size()) }

// GetStatus returns the replica's status.
func (v *Volume) GetStatus() control.MirrorStatus {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	link := v.link.Load()
	return control.MirrorStatus{
		SendsRecords:      link != nil && link.CarriesRecords,
		State:             v.role.getState(),
		Epoch:             v.assignment.Epoch,
		WasSecondary:      v.assignment.IsSecondary,
		LocalFlushCounter: v.store.FlushCounter(),
		ResyncOffset:      base.DeviceOffset(v.resyncOffset.Load()),
		IsPeerLagging:     v.requiredLink.Load().delaysLogins(),
		CopiedBytes:       v.copiedBytes.Load(),
		IsPeerExcluded:    v.isPeerExcluded.Load(),
		DiskFlushes:       v.diskMeter.getTimes(),
		PeerFlushes:       v.peerMeter.getTimes(),
	}
}

// SkipCounters keeps the flush counter at its present value until the data may have changed, and above last from then on.
func (v *Volume) SkipCounters(last base.FlushCounter) { v.skippedCounter.Store(uint64(last)) }

func (v *Volume) crossCounterGap() { base.RaiseCounter(&v.issuedCounter, v.skippedCounter.Load()) }

// Resign ends the current role. Outstanding barriers that need the secondary
// fail, and a secondary applies nothing more once it returns.
func (v *Volume) Resign() {
	v.Stop()
	v.changes.Store(nil) // The peer may become the primary, and then change any block.
}

// Stop is Resign for a volume that gets no other role. It keeps the record of changes for GetDivergence.
func (v *Volume) Stop() { v.replaceRole(unassigned{}, ErrNotPrimary) }

func (v *Volume) replaceRole(next role, cause error) {
	v.mutex.Lock()
	previous := v.role
	v.role = next
	v.mutex.Unlock()
	previous.end(cause)
}

// Write stores data and queues it for the secondary.
func (v *Volume) Write(data []byte, offset base.DeviceOffset) error {
	return v.applyChange(stream.NewWriteMessage(data, offset))
}

// Deallocate zeroes extent and queues that for the secondary.
func (v *Volume) Deallocate(extent base.DeviceRange) error {
	return v.applyChange(stream.NewRangeMessage(stream.TypeDeallocate, extent))
}

func (v *Volume) applyChange(change stream.Message) error {
	v.crossCounterGap()
	if err := v.attemptChange(change); err != nil {
		return v.recoverChange(change, err)
	}
	return nil
}

// attemptChange raises failedChangeCount if it fails.
func (v *Volume) attemptChange(change stream.Message) error {
	extent := change.GetRange()
	v.locks.forEach(selectLocks(extent), (*sync.RWMutex).RLock)
	defer v.locks.forEach(selectLocks(extent), (*sync.RWMutex).RUnlock)
	err := applyToStore(v.store, &change)
	if link := v.link.Load(); link != nil && err == nil {
		link.protocol.forwardChange(change)
	}
	if err != nil {
		v.failedChangeCount.Add(1)
	}
	if changes := v.changes.Load(); changes != nil {
		changes.markRange(extent, v.issuedCounter.Load())
	}
	return err
}
