package simulation

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
)

// server runs the shipped Raft core and metadata state machine.
type server struct {
	*node
	process *process
	replica *replicationtest.Replica
	machine *stateMachine
	leader  *leader // Nil unless the core leads.

	isSyncing bool
	hasJoined bool // It has applied a committed entry of the present history, on any disk.
	// oldDisk is the disk that the next crash may bring back. Only one server
	// has one, because no protocol survives the rollback of a majority.
	oldDisk *replicationtest.Disk
	// detachedDisk is the server's own disk while it runs on an empty one.
	detachedDisk *replicationtest.Disk
	// restoredState is set while the server founds a cluster from it.
	restoredState *metadata.State
}

func newServer(s *simulation, name string, peerNames []string) *server {
	v := &server{}
	v.node = s.addNode(name, v.startDaemon, v.crashDaemon)
	v.replica = replicationtest.NewReplica(name, peerNames, s.Seed, func() replication.StateMachine {
		v.machine = &stateMachine{checker: s.checker, state: metadata.NewState()}
		if v.restoredState != nil {
			v.machine.state = v.restoredState.Clone()
		}
		return v.machine
	})
	v.replica.SnapshotLogBytes = 2 << 10
	if name == peerNames[0] && s.revert == nil {
		v.oldDisk = &replicationtest.Disk{}
	}
	return v
}

func (v *server) startDaemon() {
	v.process, v.leader, v.isSyncing = v.startProcess(), nil, false
	v.replica.Start()
	v.process.runAfter(v.drawDuration(replication.TickInterval), v.tick)
}

func (v *server) crashDaemon() {
	v.replica.Kill()
	if v.drawChance(0.4) {
		v.record("server power loss", v.name)
		v.replica.CutPower()
	}
	if v.oldDisk != nil && v.detachedDisk == nil && v.drawChance(0.4) && v.haveServersJoined() {
		v.record("old or empty server disk", v.name)
		v.replica.ReplaceDisk(*v.oldDisk)
	}
}

func (v *server) tick() {
	v.replica.Core().Tick()
	v.hasJoined = v.hasJoined || v.replica.Core().Status().HasCommitted() && !v.isForeign()
	v.resolveConflict()
	v.advance()
	if v.oldDisk != nil && v.drawChance(0.003) {
		*v.oldDisk = v.replica.CopyDisk()
	}
	v.process.runAfter(replication.TickInterval, v.tick)
	v.runServerCommands()
}

// advance performs the work that the core has produced.
func (v *server) advance() {
	for _, packet := range v.replica.Advance() {
		peer := v.servers[slices.IndexFunc(v.servers, func(other *server) bool { return other.name == packet.To })]
		v.send(peer.process, func() {
			peer.replica.Deliver(packet)
			peer.advance()
		})
	}
	if v.replica.HasDiskWork() && !v.isSyncing {
		v.isSyncing = true
		v.process.runAfter(v.drawDuration(networkLatency), func() {
			v.isSyncing = false
			v.replica.SyncDisk()
			v.advance()
		})
	}
	if v.leader != nil && !v.leader.isCurrent() {
		v.leader.kill()
		v.leader = nil
	}
	if term, isLeader := v.replica.Core().LeaderTerm(); isLeader && v.leader == nil {
		v.leader = startLeader(v, term)
	}
}

// stateMachine adapts metadata.State to replication, and shows the checker every entry.
type stateMachine struct {
	checker      *checker
	state        *metadata.State
	appliedCount int
	hasDiverged  bool // From a command that a reply has shown.
}

type outcome struct {
	result any
	err    error
}

func (m *stateMachine) Apply(entries ...[]byte) (outcomes []any) {
	for _, entry := range entries {
		m.checkEntry(entry)
		m.appliedCount++
		result, err := m.state.Apply(entry)
		outcomes = append(outcomes, outcome{result, err})
	}
	return outcomes
}

func (m *stateMachine) Snapshot() io.WriterTo {
	return bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, uint32(m.appliedCount)), encodeState(m.state).Bytes()...))
}

func (m *stateMachine) Restore(snapshot io.Reader) error {
	m.checker.record("snapshot restored")
	m.hasDiverged = false
	var appliedCount uint32
	err := binary.Read(snapshot, binary.BigEndian, &appliedCount)
	if err != nil {
		return err
	}
	m.appliedCount = int(appliedCount)
	m.state, err = metadata.ReadSnapshot(snapshot)
	return err
}
