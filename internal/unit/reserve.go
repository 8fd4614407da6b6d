package unit

import (
	"bytes"
	"errors"
	"time"

	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/disk"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/mirror"
)

// fenceCommitTimeout is how long a command of a host's fence waits for the disks.
const fenceCommitTimeout = 100 * time.Millisecond

// startReservationCommand runs PERSISTENT RESERVE IN or OUT at once, and answers after the commit.
//
// A preempt also flushes. Nobody replays the victim's unsynced writes, so a power
// loss would otherwise revert data that the next owner has already read.
func (n *nexus) startReservationCommand(task *target.Task) error {
	var result target.Result
	needsFlush, isFence := false, n.unit.isServer(n)
	if task.CDB.Opcode() == scsi.OpPersistentReserveIn {
		report := n.unit.reportReservations(scsi.ReserveInAction(task.CDB.ServiceAction()))
		result.Data = bytes.Clone(disk.TruncateReply(&task.CDB, report)) // The backlog counts only this part.
	} else {
		command, err := reservation.DecodeCommand(n.id, &task.CDB, task.Data)
		if err != nil {
			return err
		}
		result = target.Result{Err: n.unit.changeReservations(n, command), ConsumedLength: scsi.ReserveOutParametersSize}
		needsFlush = isPreempt(command)
		_, isLeaderKey := command.ActionKey.LeaderTerm()
		isFence = isFence && needsFlush && !isLeaderKey
	}

	reply := n.newReply(task, len(result.Data))
	commit := n.unit.commitAndFlush
	if isFence {
		commit = n.unit.commitFence
	}
	go func() {
		reply.result = result
		err := commit(needsFlush)
		if err != nil {
			reply.result.Err = err
		}
		reply.sendLater()
	}()
	return nil
}

func (u *unit) isServer(n *nexus) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.initiators[n.id.InitiatorName].IsServer
}

func (u *unit) commitAndFlush(needsFlush bool) error {
	err := u.commitState()
	if err != nil || !needsFlush {
		return err
	}
	err = mirror.WaitFor(u.volume.Flush)
	if err != nil && !errors.Is(err, mirror.ErrNotPrimary) {
		u.failStorage(err)
	}
	return err
}

// commitFence is commitAndFlush, except that it does not wait for a slow disk. The victim's key needs none:
// it is dead in the servers' log, from which every new primary is reconciled before it serves.
// The victim's writes need it only before somebody reads them, so reads flush in the meantime.
func (u *unit) commitFence(needsFlush bool) error {
	committed := make(chan error, 1)
	go func() { committed <- u.commitAndFlush(needsFlush) }()
	select {
	case err := <-committed:
		return err
	case <-time.After(fenceCommitTimeout):
	}
	if needsFlush {
		u.unflushedPreemptCount.Add(1)
		go func() {
			<-committed //nolint:errcheck // After a failure, the replica flushes before it serves again.
			u.unflushedPreemptCount.Add(-1)
		}()
	}
	u.drainNexuses()
	return mirror.WaitFor(u.volume.Confirm)
}

// mustReadsFlush reports whether a read could return a preempted key's write that is not yet durable.
func (u *unit) mustReadsFlush() bool {
	return u.unflushedPreemptCount.Load() > 0
}

func isPreempt(command reservation.Command) bool {
	return command.Action == scsi.Preempt || command.Action == scsi.PreemptAndAbort
}

func (u *unit) reportReservations(action scsi.ReserveInAction) []byte {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.state.Shared.Keys.Reservations.EncodeReport(action)
}

// changeReservations applies command. PREEMPT aborts commands just as PREEMPT AND ABORT does.
func (u *unit) changeReservations(sender *nexus, command reservation.Command) (err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	keys := &u.state.Shared.Keys
	_, wasLive := keys.Live[command.ActionKey]
	effects := u.publishChangeLocked(sender, func() (effects reservation.Effects) {
		if u.settings.Standalone {
			effects, err = keys.Reservations.Apply(command)
		} else {
			effects, err = keys.Apply(command, u.initiators[sender.id.InitiatorName].IsServer)
		}
		return effects
	})

	if isPreempt(command) {
		u.uncommitted.preempted = append(u.uncommitted.preempted, effects.Removed...)
	}
	if _, isLive := keys.Live[command.ActionKey]; wasLive && !isLive {
		delete(u.writableRanges, command.ActionKey)
		if len(effects.Removed) == 0 { // The key was retired before it was registered.
			u.uncommitted.preempted = append(u.uncommitted.preempted, reservation.Registration{Key: command.ActionKey})
		}
	}
	return err
}
