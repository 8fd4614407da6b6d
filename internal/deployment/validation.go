package deployment

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// dnsNamePattern requires a letter in the last label, so that a mistyped IP address does not match.
var dnsNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// pathListPattern matches what a shell would expand or split, and a disk's path would take literally.
var pathListPattern = regexp.MustCompile(`[*?\[$]|[\s,;]/|\s$`)

// Validate implements config.File.
func (d *Description) Validate(v *config.Validator) {
	v.CheckName("name", d.Name)
	v.Require(len(d.Servers) > 0, "there is no [[server]]; add three or five")
	d.Healing.Validate(v)
	d.checkMachines(v)
	nodes := nodeValidator{v, d, map[string]bool{}, map[string]string{}}
	for index := range d.Servers {
		nodes.checkNode("server", &d.Servers[index], serverServices)
	}
	isUnitName := map[string]bool{}
	for _, unit := range d.Units {
		v.CheckName("unit.name", unit.Name)
		v.Require(!isUnitName[unit.Name], "two units are named %q; rename one", unit.Name)
		isUnitName[unit.Name] = true
		v.CheckUnitSize("size of unit "+unit.Name, unit.Size)
		v.Require(len(unit.Replicas) == 2 || len(unit.Replicas) == 1 && unit.IsUnmirrored,
			"unit %q has %d [[unit.replica]]; give it two, or one and unmirrored = true to accept losing its data with its disk",
			unit.Name, len(unit.Replicas))
		for index := range unit.Replicas {
			nodes.checkUnitProcess("unit.replica", &unit.Replicas[index])
		}
	}
	for index, slot := range d.Slots {
		nodes.checkUnitProcess("slot", &d.Slots[index].Node)
		v.CheckUnitSize("size of slot "+slot.Name, slot.Size)
	}
	for index := range d.Hosts {
		nodes.checkNode("host", &d.Hosts[index].Node, hostServices)
	}
}

func isValidAddress(address string) bool {
	_, err := netip.ParseAddr(address)
	return err == nil || dnsNamePattern.MatchString(address)
}

func (d *Description) checkMachines(v *config.Validator) {
	isMachineName, slotCount := map[string]bool{}, 0
	for _, machine := range d.Machines {
		v.CheckName("machine.name", machine.Name)
		v.Require(!isMachineName[machine.Name], "two machines are named %q; rename one", machine.Name)
		isMachineName[machine.Name] = true
		v.Require(isValidAddress(machine.Address), "machine %q has address = %q; give an IP address or DNS name without a port", machine.Name, machine.Address)
		address, _ := netip.ParseAddr(machine.Address)
		v.Require(!address.IsUnspecified(), "machine %q has address = %q; give the address at which the other machines reach it", machine.Name, machine.Address)
		v.Require(machine.FirstPort >= 0 && machine.FirstPort <= math.MaxUint16, "machine %q has first_port = %d; choose one from 1 to 65535", machine.Name, machine.FirstPort)
		if machine.Rack != "" {
			v.CheckName("rack of machine "+machine.Name, machine.Rack)
		}
		slotCount += machine.checkDisks(v)
	}
	v.Require(slotCount <= maxSlotCount, "the disks have %d slots; use at most %d", slotCount, maxSlotCount)
}

func (m Machine) checkDisks(v *config.Validator) (slotCount int) {
	isPath, pathsByName := map[string]bool{}, map[string]string{}
	for _, described := range m.Disks {
		subject := fmt.Sprintf("disk %q of machine %q", described.Path, m.Name)
		v.Require(filepath.IsAbs(described.Path), "%s has no absolute path; set path to its mount point", subject)
		v.Require(!pathListPattern.MatchString(described.Path),
			"%s has a wildcard, a variable, a list or a trailing space in its path; write one mount point, or one range as in /srv/nvme{0..7}", subject)
		v.Require(!strings.HasPrefix(described.Path, "/dev/") || strings.HasPrefix(described.Path, "/dev/shm"),
			"%s is a device; create a file system on it, mount that, and set path to the mount point", subject)
		v.Require(described.getSlotCount() >= 1 && described.getSlotCount() <= maxSlotsPerDisk,
			"%s has slots = %d; use 1 to %d", subject, described.getSlotCount(), maxSlotsPerDisk)
		v.CheckUnitSize("slot_size of "+subject, described.SlotSize)
		disks, err := described.expandRange()
		v.Require(err == nil, "%s has an invalid path; %v", subject, err)
		for _, disk := range disks {
			path, name := filepath.Clean(disk.Path), disk.getName()
			v.Require(!isPath[path], "machine %q lists the disk %q twice; remove one, and raise slots for more slots", m.Name, path)
			v.Require(pathsByName[name] == "", "the disks %q and %q of machine %q are both named %q; set name on one", pathsByName[name], path, m.Name, name)
			isPath[path], pathsByName[name] = true, path
			slotCount += disk.getSlotCount()
		}
	}
	return slotCount
}

// nodeValidator checks nodes against each other.
type nodeValidator struct {
	*config.Validator
	description    *Description
	isNodeName     map[string]bool
	namesByAddress map[string]string
}

func (v nodeValidator) checkUnitProcess(table string, node *Node) {
	v.checkNode(table, node, unitServices)
	machine, _ := v.description.findMachine(*node)
	v.Require(machine.Rack != "" || v.description.getFailureDomain() != config.FailureDomainRack,
		"node %q is in no rack, but failure_domain is \"rack\"; put it on a [[machine]] with a rack", node.Name)
	relativePath, err := filepath.Rel(node.Disk, node.getDataDirectory())
	v.Require(node.Disk == "" || err == nil && filepath.IsLocal(relativePath),
		"node %q has disk = %q, which does not contain its data_directory %q; correct one", node.Name, node.Disk, node.getDataDirectory())
}

// checkNode also gives node the address of its machine, if it has none.
func (v nodeValidator) checkNode(table string, node *Node, services []service) {
	v.CheckName(table+".name", node.Name)
	v.Require(!v.isNodeName[node.Name], "two nodes are named %q; rename one", node.Name)
	v.Require(node.Name != pki.AdminIdentity.Name, "the node name %q is reserved; choose another", node.Name)
	v.isNodeName[node.Name] = true

	if node.Machine != "" {
		machine, found := v.description.findMachine(*node)
		v.Require(found, "node %q has machine = %q, but no [[machine]] has that name; correct it", node.Name, node.Machine)
		node.Address = cmp.Or(node.Address, machine.Address)
	}
	v.Require(node.Disk == "" || table != "server" && table != "host", "%s %q has a disk, which only unit processes have; remove it", table, node.Name)
	v.Require(isValidAddress(node.Address),
		"node %q has address = %q; give an IP address or DNS name without a port, and use first_port to change ports", node.Name, node.Address)
	v.Require(node.FirstPort >= 0 && node.FirstPort <= math.MaxUint16+1-len(services),
		"node %q has first_port = %d; choose %d consecutive ports from 1 to 65535", node.Name, node.FirstPort, len(services))
	v.Require(node.getDataDirectory() != node.getRuntimeDirectory(),
		"the runtime_directory of node %q equals its data_directory; put it on a memory file system such as /run", node.Name)
	for _, directory := range []string{node.getDataDirectory(), node.getRuntimeDirectory()} {
		v.Require(filepath.IsAbs(directory), "node %q has the relative directory %q; give an absolute path on its machine", node.Name, directory)
		v.Require(!strings.ContainsFunc(directory, unicode.IsControl), "the directory %q of node %q has a control character; remove it", directory, node.Name)
	}
	for _, address := range node.listAddresses(services) {
		v.Require(v.namesByAddress[address] == "",
			"nodes %q and %q both use %s; set another first_port on one", v.namesByAddress[address], node.Name, address)
		v.namesByAddress[address] = node.Name
	}
}
