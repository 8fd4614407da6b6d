package cli_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestEmptyImageDoesNotLeaveAHomeThatMayServeItsGuest(t *testing.T) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	o.RunCLI("image", "create", "empty", "--size", "1MiB")
	o.RunCLI("image", "relocate", "empty", "--to", "unit0")
	_, err := attachImage(t, o.Cluster, "alpha", "empty").ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	o.Units[0].Kill()
	o.waitForUnitOutage()
	_, _ = o.TryCLI("host", "fence", "alpha") // unit0 cannot confirm it.

	requireFailure(t, o.CLI, `image "empty" has no data`, "unit", "remove", "unit0")
	o.RunCLI("image", "delete", "empty", "--force")
	o.RunCLI("unit", "remove", "unit0")
}
