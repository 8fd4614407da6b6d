package unit

import (
	"bytes"

	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/disk"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

// startReservationCommand runs PERSISTENT RESERVE IN or OUT at once, and answers after the commit.
//
// A preempt also flushes. Nobody replays the victim's unsynced writes, so a power
// loss would otherwise revert data that the next owner has already read.
func (n *nexus) startReservationCommand(task *target.Task) error {
	var result target.Result
	needsFlush := false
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
	}

	reply := n.newReply(task, len(result.Data))
	go func() {
		if err := n.unit.commitState(); err != nil {
			result.Err, needsFlush = err, false
		}
		reply.result, reply.needsFlush = result, needsFlush
		if !needsFlush || reply.startBarrier() {
			reply.sendLater()
		}
	}()
	return nil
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
	wasRetired, previousKey := keys.IsRetired(command.ActionKey), keys.Reservations.GetKey(sender.id)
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
	if u.admitsOnDemand {
		keys.ReleaseKey(previousKey) // Its host may have unregistered it.
	}
	if !wasRetired && keys.IsRetired(command.ActionKey) {
		delete(u.writableRanges, command.ActionKey)
		if len(effects.Removed) == 0 { // The key was retired before it was registered.
			u.uncommitted.preempted = append(u.uncommitted.preempted, reservation.Registration{Key: command.ActionKey})
		}
	}
	return err
}
