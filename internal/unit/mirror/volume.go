// Package mirror keeps a unit's store identical on up to three processes.
//
// The primary turns each batch of changes into a numbered record of whole blocks with
// their checksums. It appends the record to its own store and to one ordered stream per
// secondary. Writes do not wait for the secondaries; barriers do. A flush barrier passes
// once every member's store is durable. A confirm barrier passes once every member has
// applied the stream so far, which also proves that none had been promoted when the barrier
// began. Reads and reservation commands wait for one, so a deposed primary answers neither,
// whatever its clock says.
//
// The members are the in-sync set and the secondaries that are about to join it. The servers
// may promote any of them, so if a member's stream breaks, barriers wait until the servers
// assign a new epoch. Package quorum holds the barriers, and package lineage decides what a
// new stream must copy first. docs/mirroring.md has the whole protocol.
package mirror

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/lineage"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// ErrNotPrimary fails the barriers of a replica that is not the primary.
var ErrNotPrimary = errors.New("replica is no longer the primary")

// Owner is the unit that a Volume belongs to. Its state travels in the stream with the data.
type Owner interface {
	// ResendState passes the current state to Volume.SendState.
	ResendState() error
	// AdoptState durably stores a state from the primary. The secondary has all flushed data by then.
	AdoptState(state []byte) error
	// DisconnectHosts closes all sessions of a primary that stays blocked, so that hosts try another replica.
	DisconnectHosts()
	// GetHistory returns the history of the data. Replicas of different histories exchange nothing.
	GetHistory() base.History
	// GetLineage returns what SaveLineage last stored durably.
	GetLineage() lineage.Lineage
	SaveLineage(lineage.Lineage) error
	// NotifyLeader says that GetStatus calls for another replica set. It must not block.
	NotifyLeader()
	// RequestScrub asks for a call of Volume.Scrub ahead of its schedule. It must not block.
	RequestScrub()
}

// Options configure a Volume.
type Options struct {
	Store       store.Store
	Owner       Owner
	ProcessID   uint64 // That of control.Status.
	TargetName  string // All replicas must have the same one.
	Credentials *pki.Credentials
	Gate        *netfault.Gate // Optional.
	Logger      *slog.Logger
	// AllowsCleartext ends TLS after the handshake, if the peer allows that too.
	AllowsCleartext bool
	// ResyncBytesPerSecond limits the data that a resynchronization copies.
	ResyncBytesPerSecond uint64
	// AcknowledgedCounter receives the flush counter of each flush before it is acknowledged.
	AcknowledgedCounter *control.WitnessCounter
}

// Statistics counts the work of checksum verification since the process started.
type Statistics struct {
	ScrubbedBytes      atomic.Uint64
	CorruptBlockCount  atomic.Uint64
	RepairedBlockCount atomic.Uint64
}

// Volume is a store with optional mirrors. Its methods are safe for concurrent
// use, except that the caller serializes BecomePrimary, BecomeSecondary and Resign.
type Volume struct {
	Statistics Statistics

	options     Options
	store       store.Store
	copiedBytes atomic.Uint64
	// primary is the latest primary role, and never nil. Once it has ended, its barriers fail.
	primary atomic.Pointer[primary]

	mutex      sync.Mutex
	role       role
	assignment control.MirrorAssignment // The latest one. It outlasts its role.
}

// role is a *primary, a *secondary or unassigned.
type role interface {
	getState() (control.MirrorState, []control.SecondaryStatus)
	// end returns once the role's goroutines have stopped.
	end()
}

type unassigned struct{}

func (unassigned) getState() (control.MirrorState, []control.SecondaryStatus) {
	return control.MirrorUnassigned, nil
}

func (unassigned) end() {}

// NewVolume returns a volume with no role.
func NewVolume(options Options) *Volume {
	v := &Volume{options: options, store: options.Store, role: unassigned{}}
	ended := newPrimary(v, nil)
	ended.end()
	v.primary.Store(ended)
	return v
}

// GetStatus returns the replica's status. It waits for neither the disk nor a peer.
func (v *Volume) GetStatus() control.MirrorStatus {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	status := control.MirrorStatus{
		Epoch:             v.assignment.Epoch,
		WasSecondary:      v.assignment.IsSecondary,
		LocalFlushCounter: v.store.FlushCounter(),
		CopiedBytes:       v.copiedBytes.Load(),
	}
	status.State, status.Secondaries = v.role.getState()
	for index, secondary := range status.Secondaries {
		if index == 0 || secondary.ResyncOffset < status.ResyncOffset {
			status.ResyncOffset = secondary.ResyncOffset
		}
	}
	return status
}

// Resign ends the current role. Outstanding barriers that need a secondary
// fail, and a secondary applies nothing more once it returns.
func (v *Volume) Resign() {
	v.mutex.Lock()
	previous := v.role
	v.role = unassigned{}
	v.mutex.Unlock()
	previous.end()
}

// Apply stores requests in order, and queues them for the secondaries. After an error,
// each of their sectors is old or new, and the same on every replica.
func (v *Volume) Apply(requests []store.Request) error {
	writer := v.primary.Load().writer
	err := writer.Apply(requests)
	if err != nil { // Changing part of a block fails if that block is corrupt. A request has up to two such blocks.
		err = v.repairAndRetry(err, 2*len(requests), func() error { return writer.Apply(requests) })
	}
	return err
}

// Write is Apply for one write.
func (v *Volume) Write(data []byte, offset base.DeviceOffset) error {
	return v.Apply([]store.Request{{Extent: base.NewRange(offset, uint64(len(data))), Data: data}})
}

// Deallocate is Apply for one deallocation.
func (v *Volume) Deallocate(extent base.DeviceRange) error {
	return v.Apply([]store.Request{{Extent: extent}})
}

func (v *Volume) getBounds() base.DeviceRange {
	return base.DeviceRange{End: base.DeviceOffset(v.store.Size())}
}

// BecomePrimary starts an epoch as the primary. If this replica was the primary of the previous
// one, its barriers carry over, and wait only for the members of the new one. Otherwise the
// caller has ended the previous role, drained all calls of Apply, and flushed the store.
func (v *Volume) BecomePrimary(assignment control.MirrorAssignment) error {
	p, isPrimary := v.role.(*primary)
	if !isPrimary {
		forked := v.options.Owner.GetLineage().Fork(rand.Uint64(), v.store.GetHead().Sequence)
		err := v.options.Owner.SaveLineage(forked)
		if err != nil {
			return err
		}
		p = newPrimary(v, forked.Branches)
	}
	v.mutex.Lock() // A status must not combine one epoch's number with another's secondaries.
	v.role, v.assignment = p, assignment
	passed := p.beginEpoch(assignment)
	v.mutex.Unlock()
	v.primary.Store(p)
	completeBarriers(passed, nil)
	return nil
}

// BecomeSecondary accepts a stream from the primary of assignment, and from no
// other. The caller has drained all calls of Apply.
func (v *Volume) BecomeSecondary(assignment control.MirrorAssignment) {
	v.Resign()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.role, v.assignment = &secondary{assignment: assignment}, assignment
}
