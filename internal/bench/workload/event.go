package workload

import (
	"slices"
	"time"
)

// Action is what an event does. docs/benchmarking.md describes each.
type Action string

// Actions on hosts.
const (
	KillHost                 Action = "kill_host"
	PauseHost                Action = "pause_host"
	PartitionHostFromServers Action = "partition_host_from_servers"
	PartitionHostFromUnits   Action = "partition_host_from_units"
)

// Actions on the nodes of the cluster.
const (
	KillLeader               Action = "kill_leader"
	PauseLeader              Action = "pause_leader"
	PartitionLeader          Action = "partition_leader"
	SlowLeaderDisk           Action = "slow_leader_disk"
	WipeFollower             Action = "wipe_follower"
	RevertFollower           Action = "revert_follower"
	KillAllServers           Action = "kill_all_servers"
	PowerCycleAllServers     Action = "power_cycle_all_servers"
	BootAllServersEmpty      Action = "boot_all_servers_empty"
	KillUnit                 Action = "kill_unit"
	StopUnit                 Action = "stop_unit"
	PowerCycleUnit           Action = "power_cycle_unit"
	PauseUnit                Action = "pause_unit"
	StallUnitQueue           Action = "stall_unit_queue"
	PartitionUnitFromHosts   Action = "partition_unit_from_hosts"
	PartitionUnitFromServers Action = "partition_unit_from_servers"
	PartitionUnitFromMirror  Action = "partition_unit_from_mirror"
	WipeUnitReplica          Action = "wipe_unit_replica"
	RollBackUnitReplica      Action = "roll_back_unit_replica"
	DestroyUnitReplica       Action = "destroy_unit_replica"
	KillAgent                Action = "kill_agent"
	FillUnitDisk             Action = "fill_unit_disk"
	SlowUnitDisk             Action = "slow_unit_disk"
	HangUnitDisk             Action = "hang_unit_disk"
	FlipUnitReplicaBits      Action = "flip_unit_replica_bits"
	DropLeaderPackets        Action = "drop_leader_packets"
	DropUnitPackets          Action = "drop_unit_packets"
	DropAgentPackets         Action = "drop_agent_packets"
)

// Operators' commands.
const (
	FenceHost         Action = "fence_host"
	RemoveUnitReplica Action = "remove_unit_replica"
)

// Actions on images.
const (
	MigrationStorm        Action = "migration_storm"
	DeleteAndCreateImages Action = "delete_and_create_images"
	RelocateImages        Action = "relocate_images"
	InspectImages         Action = "inspect_images"
	SnapshotImages        Action = "snapshot_images"
)

var (
	hostActions   = []Action{KillHost, PauseHost, PartitionHostFromServers, PartitionHostFromUnits}
	serverActions = []Action{KillLeader, PauseLeader, PartitionLeader, WipeFollower, RevertFollower, KillAllServers, PowerCycleAllServers, BootAllServersEmpty}
	unitActions   = []Action{KillUnit, PowerCycleUnit, PauseUnit, StallUnitQueue, PartitionUnitFromHosts, PartitionUnitFromServers}
	mirrorActions = []Action{PartitionUnitFromMirror, WipeUnitReplica, RollBackUnitReplica}
	imageActions  = []Action{MigrationStorm, DeleteAndCreateImages, RelocateImages, InspectImages}
	mediumActions = []Action{FillUnitDisk, FlipUnitReplicaBits, DropLeaderPackets, DropUnitPackets, DropAgentPackets} // Faults of disks and links.
	commonActions = slices.Concat(hostActions, serverActions, unitActions, mirrorActions, imageActions, []Action{KillAgent})
	adminActions  = []Action{FenceHost, RemoveUnitReplica}
	// scriptedActions are not drawn by AddRandomFaults.
	scriptedActions = []Action{StopUnit, SlowUnitDisk, SlowLeaderDisk, HangUnitDisk, SnapshotImages, DestroyUnitReplica}
	allActions      = slices.Concat(commonActions, mediumActions, adminActions, scriptedActions)
)

// IsHostFault reports whether a disables hosts, whose images other hosts may then take.
func (a Action) IsHostFault() bool { return slices.Contains(hostActions, a) }

// IsNodeFault reports whether a needs control over the processes of the cluster.
func (a Action) IsNodeFault() bool {
	return !a.IsHostFault() && !slices.Contains(imageActions, a) && a != SnapshotImages
}

// NeedsMirrors reports whether a applies only to units with two replicas.
func (a Action) NeedsMirrors() bool {
	return slices.Contains(mirrorActions, a) || a == FlipUnitReplicaBits || a == RemoveUnitReplica || a == DestroyUnitReplica
}

// NeedsAgents reports whether a applies to an agent.
func (a Action) NeedsAgents() bool { return a == KillAgent || a == DropAgentPackets }

// HasEvent reports whether one of the events has action.
func (w *Workload) HasEvent(action Action) bool {
	return slices.ContainsFunc(w.Events, func(event Event) bool { return event.Action == action })
}

// Event is a fault or a burst of work at a given time after the warm-up.
type Event struct {
	At          Seconds `json:"at_s"`
	Action      Action  `json:"action"`
	VictimCount int     `json:"count"`
	// Duration is the time until the fault is healed; nil means at the end of the run.
	Duration *Seconds `json:"duration_s,omitempty"`
	// ImageCount is how many images each victim host holds, or are moved or
	// recreated. Nil means those that the victim has anyway, or one host's share.
	ImageCount *int `json:"images,omitempty"`
	// HostCount is how many other hosts take those images.
	HostCount int `json:"hosts,omitempty"`
	// IsOnSecondary applies a fault of a mirrored unit to its secondary instead of its primary.
	IsOnSecondary bool `json:"secondary,omitempty"`
	// LatencyMilliseconds is what SlowUnitDisk adds to each access, and SlowLeaderDisk to each sync.
	LatencyMilliseconds float64 `json:"latency_ms,omitempty"`
}

// GetLatency converts LatencyMilliseconds.
func (e Event) GetLatency() time.Duration { return Seconds(e.LatencyMilliseconds / 1000).Duration() }

// UnmarshalJSON applies the defaults of omitted fields.
func (e *Event) UnmarshalJSON(data []byte) error {
	type fields Event
	*e = Event{VictimCount: 1}
	return decodeStrictly(data, (*fields)(e))
}

func (e Event) validate(v *validator, prefix string, w *Workload) {
	v.require(slices.Contains(allActions, e.Action), "%saction is %q, expected one of %v", prefix, e.Action, allActions)
	v.require(0 <= e.At && e.At <= w.Duration, "%sat_s is %v, expected 0 to duration_s (%v)", prefix, e.At, w.Duration)
	v.require(e.Duration == nil || *e.Duration >= 0, "%sduration_s is negative", prefix)
	if e.ImageCount != nil {
		checkRange(v, prefix+"images", *e.ImageCount, 0, int64(w.ImageCount))
	}
	v.require(e.Action != FlipUnitReplicaBits || !e.IsOnSecondary, "%ssecondary is true, but %s applies only to a primary", prefix, e.Action)
	if e.Action == SlowUnitDisk || e.Action == SlowLeaderDisk {
		const maxLatencyMilliseconds = 3600_000
		v.require(e.LatencyMilliseconds > 0 && e.LatencyMilliseconds <= maxLatencyMilliseconds,
			"%slatency_ms is %v, expected more than 0 and at most %d", prefix, e.LatencyMilliseconds, maxLatencyMilliseconds)
	} else {
		v.require(e.LatencyMilliseconds == 0, "%slatency_ms is set, but applies only to %s and %s", prefix, SlowUnitDisk, SlowLeaderDisk)
	}
	maxVictimCount, otherHostCount := w.UnitCount, w.HostCount
	switch {
	case e.Action.IsHostFault() || e.Action.NeedsAgents() || e.Action == FenceHost:
		maxVictimCount, otherHostCount = w.HostCount, max(0, w.HostCount-e.VictimCount)
	case e.Action == KillAllServers:
		maxVictimCount = ServerCount
	case slices.Contains(serverActions, e.Action) || e.Action == DropLeaderPackets || e.Action == SlowLeaderDisk:
		maxVictimCount = 1
	}
	checkRange(v, prefix+"count", e.VictimCount, 0, int64(maxVictimCount))
	checkRange(v, prefix+"hosts", e.HostCount, 0, int64(otherHostCount))
}

// ServerCount is the number of servers of the cluster that a run starts.
const ServerCount = 3

// AddRandomFaults appends seeded events of every kind that the cluster
// supports, meanInterval apart on average. Their durations lie on both sides of
// the recall timeout and the lease, so they overlap and end at every stage of a recovery.
func (w *Workload) AddRandomFaults(meanInterval Seconds, hasMirrors, hasAgents bool) {
	random := w.NewRandom("faults")
	isUnsupported := func(action Action) bool {
		return action.NeedsMirrors() && !hasMirrors || action.NeedsAgents() && !hasAgents
	}
	actions := slices.DeleteFunc(slices.Concat(hostActions, commonActions), func(action Action) bool {
		return action == RelocateImages || action == InspectImages || action == BootAllServersEmpty || isUnsupported(action)
	})
	drawInterval := func() Seconds { return Seconds(random.ExpFloat64()) * meanInterval }
	maxDurations := []Seconds{0.5, 3, 3, 6, 15}
	addEvent := func(at Seconds, action Action) {
		event := Event{At: at, Action: action, VictimCount: 1, IsOnSecondary: hasMirrors && random.IntN(2) == 0 && action != FlipUnitReplicaBits}
		if !slices.Contains(imageActions, event.Action) {
			event.Duration = new(maxDurations[random.IntN(len(maxDurations))] * Seconds(random.Float64()))
		}
		if !event.Action.IsNodeFault() {
			event.ImageCount = new(1 + random.IntN(max(1, w.ImageCount/w.HostCount)))
			event.HostCount = random.IntN(min(w.HostCount, 4))
		}
		w.Events = append(w.Events, event)
	}
	for at := drawInterval(); at < w.Duration; at += drawInterval() {
		addEvent(at, actions[random.IntN(len(actions))])
	}
	// A relocation is brief, so it needs a higher rate than its share to coincide with a fault.
	const faultsPerRelocation = 3
	for at := drawInterval(); at < w.Duration; at += faultsPerRelocation * drawInterval() {
		w.Events = append(w.Events, Event{At: at, Action: RelocateImages, VictimCount: 1, ImageCount: new(min(2, w.ImageCount))})
	}
	// An empty boot waits until no server has a fault, and one per run suffices.
	w.Events = append(w.Events, Event{At: w.Duration * Seconds(random.Float64()), Action: BootAllServersEmpty, VictimCount: 1, Duration: new(Seconds(1))})
	// These are drawn last, so that a seed's earlier events do not depend on them.
	const faultsPerMediumFault = 4
	actions = slices.DeleteFunc(slices.Clone(mediumActions), isUnsupported)
	for at := drawInterval(); at < w.Duration; at += faultsPerMediumFault * drawInterval() {
		addEvent(at, actions[random.IntN(len(actions))])
	}
	for at := drawInterval(); at < w.Duration; at += drawInterval() {
		w.Events = append(w.Events, Event{At: at, Action: InspectImages, VictimCount: 1, ImageCount: new(min(2, w.ImageCount))})
	}
	const faultsPerCommand = 3
	actions = slices.DeleteFunc(slices.Clone(adminActions), isUnsupported)
	for at := drawInterval(); at < w.Duration; at += faultsPerCommand * drawInterval() {
		addEvent(at, actions[random.IntN(len(actions))])
	}
}

// GetHealTime returns when a fault that is injected now ends, in a run that ends at endTime.
func (e Event) GetHealTime(endTime time.Time) time.Time {
	if e.Duration == nil || float64(*e.Duration) > time.Until(endTime).Seconds() {
		return endTime
	}
	return time.Now().Add(e.Duration.Duration())
}
