package adminapi

import (
	"fmt"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/server/upgrade"
)

// listVersionWarnings names the programs that have to be upgraded.
func (l leader) listVersionWarnings() (warnings []string) {
	version := l.state.GetClusterVersion()
	if version < base.NewestClusterVersion {
		if nodes := upgrade.ListPendingNodes(l.state, l.raft, l.Units); len(nodes) > 0 {
			warnings = append(warnings, fmt.Sprintf("the cluster stays at version %d until these nodes run this release: %s", version, strings.Join(nodes, ", ")))
		}
		if hosts := l.ListHostsOfOlderClients(); len(hosts) > 0 {
			const format = "the cluster stays at version %d until the agents and clients of these hosts run this release: %s"
			warnings = append(warnings, fmt.Sprintf(format, version, strings.Join(hosts, ", ")))
		}
	}
	for _, name := range upgrade.ListOutdatedReplicas(l.state, l.Units) {
		warnings = append(warnings, fmt.Sprintf("replica %s runs a release from before cluster version %d; upgrade it", name, version))
	}
	for _, host := range l.ListRefusedHosts() {
		warnings = append(warnings, fmt.Sprintf("an agent or client on host %s is refused: its release is too old for cluster version %d, so upgrade it", host, version))
	}
	return warnings
}
