package unit

import (
	"slices"

	"github.com/fencefs/fencefs/internal/iscsi/target"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/scsi"
)

// maxHeldBytes bounds the data in the held queues of all sessions.
const maxHeldBytes = 2 << 30

// heldTask is a command that the unit has accepted but not started, because of control.Faults.IsQueueHeld.
type heldTask struct {
	target.Task
	// permission is the one that accepted the task. As SPC-4 §5.13.1 specifies,
	// it is not checked again when the task starts, so a preempt has to abort the task.
	permission *permission
}

func (n *nexus) holdTask(task *target.Task, permission *permission) error {
	if n.unit.faults.heldBytes.Load() > maxHeldBytes {
		return scsi.ErrTaskSetFull
	}
	held := heldTask{*task, permission}
	held.Data = slices.Clone(task.Data)
	n.heldTasks = append(n.heldTasks, held)
	n.unit.faults.heldBytes.Add(int64(len(held.Data)))
	n.statistics[heldCount]++
	if _, isLeader := permission.key.LeaderTerm(); !isLeader {
		n.statistics[heldHostCount]++
	}
	return nil
}

// removeHeldTasks calls endTask on each held task in order, and removes those for which it returns true.
func (n *nexus) removeHeldTasks(endTask func(*heldTask) bool) (hasRemoved bool) {
	n.runBatch(func() {
		n.heldTasks = slices.DeleteFunc(n.heldTasks, func(held heldTask) bool {
			if !endTask(&held) {
				return false
			}
			n.unit.faults.heldBytes.Add(-int64(len(held.Data)))
			hasRemoved = true
			return true
		})
	})
	if hasRemoved {
		n.session.ScheduleSend()
	}
	return hasRemoved
}

// abortAndDrain returns once no command that the current permission forbids can reach the medium.
func (n *nexus) abortAndDrain() {
	n.runBatch(func() {
		n.reads.Wait()
		if n.checkLayerAccess() != nil {
			n.layerCommands.Wait()
		}
	})
	if mutation.IsDisabled(mutation.AbortOnPreempt) {
		return
	}
	n.abortHeldTasks(func(held *heldTask) bool {
		current := n.permission.Load()
		hasLostKey := held.permission.key != 0 && held.permission.key != current.key
		return hasLostKey || n.checkTask(&held.Task, current) != nil
	})
}

// abortHeldTasks waits for the running batch, and ends the matching held tasks with TASK ABORTED.
func (n *nexus) abortHeldTasks(matches func(*heldTask) bool) {
	n.removeHeldTasks(func(held *heldTask) bool {
		if !matches(held) {
			return false
		}
		n.statistics[abortedCount]++
		n.session.Complete(&held.Task, target.Result{Err: scsi.ErrTaskAborted})
		return true
	})
}

func (n *nexus) AbortTasks(matches func(*target.Task) bool) bool {
	defer n.backlog.waitUntilAtMost(0)
	return n.discardHeldTasks(matches)
}

func (n *nexus) discardHeldTasks(matches func(*target.Task) bool) bool {
	return n.removeHeldTasks(func(held *heldTask) bool {
		if !matches(&held.Task) {
			return false
		}
		n.session.Discard(&held.Task)
		return true
	})
}

// releaseQueues runs the held tasks of every session.
func (u *unit) releaseQueues() {
	for _, n := range u.listNexuses() {
		n.removeHeldTasks(func(held *heldTask) bool {
			err := n.checkTask(&held.Task, held.permission)
			if err == nil {
				err = n.accessMedium(&held.Task, held.permission)
			}
			if err != nil {
				n.session.Complete(&held.Task, target.Result{Err: err})
			}
			return true
		})
	}
}
