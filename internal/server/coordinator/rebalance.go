package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/balance"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// loadRecordInterval is the time between updates of the loads that placement uses.
	loadRecordInterval = time.Minute
	// openFilePauseFactor is how much longer than a batch the pause after it is, if the file is open.
	openFilePauseFactor = 3
)

var relocationJob = jobs.Kind{Name: "relocation", WorkerCount: 2, MinBackoff: time.Second, MaxBackoff: time.Minute}

// RelocatePaced moves up to balance.MaxBatchSize of the extents that command selects, in batches
// that are short enough for a guest, each followed by a pause. isDone means that none remain.
func (c *Coordinator) RelocatePaced(ctx context.Context, command metadata.BeginRelocation) (isDone bool, err error) {
	command.MaxBytes = metadata.DefaultExtentSize
	for remainingBytes := uint64(balance.MaxBatchSize); remainingBytes > 0; {
		var isOpen bool
		c.View(func(state *metadata.State) { isOpen = len(state.ListOpens(command.File)) > 0 })
		pauseFactor := time.Duration(openFilePauseFactor)
		if !isOpen {
			command.MaxBytes, pauseFactor = remainingBytes, 1
		}
		startTime := time.Now()
		moveCount, err := c.RelocateBatch(ctx, command)
		if err != nil || moveCount == 0 {
			return err == nil, err
		}
		stall := time.Since(startTime)
		wait.Sleep(ctx, min(pauseFactor*stall, maxAttemptDelay))
		remainingBytes -= command.MaxBytes
		command.MaxBytes = min(balance.GetNextBatchSize(command.MaxBytes, stall), remainingBytes)
	}
	return false, nil
}

// relocateFiles moves each file that has a destination unit.
func (c *Coordinator) relocateFiles(ctx context.Context) {
	for wait.Sleep(ctx, drainInterval) {
		var files []metadata.File
		c.View(func(state *metadata.State) { files = state.ListPlannedRelocations() })
		// A partly moved file depends on two units, so few are started at a time.
		startedCount := 2*relocationJob.WorkerCount + c.Units.Jobs.GetStatistics()[relocationJob.Name].FailingCount
		for _, file := range files[:min(len(files), startedCount)] {
			c.Units.Jobs.Add(relocationJob, describeFile(file), func(ctx context.Context) (jobs.Progress, error) { return c.runRelocationStep(ctx, file.ID) })
		}
	}
}

func describeFile(file metadata.File) string {
	if file.IsImage {
		return fmt.Sprintf("image %q", file.Image.Name)
	}
	return fmt.Sprintf("file %d", file.ID)
}

func (c *Coordinator) runRelocationStep(ctx context.Context, id base.FileID) (jobs.Progress, error) {
	file, _ := c.getFile(id)
	if file.DestinationUnit == 0 { // It is cancelled, or the file is deleted.
		return jobs.Progress{IsDone: true}, nil
	}
	isDone, err := c.RelocatePaced(ctx, metadata.BeginRelocation{File: id, Destination: file.DestinationUnit})
	isRefused := errors.Is(err, metadata.ErrInvalid) || errors.Is(err, metadata.ErrNotFound) || errors.Is(err, metadata.ErrNoSpace)
	if current, _ := c.getFile(id); !isDone && !isRefused || current.DestinationUnit != file.DestinationUnit {
		return jobs.Progress{}, err
	}
	c.logFailure("a relocation is abandoned, because its destination is full, draining or removed", err, "file", id)
	_, err = metastore.Propose(c.Leader, metadata.PlanRelocation{File: id})
	return jobs.Progress{IsDone: true}, err
}

// recordUnitLoads logs the load of each unit that has changed noticeably.
func (c *Coordinator) recordUnitLoads(ctx context.Context) {
	for wait.Sleep(ctx, loadRecordInterval) {
		state, loads := c.Clone(), map[base.UnitID]base.Load{}
		for id, load := range c.Loads.SumByFile() {
			file, _ := state.GetFile(id)
			if !file.Placement.Striped {
				loads[file.HomeUnit] += load
			}
		}
		for _, unit := range state.ListUnits() {
			if load := loads[unit.ID]; max(load, unit.Load)-min(load, unit.Load) > (load+base.NegligibleLoad)/16 {
				_, err := metastore.Propose(c.Leader, metadata.RecordUnitLoad{Unit: unit.ID, Load: load})
				c.logFailure("cannot record the load of a unit", err, "unit", unit.Name)
			}
		}
	}
}

// PlanRebalance returns the moves of files that even out the units of state, once its planned relocations have ended.
func (c *Coordinator) PlanRebalance(state *metadata.State, files []metadata.File) []balance.Move {
	var units []balance.Unit
	indexes, loads := map[base.UnitID]int{}, c.Loads.SumByFile()
	for _, unit := range state.ListAllocatableUnits() {
		if space := state.GetUnitSpace(unit.ID); state.IsUnitReady(unit) {
			indexes[unit.ID] = len(units)
			units = append(units, balance.Unit{ID: unit.ID, Capacity: float64(space.Total), Usage: balance.Usage{Bytes: float64(space.Allocated)}})
		}
	}
	for _, file := range files {
		homeIndex, found := indexes[cmp.Or(file.DestinationUnit, file.HomeUnit)]
		if !found || file.Placement.Striped {
			continue
		}
		// A move takes all of a file, so the plan counts all of it at its home.
		home, size := &units[homeIndex], state.GetAllocatedBytes(file.ID)
		for _, id := range state.ListFileUnits(file) {
			if index, found := indexes[id]; found {
				units[index].Bytes -= float64(size - state.GetBytesOutsideUnit(file.ID, id))
			}
		}
		usage := balance.Usage{Bytes: float64(size), Load: float64(loads[file.ID])}
		home.Bytes, home.Load = home.Bytes+usage.Bytes, home.Load+usage.Load
		if file.DestinationUnit == 0 {
			home.Files = append(home.Files, balance.File{ID: file.ID, Usage: usage})
		}
	}
	return balance.PlanMoves(units)
}
