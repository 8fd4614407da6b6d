// Package deployment turns one description of a cluster into the
// configuration and credentials of each of its nodes.
package deployment

import (
	"cmp"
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

	Machines []Machine      `toml:"machine,omitempty"`
	Slots    []Slot         `toml:"slot,omitempty"`
	Healing  config.Healing `toml:"healing,omitempty"`
	// FormerSlots is set by ExpandDisks, so that a disk that was left out by mistake gets its ports and units back.
	FormerSlots []SlotRecord `toml:"former_slot,omitempty"`
}

// Node describes one process.
type Node struct {
	Name string `toml:"name"`
	// Address is the IP address or DNS name of the node's machine. A node
	// listens on an IP address alone, and for a DNS name on every interface.
	Address string `toml:"address"`
	// Machine names the node's [[machine]], and defaults to the one with Address. Address defaults to that of Machine.
	Machine string `toml:"machine,omitempty"`
	// Disk is the mount point of the DataDirectory of a unit process. It is optional.
	Disk string `toml:"disk,omitempty"`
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
	servicesByRole = map[pki.Role][]service{pki.RoleServer: serverServices, pki.RoleUnit: unitServices, pki.RoleHost: hostServices}
)

// CountPorts returns how many ports the given numbers of nodes listen on.
func CountPorts(serverCount, unitReplicaCount, hostCount int) int {
	return serverCount*len(serverServices) + unitReplicaCount*len(unitServices) + hostCount*len(hostServices)
}

func (n Node) getPort(s service) int {
	if n.FirstPort != 0 {
		return n.FirstPort + s.offset
	}
	return s.defaultPort
}

// getDialAddress returns the address at which other nodes reach s.
func (n Node) getDialAddress(s service) string {
	return net.JoinHostPort(n.Address, strconv.Itoa(n.getPort(s)))
}

func (n Node) getListenAddress(s service) string {
	if _, err := netip.ParseAddr(n.Address); err != nil {
		n.Address = ""
	}
	return n.getDialAddress(s)
}

func (n Node) getDataDirectory() string {
	return cmp.Or(n.DataDirectory, filepath.Join(defaultDataRoot, n.Name))
}

func (n Node) getRuntimeDirectory() string {
	return cmp.Or(n.RuntimeDirectory, filepath.Join(defaultRuntimeRoot, n.Name))
}
