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
			logicalUnit.Replicas = append(logicalUnit.Replicas, config.UnitReplica{
				Name:           replica.Name,
				ISCSIAddress:   replica.getDialAddress(unitISCSI),
				ControlAddress: replica.getDialAddress(unitControl),
				MirrorAddress:  replica.getDialAddress(unitMirror),
			})
		}
		units = append(units, logicalUnit)
	}
	return units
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

	unit, dataDirectory, runtimeDirectory string
}

// ListNodes returns the servers, the unit replicas and the hosts.
func (d *Description) ListNodes() (nodes []NodeSummary) {
	appendNode := func(node Node, role pki.Role, metrics service, unit string) {
		nodes = append(nodes, NodeSummary{pki.Identity{Name: node.Name, Role: role}, node.Address, node.getDialAddress(metrics), unit, node.getDataDirectory(), node.getRuntimeDirectory()})
	}
	for _, server := range d.Servers {
		appendNode(server, pki.RoleServer, serverMetrics, "")
	}
	for _, unit := range d.Units {
		for _, replica := range unit.Replicas {
			appendNode(replica, pki.RoleUnit, unitMetrics, unit.Name)
		}
	}
	for _, host := range d.Hosts {
		appendNode(host.Node, pki.RoleHost, hostMetrics, "")
	}
	return nodes
}

func (d *Description) listMetricsTargets() (addresses []string) {
	for _, node := range d.ListNodes() {
		addresses = append(addresses, node.MetricsAddress)
	}
	return addresses
}
