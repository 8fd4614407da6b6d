// Package replicationtest runs the shipped replication.Core on a simulated
// disk, for deterministic tests. The caller is the clock and the network.
package replicationtest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
)

// These are small so that short runs compact the log and transfer snapshots.
const (
	defaultSnapshotLogBytes = 8 << 10
	retainedEntryCount      = 4
)

// Packet is a message in the simulated network, which may drop, duplicate, delay and reorder it.
type Packet struct {
	From, To string
	Message  replication.Message

	snapshotState []byte
	processNumber int
}

// Disk is the durable state of a Replica. The zero value is an empty disk.
type Disk struct {
	state     replication.DiskState
	snapshots map[base.Mark][]byte
}

// Replica is one simulated server. Except for Start, its methods do nothing
// while it is not running. It panics when the Core reports a fatal error.
type Replica struct {
	// SnapshotLogBytes and InitialTerm take effect at the next Start.
	SnapshotLogBytes uint64
	InitialTerm      base.Term

	name            string
	peers           []replication.Member
	random          *rand.Rand
	newStateMachine func() replication.StateMachine

	disk          Disk
	unsynced      []*replication.Write // Survive Kill, but not CutPower.
	proof         *replication.Proof
	processNumber int
	process       *process
}

// process is the state that a Replica loses when it stops.
type process struct {
	core           *replication.Core
	pendingWrites  []*replication.Write
	snapshotTask   *replication.SnapshotTask
	names          map[replication.MemberID]string
	processNumbers map[string]int // The latest seen from each sender.
}

// NewReplica returns a stopped server with an empty disk. peerNames includes name.
func NewReplica(name string, peerNames []string, seed uint64, newStateMachine func() replication.StateMachine) *Replica {
	r := &Replica{
		SnapshotLogBytes: defaultSnapshotLogBytes, name: name, newStateMachine: newStateMachine,
		random: rand.New(rand.NewPCG(seed, uint64(replication.NewMemberID(name)))),
	}
	r.SetPeers(peerNames...)
	r.ReplaceDisk(Disk{})
	return r
}

// SetPeers replaces the configured peers at the next Start.
func (r *Replica) SetPeers(peerNames ...string) {
	r.peers = nil
	for _, peerName := range peerNames {
		r.peers = append(r.peers, replication.Member{Name: peerName, RaftAddress: peerName})
	}
}

// Name returns the name of the server.
func (r *Replica) Name() string { return r.name }

// Core returns the Core of the running process, or nil.
func (r *Replica) Core() *replication.Core {
	if r.process == nil {
		return nil
	}
	return r.process.core
}

func (r *Replica) checkError(err error) {
	if err != nil {
		panic(fmt.Errorf("replica %s: %w", r.name, err))
	}
}

// Start replaces any running process with a new one, which has a new state machine.
func (r *Replica) Start() {
	r.syncWrites()
	core, err := replication.NewCore(replication.CoreConfig{
		Name: r.name, Peers: r.peers, StateMachine: r.newStateMachine(), Random: r.random, InitialTerm: r.InitialTerm,
		SnapshotLogBytes: r.SnapshotLogBytes, RetainedEntryCount: retainedEntryCount,
		OpenSnapshot: func(mark base.Mark) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(r.disk.snapshots[mark])), nil
		},
	}, r.disk.state, r.proof)
	r.checkError(err)
	r.processNumber++
	r.process = &process{core: core, names: map[replication.MemberID]string{}, processNumbers: map[string]int{}}
}

// Kill stops the process. Some of its pending writes reach the operating system.
func (r *Replica) Kill() {
	if r.process != nil {
		pending := r.process.pendingWrites
		for _, write := range pending[:r.random.IntN(len(pending)+1)] {
			r.beginWrite(write)
		}
		r.process = nil
	}
}

// CutPower stops the machine, running or not, which loses its runtime directory and some unsynced writes.
func (r *Replica) CutPower() {
	r.Kill()
	r.unsynced, r.proof = r.unsynced[:r.random.IntN(len(r.unsynced)+1)], nil
	r.syncWrites()
}

// CopyDisk returns a backup of the durable state.
func (r *Replica) CopyDisk() Disk { return r.disk.clone() }

// ReplaceDisk kills any process and gives the machine a copy of disk.
func (r *Replica) ReplaceDisk(disk Disk) { r.disk, r.unsynced, r.process = disk.clone(), nil, nil }

func (d Disk) clone() Disk {
	snapshots := map[base.Mark][]byte{}
	maps.Copy(snapshots, d.snapshots)
	d.state.Entries = slices.Clone(d.state.Entries)
	return Disk{d.state, snapshots}
}

// Deliver gives packet to the Core. Like the real transport, it drops a
// packet from a process whose successor it has heard.
func (r *Replica) Deliver(packet Packet) {
	p := r.process
	if p == nil || packet.processNumber < p.processNumbers[packet.From] {
		return
	}
	p.processNumbers[packet.From], p.names[packet.Message.From] = packet.processNumber, packet.From
	if snapshot := packet.Message.Raft.GetSnapshot(); snapshot != nil {
		r.disk.snapshots[r.identifySnapshot(snapshot)] = packet.snapshotState
	}
	p.core.Step(packet.Message)
}

func (r *Replica) identifySnapshot(snapshot *pb.Snapshot) base.Mark {
	mark, err := replication.IdentifySnapshot(snapshot)
	r.checkError(err)
	return mark
}

// Advance runs Core.Advance, queues its disk work for SyncDisk, and returns the packets to send.
func (r *Replica) Advance() (packets []Packet) {
	p := r.process
	if p == nil {
		return nil
	}
	output, err := p.core.Advance()
	r.checkError(err)
	p.pendingWrites = append(p.pendingWrites, output.Writes...)
	p.snapshotTask = cmp.Or(output.Snapshot, p.snapshotTask)
	for _, message := range output.Messages {
		packet := Packet{From: r.name, To: p.findName(message.To), Message: message, processNumber: r.processNumber}
		isSendable := true
		if message.Raft.GetType() == pb.MsgSnap {
			packet.snapshotState, isSendable = r.disk.snapshots[r.identifySnapshot(message.Raft.GetSnapshot())]
			p.core.ReportSnapshotSent(message.To, isSendable)
		}
		if isSendable && packet.To != "" {
			packets = append(packets, packet)
		}
	}
	return packets
}

func (p *process) findName(id replication.MemberID) string {
	if p.names[id] == "" {
		for _, peer := range p.core.ListPeers() {
			p.names[replication.NewMemberID(peer.Name)] = peer.Name
		}
	}
	return p.names[id]
}

// HasDiskWork reports whether SyncDisk would do anything.
func (r *Replica) HasDiskWork() bool {
	return r.process != nil && (len(r.process.pendingWrites) > 0 || r.process.snapshotTask != nil)
}

// HasPendingSync reports whether a write that waits for SyncDisk must be durable.
func (r *Replica) HasPendingSync() bool {
	return r.process != nil && slices.ContainsFunc(r.process.pendingWrites, func(write *replication.Write) bool { return write.MustSync })
}

// CountPendingWrites returns the number of writes that wait for SyncDisk. The replica must be running.
func (r *Replica) CountPendingWrites() int { return len(r.process.pendingWrites) }

// SyncDisk completes the queued disk work. Advance then releases what waited for it.
func (r *Replica) SyncDisk() {
	p := r.process
	if p == nil {
		return
	}
	for _, write := range p.pendingWrites {
		r.beginWrite(write)
		if write.MustSync {
			r.syncWrites()
			r.proof = &write.Proof
		}
		r.checkError(p.core.CompleteWrite(write))
	}
	if task := p.snapshotTask; task != nil {
		var state bytes.Buffer
		size, err := task.State.WriteTo(&state)
		r.checkError(err)
		r.disk.snapshots[task.Mark] = state.Bytes()
		p.core.CompleteSnapshot(task, size)
	}
	p.pendingWrites, p.snapshotTask = nil, nil
}

// beginWrite hands write to the operating system.
func (r *Replica) beginWrite(write *replication.Write) {
	r.proof = cmp.Or(write.RelaxProof(func() *replication.Proof { return r.proof }), r.proof)
	r.unsynced = append(r.unsynced, write)
}

func (r *Replica) syncWrites() {
	for _, write := range r.unsynced {
		r.disk.applyWrite(write)
	}
	r.unsynced = nil
}

func (d *Disk) applyWrite(write *replication.Write) {
	state := &d.state
	state.History = *cmp.Or(write.History, &state.History)
	state.HardState = cmp.Or(write.HardState, state.HardState)
	state.TrustedTerm = cmp.Or(write.TrustedTerm, state.TrustedTerm)
	state.MayLackEntries = *cmp.Or(write.MayLackEntries, &state.MayLackEntries)
	state.VoteFloor = *cmp.Or(write.VoteFloor, &state.VoteFloor)
	if write.Snapshot != nil {
		snapshotIndex := write.Snapshot.GetMetadata().GetIndex()
		state.Snapshot = write.Snapshot
		state.Entries = slices.DeleteFunc(state.Entries, func(entry *pb.Entry) bool {
			return write.ReplacesLog || entry.GetIndex() <= snapshotIndex
		})
		maps.DeleteFunc(d.snapshots, func(mark base.Mark, _ []byte) bool { return mark.Index < snapshotIndex })
	}
	if len(write.Entries) > 0 {
		keptCount := write.Entries[0].GetIndex() - state.Snapshot.GetMetadata().GetIndex() - 1
		state.Entries = append(state.Entries[:keptCount], write.Entries...)
	}
}
