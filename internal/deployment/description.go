// Package deployment turns one description of a cluster into the
// configuration and credentials of each of its nodes.
package deployment

import (
	"cmp"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// Description is the input of 'fencefs init'.
type Description struct {
	// Name distinguishes the iSCSI targets of this cluster from those of others.
	Name    string `toml:"name"`
	Servers []Node `toml:"server"`
	Units   []Unit `toml:"unit,omitempty"`
	Hosts   []Host `toml:"host,omitempty"`
}

// Node describes one process.
type Node struct {
	Name string `toml:"name"`
	// Address is the IP address or DNS name of the node's machine. A node
	// listens on an IP address alone, and for a DNS name on every interface.
	Address string `toml:"address"`
	// FirstPort replaces the role's default ports with consecutive ones, for
	// nodes of one role that share a machine.
	FirstPort int `toml:"first_port,omitempty"`
	// DataDirectory defaults to /var/lib/fencefs/NAME.
	DataDirectory string `toml:"data_directory,omitempty"`
	// RuntimeDirectory defaults to /run/fencefs/NAME.
	RuntimeDirectory string `toml:"runtime_directory,omitempty"`
}

// Unit describes a logical unit.
type Unit struct {
	Name string      `toml:"name"`
	Size config.Size `toml:"size"`
	// IsUnmirrored acknowledges that the unit has one replica, whose loss loses its data.
	IsUnmirrored bool   `toml:"unmirrored,omitempty"`
	Replicas     []Node `toml:"replica"`
}

// Host describes the agent of a hypervisor.
type Host struct {
	Node
	// NBDSocket defaults to one path for all hosts, so that a migrating guest keeps its configuration.
	NBDSocket string `toml:"nbd_socket,omitempty"`
}

// service is one listener of a node.
type service struct{ defaultPort, offset int }

var (
	serverMetrics = service{7400, 0}
	serverRaft    = service{7401, 1}
	serverAdmin   = service{7402, 2}
	serverNFS     = service{2049, 3}
	unitMetrics   = service{7410, 0}
	unitControl   = service{7411, 1}
	unitMirror    = service{7412, 2}
	unitISCSI     = service{3260, 3}
	hostMetrics   = service{7420, 0}

	serverServices = []service{serverMetrics, serverRaft, serverAdmin, serverNFS}
	unitServices   = []service{unitMetrics, unitControl, unitMirror, unitISCSI}
	hostServices   = []service{hostMetrics}
)

// CountPorts returns how many ports the given numbers of nodes listen on.
func CountPorts(serverCount, unitReplicaCount, hostCount int) int {
	return serverCount*len(serverServices) + unitReplicaCount*len(unitServices) + hostCount*len(hostServices)
}

// getDialAddress returns the address at which other nodes reach s.
func (n Node) getDialAddress(s service) string {
	port := s.defaultPort
	if n.FirstPort != 0 {
		port = n.FirstPort + s.offset
	}
	return net.JoinHostPort(n.Address, strconv.Itoa(port))
}

func (n Node) getListenAddress(s service) string {
	if _, err := netip.ParseAddr(n.Address); err != nil {
		n.Address = ""
	}
	return n.getDialAddress(s)
}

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

	_, _, err := net.SplitHostPort(node.Address)
	v.Require(node.Address != "" && err != nil,
		"node %q has address = %q; give an IP address or DNS name without a port, and use first_port to change ports", node.Name, node.Address)
	v.Require(node.FirstPort >= 0 && node.FirstPort <= math.MaxUint16+1-len(services),
		"node %q has first_port = %d; choose %d consecutive ports from 1 to 65535", node.Name, node.FirstPort, len(services))
	for _, directory := range []string{node.DataDirectory, node.RuntimeDirectory} {
		v.Require(filepath.IsAbs(cmp.Or(directory, "/")), "node %q has the relative directory %q; give an absolute path on its machine", node.Name, directory)
	}
	for _, service := range services {
		address := node.getDialAddress(service)
		v.Require(v.namesByAddress[address] == "",
			"nodes %q and %q both use %s; set another first_port on one", v.namesByAddress[address], node.Name, address)
		v.namesByAddress[address] = node.Name
	}
}
