package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fencefs/fencefs/internal/config"
)

const (
	defaultFirstSlotPort = 7500
	maxSlotsPerDisk      = 16
	maxDisksPerRange     = 256
	maxSlotCount         = 8192
)

// Disk describes a file system of a machine, or with a range in Path several equal ones.
type Disk struct {
	// Path is the mount point. It may have one range, as in /srv/nvme{0..7} or /srv/sd{b..i}.
	Path string `toml:"path"`
	// Name is part of the names of the slots. It defaults to the last element of Path.
	Name string `toml:"name,omitempty"`
	// SlotCount defaults to 1.
	SlotCount *int        `toml:"slots,omitempty"`
	SlotSize  config.Size `toml:"slot_size"`
}

var pathRangePattern = regexp.MustCompile(`^([^{}]*)\{(?:(\d{1,6})\.\.(\d{1,6})|([a-z])\.\.([a-z]))\}([^{}]*)$`)

// expandRange returns one disk for each value of the range in Path, or d itself if there is none.
func (d Disk) expandRange() (disks []Disk, err error) {
	if !strings.ContainsAny(d.Path, "{}") {
		return []Disk{d}, nil
	}
	match := pathRangePattern.FindStringSubmatch(d.Path)
	if match == nil {
		return nil, errors.New("write one range, as in /srv/nvme{0..7} or /srv/sd{b..i}, or list each disk")
	}
	first, _ := strconv.Atoi(match[2]) // The pattern has checked the digits.
	last, _ := strconv.Atoi(match[3])
	format := fmt.Sprintf("%%0%dd", len(match[2]))
	if match[4] != "" {
		first, last, format = int(match[4][0]), int(match[5][0]), "%c"
	}
	if last < first || last-first >= maxDisksPerRange {
		return nil, fmt.Errorf("write an ascending range of at most %d disks", maxDisksPerRange)
	}
	for index := first; index <= last; index++ {
		disk, value := d, fmt.Sprintf(format, index)
		if disk.Path = match[1] + value + match[6]; d.Name != "" {
			disk.Name += value
		}
		disks = append(disks, disk)
	}
	return disks, nil
}

func (d Disk) getName() string { return cmp.Or(d.Name, convertToName(filepath.Base(d.Path))) }

func (d Disk) getSlotCount() int { return *cmp.Or(d.SlotCount, new(1)) }

// listSlots returns the slots of the machine's disks, without ports.
func (m Machine) listSlots() (slots []Slot) {
	for _, described := range m.Disks {
		disks, _ := described.expandRange() // Validate has reported any error.
		for _, disk := range disks {
			path := filepath.Clean(disk.Path)
			for index := range disk.getSlotCount() {
				node := Node{
					Name:    fmt.Sprintf("%s-%s-%d", m.Name, disk.getName(), index),
					Address: m.Address, Machine: m.Name, Disk: path, DataDirectory: filepath.Join(path, fmt.Sprint("slot", index)),
				}
				if m.RuntimeDirectory != "" {
					node.RuntimeDirectory = filepath.Join(m.RuntimeDirectory, node.Name)
				}
				slots = append(slots, Slot{node, disk.SlotSize})
			}
		}
	}
	return slots
}

// HasDisks reports whether ExpandDisks would change the description.
func (d *Description) HasDisks() bool {
	return slices.ContainsFunc(d.Machines, func(machine Machine) bool { return len(machine.Disks) > 0 })
}

// ExpandDisks replaces the disks of a validated description with units and free slots. previous is the result for
// the same cluster, or empty. Its slots keep their ports and units, and since only the leader knows
// which are free by now, no new unit is derived once it has any.
func (d *Description) ExpandDisks(previous *Description) error {
	if !d.HasDisks() {
		return nil
	}
	slots, err := d.deriveSlots(previous)
	if err != nil {
		return err
	}
	var units []Unit
	if len(previous.Units) == 0 && len(previous.Slots) == 0 {
		if units = d.deriveUnits(slots); len(units) == 0 && len(d.Units) == 0 {
			return fmt.Errorf("no two slots of equal slot_size are in different %ss, so no unit can have two copies; add a %[1]s", d.getFailureDomain())
		}
	} else {
		units, d.FormerSlots = keepUnits(slices.Concat(previous.listSlotRecords(), previous.FormerSlots), slots)
	}
	isPaired := map[string]bool{}
	for _, unit := range units {
		for _, replica := range unit.Replicas {
			isPaired[replica.Name] = true
		}
	}
	d.Units = append(d.Units, units...)
	d.Slots = append(d.Slots, slices.DeleteFunc(slots, func(slot Slot) bool { return isPaired[slot.Name] })...)
	for index := range d.Machines {
		d.Machines[index].Disks = nil
	}
	return config.Validate(d, "")
}

// deriveSlots returns the slots of all disks, with their ports.
func (d *Description) deriveSlots(previous *Description) (slots []Slot, err error) {
	isAddressUsed := map[string]bool{}
	reservePorts := func(node Node, services []service) {
		for _, address := range node.listAddresses(services) {
			isAddressUsed[address] = true
		}
	}
	hasFreePorts := func(slot Slot) bool {
		return !slices.ContainsFunc(slot.listAddresses(unitServices), func(address string) bool { return isAddressUsed[address] })
	}
	for _, node := range slices.Concat(d.ListNodes(), previous.ListNodes()) {
		reservePorts(node.node, servicesByRole[node.Role])
	}
	records := previous.listSlotRecords()
	for _, machine := range d.Machines {
		for _, slot := range machine.listSlots() {
			isSame := func(record SlotRecord) bool { return record.Name == slot.Name }
			if index := slices.IndexFunc(records, isSame); index >= 0 {
				if slot.FirstPort = records[index].FirstPort; slot.Size != records[index].Size {
					return nil, fmt.Errorf("slot %q had slot_size = %q, which it keeps; change that back, or delete the output directory if the cluster was never started", slot.Name, records[index].Size)
				}
			} else {
				if index = slices.IndexFunc(previous.FormerSlots, isSame); index >= 0 {
					slot.FirstPort = previous.FormerSlots[index].FirstPort
				}
				for port := cmp.Or(machine.FirstPort, defaultFirstSlotPort); slot.FirstPort == 0 || !hasFreePorts(slot); port += len(unitServices) {
					slot.FirstPort = port
				}
			}
			reservePorts(slot.Node, unitServices)
			slots = append(slots, slot)
		}
	}
	return slots, nil
}

// listAddresses returns the normalized addresses of services.
func (n Node) listAddresses(services []service) (addresses []string) {
	for _, s := range services {
		addresses = append(addresses, net.JoinHostPort(normalizeAddress(n.Address), strconv.Itoa(n.getPort(s))))
	}
	return addresses
}

// SlotRecord is what an earlier ExpandDisks has given a slot.
type SlotRecord struct {
	Name      string      `toml:"name"`
	FirstPort int         `toml:"first_port"`
	Size      config.Size `toml:"size"`
	Unit      string      `toml:"unit,omitempty"`
}

// listSlotRecords returns the unit processes that have a disk, with the replicas of a unit in their order.
func (d *Description) listSlotRecords() (records []SlotRecord) {
	for _, node := range d.ListNodes() {
		if node.node.Disk != "" {
			records = append(records, SlotRecord{node.Name, node.node.FirstPort, node.size, node.Unit})
		}
	}
	return records
}

// keepUnits returns the units of records with those of their replicas that are among slots, and the records of no slot.
// A slot's configuration must keep naming its unit, also once the peer has been replaced and removed.
func keepUnits(records []SlotRecord, slots []Slot) (units []Unit, former []SlotRecord) {
	for _, record := range records {
		slotIndex := slices.IndexFunc(slots, func(slot Slot) bool { return slot.Name == record.Name })
		unitIndex := slices.IndexFunc(units, func(unit Unit) bool { return unit.Name == record.Unit })
		switch {
		case slotIndex < 0:
			former = append(former, record)
		case record.Unit == "" || record.Size != slots[slotIndex].Size:
		case unitIndex < 0:
			units = append(units, Unit{Name: record.Unit, Size: record.Size, IsUnmirrored: true, Replicas: []Node{slots[slotIndex].Node}})
		default:
			units[unitIndex].IsUnmirrored, units[unitIndex].Replicas = false, append(units[unitIndex].Replicas, slots[slotIndex].Node)
		}
	}
	return units, former
}
