package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// Options describe a run. By default it starts a cluster of its own. With
// AdminConfigPath it drives a running cluster, and with Machine.PeerURLs any NBD server or iSCSI target.
type Options struct {
	Workload *workload.Workload
	// Search, if set, replaces the rate of Workload by a search for the highest one.
	Search *SearchOptions
	// Goal, if set, extends a run without a Search until it has reached a state.
	Goal *Goal
	// Directory and UnitDirectory are where the run creates its temporary directories.
	Directory, UnitDirectory string
	// KeepLogs keeps the logs of a run that passed. Those of a failed run are always kept.
	KeepLogs bool
	// Machine configures the host processes of this machine. Run sets its Directory.
	Machine host.MachineOptions
	// HostsPerProcess does not apply to the victim of an event, which has a process of its own.
	HostsPerProcess int
	// DisablePinning leaves the placement of processes to the kernel. Use it to
	// compare schedulers: see journal/decisions/one-machine-scheduling.md.
	DisablePinning bool
	// HoldTimeout and DisableDirectIO are fields of client.Config.
	HoldTimeout     time.Duration
	DisableDirectIO bool
	// Progress receives a line for each phase and event.
	Progress io.Writer

	// UnitReplicaCount, UnitEngine, UseAgents, UseVhostUser and the hooks apply to a cluster that the run starts.
	UnitReplicaCount int
	UnitEngine       store.Engine
	UseAgents        bool
	UseVhostUser     bool // Instead of NBD. It needs UseAgents.
	ConfigureServer  func(*config.Server)
	ConfigureUnit    func(*config.Unit)

	// AdminConfigPath lies in the deployment directory, whose authority issues the hosts' credentials.
	AdminConfigPath string
	// MachineCount includes this machine. The others call Join with ListenAddress.
	MachineCount  int
	ListenAddress string

	// PeerPIDs are the processes behind Machine.PeerURLs, whose processor time is reported as the units'.
	PeerPIDs []int
}

func (o *Options) startsCluster() bool {
	return o.AdminConfigPath == "" && len(o.Machine.PeerURLs) == 0
}

func (o *Options) validate() error {
	w, isForeign := o.Workload, len(o.Machine.PeerURLs) > 0
	switch {
	case isForeign && (w.MigrationsPerHour > 0 || len(w.Events) > 0):
		return errors.New("--peer-url needs migrations_per_hour=0 and no events, because a peer has no notion of ownership")
	case isForeign && w.ExtentsPerImage > 0:
		return errors.New("--peer-url needs extents_per_image=0, because a peer cannot allocate without writing")
	case o.HostsPerProcess < 1:
		return fmt.Errorf("--hosts-per-process is %d, expected at least 1", o.HostsPerProcess)
	case o.MachineCount < 1 || o.MachineCount > w.HostCount:
		return fmt.Errorf("--machines is %d, expected 1 to hosts (%d)", o.MachineCount, w.HostCount)
	case o.MachineCount > 1 && (o.AdminConfigPath == "" || o.ListenAddress == ""):
		return errors.New("--machines needs --config and --listen")
	case o.AdminConfigPath == "" && len(o.Machine.AgentSockets) > 0:
		return errors.New("--agent-socket and --agent-config need --config")
	case o.UnitEngine != store.EngineAutomatic && !o.startsCluster():
		return errors.New("--unit-engine needs a cluster that the run starts itself")
	case w.UnitSpaceRatio > 0 && !o.startsCluster():
		return errors.New("unit_space_ratio needs a cluster that the run starts itself; set it to 0")
	case w.SpareSlotCount > 0 && !o.startsCluster():
		return errors.New("spare_slots needs a cluster that the run starts itself; set it to 0")
	case o.UseVhostUser && !o.startsCluster() && len(o.Machine.VhostUserAgents)+len(o.Machine.PeerURLs) == 0:
		return errors.New("--interface vhost-user on a running cluster needs --agent-config")
	case o.UseAgents && !o.startsCluster() && !o.Machine.BypassesClient():
		return errors.New("--interface nbd on a running cluster needs --agent-socket")
	}
	for _, event := range w.Events {
		switch action := event.Action; {
		case !o.startsCluster() && (action.IsNodeFault() || action.IsHostFault() && o.Machine.BypassesClient()):
			return fmt.Errorf("event %s needs a cluster that the run starts itself; omit --config", action)
		case action == workload.SnapshotImages && len(o.Machine.PeerURLs) > 0:
			return fmt.Errorf("event %s needs a fencefs cluster, not a peer", action)
		case (action.NeedsMirrors() || event.IsOnSecondary) && o.UnitReplicaCount < 2:
			return fmt.Errorf("event %s needs --unit-replicas 2", action)
		case action.NeedsAgents() && !o.UseAgents:
			return fmt.Errorf("event %s needs --interface nbd or vhost-user", action)
		}
	}
	if o.Search != nil {
		return errors.Join(w.Validate(), o.Search.validate(w))
	}
	return w.Validate()
}

// drawHostVictims returns the hosts that each event disables. No host is drawn again before all others.
func drawHostVictims(w *workload.Workload) [][]int {
	order, drawnCount := w.NewRandom("victims").Perm(w.HostCount), 0
	victims := make([][]int, len(w.Events))
	for index, event := range w.Events {
		for ; event.Action.IsHostFault() && len(victims[index]) < event.VictimCount; drawnCount++ {
			victims[index] = append(victims[index], order[drawnCount%len(order)])
		}
	}
	return victims
}

// listActionsOnHost returns the actions of the events that disable the host with hostIndex.
func (r *runner) listActionsOnHost(hostIndex int) (actions []workload.Action) {
	for index, victims := range r.hostVictims {
		if slices.Contains(victims, hostIndex) {
			actions = append(actions, r.Workload.Events[index].Action)
		}
	}
	return actions
}
