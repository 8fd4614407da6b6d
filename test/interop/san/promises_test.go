package san

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/bench/writerwait"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/wait"
)

// testHost is a client whose traffic a test can hold.
type testHost struct {
	*client.Client
	t                    *testing.T
	serverGate, unitGate netfault.Gate
}

func startHost(t *testing.T, cluster *testcluster.Cluster, name string) *testHost {
	h := &testHost{t: t}
	var err error
	h.Client, err = client.Dial(t.Context(), client.Config{
		Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig(name),
		DialServer: h.serverGate.DialContext, DialUnit: h.unitGate.DialContext,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = h.Close(t.Context()) }) // The context has ended, so this does not wait.
	return h
}

func (h *testHost) openFile(name string) *client.File {
	file, err := h.Open(h.t.Context(), name, client.OpenOptions{})
	require.NoError(h.t, err)
	return file
}

func fill(value byte, size int) []byte { return bytes.Repeat([]byte{value}, size) }

func writeData(t *testing.T, file *client.File, data []byte) {
	t.Helper()
	_, err := file.WriteAt(data, 0)
	require.NoError(t, err)
}

func requireData(t *testing.T, file *client.File, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	_, err := file.ReadAt(actual, 0)
	require.NoError(t, err)
	for index := range actual {
		if actual[index] != expected[index] {
			t.Fatalf("byte %d of %s is %d, expected %d", index, file.Name(), actual[index], expected[index])
		}
	}
}

func testOrderingAndZeroing(t *testing.T, machine lioMachine) {
	const size = 128 << 10 // Twice LIO's FirstBurstLength, so the write needs an R2T.
	cluster := startCluster(t, machine.newThinTarget("thin"), testcluster.Options{ServerCount: 1})
	cluster.CreateImage("image", 4*config.MiB)
	file := startHost(t, cluster, "host").openFile("image")
	for round := range byte(5) {
		writeData(t, file, fill(2*round+1, size))
		writeData(t, file, fill(2*round+2, 4096))
		require.NoError(t, file.Sync(t.Context()))
		requireData(t, file, slices.Concat(fill(2*round+2, 4096), fill(2*round+1, size-4096)))
	}

	expected := fill(1, 4<<20)
	writeData(t, file, expected)
	require.NoError(t, errors.Join(file.WriteZeroes(t.Context(), 512, 8192), file.Discard(t.Context(), 64<<10, 4096)))
	clear(expected[512:][:8192])
	clear(expected[64<<10:][:4096])
	requireData(t, file, expected)

	// These blocks return to the pool, and the next image, which fills the unit, gets them.
	require.NoError(t, errors.Join(file.Discard(t.Context(), 4096, 2<<20), file.Sync(t.Context())))
	cluster.CreateImage("next", 32*config.MiB)
	next, allocatedSize := startHost(t, cluster, "next").openFile("next"), int64(0)
	for _, stepSize := range []int64{4 << 20, 4096} {
		for next.Allocate(t.Context(), allocatedSize, stepSize) == nil {
			allocatedSize += stepSize
		}
	}
	requireData(t, next, make([]byte, allocatedSize))
	if allocatedSize < 8<<20 {
		t.Errorf("the second image got only %d bytes", allocatedSize)
	}
}

// testFenceAfterARestart fences a host that has not logged in since LIO restarted, and then lets it reach only LIO.
func testFenceAfterARestart(t *testing.T, machine lioMachine) {
	target := machine.newFileTarget("restart", 32)
	cluster := startCluster(t, target, testcluster.Options{ServerCount: 1})
	startOperator(t, cluster, func(host string) bool { return strings.HasPrefix(host, "victim-") })
	for _, keepsReservations := range []bool{true, false} {
		name := fmt.Sprint("image-", keepsReservations)
		cluster.CreateImage(name, 4*config.MiB)
		victim := startHost(t, cluster, "victim-"+name)
		file := openAndWrite(t, victim.Client, name)
		victim.serverGate.Hold()
		victim.unitGate.Hold()
		require.NoError(t, target.stop())
		if !keepsReservations {
			require.NoError(t, target.forgetReservations())
		}
		require.NoError(t, target.start())
		writeData(t, file, fill(2, 8192))
		syncResult := make(chan error, 1)
		go func() { syncResult <- file.Sync(t.Context()) }()

		successor := startHost(t, cluster, "successor-"+name).openFile(name)
		writeData(t, successor, fill(3, 8192))
		require.NoError(t, successor.Sync(t.Context()))
		victim.unitGate.Release()
		time.Sleep(5 * time.Second) // The victim waits 2 s for a server, and then logs in.
		victim.serverGate.Release()
		require.ErrorIs(t, <-syncResult, client.ErrOwnershipLost)
		requireData(t, successor, fill(3, 8192))
	}
}

// testPromisesAcrossRestarts runs the promise checker with every size of request, while LIO restarts and hosts fail.
func testPromisesAcrossRestarts(t *testing.T, machine lioMachine) {
	target := machine.newFileTarget("promises", 192)
	target.chapSecret = "0123456789abcdef"
	cluster := startCluster(t, target, testcluster.Options{})
	startOperator(t, cluster, func(string) bool { return true }) // The takeovers must not wait for the paused hosts.
	w, err := workload.Load("../../faults/testdata/mixed-sizes.json",
		"hosts=4", "units=1", "images=4", "duration_s=25", "rate_ops_per_s=150", "allocations_per_minute=20", "migrations_per_hour=1800",
		"sync_every_writes=8", `events=[
			{"at_s": 2, "action": "pause_host", "duration_s": 8, "images": 1, "hosts": 1},
			{"at_s": 12, "action": "partition_host_from_servers", "duration_s": 8, "images": 1, "hosts": 1},
			{"at_s": 21, "action": "kill_host", "duration_s": 2, "images": 1, "hosts": 1}]`)
	require.NoError(t, err)

	ctx, stopRestarts := context.WithCancel(t.Context())
	var restarts sync.WaitGroup
	restartCount := 0
	restarts.Go(func() {
		const restartInterval = 6 * time.Second
		for wait.Sleep(ctx, restartInterval); ctx.Err() == nil && restartCount < 5; wait.Sleep(ctx, restartInterval) {
			restartCount++
			if err := errors.Join(target.stop(), target.start()); err != nil {
				t.Error(err)
			}
			if restartCount == 2 { // The next leader may not see its predecessor's reservation.
				restartLeader(t, cluster)
			}
		}
	})
	options := bench.Options{
		Workload: w, Directory: t.ArtifactDir(), Progress: t.Output(), HostsPerProcess: 1, MachineCount: 1,
		AdminConfigPath: cluster.Directory.AdminConfigPath(),
	}
	options.Machine.Binary = testcluster.BuildBinary(t)
	result, err := bench.Run(t.Context(), options)
	stopRestarts()
	restarts.Wait()
	require.NoError(t, err)
	t.Logf("%d restarts, %d fences, %d verified sectors, %.2f of the bytes mediated", restartCount, result.FenceCount, result.VerifiedSectorCount, result.MediatedBytesFraction)
	if result.VerifiedSectorCount == 0 || result.MediatedBytesFraction == 1 || restartCount == 0 {
		t.Error("expected verified sectors, direct I/O and restarts")
	}
	if report := testcluster.CallAdmin(cluster, admin.CheckCluster, admin.Empty{}); !report.IsConsistent {
		t.Error(report.Problems)
	}
}

// startOperator trusts the disk of the restarted target whenever that waits only for hosts with isGivenUp, until the test ends.
func startOperator(t *testing.T, cluster *testcluster.Cluster, isGivenUp func(host string) bool) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for wait.Sleep(t.Context(), time.Second) {
			if units, _ := writerwait.TrustDisks(t.Context(), cluster.Admin, isGivenUp); len(units) > 0 { // A failure is retried.
				t.Logf("trusted the disks of %q", units)
			}
		}
	})
}

func restartLeader(t *testing.T, cluster *testcluster.Cluster) {
	leader, err := cluster.FindLeader(t.Context())
	if err == nil {
		leader.Kill()
		err = leader.Start()
	}
	if err != nil {
		t.Error(err)
	}
}
