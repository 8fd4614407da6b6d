package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// drainInterval is the time between searches for the files of draining units.
	drainInterval = 500 * time.Millisecond
	// maxExcludedRanges bounds metadata.BeginRelocation.Excluded.
	maxExcludedRanges = 4096
)

// drainJob has a long back-off, because each attempt recalls the file's layout and uses records of the reuse logs.
var drainJob = jobs.Kind{Name: "drain", WorkerCount: 1, MinBackoff: time.Second, MaxBackoff: time.Minute}

// drainUnits moves the files off every draining unit.
func (c *Coordinator) drainUnits(ctx context.Context) {
	for ctx.Err() == nil {
		var units []metadata.Unit
		c.View(func(state *metadata.State) {
			units = slices.DeleteFunc(state.ListUnits(), func(unit metadata.Unit) bool { return !unit.Draining || !state.IsUnitReady(unit) })
		})
		for _, unit := range units {
			state := c.Clone()
			for _, id := range state.ListUnitFiles(unit.ID) {
				subject := fmt.Sprintf("file %d", id)
				if file, _ := state.GetFile(id); file.IsImage {
					subject = fmt.Sprintf("image %q", file.Image.Name)
				}
				drain := &fileDrain{coordinator: c, file: id, unit: unit.ID}
				c.Units.Jobs.Add(drainJob, formatDrainSubject(subject, unit), drain.runStep)
			}
		}
		wait.Sleep(ctx, drainInterval)
	}
}

// DescribeDrainFailure names a file whose last attempt to leave unit has failed, and the error. It is empty if there is none.
func (c *Coordinator) DescribeDrainFailure(unit metadata.Unit) string {
	for _, failure := range c.Units.Jobs.ListFailures() {
		if file, found := strings.CutSuffix(failure.Subject, formatDrainSubject("", unit)); found && failure.Kind == drainJob.Name {
			return fmt.Sprintf("%s: %v", file, failure.LastError)
		}
	}
	return ""
}

func formatDrainSubject(file string, unit metadata.Unit) string {
	return file + " on unit " + unit.Name
}

// fileDrain moves one file off one unit.
type fileDrain struct {
	coordinator *Coordinator
	file        base.FileID
	unit        base.UnitID
	// unreadable holds the blocks that are left until all others have moved, or is nil.
	// A copy of them would hide the error, so they keep the drain from finishing.
	unreadable *unreadableError
}

// runStep moves one batch.
func (d *fileDrain) runStep(ctx context.Context) (jobs.Progress, error) {
	var hasWork bool
	command := metadata.BeginRelocation{File: d.file, Unit: d.unit}
	d.coordinator.View(func(state *metadata.State) {
		unit, _ := state.GetUnit(d.unit)
		file, err := state.GetFile(d.file)
		hasWork = err == nil && !file.IsSnapshot() && unit.Draining && state.IsUnitReady(unit) && slices.Contains(state.ListFileAndHandleUnits(file), d.unit)
		if d.unreadable != nil {
			command.Excluded = d.unreadable.blocks
		}
		if clone, found := state.FindCloneToFlatten(file, d.unit); found && unit.FlattensClones {
			command.File, command.Flattens = clone.ID, true
		}
	})
	if !hasWork {
		return jobs.Progress{IsDone: true}, nil
	}
	startTime := time.Now()
	moveCount, err := d.coordinator.attemptRelocation(ctx, command)                               // The job's back-off repeats it, and leaves the worker to others.
	if errors.Is(err, metadata.ErrZeroingPending) || errors.Is(err, metadata.ErrCleanupPending) { // Those jobs report their own failures.
		return jobs.Progress{Pause: retryInterval}, nil
	}
	if unreadable, isUnreadable := errors.AsType[*unreadableError](err); isUnreadable && len(command.Excluded) < maxExcludedRanges {
		d.unreadable = &unreadableError{command.Excluded.Union(unreadable.blocks), unreadable.cause}
	} else if err == nil && moveCount == 0 && d.unreadable != nil {
		err, d.unreadable = d.unreadable, nil // They may have been overwritten by the next attempt.
	}
	// The pause lets even the writer of the only file run half of the time.
	return jobs.Progress{IsDone: moveCount == 0, Pause: time.Since(startTime)}, err
}
