package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// switchoverTimeout bounds the wait for a pair before its switchover, and for its second copy afterwards.
	switchoverTimeout  = time.Minute
	switchoverInterval = 200 * time.Millisecond
	// openImagePauseFactor is how much longer than a batch the pause after it is, if the image is open.
	openImagePauseFactor = 3
)

// rebalanceJob moves one image. Its WorkerCount also bounds the images that are being moved, apart from those that fail or wait.
var rebalanceJob = jobs.Kind{Name: "rebalance", WorkerCount: 2, MinBackoff: time.Second, MaxBackoff: time.Minute}

// runRebalance executes the steps of metadata.Rebalance. The switchovers come first, one at a time.
func (c *Coordinator) runRebalance(ctx context.Context) {
	for wait.Sleep(ctx, drainInterval) {
		var steps []metadata.RebalanceStep
		switch c.View(func(state *metadata.State) { steps = state.GetRebalance().Steps }); {
		case len(steps) == 0:
		case steps[0].Primary != "":
			c.logFailure("cannot end a step of the rebalance", c.switchPrimary(ctx, steps[0]))
		default:
			c.startMoves(c.Clone())
		}
	}
}

func (c *Coordinator) endRebalanceStep(step metadata.RebalanceStep, abandonmentCause string) error {
	_, err := metastore.Propose(c.Leader, metadata.EndRebalanceStep{Step: step, AbandonmentCause: abandonmentCause})
	return err
}

// switchPrimary ends step once step.Primary is the primary of a pair that is in sync, or else after switchoverTimeout.
func (c *Coordinator) switchPrimary(ctx context.Context, step metadata.RebalanceStep) error {
	for deadline := time.Now().Add(switchoverTimeout); ; wait.Sleep(ctx, switchoverInterval) {
		state := c.Clone()
		unit, err := state.GetUnit(step.Unit)
		if !slices.Contains(state.GetRebalance().Steps, step) || ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil { // The unit has been removed.
			return c.endRebalanceStep(step, "")
		}
		waitReason := c.Units.ExplainImpairment(state, unit)
		switch secondary, _ := unit.FindPeer(unit.GetPrimary()); {
		case unit.GetPrimary().Name == step.Primary && waitReason == "":
			return c.endRebalanceStep(step, "")
		case secondary.Name != step.Primary:
			waitReason = cmp.Or(waitReason, "without replica "+step.Primary)
		default:
			waitReason = cmp.Or(waitReason, ExplainExclusion(unit), c.Units.ExplainSwitchoverRefusal(state, unit))
		}
		if time.Now().After(deadline) {
			return c.endRebalanceStep(step, fmt.Sprintf("unit %s is %s", unit.Name, cmp.Or(waitReason, "not ready for a switchover")))
		}
		if waitReason == "" {
			_, err := c.Units.ExcludeReplica(unit, unit.Mirror.PrimaryIndex, "rebalance")
			c.logFailure("cannot switch over", err, "unit", unit.Name)
		}
	}
}

// ExplainExclusion returns "" unless the operator has begun to empty or rebuild unit.
func ExplainExclusion(unit metadata.Unit) string {
	switch {
	case unit.Conversion != metadata.ConversionNone:
		return "being converted"
	case unit.Draining:
		return "being drained"
	default:
		return ""
	}
}

// ExplainMoveDelay returns "" unless a move has to wait for its destination or one of its sources.
func (c *Coordinator) ExplainMoveDelay(state *metadata.State, step metadata.RebalanceStep) string {
	file, err := state.GetFile(step.File)
	if _, unitError := state.GetUnit(step.Unit); err != nil || unitError != nil {
		return ""
	}
	for _, id := range append(state.ListFileUnits(file), step.Unit) {
		unit, _ := state.GetUnit(id)
		if impairment := c.Units.ExplainImpairment(state, unit); impairment != "" {
			return fmt.Sprintf("unit %s is %s", unit.Name, impairment)
		}
	}
	return ""
}

// startMoves adds jobs in the order of the steps. A new leader therefore continues the moves that have begun.
func (c *Coordinator) startMoves(state *metadata.State) {
	for _, step := range state.GetRebalance().Steps {
		if counts := c.Units.Jobs.GetStatistics()[rebalanceJob.Name]; counts.JobCount-counts.FailingCount >= rebalanceJob.WorkerCount {
			return
		}
		if c.ExplainMoveDelay(state, step) == "" {
			subject := fmt.Sprintf("file %d to unit %d", step.File, step.Unit)
			c.Units.Jobs.Add(rebalanceJob, subject, func(ctx context.Context) (jobs.Progress, error) { return c.moveBatch(ctx, step) })
		}
	}
}

// moveBatch checks the units before each batch. A move that has to wait ends its job, and startMoves adds another later.
func (c *Coordinator) moveBatch(ctx context.Context, step metadata.RebalanceStep) (jobs.Progress, error) {
	state, done := c.Clone(), jobs.Progress{IsDone: true}
	file, fileError := state.GetFile(step.File)
	unit, unitError := state.GetUnit(step.Unit)
	hasMoreCopies := func(id base.UnitID) bool {
		source, _ := state.GetUnit(id)
		return len(source.Replicas) > len(unit.Replicas)
	}
	switch {
	case !slices.Contains(state.GetRebalance().Steps, step):
		return done, nil
	case fileError != nil: // It has been deleted.
		return done, c.endRebalanceStep(step, "")
	case unitError != nil:
		return done, c.endRebalanceStep(step, "a destination was removed")
	case ExplainExclusion(unit) != "":
		return done, c.endRebalanceStep(step, fmt.Sprintf("unit %s is %s", unit.Name, ExplainExclusion(unit)))
	case c.ExplainMoveDelay(state, step) != "":
		return done, nil
	case slices.ContainsFunc(state.ListFileUnits(file), hasMoreCopies):
		return done, c.endRebalanceStep(step, fmt.Sprintf("unit %s keeps fewer copies than the source", unit.Name))
	}
	startTime := time.Now()
	moveCount, err := c.attemptRelocation(ctx, metadata.BeginRelocation{File: step.File, Destination: step.Unit})
	pause := time.Since(startTime)
	switch _, isUnreadable := errors.AsType[*unreadableError](err); {
	case err == nil && moveCount == 0:
		return done, c.endRebalanceStep(step, "")
	case metadata.IsTemporary(err):
		return jobs.Progress{Pause: maxAttemptDelay}, nil
	case isUnreadable || errors.Is(err, metadata.ErrNoSpace) || errors.Is(err, metadata.ErrLayered) || errors.Is(err, metadata.ErrInvalid):
		return done, c.endRebalanceStep(step, fmt.Sprintf("%q cannot move: %v", state.FindPath(file.ID), err))
	case len(state.ListOpens(step.File)) > 0:
		pause *= openImagePauseFactor
	}
	return jobs.Progress{Pause: pause}, err
}
