package cli_test

import (
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestEmptyImageDoesNotLeaveAHomeThatMayServeItsGuest(t *testing.T) {
	for _, flag := range []string{"--shared=false", "--shared"} {
		t.Run(flag, func(t *testing.T) { checkUnitRemovalWaitsForFence(t, flag) })
	}
}

func checkUnitRemovalWaitsForFence(t *testing.T, createFlag string) {
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	o.RunCLI("image", "create", "empty", "--size", "1MiB", createFlag)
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

func TestUnitRemovalNamesAnUnfencedFileInADirectory(t *testing.T) {
	const filePath = "directory/empty"
	o := newOperator(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	connection, err := client.Dial(newTimeoutContext(t), client.Config{Servers: o.AdminConfig.NFSAddresses, TLS: o.NewHostTLSConfig("beta")})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	o.RunCLI("unit", "drain", "unit1")
	require.NoError(t, connection.CreateDirectory(newTimeoutContext(t), "directory"))
	require.NoError(t, connection.Create(newTimeoutContext(t), filePath, client.CreateOptions{Size: mebibyte, Shared: true}))
	_, err = attachImage(t, o.Cluster, "alpha", filePath).ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	o.RunCLI("unit", "drain", "unit1", "--cancel")
	o.Units[0].Kill()
	o.waitForUnitOutage()
	_, _ = o.TryCLI("host", "fence", "alpha") // unit0 cannot confirm it.

	requireFailure(t, o.CLI, `file "directory/empty" has no data`, "unit", "remove", "unit0")
	require.NoError(t, connection.Remove(newTimeoutContext(t), filePath))
	o.RunCLI("unit", "remove", "unit0")
}
