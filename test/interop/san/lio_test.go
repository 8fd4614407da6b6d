// Package san runs fencefs on a third-party iSCSI target.
package san

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestLIO(t *testing.T) {
	machine := startLIO(t)
	// The subtests share one emulated processor, so they run in turn.
	t.Run("UnfitUnitsAreRefused", func(t *testing.T) { testUnfitUnitsAreRefused(t, machine) })
	t.Run("LateWriteOfAFencedHost", func(t *testing.T) { testLateWriteOfAFencedHost(t, machine) })
	t.Run("OrderingAndZeroing", func(t *testing.T) { testOrderingAndZeroing(t, machine) })
	t.Run("FenceAfterARestart", func(t *testing.T) { testFenceAfterARestart(t, machine) })
	t.Run("RemovedHostHasNoSecret", func(t *testing.T) { testRemovedHostHasNoSecret(t, machine) })
	t.Run("PromisesAcrossRestarts", func(t *testing.T) { testPromisesAcrossRestarts(t, machine) })
}

// startCluster starts target, and a cluster that has it as its only unit.
func startCluster(t *testing.T, target *lioTarget, options testcluster.Options) *testcluster.Cluster {
	require.NoError(t, target.start())
	options.UnitCount = -1
	cluster := testcluster.Start(t, options)
	cluster.RunCLI("unit", "add", "san0", "--url", target.getURL(), "--overwrite")
	return cluster
}

func testUnfitUnitsAreRefused(t *testing.T, machine lioMachine) {
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: -1})
	requireRefusal := func(reason string, arguments ...string) {
		t.Helper()
		_, err := cluster.TryCLI(append([]string{"unit", "add", "refused", "--url"}, arguments...)...)
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("adding %q gave %v, expected a refusal with %q", arguments, err, reason)
		}
	}
	for index, unfit := range []struct{ attribute, reason string }{
		{"emulate_pr=0", "persistent reservations"}, {"block_size=4096", "4096-byte sectors"}, {"max_write_same_len=8", "WRITE SAME"},
	} {
		target := machine.newFileTarget(fmt.Sprint("unfit", index), 32)
		target.attribute = unfit.attribute
		require.NoError(t, target.start())
		requireRefusal(unfit.reason, target.getURL(), "--overwrite")
	}
	null := &lioTarget{machine: machine, name: "null", backstore: "rd_mcp_0", control: "rd_pages=8192,rd_nullio=1"}
	require.NoError(t, null.start())
	requireRefusal("invalid argument: target", null.getURL(), "--overwrite")

	target := machine.newFileTarget("used", 32)
	require.NoError(t, target.start())
	requireRefusal("holds data", target.getURL())
	cluster.RunCLI("unit", "add", "san0", "--url", target.getURL(), "--overwrite")
	requireRefusal("already exists", target.getURL(), "--overwrite")
}

func testLateWriteOfAFencedHost(t *testing.T, machine lioMachine) {
	cluster := startCluster(t, machine.newFileTarget("late", 32), testcluster.Options{AgentCount: 1})
	cluster.CreateImage("image", 64*config.MiB)

	// The holder is cut off with a write on its way to the target, and an agent takes the image.
	var serverGate, staleGate netfault.Gate
	var unitGate atomic.Pointer[netfault.Gate]
	unitGate.Store(&staleGate)
	holder, err := client.Dial(t.Context(), client.Config{
		Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("holder"), HoldTimeout: -1, DialServer: serverGate.DialContext,
		DialUnit: func(ctx context.Context, network, address string) (net.Conn, error) {
			return unitGate.Load().DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = holder.Close(t.Context()) }) // One of its files has failed.
	file := openAndWrite(t, holder, "image")
	serverGate.Hold()
	staleGate.Hold()
	_, err = file.WriteAt(bytes.Repeat([]byte{2}, 8192), 0)
	require.NoError(t, err)
	runQEMUIO(t, cluster, "write -P 3 0 4k", "flush")

	// The write arrives only after the holder has registered a new key on the target.
	unitGate.Store(nil)
	serverGate.Release()
	if err := file.Sync(t.Context()); !errors.Is(err, client.ErrOwnershipLost) {
		t.Fatalf("the fenced holder's Sync returned %v, expected ErrOwnershipLost", err)
	}
	cluster.CreateImage("other", 64*config.MiB)
	openAndWrite(t, holder, "other")
	staleGate.Release()

	cluster.GetLeader().Kill()
	runQEMUIO(t, cluster, "write -P 4 32M 4k", "read -v 0 16", "read -P 3 0 4k", "read -P 1 4k 4k", "read -P 0 8k 4M")
	cluster.RunCLI("check")
}

// openAndWrite saves 8 KiB of ones at the start of an image, on the direct path.
func openAndWrite(t *testing.T, host *client.Client, name string) *client.File {
	t.Helper()
	file, err := host.Open(t.Context(), name, client.OpenOptions{})
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{1}, 8192), 0)
	require.NoError(t, errors.Join(err, file.Sync(t.Context())))
	if byteCount := host.Statistics().MediatedWriteBytes; byteCount != 0 {
		t.Fatalf("%d bytes went through the server", byteCount)
	}
	return file
}

func runQEMUIO(t *testing.T, cluster *testcluster.Cluster, commands ...string) {
	t.Helper()
	arguments := []string{"-f", "raw", "nbd+unix:///image?socket=" + cluster.Agents[0].NBDSocket}
	for _, command := range commands {
		arguments = append(arguments, "-c", command)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, testcluster.RequireTool(t, "qemu-io"), arguments...).CombinedOutput(); err != nil {
		t.Fatalf("qemu-io %q: %v\n%s", commands, err, output)
	}
}
