package cli_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestGrantsOnASilentMachineLeaveSlotsForOtherUnits(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 2, UnitSize: 16 * config.GiB})
	ctx, data := newTimeoutContext(t), generateData(1, 4096)
	connection, err := client.Dial(ctx, client.Config{Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("alpha")})
	require.NoError(t, err)
	openImage := func(name, unit string) *client.File {
		cluster.CreateImage(name, config.GiB)
		cluster.RunCLI("image", "relocate", name, "--to", unit)
		file, err := connection.Open(ctx, name, client.OpenOptions{})
		require.NoError(t, err)
		require.NoError(t, saveData(ctx, file, data, 0))
		return file
	}
	t.Cleanup(func() { _ = connection.Close(t.Context()) })
	healthyFile, blockedFiles := openImage("healthy", "unit1"), []*client.File{}
	for index := range 8 {
		blockedFiles = append(blockedFiles, openImage(fmt.Sprint("blocked", index), "unit0"))
	}
	follower := cluster.Servers[(slices.Index(cluster.Servers, cluster.GetLeader())+1)%len(cluster.Servers)]
	require.NoError(t, follower.Pause())
	require.NoError(t, cluster.Units[0].Pause())
	for _, file := range blockedFiles {
		for index := range int64(64) {
			file.Submit(&client.Request{Operation: client.OperationWrite, Offset: (index + 1) << 23, Data: data, OnComplete: func(*client.Request, error) {}})
		}
	}
	cluster.WaitForWarning("out of service")

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- saveData(ctx, healthyFile, data, 64<<20) }()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-ctx.Done():
		t.Fatal("the first write on unit1 has not been saved within 30 s")
	}
}

func TestStatusNamesTheWaitForWitnesses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1})
	cluster.Servers[(slices.Index(cluster.Servers, cluster.GetLeader())+1)%len(cluster.Servers)].Kill()
	cluster.Units[0].Kill()
	cluster.StartCLI("image", "create", "vm", "--size=1GiB")
	cluster.WaitForWarning("too few units can witness replies")
}
