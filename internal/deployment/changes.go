package deployment

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/pki"
)

// ListUnsupportedChanges describes each difference from previous that a cluster
// which has been started cannot follow by itself, and what to do.
func (d *Description) ListUnsupportedChanges(previous *Description) (changes []string) {
	reportIf := func(condition bool, format string, arguments ...any) {
		if condition {
			changes = append(changes, fmt.Sprintf(format, arguments...))
		}
	}
	reportIf(d.Name != previous.Name, "the cluster was named %q, and its units will not start under another name; change it back", previous.Name)
	for _, unit := range d.Units {
		if index := slices.IndexFunc(previous.Units, func(old Unit) bool { return old.Name == unit.Name }); index >= 0 {
			oldSize := previous.Units[index].Size
			reportIf(unit.Size != oldSize, "unit %q had size %v, which the pool keeps; change it back, and add a unit for more space", unit.Name, oldSize)
		}
	}
	previousNodes := previous.ListNodes()
	for _, node := range d.ListNodes() {
		index := slices.IndexFunc(previousNodes, func(old NodeSummary) bool { return old.Identity == node.Identity })
		if index < 0 {
			continue
		}
		old := previousNodes[index]
		reportIf(node.Unit != old.Unit && old.Unit == "", "slot %q was free, and the leader may have assigned it; use 'fencefs unit create', or a new name", node.Name)
		reportIf(node.Unit != old.Unit && old.Unit != "", "replica %q belonged to unit %q, and will not start with that unit's data; use a new name", node.Name, old.Unit)
		reportIf(node.Role != pki.RoleHost && node.MetricsAddress != old.MetricsAddress,
			"%v had another address or first_port, which the servers use until they restart; install every new config.toml, restart this node, then each server", node.Identity)
		reportIf(node.node.getDataDirectory() != old.node.getDataDirectory(),
			"%v had its data in %s; move it to %s before the node restarts", node.Identity, old.node.getDataDirectory(), node.node.getDataDirectory())
		reportIf(node.node.getRuntimeDirectory() != old.node.getRuntimeDirectory(),
			"%v had its runtime files in %s; stop the node, and move them to %s before it starts", node.Identity, old.node.getRuntimeDirectory(), node.node.getRuntimeDirectory())
	}
	return changes
}
