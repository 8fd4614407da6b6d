package bench

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

func newTestOptions(t *testing.T, overrides ...string) Options {
	t.Helper()
	w, err := workload.Load("smoke", append([]string{"duration_s=1", "warmup_s=0", "images=12", "working_set_mib=1", "rate_ops_per_s=1000"}, overrides...)...)
	require.NoError(t, err)
	return Options{Workload: w, Directory: t.TempDir(), Progress: t.Output()}
}

// addressWatcher sends the address from the runner's "waiting on ADDRESS" line.
type addressWatcher chan string

func (w addressWatcher) Write(line []byte) (int, error) {
	if _, rest, ok := bytes.Cut(line, []byte("waiting on ")); ok {
		w <- string(bytes.Fields(rest)[0])
	}
	return len(line), nil
}

func TestMachinesShareARunningClusterAndCleanUp(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	options, addresses, joinOutcome := newTestOptions(t), make(addressWatcher, 1), make(chan error, 1)
	options.AdminConfigPath, options.Machine.Binary = cluster.Directory.AdminConfigPath(), testcluster.BuildBinary(t)
	options.MachineCount, options.ListenAddress, options.HostsPerProcess = 2, "127.0.0.1:0", 2
	options.Progress = io.MultiWriter(t.Output(), addresses)
	go func() { joinOutcome <- Join(t.Context(), <-addresses, options) }()

	result, err := Run(t.Context(), options)
	if err != nil {
		t.Fatalf("%v: %+v", err, result)
	}
	if err := <-joinOutcome; err != nil {
		t.Fatal(err)
	}
	if expected := uint64(12 << 20 / 512); result.VerifiedSectorCount < expected {
		t.Errorf("%d sectors were verified, expected at least the %d of the working sets", result.VerifiedSectorCount, expected)
	}
	if images := testcluster.CallAdmin(cluster, admin.ListImages, admin.ListImagesRequest{}); len(images) > 0 {
		t.Errorf("the run left %d images", len(images))
	}
	for _, host := range testcluster.CallAdmin(cluster, admin.ListHosts, admin.Page{}) {
		if strings.HasPrefix(host.Name, "bench-host") && len(host.Keys) > 0 {
			t.Errorf("the run left the keys %v of %s", host.Keys, host.Name)
		}
	}
	if entries, err := os.ReadDir(options.Directory); err != nil || len(entries) > 0 {
		t.Errorf("the run left the files %v (error: %v)", entries, err)
	}
}

func TestSpareSlotsReplaceADestroyedAndARestartedReplica(t *testing.T) {
	const events = `events=[{"action": "destroy_unit_replica"}, {"at_s": 4, "action": "kill_unit", "duration_s": 5}]`
	options := newTestOptions(t, "units=1", "duration_s=10", "spare_slots=2", "healing_timeout_s=2", events)
	options.UnitReplicaCount, options.Machine.Binary = 2, testcluster.BuildBinary(t)
	if result, err := Run(t.Context(), options); err != nil || result.LandingCount == 0 {
		t.Fatalf("%v: %+v", err, result)
	}
}

func TestUnsupportedEventIsRefused(t *testing.T) {
	for action, expected := range map[string]string{"wipe_unit_replica": "--unit-replicas 2", "kill_agent": "--interface nbd"} {
		_, err := Run(t.Context(), newTestOptions(t, `events=[{"action": "`+action+`"}]`))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gave the error %v, expected it to name %s", action, err, expected)
		}
	}
}

func TestAgedImagesKeepTheirColdData(t *testing.T) {
	options := newTestOptions(t, "image_size_mib=512", "extents_per_image=20", "cold_data_mib=3")
	options.Machine.Binary, options.UnitReplicaCount = testcluster.BuildBinary(t), 1
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	if expected := uint64(12 * (1 + 3) << 20 / 512); result.VerifiedSectorCount < expected {
		t.Errorf("%d sectors were verified, expected at least the %d of the working sets and the cold data", result.VerifiedSectorCount, expected)
	}
}

func TestSpaceIsLimitedAndMeasuredOnEachEngine(t *testing.T) {
	const spaceRatio = 1.25
	for _, engine := range []store.Engine{store.EngineLog, store.EngineRing} {
		for filesystem, directory := range map[string]string{"disk": t.TempDir(), "memory": "/dev/shm"} {
			t.Run(string(engine)+"/"+filesystem, func(t *testing.T) {
				options := newTestOptions(t, "units=1", "duration_s=2", "cold_data_mib=3", fmt.Sprint("unit_space_ratio=", spaceRatio), `operations=[{"op": "write"}]`)
				options.Machine.Binary, options.UnitReplicaCount, options.UnitEngine, options.UnitDirectory = testcluster.BuildBinary(t), 2, engine, directory
				var spaceLimit atomic.Uint64
				options.ConfigureUnit = func(unit *config.Unit) { spaceLimit.Store(uint64(unit.StoreSpaceLimit)) }
				result, err := Run(t.Context(), options)
				require.NoError(t, err)
				if actual := float64(spaceLimit.Load()) / (12 * (1 + 3) << 20); actual < spaceRatio || actual > 1.01*spaceRatio {
					t.Errorf("store_space_limit is %.3f times the live data, expected %v", actual, spaceRatio)
				}
				// A replica holds all of its live data. Only overwrites within one sync can spare it a write.
				if result.DiskSpaceRatio < 0.99 || result.WriteAmplification < 0.9 {
					t.Errorf("disk_space_ratio is %.2f and write_amplification %.2f, expected about 1 or more", result.DiskSpaceRatio, result.WriteAmplification)
				}
			})
		}
	}
}
