// Package healing is the leader's job that replaces the replicas of failed disks and machines with free slots. See docs/healing.md.
//
// Only the outcome of each step is replicated. The next follows from the replicated state and the slots' statuses, so a new
// leader continues anywhere. The job never promotes a replica on its own judgment, forces a removal, or lifts a quarantine.
package healing

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	stepInterval = 200 * time.Millisecond
	// maxStepDuration bounds what one step adds to a timer, since a leader that was paused has observed nothing.
	maxStepDuration = 2 * time.Second
)

// Healer is the job of one term.
type Healer struct {
	config     units.Config
	leader     *metastore.Leader
	units      *units.Manager
	logger     *slog.Logger
	logLimiter rate.Sometimes
	startTime  time.Time

	watchers sync.Map // The *slotWatcher of each slot, by name.
	// view is that of the latest step.
	view atomic.Pointer[clusterView]

	// placementMutex is held from the choice of a slot until the metadata has it. It guards the fields below.
	placementMutex sync.Mutex
	stallTimers    map[base.UnitID]*stallTimer
	probations     map[string]*probation // By disk.
	stepTime       time.Time
}

// NewHealer returns the job for the term of leader, and registers it with manager, which must not run yet.
func NewHealer(config units.Config, leader *metastore.Leader, manager *units.Manager) *Healer {
	config.GetHistory = leader.GetHistory
	h := &Healer{
		config: config, leader: leader, units: manager, logger: config.Logger, logLimiter: rate.Sometimes{Interval: 5 * time.Second},
		probations: map[string]*probation{}, startTime: time.Now(), stepTime: time.Now(),
	}
	h.view.Store(new(clusterView))
	manager.Replacer = h
	return h
}

// Run heals until ctx ends. It does nothing in a cluster without slots.
func (h *Healer) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for wait.Sleep(ctx, stepInterval) {
		var slots []metadata.ReplicaSlot
		h.leader.View(func(state *metadata.State) { slots = state.ListSlots() })
		for _, slot := range slots {
			if _, isWatched := h.watchers.Load(slot.Name); !isWatched {
				watcher := &slotWatcher{Healer: h, name: slot.Name}
				h.watchers.Store(slot.Name, watcher)
				group.Go(func() { watcher.run(ctx) })
			}
		}
		if len(slots) > 0 {
			h.runStep(ctx)
		}
	}
}

func (h *Healer) runStep(ctx context.Context) {
	h.placementMutex.Lock()
	defer h.placementMutex.Unlock()
	view := h.observeCluster()
	h.advanceTimers(view)
	h.view.Store(&view)
	h.logFailure(ctx, "cannot record the healing timers", h.recordTimers(view))
	for _, machine := range view.machines {
		if machine.IsInMaintenance() && time.Now().After(machine.MaintenanceEnd.Time()) {
			_, err := metastore.Propose(h.leader, metadata.SetMaintenance{Machine: machine.Name})
			h.logFailure(ctx, "cannot end the maintenance of machine "+machine.Name, err)
		}
	}
	for _, switchover := range view.listSwitchovers() {
		isExcluded, err := h.units.ExcludeReplica(switchover.unit.Unit, switchover.unit.Mirror.PrimaryIndex, switchover.cause)
		if h.logFailure(ctx, "cannot switch over unit "+switchover.unit.Name, err); isExcluded {
			return // One at a time, and the view is outdated.
		}
	}
	var group sync.WaitGroup
	for _, r := range view.planReplacements() {
		if r.target == "" {
			continue
		}
		if old, isSlot := view.findSlot(r.unit.getSecondaryName()); isSlot && !old.IsDiskFailed {
			h.getProbation(old).recordLoss(view.settings.Timeout)
		}
		group.Go(func() { h.logFailure(ctx, "cannot replace a replica of unit "+r.unit.Name, h.replaceReplica(ctx, r)) })
	}
	group.Wait()
}

// observeCluster returns the present view, in which no unit is overdue. The caller holds placementMutex.
func (h *Healer) observeCluster() clusterView {
	view := h.observeState(h.leader.Clone())
	for index, slot := range view.slots {
		p := h.probations[slot.GetDiskName()]
		view.slots[index].isOnProbation = p != nil && p.remaining > 0
	}
	return view
}

// observeState returns the view without the results of the timers.
func (h *Healer) observeState(state *metadata.State) clusterView {
	view := clusterView{settings: state.GetHealing(), stalls: state.ListStalls(), machines: map[string]metadata.Machine{}}
	for _, machine := range state.ListMachines() {
		view.machines[machine.Name] = machine
	}
	for _, slot := range state.ListSlots() {
		view.slots = append(view.slots, slotView{ReplicaSlot: slot, status: h.getSlotStatus(slot)})
	}
	for _, unit := range state.ListUnits() {
		if unit.ThirdParty || !state.IsBootstrapped() {
			continue
		}
		primary := h.units.GetReplicaStatus(unit.ID, unit.GetPrimary().Name)
		if primary != nil && (!primary.IsServing || !state.IsUnitReady(unit)) {
			primary = nil
		}
		view.units = append(view.units, unitView{Unit: unit, primary: primary})
	}
	return view
}

// advanceTimers sets isOverdue in the units of view. A timer stands still while the primary does not serve, and restarts after anything that suspends healing.
func (h *Healer) advanceTimers(view clusterView) {
	now, timeout := time.Now(), view.settings.Timeout
	elapsed := min(now.Sub(h.stepTime), maxStepDuration)
	isSuspended := timeout == 0 || view.settings.IsPaused || view.explainOutage() != ""
	previousTimers := h.stallTimers
	h.stepTime, h.stallTimers = now, map[base.UnitID]*stallTimer{}
	for index := range view.units {
		unit := &view.units[index]
		name := unit.getSecondaryName()
		if slot, _ := view.findSlot(name); isSuspended || !unit.IsDegraded() || view.isInMaintenance(slot) {
			continue
		}
		timer := previousTimers[unit.ID]
		if timer == nil || timer.secondaryName != name {
			timer = newStallTimer(*unit, view.stalls)
		}
		if h.stallTimers[unit.ID] = timer; unit.primary == nil {
			continue
		}
		secondary := h.units.GetReplicaStatus(unit.ID, name)
		if secondary != nil && (secondary.IsDiskHung || secondary.IsDiskFull || h.units.IsOnProbation(unit.ID, name)) {
			secondary = nil
		}
		unit.isOverdue = timer.advance(elapsed, timeout, unit.primary, secondary)
	}
	isAnswering := map[string]bool{}
	for _, slot := range view.slots {
		isAnswering[slot.GetDiskName()] = isAnswering[slot.GetDiskName()] || slot.status != nil
	}
	for disk, p := range h.probations {
		p.advance(elapsed, timeout, isAnswering[disk])
	}
}

// recordTimers lets the next leader continue them. Otherwise leaders that change within the timeout would never heal.
func (h *Healer) recordTimers(view clusterView) (err error) {
	var command metadata.RecordStalls
	for _, unit := range view.units {
		if timer := h.stallTimers[unit.ID]; timer != nil {
			if stall := timer.getRecord(unit, view.settings.Timeout); stall.Duration+stall.SilentDuration > 0 {
				command.Stalls = append(command.Stalls, stall)
			}
		}
	}
	// Slots that have yet to answer this leader look like an outage, which resets the timers.
	if !slices.Equal(command.Stalls, view.stalls) && (h.hasPolledSlots() || view.explainOutage() == "") {
		_, err = metastore.Propose(h.leader, command)
	}
	return err
}

func (h *Healer) getProbation(slot slotView) *probation {
	disk := slot.GetDiskName()
	if h.probations[disk] == nil {
		h.probations[disk] = new(probation)
	}
	return h.probations[disk]
}

// replaceReplica needs the evidence of a removal without --force. The new slot's watcher then assigns it.
func (h *Healer) replaceReplica(ctx context.Context, r replacement) (err error) {
	old, hasOld := r.unit.FindPeer(r.unit.GetPrimary())
	if hasOld {
		err = h.units.CheckReplicaRemoval(ctx, r.unit.Unit, old)
	}
	if err == nil {
		err = h.units.ShrinkReplicaSet(r.unit.Unit, r.unit.GetPrimary(), func(counter base.FlushCounter) error {
			command := metadata.ReplaceReplica{Unit: r.unit.ID, Expected: r.unit.Mirror, Old: old.Name, New: r.target, Reason: r.cause, FlushCounter: counter}
			_, err := metastore.Propose(h.leader, command)
			return err
		})
	}
	return err
}

// CanReplace implements units.Replacer.
func (h *Healer) CanReplace(unit metadata.Unit, replica metadata.Replica) bool {
	return h.view.Load().canReplace(unit.ID, replica.Name)
}

// logFailure reports a failed step, which the job repeats.
func (h *Healer) logFailure(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		h.logLimiter.Do(func() { h.logger.Warn(message, "error", err) })
	}
}
