package healing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	// reserveBytes is the free space that a target needs besides the unit's data.
	reserveBytes = 64 << 20
	// maxStalledCount bounds the replicas of one unit that are replaced although they answer. The cause may be their primary.
	maxStalledCount = 2
)

// clusterView is all that a decision depends on. The functions of this file have no other input, and no effect.
type clusterView struct {
	settings metadata.Healing
	machines map[string]metadata.Machine
	slots    []slotView // Ordered by name.
	units    []unitView
	// stalls are the timers in the metadata.
	stalls []metadata.Stall
}

type slotView struct {
	metadata.ReplicaSlot
	status *control.Status // nil if it is silent.
	// isOnProbation is set for a disk that has lost a replica, until it has answered for long enough.
	isOnProbation bool
}

type unitView struct {
	metadata.Unit
	// primary is the status of the primary if that serves, and otherwise nil.
	primary *control.Status
	// isOverdue reports that the unit has lacked a second current copy, without progress, for the timeout.
	isOverdue bool
}

// getSecondaryName returns "" for a unit with one replica.
func (u unitView) getSecondaryName() string {
	secondary, _ := u.FindPeer(u.GetPrimary())
	return secondary.Name
}

func (c clusterView) findSlot(name string) (slotView, bool) {
	index, found := slices.BinarySearchFunc(c.slots, name, func(slot slotView, name string) int { return cmp.Compare(slot.Name, name) })
	if !found {
		return slotView{}, false
	}
	return c.slots[index], true
}

func (c clusterView) getDomain(slot slotView) string {
	return c.settings.GetFailureDomain(c.machines[slot.Machine])
}

func (c clusterView) isInMaintenance(slot slotView) bool {
	return c.machines[slot.Machine].IsInMaintenance()
}

// isUsable reports whether slot may receive a replica, whatever it holds now.
func (c clusterView) isUsable(slot slotView) bool {
	status := slot.status
	return status != nil && !status.LacksMarker && !status.IsDiskHung && slot.IsDiskMarked && !slot.IsDiskFailed && !slot.isOnProbation && !c.isInMaintenance(slot)
}

// isFree reports whether slot is usable, and empty according to both the metadata and its disk.
func (c clusterView) isFree(slot slotView) bool {
	return slot.State == metadata.SlotFree && c.isUsable(slot) && slot.status.IsEmpty()
}

// explainOutage returns "" unless so many machines are silent that the network or the power is the likely cause.
// It leaves out a machine that is expected to be silent: in maintenance, failed, or already replaced.
func (c clusterView) explainOutage() string {
	type machineUse struct{ isAnswering, hasReplica, hasRetired, hasIntactDisk bool }
	uses := map[string]machineUse{}
	for _, slot := range c.slots {
		use := uses[slot.Machine]
		uses[slot.Machine] = machineUse{
			use.isAnswering || slot.status != nil, use.hasReplica || slot.State == metadata.SlotAssigned && !slot.IsDiskFailed,
			use.hasRetired || slot.State == metadata.SlotRetired, use.hasIntactDisk || !slot.IsDiskFailed,
		}
	}
	type census struct{ silentCount, totalCount int }
	var cluster census
	racks := map[string]census{}
	for name, use := range uses {
		machine, silentCount := c.machines[name], 0
		if !use.isAnswering {
			if machine.IsInMaintenance() || !use.hasIntactDisk || use.hasRetired && !use.hasReplica {
				continue
			}
			silentCount = 1
		}
		cluster = census{cluster.silentCount + silentCount, cluster.totalCount + 1}
		racks[machine.Rack] = census{racks[machine.Rack].silentCount + silentCount, racks[machine.Rack].totalCount + 1}
	}
	var silentRacks []string
	for name, rack := range racks {
		if name != "" && rack.silentCount > 1 && rack.silentCount == rack.totalCount {
			silentRacks = append(silentRacks, name)
		}
	}
	switch {
	case cluster.silentCount > 1 && 3*cluster.silentCount > cluster.totalCount:
		return fmt.Sprintf("%d of %d machines are silent", cluster.silentCount, cluster.totalCount)
	case len(silentRacks) > 0:
		return fmt.Sprintf("rack %s is silent", slices.Min(silentRacks))
	default:
		return ""
	}
}

// replacement is a decision about one unit that needs another secondary.
type replacement struct {
	unit  unitView
	cause string
	// target is empty if the unit has to wait. waitReason then says why.
	target, waitReason string
}

// planReplacements returns an element for each unit whose secondary is due to be replaced. Units with one copy choose first.
func (c clusterView) planReplacements() (replacements []replacement) {
	p, outage := c.newPlacement(), c.explainOutage()
	var degraded, redundant []unitView
	for _, unit := range c.units {
		if unit.IsDegraded() {
			degraded = append(degraded, unit)
		} else {
			redundant = append(redundant, unit)
		}
	}
	for _, unit := range append(degraded, redundant...) {
		old, _ := c.findSlot(unit.getSecondaryName())
		survivor, isDeclared := c.findSlot(unit.GetPrimary().Name)
		r := replacement{unit: unit, cause: fmt.Sprintf("no progress for %v", c.settings.Timeout)}
		if old.IsDiskFailed {
			r.cause = "its disk has failed"
		} else if !unit.isOverdue || !unit.IsDegraded() || c.isInMaintenance(old) || outage != "" {
			continue
		}
		switch {
		case c.settings.IsPaused:
			r.waitReason = "healing is paused; run 'fencefs healing resume'"
		case !isDeclared:
			r.waitReason = fmt.Sprintf("the machine of replica %s is unknown; run 'fencefs machine add'", unit.GetPrimary().Name)
		case unit.primary == nil || unit.primary.IsDiskHung:
			r.waitReason = "its primary does not serve"
		case unit.Mirror.IsRedundant() && c.isInMaintenance(survivor):
			r.waitReason = fmt.Sprintf("its other copy is on machine %s, which is in maintenance", survivor.Machine)
		case old.status != nil && !old.IsDiskFailed && c.countAnsweringCopies(unit.ID) >= maxStalledCount:
			r.waitReason = fmt.Sprintf("%d replacements have not made progress; see the log of replica %s", maxStalledCount, survivor.Name)
		default:
			r.target, r.waitReason = p.placeRebuild(unit, survivor, old)
		}
		replacements = append(replacements, r)
	}
	return replacements
}

// countAnsweringCopies counts the replaced copies of unit that have not been erased.
func (c clusterView) countAnsweringCopies(unit base.UnitID) (count int) {
	for _, slot := range c.slots {
		if slot.IsReplacedIn(unit) && slot.status != nil && !slot.IsDiskFailed {
			count++
		}
	}
	return count
}

// canReplace reports whether a slot remains for the replica called name, after every other unit that lacks a copy has got one.
func (c clusterView) canReplace(id base.UnitID, name string) bool {
	index := slices.IndexFunc(c.units, func(unit unitView) bool { return unit.ID == id })
	if index < 0 || c.settings.Timeout == 0 || c.settings.IsPaused || c.explainOutage() != "" {
		return false
	}
	p := c.newPlacement()
	others := p.listWaitingChoices(id)
	return countMatches(append(others, p.listChoices(c.units[index], name)), "") > countMatches(others, "")
}

// listUnprotectedMachines returns the machines whose replicas the free slots could not all replace.
func (c clusterView) listUnprotectedMachines() (names []string) {
	p, choicesByMachine := c.newPlacement(), map[string][][]string{}
	for _, unit := range c.units {
		for _, replica := range unit.Replicas {
			if slot, isSlot := c.findSlot(replica.Name); isSlot && len(unit.Replicas) > 1 {
				p.excludedMachine = slot.Machine
				choicesByMachine[slot.Machine] = append(choicesByMachine[slot.Machine], p.listChoices(unit, slot.Name))
			}
		}
	}
	for name, choices := range choicesByMachine {
		if countMatches(choices, "") < len(choices) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// listSwitchovers returns the units whose primary should hand over to its secondary, and why.
func (c clusterView) listSwitchovers() (switchovers []replacement) {
	for _, unit := range c.units {
		primary, _ := c.findSlot(unit.GetPrimary().Name)
		secondary, _ := c.findSlot(unit.getSecondaryName())
		switch {
		case !unit.Mirror.IsRedundant() || unit.primary == nil || c.isInMaintenance(secondary):
		case c.isInMaintenance(primary):
			switchovers = append(switchovers, replacement{unit: unit, cause: "maintenance of machine " + primary.Machine})
		case primary.IsDiskFailed && !secondary.IsDiskFailed && !c.settings.IsPaused:
			switchovers = append(switchovers, replacement{unit: unit, cause: "failed disk " + primary.GetDiskName()})
		}
	}
	return switchovers
}
