package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	// maxGoalExtension is how long after its duration a run fails if it has not reached its Goal.
	maxGoalExtension = 90 * time.Second
	goalPollInterval = 200 * time.Millisecond
)

// Goal lets a test reach a state on a machine of any speed. The workload's times become minimums: a late event
// keeps its whole duration, and the load outlasts every event. The rates of such a run are not meaningful.
type Goal struct {
	// BeforeHealing, if set, must hold before any fault is healed.
	BeforeHealing func(Counts) bool
	// BeforeEnd, if set, must hold before the load ends.
	BeforeEnd func(Counts) bool
}

// Counts is the progress of a run so far.
type Counts struct {
	HandoffCount, TakeoverCount, RefusedMigrationCount, FenceCount, AbortedCommandCount uint64
	// SavedWriteCount starts when the last event has ended.
	SavedWriteCount uint64
}

// extendForGoal returns a longer workload whose events have the durations that they have in w.
func extendForGoal(w workload.Workload) *workload.Workload {
	w.Events = slices.Clone(w.Events)
	for index, event := range w.Events {
		if remaining := w.Duration - event.At; event.Duration == nil || *event.Duration > remaining {
			w.Events[index].Duration = &remaining
		}
	}
	w.Duration += workload.Seconds(maxGoalExtension.Seconds())
	return &w
}

// startEventTask is startTask for a part of an event.
func (r *runner) startEventTask(task func() error) {
	r.eventTasks.Add(1)
	r.startTask(func() error {
		defer r.eventTasks.Done()
		return task()
	})
}

// waitBeforeHealing returns once the Goal, if there is one, lets faults be healed.
func (r *runner) waitBeforeHealing(ctx context.Context) error {
	if r.Goal == nil {
		return nil
	}
	return r.waitForCounts(ctx, r.Goal.BeforeHealing)
}

// waitForGoal returns once the load of a run with a Goal may end.
func (r *runner) waitForGoal(ctx context.Context) error {
	r.eventTasks.Wait()
	atEventsEnd, err := r.readCounts(ctx)
	if err = errors.Join(err, wait.UntilTime(ctx, r.origin.Add(r.period.End))); err != nil || r.Goal.BeforeEnd == nil {
		return err
	}
	return r.waitForCounts(ctx, func(counts Counts) bool {
		counts.SavedWriteCount -= atEventsEnd.SavedWriteCount
		return r.Goal.BeforeEnd(counts)
	})
}

func (r *runner) waitForCounts(ctx context.Context, isReached func(Counts) bool) error {
	for isReached != nil {
		counts, err := r.readCounts(ctx)
		if err != nil || isReached(counts) {
			return err
		}
		if time.Now().After(r.endTime) {
			return fmt.Errorf("the run has not reached its goal %v after its duration: %+v", maxGoalExtension, counts)
		}
		if err := wait.UntilTime(ctx, time.Now().Add(goalPollInterval)); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) readCounts(ctx context.Context) (counts Counts, err error) {
	counters, err := r.readCounters(ctx)
	counts.FenceCount = uint64(counters[counterID{string(pki.RoleServer), fencesMetric}])
	counts.AbortedCommandCount = uint64(counters[counterID{string(pki.RoleUnit), abortedCommandsMetric}])
	p := r.placement
	p.update(func() {
		counts.HandoffCount, counts.TakeoverCount, counts.RefusedMigrationCount = p.handoffLatency.Count, p.takeoverLatency.Count, p.refusedMigrationCount
	})
	for index := range r.Workload.HostCount {
		record, recordError := r.machines[index%len(r.machines)].GetRecord(ctx, index)
		if recordError != nil {
			return counts, recordError
		}
		counts.SavedWriteCount += record.Statistics.SavedWriteCount
	}
	return counts, err
}
