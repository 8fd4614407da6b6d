package deployment

import "github.com/fencefs/fencefs/internal/config"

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

func (d *Description) listMetricsTargets() []string {
	addresses := d.listServerAddresses(serverMetrics)
	for _, unit := range d.Units {
		for _, replica := range unit.Replicas {
			addresses = append(addresses, replica.getDialAddress(unitMetrics))
		}
	}
	for _, host := range d.Hosts {
		addresses = append(addresses, host.getDialAddress(hostMetrics))
	}
	return addresses
}
