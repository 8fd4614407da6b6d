// Command compare runs fencefs and its peers alternately on the same work and
// the same cores, and prints each one's saved writes per second and per
// CPU-second. journal/earlier-figures.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
)

var (
	binaryPath      = flag.String("fencefs", "bin/fencefs", "the fencefs executable")
	parentDirectory = flag.String("dir", "/dev/shm", "where every contender stores its data")
	roundCount      = flag.Int("rounds", 3, "runs of each contender")
	durationSeconds = flag.Int("duration", 10, "measured seconds of a run")
	warmupSeconds   = flag.Int("warmup", 3, "seconds of load before them")
	suiteNames      = flag.String("suites", "curlew,deep-queue,guest,fio", "suites to run")
	skippedNames    = flag.String("skip", "", "contenders to leave out, separated by commas")
	cgroupDirectory = flag.String("cgroup", "", "an existing cgroup, such as one with a memory limit, for the storage processes")
	extraOverrides  []string
)

// measurement is the outcome of one run.
type measurement struct {
	writesPerSecond     float64
	cpuMicroseconds     float64 // Per write, of the load generator and the servers together.
	syncP99Milliseconds float64
}

// suite is one workload and the contenders that can carry it.
type suite struct {
	imageCount, imageSizeMiB int
	contenderNames           []string
	measure                  func(*trial) (measurement, error)
}

// newWholeImageGenerator spreads unlimited, uniform traffic over whole 256 MiB images.
func newWholeImageGenerator(flags ...string) func(*trial) (measurement, error) {
	return newBenchGenerator("curlew-saturation", append(flags, "--set=working_set_mib=256", "--set=working_set_regions=1",
		"--set=image_zipf=0", "--set=max_image_ops_per_s=0", "--set=allocations_per_minute=0")...)
}

var suitesByName = map[string]suite{
	// The main job, without migrations, which no peer has.
	"curlew": {4000, 40960, []string{"fencefs", "nbdkit", "qemu-storage-daemon", "tgt", "tgt-direct"}, newBenchGenerator("curlew-saturation")},
	// The same in an open loop, at the highest rate with a sync p99 of at most 10 ms. -duration is that of the confirmation.
	"highest-rate": {4000, 40960, []string{"fencefs-mirrored-vhost-user", "fencefs-mirrored-nbd", "nbdkit", "qemu-storage-daemon-vhost-user"},
		newBenchGenerator("curlew-peak", "--find-rate")},
	// Few connections with deep queues: the shape at which the peers are fastest.
	"deep-queue": {32, 256, []string{"fencefs", "nbdkit", "qemu-nbd", "tgt"}, newWholeImageGenerator(
		"--set=hosts=32", "--set=queue_depth_per_host=64")},
	// What QEMU can drive: one connection per image with 16 requests in flight.
	"guest": {16, 256, []string{"fencefs-vhost-user", "fencefs-nbd", "qemu-nbd", "nbdkit", "qemu-storage-daemon-vhost-user"}, newWholeImageGenerator(
		"--set=hosts=16", "--set=queue_depth_per_host=16", "--set=wait_for_sync=true")},
	"fio": {16, 256, []string{"fencefs-agent", "qemu-nbd", "nbdkit", "ceph-rbd"}, measureWithFio},
}

func main() {
	log.SetFlags(0)
	flag.Func("set", "override `FIELD=JSON` of the workload, except in the fio suite; repeatable", func(override string) error {
		extraOverrides = append(extraOverrides, override)
		return nil
	})
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var errs []error
	for name := range strings.SplitSeq(*suiteNames, ",") {
		errs = append(errs, runSuite(ctx, name))
	}
	stop()
	if err := errors.Join(errs...); err != nil {
		log.Fatal(err)
	}
}

func runSuite(ctx context.Context, suiteName string) error {
	s, ok := suitesByName[suiteName]
	if !ok {
		return fmt.Errorf("unknown suite %q, expected one of %q", suiteName, slices.Sorted(maps.Keys(suitesByName)))
	}
	names := slices.DeleteFunc(slices.Clone(s.contenderNames), func(name string) bool {
		return slices.Contains(strings.Split(*skippedNames, ","), name)
	})
	runsByName := map[string][]measurement{}
	for range max(1, *roundCount) {
		for _, name := range names {
			result, err := runTrial(ctx, s, contendersByName[name])
			if err != nil {
				return fmt.Errorf("suite %s, contender %s: %w", suiteName, name, err)
			}
			log.Printf("%s, %s: %.0f writes/s, %.1f µs of CPU each, sync p99 %.1f ms",
				suiteName, name, result.writesPerSecond, result.cpuMicroseconds, result.syncP99Milliseconds)
			runsByName[name] = append(runsByName[name], result)
		}
	}
	return printTable(os.Stdout, suiteName, names, runsByName)
}

// printTable shows the rate of every run, and the other figures of the median run.
func printTable(output io.Writer, suiteName string, names []string, runsByName map[string][]measurement) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\tk writes/s, each run\tmedian\tCPU µs/write\tsync p99 ms\n", suiteName)
	for _, name := range names {
		runs := runsByName[name]
		var rates []float64
		for _, run := range runs {
			rates = append(rates, run.writesPerSecond/1000)
		}
		medianRate := slices.Sorted(slices.Values(rates))[(len(rates)-1)/2]
		median := runs[slices.Index(rates, medianRate)]
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.1f\t%.1f\n", name, rates, medianRate, median.cpuMicroseconds, median.syncP99Milliseconds)
	}
	return table.Flush()
}
