package nodefault

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/wait"
)

// In a cluster with spare slots, any fault that outlasts the healing timeout moves a replica to another process.

// recordMembership makes unitNames follow status.
func (i *Injector) recordMembership(status admin.Status) {
	if len(i.cluster.Spares) == 0 {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	clear(i.unitNames)
	for _, unit := range status.Units {
		for _, replica := range unit.Replicas {
			i.unitNames[i.cluster.FindNode(replica.Name)] = unit.Name
		}
	}
}

// getUnitName returns the unit of a replica according to the latest status, or "".
func (i *Injector) getUnitName(replica *node) string {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.unitNames[replica]
}

// ListReplicas returns the present replicas of each unit, by its name.
func (i *Injector) ListReplicas(ctx context.Context) (map[string][]*node, error) {
	if len(i.cluster.Spares) > 0 {
		if err := wait.UntilSuccess(ctx, func() error { _, err := i.getStatus(ctx); return err }); err != nil {
			return nil, err
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	replicasByUnit := map[string][]*node{}
	for _, replica := range slices.SortedFunc(maps.Keys(i.unitNames), func(a, b *node) int { return strings.Compare(a.Name, b.Name) }) {
		replicasByUnit[i.unitNames[replica]] = append(replicasByUnit[i.unitNames[replica]], replica)
	}
	return replicasByUnit, nil
}

// isReplaced reports whether healing has taken victim out of its unit. Its erasure ends its faults, and removes their controls.
func (i *Injector) isReplaced(ctx context.Context, victim *node) bool {
	if len(i.cluster.Spares) == 0 || i.landings[victim] == nil {
		return false
	}
	_, err := i.ListReplicas(ctx)
	return err == nil && i.getUnitName(victim) == ""
}
