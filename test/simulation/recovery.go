package simulation

import (
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/replication/replicationtest"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/admission"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// This file has the operator's commands for a bad day: restore, trust-disk and remove-replica.

// restoreEpochGap exceeds the mirror epochs of a run.
const restoreEpochGap = 1 << 20

// founderIndex is that of the server that restores. It never gets an old disk.
const founderIndex = 1

// runFor lets duration pass.
func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	s.runUntil("the end of a phase", func() bool { return s.now >= end })
}

// loseAndRestoreServers takes a backup, later stops all servers, and continues with the restored
// history. The hosts and units keep running, and one server may return with its old disk.
func (s *simulation) loseAndRestoreServers() {
	s.runFor(s.drawDuration(faultPhaseDuration / 3))
	backup, backupTime := s.checker.state.Clone(), s.now
	s.runFor(s.drawDuration(faultPhaseDuration / 3))
	s.runUntil("the servers have their own disks", func() bool { return s.servers[0].detachedDisk == nil })
	restored := s.checker.checkRestore(backup, backupTime)
	if s.failure != nil {
		return
	}
	s.record("cluster restored", backupTime)
	previous := backup.GetHistory()
	restored.SetHistory(base.History{ID: previous.ID + 1, Predecessors: append(slices.Clone(previous.Predecessors), previous.ID)})
	for _, unit := range restored.ListUnits() {
		for _, r := range s.units[unit.ID-1].replicas {
			r.switchHistory(restored.Term(), s.checker.state.HighestKey())
		}
	}
	for _, v := range s.servers {
		v.crashFor(s.drawDuration(maxFaultDuration))
		v.hasJoined = false
		if v.oldDisk == nil || s.drawChance(0.5) {
			v.replica.ReplaceDisk(replicationtest.Disk{})
		}
	}
	s.checker.beginHistory(restored.Clone())
	founder := s.servers[founderIndex]
	founder.restoredState, founder.replica.InitialTerm = restored, restored.Term()
	s.runUntil("every server has joined the restored history", s.haveServersJoined)
	founder.restoredState, founder.replica.InitialTerm = nil, 0
}

// haveServersJoined is false during a founding, in which one lost disk could leave a majority empty.
func (s *simulation) haveServersJoined() bool {
	return !slices.ContainsFunc(s.servers, func(v *server) bool { return !v.hasJoined })
}

// switchHistory ends every key and session, as the takeover of a restore with the given term does.
func (r *replica) switchHistory(term base.Term, highestKey base.Key) {
	r.disk.blocks = r.cache
	clear(r.sessions)
	if r.unit.kind != thirdPartyUnit {
		r.disk.keys = admission.State{Term: term, Watermark: highestKey}
		r.mirror, r.reconciledTerm = &mirrorRole{state: control.MirrorUnassigned}, 0
		return
	}
	r.disk.keys.Reservations = reservation.State{}
	owner := newInitiator(r.unit, serverInitiatorName, base.LeaderKey(term))
	for _, action := range []scsi.ReserveOutAction{scsi.RegisterAndIgnoreExistingKey, scsi.Reserve} {
		_, err := r.disk.keys.Reservations.Apply(owner.newReserveOut(action, owner.key))
		if err != nil {
			r.reportFailure("the restore cannot reserve %s: %v", r.name, err)
		}
	}
}

// beginHistory makes the data that state maps the only saved write of each block.
func (c *checker) beginHistory(state *metadata.State) {
	c.state, c.log, c.restoreTime = state, nil, c.now
	clear(c.writes)
	for _, name := range fileNames {
		file, err := state.Lookup(metadata.RootID, name)
		for index := 0; index < blocksPerFile && err == nil; index++ {
			address := blockAddress{file.ID, index}
			if data := c.readBlocks(state, state.MapExtents(file, address.getRange(), 1)[0])[0]; data != nil {
				data.saveTime, c.writes[address] = c.now, []*write{data}
			}
		}
	}
}

// isBeforeRestore reports whether the event at eventTime belongs to an earlier history.
// A restore runs between two events, so restoreTime is the time of the last event before it.
func (c *checker) isBeforeRestore(eventTime time.Duration) bool { return eventTime <= c.restoreTime }

// isForeign reports whether the running server has a disk from before a restore.
func (v *server) isForeign() bool {
	id := v.replica.Core().Status().History.ID
	return id != base.NoHistoryID && id != v.checker.state.GetHistory().ID
}

// runServerCommands now and then empties the disk of a foreign node, or trusts a waiting server's disk that is in fact current.
func (v *server) runServerCommands() {
	if !v.drawChance(0.02) || v.detachedDisk != nil {
		return
	}
	switch core := v.replica.Core(); {
	case v.isForeign():
		v.record("foreign node emptied", v.name)
		v.crashFor(v.drawDuration(retryInterval))
		v.replica.ReplaceDisk(replicationtest.Disk{})
	case v.oldDisk == nil && v.revert == nil && v.haveServersJoined() && core.Status().Role == replication.RoleRecovering && core.TrustDisk() == nil:
		v.record("disk trusted", v.name)
	}
}

// changeReplicas removes either replica of a pair, or adds the missing one on the disk that it was removed with.
func (l *leader) changeReplicas(t *task, u *unit) error {
	members, set := u.listMembers(l.state), getReplicaSet(l.state, u.id)
	if len(members) == 1 {
		return submit(l, t, metadata.AddReplica{Unit: u.id, Replica: metadata.Replica{Name: members[0].getPeer().name}})
	}
	removed := drawElement(l.simulation, members)
	u.suspectedEpoch = max(u.suspectedEpoch, set.Epoch) // From here on, the loss of a disk would be a second failure.
	status, err := removed.getPeer().fetchStatus(t)
	if err != nil || !control.HasCurrentData(set, control.Identity{}, status) || getReplicaSet(l.state, u.id) != set {
		l.record("replica removal refused", removed.name)
		return err
	}
	err = submit(l, t, metadata.RemoveReplica{Unit: u.id, Name: removed.name})
	if err == nil {
		l.record("replica removed", removed.name)
	}
	return err
}
