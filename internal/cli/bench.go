package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// A percentile is printed only if this many samples lie above it.
const minTailSampleCount = 4

type benchFlags struct {
	bench.Options
	source, interfaceName, resultPath, runnerAddress string
	overrides, agentConfigPaths                      []string
	findsRate                                        bool
	search                                           bench.SearchOptions
	faultIntervalSeconds                             float64
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload with faults, measure it and check every promise",
		Long: `Starts a cluster, runs each host of a workload as its own process, injects the
workload's events, checks every read, reads all data back from other hosts, and
removes what it created. The exit code is 0 only if no promise was broken.

With --config it drives a running cluster instead, and with --peer-url any NBD server,
vhost-user-blk back end or iSCSI target.

Presets: ` + strings.Join(workload.ListPresets(), ", "),
		Example: `  fencefs bench --workload smoke
  fencefs bench --workload curlew-peak --unit-dir /dev/shm --set duration_s=10 --json result.json
  fencefs bench --workload curlew-peak --find-rate --interface vhost-user --unit-replicas 2 --unit-engine ring --unit-dir /dev/shm
  fencefs bench --workload curlew-peak --config admin.toml --machines 4 --listen :7000
  fencefs bench --config admin.toml --join load1:7000`,
		Args: checkArguments,
		RunE: func(command *cobra.Command, _ []string) error { return f.runBench(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.source, "workload", "", "workload `FILE`, or the name of a preset")
	flags.StringArrayVar(&f.overrides, "set", nil, "override a workload field: `FIELD=JSON` (repeatable)")
	flags.Float64Var(&f.faultIntervalSeconds, "random-faults", 0, "add seeded overlapping faults, `SECONDS` apart on average")
	flags.BoolVar(&f.findsRate, "find-rate", false, "search for the highest open-loop rate within --sync-p99-limit, and confirm it for duration_s")
	flags.DurationVar(&f.search.SyncP99Limit, "sync-p99-limit", bench.DefaultSyncP99Limit, "the limit of --find-rate")
	flags.DurationVar(&f.search.StepDuration, "step-duration", bench.DefaultStepDuration, "the measured period of each short step of --find-rate")
	flags.Float64Var(&f.search.FirstRate, "first-rate", 0, "requests per second at which --find-rate starts (default: 250 per host)")
	flags.StringVar(&f.Directory, "dir", "", "`DIR` for server state and logs (default: the temporary directory)")
	flags.StringVar(&f.UnitDirectory, "unit-dir", "", "`DIR` for unit files (default: --dir)")
	flags.IntVar(&f.UnitReplicaCount, "unit-replicas", 1, "processes per unit: 1, or 2 for a mirrored pair")
	flags.StringVar((*string)(&f.UnitEngine), "unit-engine", "", "the units' store `ENGINE`: ring, as on disks, in-place or log (default: in-place on tmpfs, else ring)")
	flags.StringVar(&f.interfaceName, "interface", "client", "client for the Go package, or nbd or vhost-user for an agent per host")
	flags.StringVar(&f.resultPath, "json", "", "write the result to `FILE` as JSON; - is standard output")
	flags.IntVar(&f.HostsPerProcess, "hosts-per-process", 1, "hosts that share a process")
	flags.BoolVar(&f.DisablePinning, "no-pinning", false, "do not pin processes to cores when hosts outnumber them")
	flags.DurationVar(&f.HoldTimeout, "hold-timeout", 0, "how long a client holds a write for its sync; negative sends at once (default: the client's)")
	flags.BoolVar(&f.DisableDirectIO, "mediated", false, "send all of the clients' data through the server")
	flags.StringVar(&f.Machine.ProfileDirectory, "profile", "", "write a CPU profile of every process to `DIR`")
	flags.BoolVar(&f.KeepLogs, "keep-logs", false, "keep the logs even if the run passes")
	flags.StringVar(&f.AdminConfigPath, "config", "", "administration `FILE` of a running cluster")
	flags.StringArrayVar(&f.Machine.AgentSockets, "agent-socket", nil, "`PATH` of a running agent on this machine (repeatable)")
	flags.StringArrayVar(&f.agentConfigPaths, "agent-config", nil, "configuration `FILE` of a running agent on this machine, to use it through vhost-user (repeatable)")
	flags.IntVar(&f.MachineCount, "machines", 1, "machines that share the hosts, this one included")
	flags.StringVar(&f.ListenAddress, "listen", "", "`ADDRESS` at which the other machines join")
	flags.StringVar(&f.runnerAddress, "join", "", "run a share of the hosts of the machine that listens at `ADDRESS`")
	flags.StringArrayVar(&f.Machine.PeerURLs, "peer-url", nil, "nbd://, nbd+unix://, vhost-user:// or iscsi:// `URL` whose data is OVERWRITTEN; "+host.ImagePlaceholder+" becomes the image index (repeatable)")
	flags.IntSliceVar(&f.PeerPIDs, "peer-pid", nil, "processes of that peer, whose CPU time is reported as the units'")
	command.MarkFlagsOneRequired("workload", "join")
	command.MarkFlagsMutuallyExclusive("agent-socket", "agent-config", "peer-url")
	command.MarkFlagsMutuallyExclusive("workload", "join")
	return command
}

func newBenchHostCommand() *cobra.Command {
	return &cobra.Command{
		Use: host.Subcommand, Hidden: true, Args: checkArguments,
		RunE: func(command *cobra.Command, _ []string) error { return host.ServeProcess(command.Context()) },
	}
}

func (f *benchFlags) runBench(command *cobra.Command) (err error) {
	switch {
	case !slices.Contains([]string{"client", "nbd", "vhost-user"}, f.interfaceName):
		return newUsageError(command, fmt.Errorf("--interface is %q, expected client, nbd or vhost-user", f.interfaceName))
	case !slices.Contains([]store.Engine{store.EngineAutomatic, store.EngineLog, store.EngineInPlace, store.EngineRing}, f.UnitEngine):
		return newUsageError(command, fmt.Errorf("--unit-engine is %q, expected %s, %s or %s", f.UnitEngine, store.EngineLog, store.EngineInPlace, store.EngineRing))
	case !f.findsRate && slices.ContainsFunc([]string{"sync-p99-limit", "step-duration", "first-rate"}, command.Flags().Changed):
		return newUsageError(command, errors.New("--sync-p99-limit, --step-duration and --first-rate need --find-rate"))
	case f.runnerAddress != "" && f.AdminConfigPath == "":
		return newUsageError(command, errors.New("--join needs --config"))
	case f.faultIntervalSeconds != 0 && !(f.faultIntervalSeconds >= 0.1):
		return newUsageError(command, fmt.Errorf("--random-faults is %v, expected at least 0.1", f.faultIntervalSeconds))
	case f.interfaceName != "client" && (f.DisableDirectIO || f.HoldTimeout != 0):
		return newUsageError(command, errors.New("--mediated and --hold-timeout need --interface client"))
	}
	f.UseAgents, f.UseVhostUser, f.Progress = f.interfaceName != "client", f.interfaceName == "vhost-user", command.ErrOrStderr()
	for _, path := range f.agentConfigPaths {
		err = f.Machine.AddVhostUserAgent(path)
		if err != nil {
			return err
		}
	}
	if f.Machine.Binary, err = os.Executable(); err != nil {
		return err
	}
	if f.runnerAddress != "" {
		return bench.Join(command.Context(), f.runnerAddress, f.Options)
	}
	if f.Workload, err = workload.Load(f.source, f.overrides...); err != nil {
		return err
	}
	if f.faultIntervalSeconds > 0 {
		f.Workload.AddRandomFaults(workload.Seconds(f.faultIntervalSeconds), f.UnitReplicaCount > 1, f.UseAgents)
	}
	if f.findsRate {
		f.Search = &f.search
	}
	result, err := bench.Run(command.Context(), f.Options)
	if result == nil {
		return err
	}
	return errors.Join(err, f.reportResult(command.OutOrStdout(), result))
}

func (f *benchFlags) reportResult(output io.Writer, result *bench.Result) error {
	if err := writeResult(output, result, f.resultPath == "-", printBenchResult); err != nil || f.resultPath == "-" || f.resultPath == "" {
		return err
	}
	text, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(f.resultPath, append(text, '\n'), 0o644)
}

func printBenchResult(t *table, result *bench.Result) {
	cost, latency := result.CPUMicrosecondsPerOp, result.Latency
	t.addRow("Saved writes:", fmt.Sprintf("%.0f/s of %.0f requests/s", result.SavedWritesPerSecond, result.OpsPerSecond))
	t.addRow("Units:", fmt.Sprintf("%s/s written %s", formatBytes(result.DeviceWriteBytesPerSecond), result.UnitFilesystem))
	if result.DiskSpaceRatio > 0 {
		t.addRow("Per replica:", fmt.Sprintf("space %.2f times the live data, write amplification %.2f", result.DiskSpaceRatio, result.WriteAmplification))
	}
	t.addRow("Through servers:", fmt.Sprintf("%.2f%% of bytes", 100*result.MediatedBytesFraction))
	t.addRow("Allocations:", fmt.Sprintf("%.0f/min", result.AllocationsPerMinute))
	t.addRow("Fences:", fmt.Sprintf("%d, with %d aborted commands and %d takeovers confirmed by the units", result.FenceCount, result.AbortedCommandCount, result.OrderedTakeoverCount))
	t.addRow("CPU per request:", fmt.Sprintf("hosts %.2f µs (generators %.2f, agents %.2f), units %.2f µs, servers %.2f µs",
		cost.Hosts, cost.Generators, cost.Agents, cost.Units, cost.Servers))
	t.addRow("Checked:", fmt.Sprintf("%d sectors, %d violations, %d unexpected errors", result.VerifiedSectorCount, result.ViolationCount, result.UnexpectedErrorCount))
	for _, violation := range result.Violations {
		t.addRow("Violation:", fmt.Sprintf("%s: %s", violation.Promise, violation.Detail))
	}
	for _, message := range result.UnexpectedErrors {
		t.addRow("Error:", message)
	}
	t.startSection("LATENCY (ms)", "COUNT", "P50", "P99", "P99.9", "MAX")
	addLatencyRow(t, "write", latency.Write)
	addLatencyRow(t, "read", latency.Read)
	addLatencyRow(t, "sync", latency.Sync)
	if latency.UninvolvedSync != latency.Sync {
		addLatencyRow(t, "uninvolved sync", latency.UninvolvedSync)
	}
	addLatencyRow(t, "save", latency.Save)
	addLatencyRow(t, "handoff", latency.Handoff)
	addLatencyRow(t, "takeover", latency.Takeover)
	if latency.UninvolvedTakeover != latency.Takeover {
		addLatencyRow(t, "uninvolved takeover", latency.UninvolvedTakeover)
	}
	if result.Search != nil {
		printSearchResult(t, result.Search)
	}
}

// printSearchResult ends with the line that scripts match.
func printSearchResult(t *table, search *bench.SearchResult) {
	t.startSection("STEP", "SECONDS", "OFFERED/S", "COMPLETED/S", "SYNC P50", "SYNC P99", "VERDICT")
	for _, step := range search.Steps {
		kind := "search"
		if step.IsConfirmation {
			kind = "confirmation"
		}
		t.addRow(kind, step.DurationSeconds, int64(step.OfferedOpsPerSecond), int64(step.OpsPerSecond),
			fmt.Sprintf("%.2f", step.SyncLatency.P50), fmt.Sprintf("%.2f", step.SyncLatency.P99), step.Verdict)
	}
	t.startSection(fmt.Sprintf("Highest rate: %.0f saved writes/s with sync p99 <= %g ms", search.SavedWritesPerSecond, search.SyncP99LimitMilliseconds))
}

func addLatencyRow(t *table, name string, latency bench.Latency) {
	format := func(milliseconds float64, minCount uint64) string {
		if latency.Count < minCount {
			return "-"
		}
		return fmt.Sprintf("%.2f", milliseconds)
	}
	if latency.Count > 0 {
		t.addRow(name, latency.Count, format(latency.P50, 0), format(latency.P99, 100*minTailSampleCount),
			format(latency.P999, 1000*minTailSampleCount), format(latency.Max, 0))
	}
}
