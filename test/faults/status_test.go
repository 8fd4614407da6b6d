package faults

import (
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// An operator who replaces one disk after the other would otherwise erase the only copy.
func TestStatusIsNotHealthyRightAfterAReplicaHasLostItsDisk(t *testing.T) {
	cluster, primary, secondary := startPair(t)
	requireDegraded := func(step string) {
		if testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).IsHealthy {
			t.Errorf("the status is healthy after the %s of %s", step, secondary.Name)
		}
	}
	mirrorGate := primary.BaseURL + control.MirrorGatePath
	cluster.RequireHealthy()
	secondary.Kill()
	requireDegraded("exit")
	require.NoError(t, netfault.SetHeld(t.Context(), mirrorGate, true))
	require.NoError(t, secondary.Wipe())
	cluster.StartNode(secondary)
	requireDegraded("restart")
	require.NoError(t, netfault.SetHeld(t.Context(), mirrorGate, false))
	cluster.RequireHealthy()
}
