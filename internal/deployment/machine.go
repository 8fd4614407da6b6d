package deployment

import (
	"cmp"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// Machine describes a computer, which fails as a whole.
type Machine struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	Rack    string `toml:"rack,omitempty"`
	// FirstPort is the lowest port of the slots of Disks. 0 selects defaultFirstSlotPort.
	FirstPort int `toml:"first_port,omitempty"`
	// RuntimeDirectory is the parent of the runtime directories of those slots. It defaults to /run/fencefs.
	RuntimeDirectory string `toml:"runtime_directory,omitempty"`
	// Disks is empty after ExpandDisks.
	Disks []Disk `toml:"disk,omitempty"`
}

// Slot describes a unit process that starts without a unit.
type Slot struct {
	Node
	Size config.Size `toml:"size"`
}

// normalizeAddress returns the same string for all spellings of an address.
func normalizeAddress(address string) string {
	if parsed, err := netip.ParseAddr(address); err == nil {
		return parsed.Unmap().String()
	}
	return strings.TrimSuffix(strings.ToLower(address), ".")
}

var invalidNameCharacters = regexp.MustCompile(`[^a-z0-9.-]+`)

// convertToName returns text in the characters of a node's name.
func convertToName(text string) string {
	return invalidNameCharacters.ReplaceAllString(strings.ToLower(text), "-")
}

// findMachine returns the machine that node names, or else the first with its address.
func (d *Description) findMachine(node Node) (_ Machine, found bool) {
	address := normalizeAddress(node.Address)
	index := slices.IndexFunc(d.Machines, func(machine Machine) bool {
		return machine.Name == node.Machine || node.Machine == "" && normalizeAddress(machine.Address) == address
	})
	if index < 0 {
		return Machine{}, false
	}
	return d.Machines[index], true
}

// ListMachines returns every unit process by machine, as the servers see them. It is empty
// without any [[machine]] and [[slot]]. A process on no [[machine]] gets one that is named after its address.
func (d *Description) ListMachines() (machines []config.Machine) {
	if len(d.Machines) == 0 && len(d.Slots) == 0 {
		return nil
	}
	for _, node := range d.ListNodes() {
		if node.Role != pki.RoleUnit {
			continue
		}
		name := cmp.Or(node.Machine, "at-"+convertToName(normalizeAddress(node.Address)))
		index := slices.IndexFunc(machines, func(machine config.Machine) bool { return machine.Name == name })
		if index < 0 {
			index, machines = len(machines), append(machines, config.Machine{Name: name, Rack: node.rack})
		}
		slot := config.Slot{UnitReplica: node.node.getReplicaAddresses(), Disk: cmp.Or(node.node.Disk, node.node.getDataDirectory()), Size: node.size}
		machines[index].Slots = append(machines[index].Slots, slot)
	}
	return machines
}
