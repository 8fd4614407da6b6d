package healing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

// slotChangeTimeout bounds the wait of a command for a slot. The job does not replace replicas meanwhile.
const slotChangeTimeout = 20 * time.Second

// PutMachines records machines and settings. It keeps a pause.
func (h *Healer) PutMachines(machines []config.Machine, settings config.Healing) error {
	for _, machine := range machines {
		command := metadata.PutMachine{Name: machine.Name, Rack: machine.Rack}
		for _, slot := range machine.Slots {
			command.Slots = append(command.Slots, metadata.SlotSpec{Replica: units.NewReplica(slot.UnitReplica), Disk: slot.Disk, Size: uint64(slot.Size)})
		}
		if _, err := metastore.Propose(h.leader, command); err != nil {
			return err
		}
	}
	return h.changeSettings(func(current *metadata.Healing) {
		current.Timeout, current.SeparatesRacks = settings.GetTimeout(), settings.FailureDomain == config.FailureDomainRack
		current.EvictsWithoutSlot = settings.EvictsWithoutSlot
	})
}

// SetPaused pauses or resumes healing. No replacement is proposed after a pause has returned.
func (h *Healer) SetPaused(isPaused bool) error {
	return h.changeSettings(func(current *metadata.Healing) { current.IsPaused = isPaused })
}

func (h *Healer) changeSettings(change func(*metadata.Healing)) error {
	h.placementMutex.Lock()
	defer h.placementMutex.Unlock()
	command := metadata.SetHealing{Healing: h.leader.Clone().GetHealing()}
	change(&command.Healing)
	_, err := metastore.Propose(h.leader, command)
	return err
}

// EnterMaintenance begins or extends the maintenance of a machine. It begins only if each other copy has just proved to be current.
func (h *Healer) EnterMaintenance(ctx context.Context, name string, duration time.Duration) error {
	state, command := h.leader.Clone(), metadata.SetMaintenance{Machine: name, End: metadata.NewTimestamp(time.Now().Add(duration))}
	var group errgroup.Group
	for _, slot := range state.ListSlots() {
		unit, _ := state.GetUnit(slot.Unit)
		if machine, _ := state.FindReplicaMachine(slot.Name); machine.Name == name && !machine.IsInMaintenance() && slot.State == metadata.SlotAssigned && unit.IsInSync(slot.Replica) {
			group.Go(func() error { return h.units.CheckReplicaRemoval(ctx, unit, slot.Replica) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("machine %q may have the only current copy of a unit: %w", name, err)
	}
	_, err := metastore.Propose(h.leader, command)
	return err
}

// CreateUnit makes a mirrored unit of two free slots. With sizeBytes 0, it has the size of the smaller one.
func (h *Healer) CreateUnit(ctx context.Context, name string, sizeBytes uint64) error {
	h.placementMutex.Lock()
	defer h.placementMutex.Unlock()
	if _, err := h.leader.Clone().LookupUnit(name); err == nil {
		return fmt.Errorf("unit %q %w", name, metadata.ErrExists)
	}
	pair, err := h.observeCluster().newPlacement().placeUnit(sizeBytes)
	if err != nil {
		return err
	}
	sizeBytes = cmp.Or(sizeBytes, min(pair[0].Size, pair[1].Size))
	unit := config.LogicalUnit{Name: name, TargetName: fmt.Sprintf("%s%v:%s", config.ReservedInitiatorPrefix, h.leader.GetHistory().ID, name)}
	for _, slot := range pair {
		err := h.changeSlot(ctx, slot.Replica,
			func(status control.Status) bool {
				return status.TargetName == unit.TargetName && status.SizeBytes == sizeBytes
			},
			func(client control.Client, _ control.Status) error {
				return client.Assign(ctx, unit.TargetName, sizeBytes)
			})
		if err != nil {
			return err
		}
		unit.Replicas = append(unit.Replicas, config.UnitReplica{Name: slot.Name, ISCSIAddress: slot.Portal, ControlAddress: slot.ControlAddress, MirrorAddress: slot.MirrorAddress})
	}
	return h.units.AddUnit(ctx, unit)
}

// EraseSlot frees a slot whose data the job keeps. It refuses the copy of a unit that exists, unless each replica of that is current.
func (h *Healer) EraseSlot(ctx context.Context, name string) error {
	h.placementMutex.Lock()
	defer h.placementMutex.Unlock()
	slot, unit, found := h.findSlot(name)
	if !found {
		return fmt.Errorf("slot %q: %w", name, metadata.ErrNotFound)
	} else if slot.State == metadata.SlotAssigned {
		return fmt.Errorf("slot %q is %w as a replica of unit %q", name, metadata.ErrInUse, unit.Name)
	}
	var refusal error
	err := h.changeSlot(ctx, slot.Replica,
		func(status control.Status) bool {
			refusal = h.checkErasure(ctx, status)
			return refusal != nil || status.IsEmpty()
		},
		func(client control.Client, status control.Status) error {
			return h.eraseSlot(ctx, client, slot, unit, status)
		})
	if err = cmp.Or(err, refusal); err == nil && slot.State == metadata.SlotRetired {
		if _, err = metastore.Propose(h.leader, metadata.FreeSlot{Name: name, Unit: slot.Unit, RetirementEpoch: slot.RetirementEpoch}); errors.Is(err, metadata.ErrStaleEpoch) {
			return nil // Its watcher has freed it.
		}
	}
	return err
}

// checkErasure fails if status describes a copy that a unit may still need.
func (h *Healer) checkErasure(ctx context.Context, status control.Status) error {
	all := h.leader.Clone().ListUnits()
	index := slices.IndexFunc(all, func(unit metadata.Unit) bool { return units.HoldsDataOf(status, unit) })
	if index < 0 {
		return nil
	}
	unit := all[index]
	primary := h.units.GetReplicaStatus(unit.ID, unit.GetPrimary().Name)
	switch {
	case status.Mirror.Epoch >= unit.Mirror.Epoch:
		return fmt.Errorf("the slot is %w: its copy of unit %q has epoch %d, and the unit has only %d", metadata.ErrInUse, unit.Name, status.Mirror.Epoch, unit.Mirror.Epoch)
	case unit.IsDegraded() || primary == nil || !primary.IsServing:
		return fmt.Errorf("the slot is %w: it has an old copy of unit %q, which is not in sync", metadata.ErrInUse, unit.Name)
	case unit.Mirror.IsRedundant():
		return h.checkBothCopies(ctx, unit)
	default:
		return nil
	}
}

// changeSlot repeats change until isDone accepts the status of the slot at address.
func (h *Healer) changeSlot(ctx context.Context, address metadata.Replica, isDone func(control.Status) bool, change func(control.Client, control.Status) error) error {
	ctx, cancel := context.WithTimeout(ctx, slotChangeTimeout)
	defer cancel()
	client := h.config.NewControlClient(h.leader.Term(), address)
	defer client.HTTP.CloseIdleConnections()
	for {
		status, err := fetchStatus(ctx, client)
		if err == nil && isDone(status) {
			return nil
		} else if err == nil {
			err = change(client, status)
		}
		if !wait.Sleep(ctx, stepInterval) {
			return fmt.Errorf("slot %q has not changed: %w", address.Name, cmp.Or(err, ctx.Err()))
		}
	}
}
