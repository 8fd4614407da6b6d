package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const startReportInterval = 15 * time.Second

var errSlowStart = errors.New("still starting")

// getDefaultDirectory follows the XDG Base Directory Specification.
func getDefaultDirectory() string {
	return filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(os.Getenv("HOME"), ".local", "state")), "fencefs")
}

func newUpCommand() *cobra.Command {
	var unitEngine string
	options := localcluster.Options{UnitSize: 64 * config.GiB, ConfigureUnit: func(unit *config.Unit) { unit.StoreEngine = unitEngine }}
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: `Starts every node as its own process on loopback and stays in the foreground.
SIGINT or SIGTERM stops them all. A node that dies is reported, not restarted.
Once the cluster accepts I/O, DIR/cluster.json describes its nodes.

Run again on the same directory, it brings the same cluster back with its data.`,
		Example: "  fencefs up\n  fencefs up --dir /srv/demo --units 8 --unit-replicas 2",
		Args:    checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.UnitCount < 1 || options.UnitReplicaCount < 1 {
				return newUsageError(command, errors.New("--units and --unit-replicas must be at least 1"))
			}
			if err := checkUnitEngine(store.Engine(unitEngine)); err != nil {
				return newUsageError(command, err)
			}
			options.Directory = cmp.Or(options.Directory, getDefaultDirectory())
			return runLocalCluster(command, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`DIR` for configuration, logs and data (default ~/.local/state/fencefs)")
	flags.IntVar(&options.ServerCount, "servers", 3, "number of metadata servers")
	flags.IntVar(&options.UnitCount, "units", 4, "number of storage units")
	flags.IntVar(&options.AgentCount, "hosts", 2, "number of host agents")
	flags.Var(&options.UnitSize, "unit-size", "capacity of each unit; its file is sparse")
	flags.IntVar(&options.UnitReplicaCount, "unit-replicas", 1, "processes per unit: 1, or 2 for a mirrored pair")
	flags.IntVar(&options.SpareSlotCount, "spare-slots", 0, "free replica slots, each a process and a failure domain of its own, which replace dead replicas")
	flags.DurationVar(&options.HealingTimeout, "healing-timeout", 10*time.Second, "`DURATION` after which a spare slot replaces a replica; 0 disables that")
	flags.StringVar(&unitEngine, "unit-engine", "", "store `ENGINE` of a new cluster's units: log, ring or in-place (default: as for store_engine)")
	flags.BoolVar(&options.FaultInjection, "fault-injection", false, "expose unauthenticated fault controls and profiles, for testing")
	return command
}

// checkUnitEngine validates the flag --unit-engine.
func checkUnitEngine(engine store.Engine) error {
	if !slices.Contains([]store.Engine{store.EngineAutomatic, store.EngineLog, store.EngineInPlace, store.EngineRing}, engine) {
		return fmt.Errorf("--unit-engine is %q, expected %s, %s or %s", engine, store.EngineLog, store.EngineInPlace, store.EngineRing)
	}
	return nil
}

func runLocalCluster(command *cobra.Command, options localcluster.Options) (err error) {
	var isStarted atomic.Bool // Until then, Start returns a node's exit as its error.
	options.OnUnexpectedExit = func(_ *localcluster.Node, err error) {
		if isStarted.Load() {
			command.PrintErrln("fencefs:", err)
		}
	}
	options.OnTrustedDisk = func(unit string) {
		command.PrintErrf("warning: this machine has rebooted while an image on %s was open for writing; continuing from that unit's disk\n", unit)
	}
	cluster, err := localcluster.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	reportIgnoredFlags(command, cluster.GetOptions())

	if err := startLocalCluster(command, cluster); err != nil {
		return err
	}
	isStarted.Store(true)
	printNextSteps(command.OutOrStdout(), cluster)
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	<-command.Context().Done()
	return nil
}

// startLocalCluster reports why a start is slow. It accepts a degraded cluster
// whose units all serve I/O or are quarantined, which only an operator can repair.
func startLocalCluster(command *cobra.Command, cluster *localcluster.Cluster) error {
	isStarting := func(unit admin.Unit) bool {
		return unit.State != admin.UnitInService && unit.State != admin.UnitQuarantined
	}
	for {
		ctx, cancel := context.WithTimeoutCause(command.Context(), startReportInterval, errSlowStart)
		err := cluster.Start(ctx)
		cancel()
		if !errors.Is(err, errSlowStart) {
			return err
		}
		command.PrintErrln("warning:", err)
		status, err := admin.GetStatus.Call(command.Context(), cluster.Admin, admin.Empty{})
		if err == nil && status.IsBootstrapped && !slices.ContainsFunc(status.Units, isStarting) {
			return cluster.StartAgents(command.Context())
		}
	}
}

// reportIgnoredFlags warns of flags that differ from the existing cluster.
func reportIgnoredFlags(command *cobra.Command, actual localcluster.Options) {
	for name, value := range map[string]any{
		"servers": actual.ServerCount, "units": actual.UnitCount, "hosts": actual.AgentCount,
		"unit-size": actual.UnitSize, "unit-replicas": actual.UnitReplicaCount,
		"spare-slots": actual.SpareSlotCount, "healing-timeout": actual.HealingTimeout,
	} {
		if flag := command.Flag(name); flag.Changed && flag.Value.String() != fmt.Sprint(value) {
			command.PrintErrf("warning: ignoring --%s %v, because the cluster in %s has %v; use another --dir for a new cluster\n",
				name, flag.Value, actual.Directory, value)
		}
	}
}

func printNextSteps(output io.Writer, cluster *localcluster.Cluster) {
	options := cluster.GetOptions()
	fmt.Fprintf(output, "The cluster in %s is ready (servers: %d, units: %d, hosts: %d).\nPress Ctrl-C to stop it. In another terminal, try:\n\n",
		options.Directory, options.ServerCount, options.UnitCount, options.AgentCount)
	if options.Directory != getDefaultDirectory() {
		fmt.Fprintf(output, "  export %s=%s\n", configEnvironmentVariable, quoteForShell(cluster.Directory.AdminConfigPath()))
	}
	fmt.Fprintf(output, "  %[1]s status\n  %[1]s image create vm1 --size 40GiB\n", quoteForShell(options.Binary))
	if index := slices.IndexFunc(cluster.Agents, func(agent *localcluster.Node) bool { return agent.PID() != 0 }); index >= 0 {
		socketPath := cluster.Agents[index].NBDSocket
		uri := "nbd+unix:///vm1?socket=" + strings.NewReplacer("%2F", "/", "+", "%20").Replace(url.QueryEscape(socketPath))
		fmt.Fprintf(output, `  qemu-img info %[1]s
  qemu-img convert -n -O raw DISK.qcow2 %[1]s
  qemu-system-x86_64 -m 2G -device virtio-blk,drive=disk0 \
    -blockdev driver=nbd,node-name=disk0,export=vm1,server.type=unix,server.path=%[2]s,reconnect-delay=600,discard=unmap
`, quoteForShell(uri), quoteForShell(strings.ReplaceAll(socketPath, ",", ",,")))
	}
}
