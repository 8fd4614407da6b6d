package healing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
)

// getView returns the view of the latest step, with the records of state, so that a listing shows every completed command.
func (h *Healer) getView(state *metadata.State) clusterView {
	latest := h.view.Load()
	view := h.observeState(state)
	for index := range view.slots {
		previous, _ := latest.findSlot(view.slots[index].Name)
		view.slots[index].isOnProbation = previous.isOnProbation
	}
	for index := range view.units {
		unit := &view.units[index]
		unit.isOverdue = slices.ContainsFunc(latest.units, func(other unitView) bool {
			return other.isOverdue && other.ID == unit.ID && other.Mirror == unit.Mirror
		})
	}
	return view
}

// Summarize returns the state of healing and what needs an operator. Both are zero in a cluster without slots.
func (h *Healer) Summarize(state *metadata.State) (summary admin.Healing, warnings []string) {
	view := h.getView(state)
	if len(view.slots) == 0 {
		return summary, nil
	}
	summary = admin.Healing{State: admin.HealingOn, TimeoutSeconds: view.settings.Timeout.Seconds()}
	switch outage := view.explainOutage(); {
	case view.settings.IsPaused:
		summary.State, warnings = admin.HealingPaused, append(warnings, "healing is paused; run 'fencefs healing resume'")
	case view.settings.Timeout == 0:
		summary.State = admin.HealingOff
	case outage != "" && h.hasPolledSlots():
		summary.State = admin.HealingSuspended
		warnings = append(warnings, fmt.Sprintf("healing is suspended: %s; if their data is lost, run 'fencefs disk fail'", outage))
	}
	for _, r := range view.planReplacements() {
		if r.waitReason != "" {
			summary.WaitingUnitCount++
			warnings = append(warnings, fmt.Sprintf("unit %s waits for a new replica: %s", r.unit.Name, r.waitReason))
		}
	}
	for _, slot := range view.slots {
		if view.isFree(slot) {
			summary.FreeSlotCount++
		}
	}
	if !h.hasPolledSlots() {
		return summary, warnings
	}
	if summary.State != admin.HealingOff {
		summary.UnprotectedMachines = view.listUnprotectedMachines()
	}
	if len(summary.UnprotectedMachines) > 0 {
		warnings = append(warnings, fmt.Sprintf("the free slots cannot replace all replicas of any one of machines %s; add slots", strings.Join(summary.UnprotectedMachines, ", ")))
	}
	return summary, append(warnings, view.listMachineWarnings(state)...)
}

func (c clusterView) listMachineWarnings(state *metadata.State) (warnings []string) {
	for _, machine := range c.describeMachines() {
		switch {
		case !machine.MaintenanceEnd.IsZero():
			warnings = append(warnings, fmt.Sprintf("machine %s is in maintenance until %s", machine.Name, machine.MaintenanceEnd.UTC().Format("2006-01-02 15:04:05 MST")))
			if names := state.ListUnitsDependentOn(machine.Name); len(names) > 0 {
				warnings = append(warnings, fmt.Sprintf("do not stop machine %s: it has the only in-sync copy of units %s", machine.Name, strings.Join(names, ", ")))
			}
		case !machine.IsUp:
			warnings = append(warnings, fmt.Sprintf("machine %s is down; if it will not return, run 'fencefs machine remove %[1]s' once it has no replica", machine.Name))
		default:
			for _, slot := range c.slots {
				if slot.Machine != machine.Name {
					continue
				}
				isKept := slices.ContainsFunc(c.units, func(unit unitView) bool { return c.isKeptForLostBlock(slot, unit) })
				if problem := c.explainProblem(slot); problem != "" && (isKept || !slot.IsDiskFailed) && (slot.status != nil || slot.State != metadata.SlotAssigned) {
					warnings = append(warnings, fmt.Sprintf("slot %s %s", slot.Name, problem))
				}
			}
		}
	}
	return warnings
}

// explainProblem returns "" for a slot that needs no operator.
func (c clusterView) explainProblem(slot slotView) string {
	index := slices.IndexFunc(c.units, func(unit unitView) bool { return slot.IsReplacedIn(unit.ID) })
	keptIndex := slices.IndexFunc(c.units, func(unit unitView) bool { return c.isKeptForLostBlock(slot, unit) })
	switch status := slot.status; {
	case status == nil:
		return "is down"
	case status.LacksMarker && slot.IsDiskMarked:
		return fmt.Sprintf("has no disk; mount it, or for a new disk run 'fencefs disk restore %s'", slot.GetDiskName())
	case slot.State == metadata.SlotAssigned || status.LacksMarker || slot.State == metadata.SlotFree && status.IsEmpty():
		return ""
	case keptIndex >= 0:
		return fmt.Sprintf("may have the only intact copy of blocks that the rebuild of unit %s could not read; see \"Corrupt blocks\" in healing.md", c.units[keptIndex].Name)
	case index >= 0 && (status.IsEmpty() || holdsReplacedCopy(slot.ReplicaSlot, c.units[index].Unit, status)):
		return ""
	default:
		return fmt.Sprintf("keeps a copy of %s; to free it, run 'fencefs disk erase %s'", cmp.Or(status.TargetName, "a removed replica"), slot.Name)
	}
}

// ListMachines describes the machines of state, ordered by name.
func (h *Healer) ListMachines(state *metadata.State) []admin.Machine {
	return h.getView(state).describeMachines()
}

func (c clusterView) describeMachines() []admin.Machine {
	byName := map[string]*admin.Machine{}
	for name, machine := range c.machines {
		if byName[name] = (&admin.Machine{Name: name, Rack: machine.Rack}); machine.IsInMaintenance() {
			byName[name].MaintenanceEnd = machine.MaintenanceEnd.Time()
		}
	}
	for _, slot := range c.slots {
		machine := byName[slot.Machine]
		machine.SlotCount++
		machine.IsUp = machine.IsUp || slot.status != nil
		switch slot.State {
		case metadata.SlotFree:
			machine.FreeSlotCount++
		case metadata.SlotAssigned:
			machine.ReplicaCount++
		}
	}
	for _, unit := range c.units {
		if slot, found := c.findSlot(unit.GetPrimary().Name); found {
			byName[slot.Machine].PrimaryCount++
		}
	}
	machines := []admin.Machine{}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		machines = append(machines, *byName[name])
	}
	return machines
}

// ListDisks describes the disks of state, ordered by name.
func (h *Healer) ListDisks(state *metadata.State) []admin.Disk {
	view, disks := h.getView(state), []admin.Disk{}
	for _, slot := range view.slots {
		index, found := slices.BinarySearchFunc(disks, slot.GetDiskName(), func(disk admin.Disk, name string) int { return cmp.Compare(disk.Name, name) })
		if !found {
			disks = slices.Insert(disks, index, admin.Disk{Name: slot.GetDiskName(), Machine: slot.Machine, IsFailed: slot.IsDiskFailed, IsOnProbation: slot.isOnProbation})
		}
		if slot.status != nil && !slot.status.LacksMarker {
			disks[index].IsUp, disks[index].AvailableBytes = true, slot.status.AvailableBytes
		}
		unit, _ := state.GetUnit(slot.Unit)
		disks[index].Slots = append(disks[index].Slots, admin.Slot{
			Name: slot.Name, State: slot.State.String(), Unit: unit.Name, SizeBytes: slot.Size, Problem: view.explainProblem(slot),
		})
	}
	return disks
}
