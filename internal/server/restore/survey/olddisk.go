package survey

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// If an old disk has saved a write before a witness exposed it, no disk has every saved write
// (safety rule 13). Only an operator can choose one, and only a new history ends the evidence against it.

// errOldDisk marks an intact copy of a unit that lacks saved writes.
var errOldDisk = errors.New("its disk lacks saved writes")

// checkDiskAge fails if the backup of unit, or another witness, has seen a flush that the replica lacks.
func checkDiskAge(unit metadata.Unit, replicaName string, status control.Status) error {
	cause := status.QuarantineReason
	switch {
	case cause != "" && !status.IsIntactOldCopy:
		return errors.New(cause)
	case cause != "":
	case status.Mirror.LocalFlushCounter < unit.FlushCounter || status.SkippedCounters.Contains(unit.FlushCounter):
		cause = "it is older than the backup"
	default:
		return nil
	}
	return fmt.Errorf("%w (%s; if no disk has them all, --old-replica %s uses this one)", errOldDisk, cause, replicaName)
}

// acceptOldDisks makes the replicas in OldReplicas usable, if only their age excludes them.
func (d *replicatedDevice) acceptOldDisks() {
	for _, r := range d.replicas {
		if isOld := errors.Is(r.Failure, errOldDisk) || d.isOutdatedCopy(r); isOld && slices.Contains(d.OldReplicas, r.Name) {
			r.Failure, r.IsOld = nil, true
		}
	}
}

// isOutdatedCopy reports whether r has an intact copy of the unit, and is a member that was out of sync, or an evicted or retired slot.
// One that has returned since is in a resynchronization, which ListRisks reports.
func (d *replicatedDevice) isOutdatedCopy(r *surveyedReplica) bool {
	slot, _ := d.findSlot(r.Name)
	return errors.Is(r.Failure, errSuperseded) && (r.isMember || slot.record.State != metadata.SlotFree) && r.hasUnitData &&
		r.status.History.IsSameAs(d.backupHistory) && (r.status.QuarantineReason == "" || r.status.IsIntactOldCopy)
}

func (r *surveyedReplica) getAcceptedProcessID() uint64 {
	if r.IsOld {
		return r.status.ProcessID
	}
	return 0
}
