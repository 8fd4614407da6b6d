package cluster

import (
	"fmt"
	"slices"
	"testing"
)

// TestSnapshotSeeds is TestSeeds on mirrored units with the archive, in which about half of the operations are on snapshots.
func TestSnapshotSeeds(t *testing.T) {
	MarkParallel(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			options, operations := DrawOptions(seed), DrawOperations(seed)
			options.DisabledProtection, options.ReplicaCounts = "", slices.Repeat([]int{2}, min(len(options.ReplicaCounts), 2))
			if *operationNames != "" {
				operations = findOperations(t, *operationNames)
			}
			Run(t, options, NewRandomScenario(append(operations, slices.Repeat(SnapshotOperations, 1+len(operations)/8)...)))
		})
	}
}
