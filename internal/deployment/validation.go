package deployment

import (
	"math"
	"net/netip"
	"path/filepath"
	"regexp"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// dnsNamePattern requires a letter in the last label, so that a mistyped IP address does not match.
var dnsNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// Validate implements config.File.
func (d *Description) Validate(v *config.Validator) {
	v.CheckName("name", d.Name)
	v.Require(len(d.Servers) > 0, "there is no [[server]]; add three or five")
	nodes := nodeValidator{v, map[string]bool{}, map[string]string{}}
	for _, server := range d.Servers {
		nodes.checkNode("server", server, serverServices)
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
		for _, replica := range unit.Replicas {
			nodes.checkNode("unit.replica", replica, unitServices)
		}
	}
	for _, host := range d.Hosts {
		nodes.checkNode("host", host.Node, hostServices)
	}
}

// nodeValidator checks nodes against each other.
type nodeValidator struct {
	*config.Validator
	isNodeName     map[string]bool
	namesByAddress map[string]string
}

func (v nodeValidator) checkNode(table string, node Node, services []service) {
	v.CheckName(table+".name", node.Name)
	v.Require(!v.isNodeName[node.Name], "two nodes are named %q; rename one", node.Name)
	v.Require(node.Name != pki.AdminIdentity.Name, "the node name %q is reserved; choose another", node.Name)
	v.isNodeName[node.Name] = true

	_, err := netip.ParseAddr(node.Address)
	v.Require(err == nil || dnsNamePattern.MatchString(node.Address),
		"node %q has address = %q; give an IP address or DNS name without a port, and use first_port to change ports", node.Name, node.Address)
	v.Require(node.FirstPort >= 0 && node.FirstPort <= math.MaxUint16+1-len(services),
		"node %q has first_port = %d; choose %d consecutive ports from 1 to 65535", node.Name, node.FirstPort, len(services))
	v.Require(node.getDataDirectory() != node.getRuntimeDirectory(),
		"the runtime_directory of node %q equals its data_directory; put it on a memory file system such as /run", node.Name)
	for _, directory := range []string{node.getDataDirectory(), node.getRuntimeDirectory()} {
		v.Require(filepath.IsAbs(directory), "node %q has the relative directory %q; give an absolute path on its machine", node.Name, directory)
	}
	for _, service := range services {
		address := node.getDialAddress(service)
		v.Require(v.namesByAddress[address] == "",
			"nodes %q and %q both use %s; set another first_port on one", v.namesByAddress[address], node.Name, address)
		v.namesByAddress[address] = node.Name
	}
}
