// Package bench runs a workload against a cluster, injects its faults, measures
// it, and checks that no promise was broken.
//
// The runner in this package decides which host owns each image and when; the
// hosts (package host) generate the I/O (package load) and record it (package
// history). No request of the workload passes through the runner.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/nodefault"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
)

const (
	// startDelay is the time for the start command to reach every host.
	startDelay = 200 * time.Millisecond
	// progressTimeout fails a run that, outside its load phase, completes no step for so long.
	progressTimeout = 90 * time.Second
	// maxConcurrentImages bounds the images that are set up or read back at a time.
	maxConcurrentImages = 256
)

type runner struct {
	Options
	// requestedWorkload differs from Workload only with a Search or a Goal, which extend that.
	requestedWorkload *workload.Workload
	logger            *log.Logger
	hostVictims       [][]int // By event.
	// abort ends the run with a cause.
	abort    context.CancelCauseFunc
	watchdog *time.Timer

	adminConfig       config.Admin
	admin             *admin.Client         // Nil for a peer.
	cluster           *localcluster.Cluster // Nil unless the run started it, as is injector.
	injector          *nodefault.Injector
	faults            nodefault.Timeline
	killedHosts       sync.Map // By client name.
	unitDataDirectory string
	machines          []host.Remote
	localMachine      sync.WaitGroup
	meter             meter
	phases            phaseTimer
	placement         *placement
	imagesByUnit      map[string][]int // Image indexes by the name of the first home unit.
	// origin is the end of the warm-up, and endTime the end of the load.
	origin, endTime time.Time
	// period is the measured period; in a search, that of the latest step.
	period         load.Period
	searchResult   *SearchResult
	diskSpaceRatio float64
	// tasks holds the goroutines of the load phase.
	tasks errgroup.Group
	// eventTasks holds those that inject and heal the events.
	eventTasks sync.WaitGroup
}

// Run executes a workload. It returns an error if a promise was broken or the
// run failed, together with a Result if the workload was started.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	options.MachineCount, options.HostsPerProcess = cmp.Or(options.MachineCount, 1), cmp.Or(options.HostsPerProcess, 1)
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := &runner{
		Options: options, requestedWorkload: options.Workload, logger: log.New(options.Progress, "", log.Ltime|log.Lmicroseconds),
		hostVictims: drawHostVictims(options.Workload), placement: newPlacement(options.Workload),
	}
	if r.Search != nil {
		r.Workload = r.Search.extendWorkload(*r.Workload)
	} else if r.Goal != nil {
		r.Workload = extendForGoal(*r.Workload)
	}
	err = r.useDirectory(func() (err error) {
		result, err = r.runPhases(ctx)
		return err
	})
	return result, err
}

// useDirectory sets Machine.Directory to a new directory while use runs.
func (o *Options) useDirectory(use func() error) (err error) {
	if o.Machine.ProfileDirectory != "" {
		if err := os.MkdirAll(o.Machine.ProfileDirectory, 0o755); err != nil {
			return err
		}
	}
	if o.Machine.Directory, err = createDirectoryIn(o.Directory); err != nil {
		return err
	}
	err = use()
	if o.KeepLogs || err != nil && !errors.Is(err, context.Canceled) {
		fmt.Fprintln(o.Progress, "The logs are in", o.Machine.Directory)
		return err
	}
	return errors.Join(err, os.RemoveAll(o.Machine.Directory))
}

func createDirectoryIn(parent string) (string, error) {
	if err := os.MkdirAll(cmp.Or(parent, os.TempDir()), 0o755); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "fencefs-bench-")
}

func (r *runner) runPhases(parent context.Context) (result *Result, err error) {
	ctx, abort := context.WithCancelCause(parent)
	r.abort = abort
	r.watchdog = time.AfterFunc(progressTimeout, func() { abort(fmt.Errorf("no progress for %v", progressTimeout)) })
	defer func() {
		abort(nil)
		r.watchdog.Stop()
		err = errors.Join(err, r.tearDown(parent, err))
		if parent.Err() != nil {
			result, err = nil, parent.Err()
		}
	}()
	for _, setUp := range []func(context.Context) error{r.openCluster, r.startHosts, r.setUpImages, r.loadHomeUnits} {
		if err := setUp(ctx); err != nil {
			return nil, err
		}
	}
	go r.trustDisksOfKilledHosts(ctx)
	for _, phase := range []func(context.Context) error{r.runLoad, r.closeImages, r.readBackImages, r.removeImages} {
		if err = phase(ctx); err != nil {
			break
		}
	}
	if result, err = r.buildResult(parent, err); err != nil {
		return nil, err
	}
	if err = result.Err(); err == nil && r.cluster == nil {
		err = r.closeClients(parent)
	}
	return result, err
}

// closeClients retires the hosts' keys, which a running cluster would otherwise keep until idle_fence_timeout.
func (r *runner) closeClients(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	return r.forEachMachine(func(_ int, machine host.Remote) error { return machine.CloseClients(ctx) })
}

// reportProgress restarts the watchdog, which never expires during the load.
func (r *runner) reportProgress() { r.watchdog.Reset(max(0, time.Until(r.endTime)) + progressTimeout) }

// runLoad runs the warm-up and the measured period, and waits until every
// fault is healed and every image has a running owner.
func (r *runner) runLoad(ctx context.Context) error {
	w := r.requestedWorkload
	r.origin = time.Now().Add(startDelay + w.Warmup.Duration())
	r.endTime, r.period = r.origin.Add(r.Workload.Duration.Duration()), load.Period{End: w.Duration.Duration()}
	r.reportProgress()
	if err := r.forEachMachine(func(_ int, machine host.Remote) error { return machine.StartLoad(ctx, r.origin) }); err != nil {
		return err
	}
	loadContext, endLoad := context.WithCancel(ctx)
	defer endLoad()
	r.startTask(func() error { return r.pinProcesses(loadContext) })
	r.startTask(func() error { return r.runMigrations(ctx, loadContext) })
	if r.Search != nil {
		r.startPhase("load", "searching for the highest rate with a sync p99 of at most %v", r.Search.SyncP99Limit)
		r.startTask(func() error {
			defer endLoad()
			return r.searchRate(ctx)
		})
		err := r.tasks.Wait()
		r.endTime = time.Now()
		return err
	}
	r.startPhase("load", "running for %v s after %v s of warm-up", w.Duration, w.Warmup)
	r.startTask(func() error { return r.measureUsage(ctx) })
	r.startTask(func() error { return r.measureDiskSpace(ctx) })
	r.startTask(func() error { return r.writeProfiles(ctx) })
	for index := range w.Events {
		r.startEventTask(func() error { return r.runEvent(ctx, index) })
	}
	if r.Goal != nil {
		r.startTask(func() error {
			defer endLoad()
			return r.waitForGoal(ctx)
		})
	}
	err := r.tasks.Wait()
	r.endTime = time.Now()
	return err
}

// startTask runs task concurrently. Its failure aborts the run.
func (r *runner) startTask(task func() error) {
	r.tasks.Go(func() error {
		err := task()
		if err != nil {
			r.abort(err)
		}
		return err
	})
}

// forEachIndex calls action for the indexes below count, limit at a time, until one fails.
func forEachIndex(count, limit int, action func(index int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(limit)
	for index := 0; index < count && failed.Err() == nil; index++ {
		group.Go(func() error { return action(index) })
	}
	return group.Wait()
}

// forEachConcurrently calls action for all values at once.
func forEachConcurrently[T any](values []T, action func(index int, value T) error) error {
	return forEachIndex(len(values), len(values), func(index int) error { return action(index, values[index]) })
}

func (r *runner) forEachMachine(action func(index int, machine host.Remote) error) error {
	return forEachConcurrently(r.machines, action)
}

func (r *runner) forEachImage(action func(*image) error) error {
	return forEachIndex(len(r.placement.images), maxConcurrentImages, func(index int) error { return action(r.placement.images[index]) })
}

func (r *runner) tearDown(ctx context.Context, outcome error) (err error) {
	if outcome != nil && r.cluster != nil {
		r.saveGoroutineDumps(ctx)
	}
	for _, machine := range r.machines {
		_ = machine.Finish(ctx, outcome) // A machine that is gone has ended its hosts.
	}
	r.localMachine.Wait()
	if r.cluster != nil {
		err = r.cluster.Destroy()
	}
	return errors.Join(err, os.RemoveAll(r.unitDataDirectory))
}
