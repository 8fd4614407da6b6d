package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/bench"
)

// rbdScheme marks an image that fio reaches through librbd.
const rbdScheme = "rbd:"

// newBenchGenerator measures with `fencefs bench`, which verifies every
// contender's data.
func newBenchGenerator(workloadName string, flags ...string) func(*trial) (measurement, error) {
	return func(t *trial) (measurement, error) {
		arguments := []string{"bench", "--workload", workloadName, "--json", "-", "--set", "migrations_per_hour=0",
			"--set", fmt.Sprint("images=", t.imageCount), "--set", fmt.Sprint("image_size_mib=", t.imageSizeMiB),
			"--set", fmt.Sprint("duration_s=", *durationSeconds), "--set", fmt.Sprint("warmup_s=", *warmupSeconds)}
		arguments = slices.Concat(arguments, flags, t.benchFlags)
		for _, override := range extraOverrides {
			arguments = append(arguments, "--set", override)
		}
		if len(t.urls) == 0 {
			arguments = append(arguments, "--unit-dir", t.directory)
		}
		for _, url := range t.urls {
			arguments = append(arguments, "--peer-url", url)
		}
		for _, server := range t.servers {
			arguments = append(arguments, "--peer-pid", strconv.Itoa(server.Process.Pid))
		}
		var mover errgroup.Group
		ctx, cancel := context.WithCancel(t.ctx)
		if len(t.urls) == 0 && *cgroupDirectory != "" {
			mover.Go(func() error { return moveUnitsToCgroup(ctx) })
		}
		var result bench.Result
		t.recordError(json.Unmarshal(t.runCommand(*binaryPath, arguments...), &result))
		cancel()
		t.recordError(mover.Wait())
		if result.Search != nil {
			result.SavedWritesPerSecond = result.Search.SavedWritesPerSecond
		}
		cpu := result.CPUMicrosecondsPerOp
		return measurement{result.SavedWritesPerSecond, cpu.Hosts + cpu.Units + cpu.Servers, result.Latency.Sync.P99}, t.err
	}
}

// fioReport is the part of fio's JSON output that a measurement needs.
type fioReport struct {
	Jobs [1]struct {
		Write struct{ IOPS float64 }
		Sync  struct {
			Latency struct{ Percentile map[string]float64 } `json:"lat_ns"`
		}
	}
}

// runFio runs one job per image.
func (t *trial) runFio(arguments ...string) (report fioReport) {
	reportPath := t.getPath("fio.json")
	arguments = append(arguments, "--iodepth=16", "--group_reporting", "--verify_state_save=0", "--output-format=json", "--output="+reportPath)
	for index := range t.imageCount {
		url := strings.ReplaceAll(t.urls[index%len(t.urls)], "{image}", strconv.Itoa(index))
		if name, isRBD := strings.CutPrefix(url, rbdScheme); isRBD {
			arguments = append(arguments, "--name=job", "--ioengine=rbd", "--pool=rbd", "--rbdname="+name, "--thread", "--fsync=0", "--end_fsync=0")
		} else {
			arguments = append(arguments, "--name=job", "--ioengine=nbd", "--uri="+url)
		}
	}
	t.runCommand("fio", arguments...)
	data, err := os.ReadFile(reportPath)
	t.recordError(errors.Join(err, json.Unmarshal(data, &report)))
	return report
}

// measureWithFio charges the whole machine's CPU time to the run. Every block
// carries its offset and a checksum, which a last pass verifies.
func measureWithFio(t *trial) (measurement, error) {
	t.runFio("--rw=write", "--bs=1m", "--end_fsync=1", "--verify=crc32c", "--verify_interval=4k", "--do_verify=0")
	startTime, startSeconds := time.Now(), t.readBusySeconds()
	job := t.runFio("--rw=randwrite", "--bs=4k", "--fsync=8", "--verify=crc32c", "--do_verify=0", "--norandommap", "--time_based",
		fmt.Sprint("--ramp_time=", *warmupSeconds), fmt.Sprint("--runtime=", *durationSeconds)).Jobs[0]
	busyCoreCount := (t.readBusySeconds() - startSeconds) / time.Since(startTime).Seconds()
	t.runFio("--rw=read", "--bs=4k", "--verify=crc32c")
	return measurement{job.Write.IOPS, 1e6 * busyCoreCount / job.Write.IOPS, job.Sync.Latency.Percentile["99.000000"] / 1e6}, t.err
}

func (t *trial) readBusySeconds() float64 {
	filesystem, openErr := procfs.NewDefaultFS()
	stat, err := filesystem.Stat()
	t.recordError(errors.Join(openErr, err))
	cpu := stat.CPUTotal
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
}
