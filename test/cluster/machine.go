package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Topology describes storage machines with replica slots. It replaces Options.ReplicaCounts.
type Topology struct {
	// RackCount is 0 without racks. Otherwise the rack is the failure domain, and machine n is in rack n modulo RackCount.
	RackCount, MachineCount, SlotsPerMachine int
	// DisksPerMachine, unless it is 0, makes the slots share that many disks with marker files.
	DisksPerMachine int
	// UnitCount mirrored units start on neighboring machines.
	UnitCount      int
	HealingTimeout time.Duration
}

// Machine is a group of slots that fail together.
type Machine struct {
	Name, Rack string
	Slots      []*Node
}

func (m *Machine) String() string { return m.Name }

// CutPower cuts the power of every slot.
func (m *Machine) CutPower() {
	for _, slot := range m.Slots {
		slot.CutPower()
	}
}

// Start starts every slot.
func (m *Machine) Start() {
	for _, slot := range m.Slots {
		slot.Start()
	}
}

func (c *Cluster) addMachines(topology Topology, description *deployment.Description) {
	description.Healing.Timeout = &config.Duration{Duration: topology.HealingTimeout}
	for index := range topology.MachineCount {
		machine := &Machine{Name: fmt.Sprint("store", index)}
		if topology.RackCount > 0 {
			machine.Rack, description.Healing.FailureDomain = fmt.Sprint("rack", index%topology.RackCount), config.FailureDomainRack
		}
		c.Machines = append(c.Machines, machine)
		description.Machines = append(description.Machines, deployment.Machine{Name: machine.Name, Rack: machine.Rack, Address: c.allocateAddress().String()})
	}
	addSlot := func(machine *Machine, unitName string) (*Node, deployment.Node) {
		slot := c.newUnitReplica(unitName, fmt.Sprint(machine.Name, "-", len(machine.Slots)))
		node := slot.describe()
		if node.Machine = machine.Name; topology.DisksPerMachine > 0 {
			node.Disk = fmt.Sprint("/srv/disk", len(machine.Slots)%topology.DisksPerMachine)
			node.DataDirectory = filepath.Join(node.Disk, slot.Name)
		}
		machine.Slots = append(machine.Slots, slot)
		return slot, node
	}
	for index := range topology.UnitCount {
		unit := deployment.Unit{Name: fmt.Sprint("unit", index), Size: unitSize}
		var replicas []*Node
		for offset := range 2 {
			slot, node := addSlot(c.Machines[(index+offset)%len(c.Machines)], unit.Name)
			replicas, unit.Replicas = append(replicas, slot), append(unit.Replicas, node)
		}
		c.Units, description.Units = append(c.Units, replicas), append(description.Units, unit)
	}
	for _, machine := range c.Machines {
		for len(machine.Slots) < topology.SlotsPerMachine {
			slot, node := addSlot(machine, "")
			c.Spares, description.Slots = append(c.Spares, slot), append(description.Slots, deployment.Slot{Node: node, Size: unitSize})
		}
	}
}

// FindMachine returns the machine of a slot.
func (c *Cluster) FindMachine(slot *Node) *Machine {
	return c.Machines[slices.IndexFunc(c.Machines, func(machine *Machine) bool { return slices.Contains(machine.Slots, slot) })]
}

// followReplacements makes Units and Spares match status.
func (c *Cluster) followReplacements(status admin.Status) {
	if len(c.Machines) == 0 {
		return
	}
	c.Units, c.Spares = nil, c.ListReplicas()
	for _, unit := range status.Units {
		var replicas []*Node
		for _, replica := range unit.Replicas {
			index := slices.IndexFunc(c.Spares, func(slot *Node) bool { return slot.Name == replica.Name })
			if index < 0 {
				c.Fail("slot %s is a replica of %s and of another unit", replica.Name, unit.Name)
			}
			c.Spares[index].UnitName = unit.Name
			replicas, c.Spares = append(replicas, c.Spares[index]), slices.Delete(c.Spares, index, index+1)
		}
		c.Units = append(c.Units, replicas)
	}
}

// storedCopy is what the state file of a slot says about its data.
type storedCopy struct {
	TargetName        string `json:"target_name"`
	Epoch             uint64 `json:"epoch"`
	IsSecondary       bool   `json:"is_secondary"`
	IsResynchronizing bool   `json:"is_resynchronizing"`
	// AssignedDesignator becomes Shared.Designator at the end of the first rebuild.
	AssignedDesignator control.Designator `json:"assigned_designator"`
	Shared             struct {
		Designator control.Designator `json:"designator"`
	} `json:"shared"`
}

// readStoredCopy returns the zero value for an empty disk.
func (c *Cluster) readStoredCopy(disk Disk) storedCopy {
	var file struct{ State storedCopy }
	source, err := os.Open(filepath.Join(disk.GetDataDirectory(), "state"))
	if err == nil {
		data := make([]byte, 64<<10)
		_, err = source.Read(data)
		data, _, _ = bytes.Cut(data, []byte{0})
		c.RequireSuccess(err)
		c.RequireSuccess(json.Unmarshal(data, &file))
		c.RequireSuccess(source.Close())
	}
	return file.State
}

// isRebuildTarget reports whether slot is empty or in its first rebuild. A restore cannot tell that from a wrong disk.
func (c *Cluster) isRebuildTarget(slot *Node) bool {
	if len(c.Machines) == 0 {
		return false
	}
	stored := c.readStoredCopy(slot.disk)
	return stored.Epoch == 0 || stored.IsResynchronizing && stored.Shared.Designator != stored.AssignedDesignator
}

// recordCompleteCopy precedes each change of a slot's state file, so it sees every epoch in which a unit had two complete copies.
func (c *Cluster) recordCompleteCopy(disk Disk) {
	if len(c.Machines) == 0 {
		return
	}
	if stored := c.readStoredCopy(disk); stored.IsSecondary && !stored.IsResynchronizing {
		c.redundantEpochs[stored.TargetName] = max(c.redundantEpochs[stored.TargetName], stored.Epoch)
	}
}

// checkErasure precedes the deletion of a slot's store. It judges by the disks alone: two of them must have had the unit's data in a later epoch.
func (c *Cluster) checkErasure(slot *Node) {
	erased := c.readStoredCopy(slot.disk)
	c.LogEvent("erase %v: %+v", slot, erased)
	for _, other := range c.ListReplicas() {
		c.recordCompleteCopy(other.disk)
	}
	if erased.Epoch > 0 && c.redundantEpochs[erased.TargetName] <= erased.Epoch {
		c.Fail("premature erasure: %v had %s in epoch %d, and that unit has had no two complete copies since", slot, erased.TargetName, erased.Epoch)
	}
	slot.landings = nil
	c.erasureCount++
}
