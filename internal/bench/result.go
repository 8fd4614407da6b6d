package bench

import (
	"context"
	"errors"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/pki"
)

// Result is the outcome of a run. docs/benchmarking.md defines the fields.
type Result struct {
	SavedWritesPerSecond      float64 `json:"saved_writes_per_s"`
	OpsPerSecond              float64 `json:"ops_per_s"`
	DeviceWriteBytesPerSecond float64 `json:"device_write_bytes_per_s"`
	MediatedBytesFraction     float64 `json:"mediated_bytes_fraction"`
	AllocationsPerMinute      float64 `json:"allocations_per_minute"`
	FenceCount                uint64  `json:"fence_count"`
	AbortedCommandCount       uint64  `json:"aborted_command_count"`
	RefusedMigrationCount     uint64  `json:"refused_migration_count"`
	Latency                   struct {
		Write    Latency `json:"write"`
		Read     Latency `json:"read"`
		Sync     Latency `json:"sync"`
		Save     Latency `json:"save"`
		Handoff  Latency `json:"handoff"`
		Takeover Latency `json:"takeover"`
		// UninvolvedSync covers the hosts that no event disabled or moved images to,
		// and there the images whose unit has had no fault and that were not recreated.
		UninvolvedSync Latency `json:"uninvolved_sync"`
		// UninvolvedTakeover covers such images on any host.
		UninvolvedTakeover Latency `json:"uninvolved_takeover"`
	} `json:"latency_ms"`
	CPUMicrosecondsPerOp struct {
		// Hosts is the sum of Generators and Agents.
		Hosts      float64 `json:"hosts"`
		Generators float64 `json:"generators"`
		Agents     float64 `json:"agents"`
		Units      float64 `json:"units"`
		Servers    float64 `json:"servers"`
	} `json:"cpu_us_per_op"`
	UnitFilesystem string `json:"unit_filesystem"`
	// DiskSpaceRatio and WriteAmplification are 0 unless the run started the cluster.
	DiskSpaceRatio     float64 `json:"disk_space_ratio"`
	WriteAmplification float64 `json:"write_amplification"`
	history.Report
	Timeline struct {
		IntervalSeconds      float64   `json:"interval_s"`
		SavedWritesPerSecond []float64 `json:"saved_writes_per_s"`
	} `json:"timeline"`
	Phases []Phase      `json:"phases"`
	Hosts  []HostResult `json:"hosts"`
	// Search is set by a search. The other measurements are then those of its last step.
	Search   *SearchResult      `json:"search,omitempty"`
	Workload *workload.Workload `json:"workload"`
}

// HostResult is one host's part of the measured period.
type HostResult struct {
	SavedWritesPerSecond float64 `json:"saved_writes_per_s"`
	SyncLatency          Latency `json:"sync_latency_ms"`
}

func summarizeHost(statistics *load.Statistics, period load.Period) HostResult {
	syncLatency := statistics.Sync
	syncLatency.Add(&statistics.InvolvedSync)
	return HostResult{float64(statistics.SavedWriteCount) / period.Duration().Seconds(), summarizeLatency(&syncLatency)}
}

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func summarizeLatency(histogram *load.Histogram) Latency {
	getMilliseconds := func(fraction float64) float64 { return convertToMilliseconds(histogram.GetQuantile(fraction)) }
	return Latency{histogram.Count, getMilliseconds(0.5), getMilliseconds(0.99), getMilliseconds(0.999), getMilliseconds(1)}
}

// buildResult collects and checks the records of all hosts and units. A failure that ended the run early counts as an unexpected error.
func (r *runner) buildResult(ctx context.Context, failure error) (*Result, error) {
	phases := r.phases.listPhases(time.Now())
	r.logger.Print("checking the history")
	records := make([]host.Record, r.Workload.HostCount)
	if err := forEachIndex(len(records), 2*len(r.machines), func(index int) (err error) {
		// A journal grows with the duration, to hundreds of megabytes in an hour of migrations.
		ctx, cancel := context.WithTimeout(ctx, progressTimeout+r.Workload.Duration.Duration())
		defer cancel()
		records[index], err = r.machines[index%len(r.machines)].GetRecord(ctx, index)
		return err
	}); err != nil {
		return nil, errors.Join(failure, err)
	}
	result := &Result{Workload: r.requestedWorkload, Phases: phases, Search: r.searchResult, UnitFilesystem: getFilesystemType(r.unitDataDirectory)}
	var all load.Statistics
	var uninvolvedSync load.Histogram
	var journals [][]byte
	for index, record := range records {
		journals = append(journals, record.Journal)
		result.Hosts = append(result.Hosts, summarizeHost(record.Statistics, r.period))
		if all.Add(record.Statistics); !r.placement.getHost(index).isInvolved {
			uninvolvedSync.Add(&record.Statistics.Sync)
		}
	}
	if failure == nil {
		failure = r.checkNodeRecords(ctx, result)
	}
	if failure != nil {
		result.AddError(failure)
	}
	r.addRates(result, &all)
	result.DiskSpaceRatio, result.WriteAmplification = r.diskSpaceRatio, r.computeWriteAmplification(result.UnitFilesystem, all.SavedBytes)
	result.RefusedMigrationCount = r.placement.refusedMigrationCount
	all.Sync.Add(&all.InvolvedSync)
	latency := &result.Latency
	latency.Write, latency.Read = summarizeLatency(&all.Write), summarizeLatency(&all.Read)
	latency.Sync, latency.Save, latency.UninvolvedSync = summarizeLatency(&all.Sync), summarizeLatency(&all.Save), summarizeLatency(&uninvolvedSync)
	latency.Handoff, latency.Takeover = summarizeLatency(&r.placement.handoffLatency), summarizeLatency(&r.placement.takeoverLatency)
	latency.UninvolvedTakeover = summarizeLatency(&r.placement.uninvolvedTakeoverLatency)
	err := result.CheckJournals(journals...)
	if result.Search != nil && (err != nil || result.Err() != nil) {
		result.Search.SavedWritesPerSecond = 0 // A rate counts only with verified data.
	}
	return result, err
}

// checkNodeRecords counts the fences, including those that completed after the measured period, and checks what landed on the units.
func (r *runner) checkNodeRecords(ctx context.Context, result *Result) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	counters, err := r.readCounters(ctx)
	countEvents := func(id counterID) uint64 { return uint64(max(0, counters[id]-r.meter.atStart[id])) }
	result.FenceCount = countEvents(counterID{string(pki.RoleServer), fencesMetric})
	result.AbortedCommandCount = countEvents(counterID{string(pki.RoleUnit), abortedCommandsMetric})
	if err != nil || r.injector == nil || len(r.Workload.Events) == 0 {
		return err
	}
	units, err := r.injector.CollectLandings(ctx)
	result.CheckLandings(units, r.placement.forcedTakeovers, r.placement.relocations...)
	return err
}

func (r *runner) addRates(result *Result, statistics *load.Statistics) {
	seconds := r.period.Duration().Seconds()
	result.SavedWritesPerSecond = float64(statistics.SavedWriteCount) / seconds
	result.OpsPerSecond = float64(statistics.OperationCount) / seconds
	result.AllocationsPerMinute = float64(statistics.AllocationCount) * 60 / seconds
	result.DeviceWriteBytesPerSecond = r.meter.getIncrease(pki.RoleUnit, writtenBytesMetric) / seconds
	result.MediatedBytesFraction = min(1, r.meter.getIncrease(pki.RoleServer, mediatedBytesMetric)/float64(max(1, statistics.PayloadBytes)))

	getCost := func(role pki.Role) float64 {
		return r.meter.getIncrease(role, cpuMetric) * 1e6 / float64(max(1, statistics.OperationCount))
	}
	cost := &result.CPUMicrosecondsPerOp
	cost.Generators, cost.Agents, cost.Units, cost.Servers = getCost(roleGenerator), getCost(pki.RoleHost), getCost(pki.RoleUnit), getCost(pki.RoleServer)
	cost.Hosts = cost.Generators + cost.Agents

	interval := load.GetTimelineInterval(r.period.Duration())
	result.Timeline.IntervalSeconds = interval.Seconds()
	for _, count := range statistics.Timeline[:r.period.Duration()/interval] {
		result.Timeline.SavedWritesPerSecond = append(result.Timeline.SavedWritesPerSecond, float64(count)/interval.Seconds())
	}
}
