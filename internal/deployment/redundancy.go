package deployment

import (
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// volatileDirectories are in memory, or emptied at boot, on common distributions.
var volatileDirectories = []string{"/dev/shm/", "/run/", "/var/run/", "/tmp/"}

// maxListedNames bounds the names in one warning.
const maxListedNames = 5

// ListRedundancyWarnings describes each way in which the failure of one machine, or of
// one declared failure domain, loses data or the quorum of the servers.
func (d *Description) ListRedundancyWarnings() (warnings []string) {
	nodesByDomain := map[string][]NodeSummary{}
	var volatileNodes, serversWithoutRack []string
	for _, node := range d.ListNodes() {
		if node.Role == pki.RoleHost {
			continue
		}
		for _, domain := range d.listFailureDomains(node) {
			nodesByDomain[domain] = append(nodesByDomain[domain], node)
		}
		directory := filepath.Clean(node.node.getDataDirectory()) + "/"
		if slices.ContainsFunc(volatileDirectories, func(prefix string) bool { return strings.HasPrefix(directory, prefix) }) {
			volatileNodes = append(volatileNodes, node.Name)
		}
		if node.rack == "" && d.getFailureDomain() == config.FailureDomainRack {
			serversWithoutRack = append(serversWithoutRack, node.Name)
		}
	}
	isReported := map[string]bool{}
	for _, domain := range slices.Sorted(maps.Keys(nodesByDomain)) {
		for _, loss := range d.listLosses(nodesByDomain[domain]) {
			if !isReported[loss] {
				warnings = append(warnings, fmt.Sprintf("the failure of %s %s", domain, loss))
			}
			isReported[loss] = true
		}
	}
	namesByAddress := map[string]string{}
	for _, machine := range d.Machines {
		address := normalizeAddress(machine.Address)
		if other, found := namesByAddress[address]; found {
			warnings = append(warnings, fmt.Sprintf("the machines %s and %s both have the address %s, so they fail together; correct one", other, machine.Name, address))
		}
		namesByAddress[address] = machine.Name
	}
	if len(volatileNodes) > 0 {
		warnings = append(warnings, fmt.Sprintf("a reboot can erase the data of %s; put it on a disk, outside of %s", joinNames(volatileNodes), strings.Join(volatileDirectories, ", ")))
	}
	if len(serversWithoutRack) > 0 {
		warnings = append(warnings, fmt.Sprintf("the rack of %s is unknown, so one rack may hold the quorum; put each server on a [[machine]] with a rack", joinNames(serversWithoutRack)))
	}
	return warnings
}

// listFailureDomains returns what node fails with. An address is one computer, whichever machines have it, and so are all loopback addresses.
func (d *Description) listFailureDomains(node NodeSummary) (domains []string) {
	addresses := []string{node.Address}
	if machine, found := d.findMachine(node.node); found {
		domains, addresses = append(domains, "machine "+machine.Name), append(addresses, machine.Address)
	}
	for _, address := range addresses {
		address = normalizeAddress(address)
		if parsed, _ := netip.ParseAddr(address); parsed.IsLoopback() {
			address = "localhost"
		}
		domains = append(domains, "the machine at "+address)
	}
	if node.rack != "" && d.getFailureDomain() == config.FailureDomainRack {
		domains = append(domains, "rack "+node.rack)
	}
	return slices.Compact(domains)
}

// listLosses returns what the simultaneous failure of nodes causes, and the fix.
func (d *Description) listLosses(nodes []NodeSummary) (losses []string) {
	var servers, mirroredUnits, unmirroredUnits []string
	replicaCounts := map[string]int{}
	for _, node := range nodes {
		if replicaCounts[node.Unit]++; node.Role == pki.RoleServer {
			servers = append(servers, node.Name)
		}
	}
	if len(servers) > 0 && 2*(len(d.Servers)-len(servers)) <= len(d.Servers) {
		losses = append(losses, fmt.Sprintf("loses the quorum of the %d servers with %s; run three or five, each in another %s", len(d.Servers), joinNames(servers), d.getFailureDomain()))
	}
	for _, unit := range d.Units {
		switch {
		case replicaCounts[unit.Name] < len(unit.Replicas):
		case len(unit.Replicas) == 1:
			unmirroredUnits = append(unmirroredUnits, unit.Name)
		default:
			mirroredUnits = append(mirroredUnits, unit.Name)
		}
	}
	if len(mirroredUnits) > 0 {
		losses = append(losses, fmt.Sprintf("loses both replicas of %s; put each in another %s", joinNames(mirroredUnits), d.getFailureDomain()))
	}
	if len(unmirroredUnits) > 0 {
		losses = append(losses, fmt.Sprintf("loses the only replica that the description has of %s; add a second, unless 'fencefs unit list' shows one", joinNames(unmirroredUnits)))
	}
	return losses
}

func joinNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}
