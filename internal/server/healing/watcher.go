package healing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// idlePollInterval is the time between the status requests to a slot that is not a replica.
	idlePollInterval = time.Second
	// pollTimeout is the silence after which a slot counts as down. It covers the restart that an Assign causes.
	pollTimeout = 2500 * time.Millisecond
)

// slotWatcher polls one slot while the manager of the units does not, and makes its disk match its record.
type slotWatcher struct {
	*Healer
	name   string
	latest atomic.Pointer[slotAnswer]
}

type slotAnswer struct {
	status control.Status
	time   time.Time
}

// hasPolledSlots reports whether a slot without a status has had the time to answer this leader.
func (h *Healer) hasPolledSlots() bool { return time.Since(h.startTime) > pollTimeout }

// getSlotStatus returns nil for a slot that is silent.
func (h *Healer) getSlotStatus(slot metadata.ReplicaSlot) *control.Status {
	if status := h.units.GetReplicaStatus(slot.Unit, slot.Name); status != nil {
		return status
	}
	if watcher, found := h.watchers.Load(slot.Name); found {
		if answer := watcher.(*slotWatcher).latest.Load(); answer != nil && time.Since(answer.time) < pollTimeout {
			return &answer.status
		}
	}
	return nil
}

// findSlot returns the record of a slot, and that of its unit, which is zero if there is none.
func (h *Healer) findSlot(name string) (slot metadata.ReplicaSlot, unit metadata.Unit, found bool) {
	h.leader.View(func(state *metadata.State) {
		slot, found = state.FindSlot(name)
		unit, _ = state.GetUnit(slot.Unit)
	})
	return slot, unit, found
}

// run returns once the slot has been removed, or ctx ends.
func (w *slotWatcher) run(ctx context.Context) {
	defer w.watchers.Delete(w.name)
	var polled metadata.ReplicaSlot
	var pollTime time.Time
	client := w.config.NewControlClient(w.leader.Term(), metadata.Replica{})
	defer func() { client.HTTP.CloseIdleConnections() }()
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, stepInterval) {
		slot, _, found := w.findSlot(w.name)
		if !found {
			return
		}
		isServed := slot.IsDiskMarked && w.units.GetReplicaStatus(slot.Unit, slot.Name) != nil
		isIdle := slot == polled && slot.IsDiskMarked && slot.State != metadata.SlotAssigned && time.Since(pollTime) < idlePollInterval
		if isServed || isIdle {
			continue
		}
		if slot.Replica != polled.Replica {
			client.HTTP.CloseIdleConnections()
			client = w.config.NewControlClient(w.leader.Term(), slot.Replica)
		}
		polled, pollTime = slot, time.Now()
		status, err := fetchStatus(ctx, client)
		if err != nil {
			continue
		}
		w.latest.Store(&slotAnswer{status, time.Now()})
		if err := w.correctSlot(ctx, client, slot, status); !isRestart(err) {
			w.logFailure(ctx, "cannot update slot "+slot.Name, err)
		}
	}
}

func fetchStatus(ctx context.Context, client control.Client) (control.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err != nil {
		client.HTTP.CloseIdleConnections() // They share the path that failed.
	}
	return status, err
}

// isRestart reports whether a slot has closed the connection, as it does after a change.
func isRestart(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) }

// correctSlot takes the next step for a slot whose record was polled before it returned status.
func (w *slotWatcher) correctSlot(ctx context.Context, client control.Client, polled metadata.ReplicaSlot, status control.Status) (err error) {
	slot, unit, _ := w.findSlot(w.name)
	switch {
	case slot != polled:
	case !slot.IsDiskMarked && status.LacksMarker:
		err = client.MarkDisk(ctx)
	case !slot.IsDiskMarked:
		_, err = metastore.Propose(w.leader, metadata.ChangeDisk{Name: slot.GetDiskName(), Change: metadata.DiskMarked})
	case slot.State == metadata.SlotAssigned && status.IsEmpty() && status.TargetName != unit.TargetName:
		if sizeBytes, isKnown := w.getDeviceSize(unit, slot.Replica); isKnown {
			err = client.Assign(ctx, unit.TargetName, sizeBytes)
		}
	case slot.IsReplacedIn(unit.ID):
		err = w.releaseSlot(ctx, client, slot, unit, status)
	}
	return err
}

// getDeviceSize returns the size that replica needs. Only the peer knows it exactly. Without one the data is lost, and any size shows that.
func (h *Healer) getDeviceSize(unit metadata.Unit, replica metadata.Replica) (sizeBytes uint64, isKnown bool) {
	peer, hasPeer := unit.FindPeer(replica)
	if !hasPeer {
		return unit.Size + reuselog.GetRecordCapacity(unit.Size)*reuselog.RecordSize, true
	}
	if status := h.units.GetReplicaStatus(unit.ID, peer.Name); status != nil {
		return status.SizeBytes, true
	}
	return 0, false
}

// holdsReplacedCopy reports whether status shows the copy of unit that slot was retired with. A log that lacks
// entries can name a slot as retired which has since become a replica again, and then has a later epoch or another target.
func holdsReplacedCopy(slot metadata.ReplicaSlot, unit metadata.Unit, status *control.Status) bool {
	return status.TargetName == unit.TargetName && status.Mirror.Epoch < slot.RetirementEpoch &&
		(units.HoldsDataOf(*status, unit) || status.AssignedDesignator == control.Designator(unit.Designator))
}

// hasCopiedEveryBlock accepts only statuses that follow the synchronization of unit, and so every record of an uncopied block.
func (h *Healer) hasCopiedEveryBlock(slot slotView, unit metadata.Unit) bool {
	var members clusterView
	for _, replica := range unit.Replicas {
		status := h.units.GetReplicaStatus(unit.ID, replica.Name)
		if status == nil || status.Mirror.Epoch != unit.Mirror.Epoch || status.Mirror.State == control.MirrorAlone {
			return false
		}
		record, _, _ := h.findSlot(replica.Name)
		record.Replica = replica // A replica need not be a slot.
		members.slots = append(members.slots, slotView{ReplicaSlot: record, status: status})
	}
	slices.SortFunc(members.slots, func(a, b slotView) int { return cmp.Compare(a.Name, b.Name) })
	return !members.mayHaveLostBlock(slot, unit)
}

// releaseSlot erases and frees a replaced slot, once each replica of its unit has proved to be a current copy.
func (h *Healer) releaseSlot(ctx context.Context, client control.Client, slot metadata.ReplicaSlot, unit metadata.Unit, status control.Status) (err error) {
	state := h.leader.Clone()
	machine, _ := state.FindReplicaMachine(slot.Name)
	isFree := status.IsEmpty() && status.TargetName == ""
	if state.GetHealing().IsPaused || machine.IsInMaintenance() || !status.IsEmpty() && !holdsReplacedCopy(slot, unit, &status) {
		return nil
	}
	if !mutation.IsDisabled(mutation.EraseAfterRebuild) && !isFree {
		if !unit.Mirror.IsRedundant() || !h.hasCopiedEveryBlock(slotView{ReplicaSlot: slot, status: &status}, unit) {
			return nil
		}
		if err = h.checkBothCopies(ctx, unit); err != nil {
			return err
		}
	}
	if isFree {
		_, err = metastore.Propose(h.leader, metadata.FreeSlot{Name: slot.Name, Unit: slot.Unit, RetirementEpoch: slot.RetirementEpoch})
		return err
	}
	return h.eraseSlot(ctx, client, slot, unit, status)
}

// checkBothCopies fails unless each replica of the redundant unit could be its only copy.
func (h *Healer) checkBothCopies(ctx context.Context, unit metadata.Unit) error {
	for _, replica := range unit.Replicas {
		if err := h.units.CheckReplicaRemoval(ctx, unit, replica); err != nil {
			return fmt.Errorf("keeping the old copy of unit %s: %w", unit.Name, err)
		}
	}
	return nil
}

// eraseSlot sends the request once no revert can undo the records that it was decided on (safety rule 15), unless they have changed.
func (h *Healer) eraseSlot(ctx context.Context, client control.Client, slot metadata.ReplicaSlot, unit metadata.Unit, status control.Status) error {
	if err := h.units.ConfirmUnits(ctx, h.leader.BeginRead(), []base.UnitID{unit.ID}); err != nil {
		return err
	}
	if currentSlot, currentUnit, _ := h.findSlot(slot.Name); currentSlot != slot || currentUnit.Mirror != unit.Mirror {
		return fmt.Errorf("%w before the erasure of slot %s", metadata.ErrStaleEpoch, slot.Name)
	}
	h.logger.Info("erasing a slot", "slot", slot.Name, "target_name", status.TargetName)
	return client.Erase(ctx, status)
}
