package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// TestDrainsAndOperatorFences moves extents back and forth between units, and
// interrupts the moves by restarts, while a workload checks every read.
func TestDrainsAndOperatorFences(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	options := bench.Options{
		Workload: loadSmallWorkload(t, "random-faults", "duration_s=8"), Directory: t.ArtifactDir(), Progress: t.Output(),
		AdminConfigPath: cluster.Directory.AdminConfigPath(),
	}
	options.Machine.Binary = testcluster.BuildBinary(t)
	finished := make(chan struct{})
	t.Cleanup(func() { <-finished })
	go func() {
		defer close(finished)
		if result, err := bench.Run(t.Context(), options); err != nil {
			t.Errorf("%v: %+v", err, result)
		}
	}()
	for round := 0; ; round++ {
		unit := cluster.Units[round%len(cluster.Units)]
		testcluster.CallAdmin(cluster, admin.DrainUnit, admin.DrainUnitRequest{Name: unit.Name})
		if round < len(cluster.Nodes()) {
			// The host is unknown until the workload has started.
			_, _ = admin.FenceHost.Call(t.Context(), cluster.Admin, admin.NameRequest{Name: fmt.Sprint("bench-host", round%4)})
			cluster.Nodes()[round].Kill()
			cluster.StartNode(cluster.Nodes()[round])
		}
		select {
		case <-finished:
			cluster.RequireHealthy()
			if report := testcluster.CallAdmin(cluster, admin.CheckCluster, admin.Empty{}); !report.IsConsistent {
				t.Fatal(report.Problems)
			}
			return
		case <-time.After(1500 * time.Millisecond):
			testcluster.CallAdmin(cluster, admin.DrainUnit, admin.DrainUnitRequest{Name: unit.Name, Cancel: true})
		}
	}
}
