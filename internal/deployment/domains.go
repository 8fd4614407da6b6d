package deployment

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// SharedDomain is a majority of the servers, or all replicas of a unit, that one failure would stop.
type SharedDomain struct {
	// Unit is empty for the servers.
	Unit      string
	NodeNames []string
	// Location is the common address or failure domain.
	Location string
}

func (s SharedDomain) String() string {
	subject := "a majority of the servers"
	if s.Unit != "" {
		subject = "all replicas of unit " + s.Unit
	}
	return fmt.Sprintf("%s holds %s (%s)", s.Location, subject, strings.Join(s.NodeNames, ", "))
}

// ListSharedDomains returns the single points of failure of a cluster that is not meant for one machine.
func (d *Description) ListSharedDomains() (shared []SharedDomain) {
	if d.IsSingleMachine {
		return nil
	}
	shared = findSharedDomain("", d.Servers, len(d.Servers)/2+1)
	for _, unit := range d.Units {
		shared = append(shared, findSharedDomain(unit.Name, unit.Replicas, len(unit.Replicas))...)
	}
	return shared
}

// HasSharedDomain reports whether the nodes of candidate share a domain in d too.
func (d *Description) HasSharedDomain(candidate SharedDomain) bool {
	return slices.ContainsFunc(d.ListSharedDomains(), func(existing SharedDomain) bool {
		return !slices.ContainsFunc(candidate.NodeNames, func(name string) bool { return !slices.Contains(existing.NodeNames, name) })
	})
}

// findSharedDomain returns the first location, if any, that several nodes and at least minCount of them share.
func findSharedDomain(unit string, nodes []Node, minCount int) []SharedDomain {
	var locations []string
	namesByLocation := map[string][]string{}
	for _, node := range nodes {
		for _, location := range node.listLocations() {
			locations = append(locations, location)
			namesByLocation[location] = append(namesByLocation[location], node.Name)
		}
	}
	for _, location := range locations {
		if names := namesByLocation[location]; len(names) >= max(minCount, 2) {
			return []SharedDomain{{unit, names, location}}
		}
	}
	return nil
}

func (n Node) listLocations() []string {
	address := strings.ToLower(strings.TrimSuffix(n.Address, "."))
	if ip, err := netip.ParseAddr(address); err == nil {
		address = ip.Unmap().String()
	}
	locations := []string{"address " + address}
	if n.FailureDomain != "" {
		locations = append(locations, fmt.Sprintf("failure domain %q", n.FailureDomain))
	}
	return locations
}
