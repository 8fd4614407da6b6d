package deployment

import (
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// ListPeers returns the servers as other nodes address them.
func (d *Description) ListPeers() (peers []config.Peer) {
	for _, server := range d.Servers {
		peers = append(peers, config.Peer{
			Name:         server.Name,
			NFSAddress:   server.getDialAddress(serverNFS),
			RaftAddress:  server.getDialAddress(serverRaft),
			AdminAddress: server.getDialAddress(serverAdmin),
		})
	}
	return peers
}

// ListLogicalUnits returns the units as other nodes address them.
func (d *Description) ListLogicalUnits() (units []config.LogicalUnit) {
	for _, unit := range d.Units {
		logicalUnit := config.LogicalUnit{Name: unit.Name, TargetName: d.getTargetName(unit)}
		for _, replica := range unit.Replicas {
			logicalUnit.Replicas = append(logicalUnit.Replicas, replica.getReplicaAddresses())
		}
		units = append(units, logicalUnit)
	}
	return units
}

func (n Node) getReplicaAddresses() config.UnitReplica {
	return config.UnitReplica{
		Name:           n.Name,
		ISCSIAddress:   n.getDialAddress(unitISCSI),
		ControlAddress: n.getDialAddress(unitControl),
		MirrorAddress:  n.getDialAddress(unitMirror),
	}
}

func (d *Description) getTargetName(unit Unit) string {
	return targetNamePrefix + d.Name + ":" + unit.Name
}

func (d *Description) listServerAddresses(s service) (addresses []string) {
	for _, server := range d.Servers {
		addresses = append(addresses, server.getDialAddress(s))
	}
	return addresses
}

// NodeSummary identifies a node and its machine.
type NodeSummary struct {
	pki.Identity
	Address        string `json:"address"`
	MetricsAddress string `json:"metrics_address"`
	// Machine is empty for a node on no [[machine]].
	Machine string `json:"machine,omitempty"`
	// Unit is that with which a unit process starts. It is empty for a free slot.
	Unit string `json:"unit,omitempty"`

	node Node
	rack string
	size config.Size
}

// ListNodes returns the servers, the unit replicas, the free slots and the hosts.
func (d *Description) ListNodes() (nodes []NodeSummary) {
	appendNode := func(node Node, role pki.Role, metrics service, unit Unit) {
		machine, _ := d.findMachine(node)
		nodes = append(nodes, NodeSummary{
			Identity: pki.Identity{Name: node.Name, Role: role}, Address: node.Address, MetricsAddress: node.getDialAddress(metrics),
			Machine: machine.Name, Unit: unit.Name, node: node, rack: machine.Rack, size: unit.Size,
		})
	}
	for _, server := range d.Servers {
		appendNode(server, pki.RoleServer, serverMetrics, Unit{})
	}
	for _, unit := range d.Units {
		for _, replica := range unit.Replicas {
			appendNode(replica, pki.RoleUnit, unitMetrics, unit)
		}
	}
	for _, slot := range d.Slots {
		appendNode(slot.Node, pki.RoleUnit, unitMetrics, Unit{Size: slot.Size})
	}
	for _, host := range d.Hosts {
		appendNode(host.Node, pki.RoleHost, hostMetrics, Unit{})
	}
	return nodes
}

func (d *Description) listMetricsTargets() (addresses []string) {
	for _, node := range d.ListNodes() {
		addresses = append(addresses, node.MetricsAddress)
	}
	return addresses
}
