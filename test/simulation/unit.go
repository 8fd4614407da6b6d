package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/admission"
	"github.com/fencefs/fencefs/internal/unit/control"
)

type unitKind int

const (
	singleUnit unitKind = iota
	mirroredUnit
	thirdPartyUnit // Plain SPC-4, without key admission.
	unitKindCount
)

var (
	errSessionLost = errors.New("session lost")
	errWrongDisk   = errors.New("disk has another designator")
	errStaleEpoch  = errors.New("stale mirror epoch")
)

// unit is a logical unit.
type unit struct {
	id       base.UnitID
	name     string
	kind     unitKind
	replicas []*replica
	// suspectedEpoch is the newest epoch in which a leader may be about to promote the secondary.
	suspectedEpoch control.Epoch
}

// medium holds the last write to each block; nil stands for zeros.
type medium [blocksPerUnit]*write

// disk is what a replica keeps through a power loss.
type disk struct {
	designator   control.Designator // Zero on a disk of this unit.
	blocks       medium
	keys         admission.State
	epoch        control.Epoch
	flushCounter base.FlushCounter
	records      []metadata.ReuseRecord // The reuse log, which never wraps.
}

// newDisk returns a disk full of another tenant's data.
func newDisk() (d disk) {
	foreignData := &write{}
	for index := range d.blocks {
		d.blocks[index] = foreignData
	}
	return d
}

// replica models one unit process and its disk.
type replica struct {
	*node
	process *process
	unit    *unit
	index   int
	disk    disk
	cache   medium // The disk's blocks with the unflushed writes.

	sessions       map[reservation.Nexus]sessionID
	abortCounts    map[reservation.Nexus]int // Advancing one aborts the nexus's queued commands.
	reconciledTerm base.Term
	mirror         *mirrorRole
}

func newUnit(s *simulation, index int, kind unitKind) *unit {
	u := &unit{id: base.UnitID(index + 1), name: fmt.Sprint("unit", index+1), kind: kind}
	for len(u.replicas) == 0 || kind == mirroredUnit && len(u.replicas) < 2 {
		r := &replica{unit: u, index: len(u.replicas), disk: newDisk()}
		r.node, r.cache = s.addNode(fmt.Sprint(u.name, "-", r.index), r.startDaemon, r.crashDaemon), r.disk.blocks
		u.replicas = append(u.replicas, r)
	}
	return u
}

func (u *unit) newAddCommand() metadata.AddUnit {
	command := metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: u.name, Size: blocksPerUnit * base.BlockSize, ThirdParty: u.kind == thirdPartyUnit}}
	for _, r := range u.replicas {
		command.Replicas = append(command.Replicas, metadata.Replica{Name: r.name})
	}
	return command
}

// listMembers returns the replicas that state lists, in its order.
func (u *unit) listMembers(state *metadata.State) (members []*replica) {
	record, _ := state.GetUnit(u.id)
	for _, member := range record.Replicas {
		members = append(members, u.replicas[slices.IndexFunc(u.replicas, func(r *replica) bool { return r.name == member.Name })])
	}
	return members
}

func (u *unit) getPrimary(state *metadata.State) *replica {
	if members := u.listMembers(state); len(members) > 0 {
		return members[getReplicaSet(state, u.id).PrimaryIndex]
	}
	return u.replicas[0] // The unit has yet to be added.
}

func (r *replica) fetchStatus(t *task) (*control.Status, error) {
	return call(t, r.process, func(reply func(*control.Status, error)) { reply(r.getStatus(), nil) })
}

func (r *replica) startDaemon() {
	r.process, r.reconciledTerm = r.startProcess(), 0
	r.sessions, r.abortCounts = make(map[reservation.Nexus]sessionID), make(map[reservation.Nexus]int)
	r.mirror = &mirrorRole{state: control.MirrorUnassigned}
	if r.unit.kind == thirdPartyUnit {
		r.mirror.state = control.MirrorAlone
	}
}

// crashDaemon keeps a random subset of the unflushed writes, or loses the whole disk if the mirror has it all.
func (r *replica) crashDaemon() {
	for index := range r.cache {
		if r.drawChance(0.5) {
			r.disk.blocks[index] = r.cache[index]
		}
	}
	if r.hasRedundancy() && r.drawChance(0.5) {
		r.record("unit replica wiped", r.name)
		r.disk = newDisk()
		r.disk.designator = control.Designator{1}
	}
	r.cache = r.disk.blocks
}

func (r *replica) isServing() bool {
	return r.mirror.state != control.MirrorUnassigned && r.mirror.state != control.MirrorSecondary
}

func (r *replica) getStatus() *control.Status {
	return &control.Status{
		Designator: r.disk.designator, ReconciledTerm: r.reconciledTerm, IsServing: r.isServing(),
		Mirror: control.MirrorStatus{
			State: r.mirror.state, Epoch: r.disk.epoch, LocalFlushCounter: r.disk.flushCounter,
			IsProvenCurrent: r.mirror.sequence > 0, // Every crash is a reboot.
		},
	}
}

// configuration is a leader's Reconcile request.
type configuration struct {
	term       base.Term
	grants     []admission.Grant
	highestKey base.Key
	epoch      control.Epoch
	isPrimary  bool
}

func (r *replica) configure(request configuration) error {
	if err := r.disk.keys.ObserveTerm(request.term); err != nil {
		return err
	}
	if request.isPrimary && r.disk.designator != (control.Designator{}) {
		return errWrongDisk
	}
	if err := r.assignRole(request.epoch, request.isPrimary); err != nil {
		return err
	}
	r.abortCommands(r.disk.keys.Reconcile(request.grants, nil, request.highestKey))
	r.reconciledTerm = request.term
	return nil
}

// acceptLogin ends the nexus's previous session. The barrier proves that the
// other replica, whose commands this would not end, has not been promoted.
func (r *replica) acceptLogin(t *task, nexus reservation.Nexus) (sessionID, error) {
	if !r.isServing() {
		return 0, errSessionLost
	}
	r.lastSession++
	session := r.lastSession
	r.sessions[nexus] = session
	return session, r.passBarrier(t)
}
