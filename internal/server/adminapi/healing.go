package adminapi

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
)

// healingPaths lists the changes of this file. Each may be needed to revive a unit: see isRemedy.
var healingPaths = []string{
	admin.AddMachine.Path, admin.RemoveMachine.Path, admin.SetMaintenance.Path, admin.FailDisk.Path, admin.RestoreDisk.Path,
	admin.EraseSlot.Path, admin.PauseHealing.Path, admin.ResumeHealing.Path, admin.CreateUnit.Path,
}

func addHealingEndpoints(r router) {
	addQuery(r, admin.ListMachines, func(l leader, _ context.Context, _ admin.Empty) ([]admin.Machine, error) {
		return l.Healer.ListMachines(l.state), nil
	})
	addChange(r, admin.AddMachine, func(l leader, _ context.Context, request admin.AddMachineRequest) error {
		return l.Healer.PutMachines([]config.Machine{request.Machine}, request.Healing)
	})
	addChange(r, admin.RemoveMachine, leader.removeMachine)
	addChange(r, admin.SetMaintenance, leader.setMaintenance)
	addQuery(r, admin.ListDisks, func(l leader, _ context.Context, _ admin.Empty) ([]admin.Disk, error) {
		return l.Healer.ListDisks(l.state), nil
	})
	addChange(r, admin.FailDisk, func(l leader, _ context.Context, request admin.NameRequest) error {
		return l.changeDisks(request.Name, metadata.DiskFailed)
	})
	addChange(r, admin.RestoreDisk, func(l leader, _ context.Context, request admin.NameRequest) error {
		return l.changeDisks(request.Name, metadata.DiskRestored)
	})
	addChange(r, admin.EraseSlot, func(l leader, ctx context.Context, request admin.NameRequest) error {
		return l.Healer.EraseSlot(ctx, request.Name)
	})
	addChange(r, admin.PauseHealing, func(l leader, _ context.Context, _ admin.Empty) error { return l.Healer.SetPaused(true) })
	addChange(r, admin.ResumeHealing, func(l leader, _ context.Context, _ admin.Empty) error { return l.Healer.SetPaused(false) })
	addChange(r, admin.CreateUnit, leader.createUnit)
}

func (l leader) checkMachineName(name string) error {
	if !slices.ContainsFunc(l.state.ListMachines(), func(machine metadata.Machine) bool { return machine.Name == name }) {
		return admin.NewNotFoundError("machine", name)
	}
	return nil
}

func (l leader) removeMachine(_ context.Context, request admin.NameRequest) error {
	if err := l.checkMachineName(request.Name); err != nil {
		return err
	}
	return propose(l, metadata.RemoveMachine{Name: request.Name})
}

func (l leader) setMaintenance(ctx context.Context, request admin.MaintenanceRequest) error {
	switch err := l.checkMachineName(request.Name); {
	case err != nil:
		return err
	case request.Duration.Duration == 0:
		return propose(l, metadata.SetMaintenance{Machine: request.Name})
	default:
		return l.Healer.EnterMaintenance(ctx, request.Name, request.Duration.Duration)
	}
}

func (l leader) changeDisks(name string, change metadata.DiskChange) error {
	var disks []string
	for _, slot := range l.state.ListSlots() {
		if slices.Contains([]string{slot.GetDiskName(), slot.GetDiskName() + "/", slot.Name, slot.Machine}, name) && !slices.Contains(disks, slot.GetDiskName()) {
			disks = append(disks, slot.GetDiskName())
		}
	}
	if len(disks) == 0 {
		return admin.NewNotFoundError("disk", name)
	}
	for _, disk := range disks {
		if err := propose(l, metadata.ChangeDisk{Name: disk, Change: change}); err != nil {
			return err
		}
	}
	return nil
}

func (l leader) createUnit(ctx context.Context, request admin.CreateUnitRequest) error {
	if err := l.Units.WaitForWitnesses(ctx); err != nil { // See addUnit.
		return err
	}
	return l.Healer.CreateUnit(ctx, request.Name, uint64(request.Size))
}

// describeOutdatedCopies tells the operator of a unit that waits about its last resort, or returns "".
func (l leader) describeOutdatedCopies(unit metadata.Unit) string {
	names := l.Healer.ListOutdatedCopies(l.state, unit)
	for _, member := range unit.Replicas {
		status := l.Units.GetReplicaStatus(unit.ID, member.Name)
		if status != nil && !unit.IsInSync(member) && units.HoldsDataOf(*status, unit) && !slices.Contains(names, member.Name) { // It is no slot.
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	const format = ". Before that, consider the outdated copy on %s, which may lack any write since it left the in-sync set: 'fencefs server restore --old-replica %s' uses it"
	return fmt.Sprintf(format, strings.Join(names, " or "), names[0])
}

func collectHealingMetrics(healing admin.Healing, emitGauge func(name, help string, value float64)) {
	emitGauge("healing_paused", "1 while healing is paused, or suspended by a large outage.", convertBool(healing.State == admin.HealingPaused || healing.State == admin.HealingSuspended))
	emitGauge("healing_waiting_units", "Units whose replacement of a replica is due, and cannot begin.", float64(healing.WaitingUnitCount))
	emitGauge("free_slots", "Replica slots that can receive a replica.", float64(healing.FreeSlotCount))
	emitGauge("unprotected_machines", "Machines whose replicas the free slots could not all replace.", float64(len(healing.UnprotectedMachines)))
}
