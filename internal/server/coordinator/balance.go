package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/balance"
	"github.com/fencefs/fencefs/internal/wait"
)

const balanceInterval = time.Second

// balanceUnits moves images off overloaded units. It logs nothing but the batches of a
// relocation, so an image whose move is interrupted stays intact, with extents on both units.
func (c *Coordinator) balanceUnits(ctx context.Context) {
	if c.config.BalanceLatency == 0 {
		return
	}
	planner := balance.Planner{MaxLatency: c.config.BalanceLatency}
	endedMoves := make(chan balance.Move)
	var group sync.WaitGroup
	defer group.Wait()
	ticker := time.NewTicker(balanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case move := <-endedMoves:
			planner.EndMove(move)
		case <-ticker.C:
			for _, move := range c.beginMoves(ctx, &planner) {
				group.Go(func() {
					c.logFailure("cannot move an image off an overloaded unit", c.relocateImage(ctx, move), "file", move.Image.ID)
					select {
					case endedMoves <- move:
					case <-ctx.Done():
					}
				})
			}
		}
	}
}

func (c *Coordinator) beginMoves(ctx context.Context, planner *balance.Planner) (moves []balance.Move) {
	planner.AddSamples(c.Units.TakeLoadSamples(), balanceInterval)
	state := c.Clone()
	listImages := func(unit base.UnitID) []balance.Image { return c.listMovableImages(ctx, state, unit) }
	canStore := func(unit base.UnitID, image balance.Image) bool { return canStoreImage(state, unit, image.ID) }
	for {
		move, found := planner.BeginMove(listImages, canStore)
		if !found {
			return moves
		}
		moves = append(moves, move)
	}
}

// canStoreImage reports whether a move to a unit keeps an image as redundant, and leaves a tenth of the unit free for growth.
func canStoreImage(state *metadata.State, unit base.UnitID, image base.FileID) bool {
	file, _ := state.GetFile(image)
	home, _ := state.GetUnit(file.HomeUnit)
	destination, _ := state.GetUnit(unit)
	space := state.GetUnitSpace(unit)
	return len(destination.Replicas) >= len(home.Replicas) && state.GetBytesOutsideUnit(image, unit)+space.Total/10 <= space.Free()
}

// listMovableImages returns the images that have had I/O on unit lately, with their shares of it.
func (c *Coordinator) listMovableImages(ctx context.Context, state *metadata.State, unit base.UnitID) (images []balance.Image) {
	offsets, err := c.Units.FetchAccessSamples(ctx, unit)
	c.logFailure("cannot sample an overloaded unit", err, "unit", unit)
	for id, count := range state.CountOffsetsByFile(unit, offsets) {
		if file, _ := state.GetFile(id); file.IsImage && !file.Placement.Striped && c.canRecallSafely(id) {
			images = append(images, balance.Image{ID: id, LoadShare: float64(count) / float64(len(offsets)), AllocatedBytes: state.GetAllocatedBytes(id)})
		}
	}
	return images
}

// canRecallSafely reports whether a recall of a file's layouts is unlikely to end in a fence.
// A host that cannot reach the servers continues its direct I/O while nobody waits (safety rule 9).
func (c *Coordinator) canRecallSafely(id base.FileID) bool {
	var layouts []metadata.Layout
	c.View(func(state *metadata.State) { layouts = state.ListFileLayouts(id) })
	return !slices.ContainsFunc(layouts, func(layout metadata.Layout) bool {
		return layout.Stock || c.GetSilenceTime(layout.Client) > c.config.RecallTimeout/2
	})
}

func (c *Coordinator) relocateImage(ctx context.Context, move balance.Move) error {
	state := c.Clone()
	file, _ := state.GetFile(move.Image.ID)
	source, _ := state.GetUnit(move.Source)
	destination, _ := state.GetUnit(move.Destination)
	c.config.Logger.Info("moving an image off an overloaded unit", "image", file.Image.Name,
		"source", source.Name, "destination", destination.Name, "bytes", move.Image.AllocatedBytes, "load_share", move.Image.LoadShare)
	c.config.Metrics.balanceMoves.Inc()
	for {
		startTime := time.Now()
		if _, err := c.RelocateBatch(ctx, metadata.BeginRelocation{File: file.ID, Destination: move.Destination}); err != nil {
			return err
		}
		if c.Clone().GetBytesOutsideUnit(file.ID, move.Destination) == 0 {
			return nil
		}
		wait.Sleep(ctx, time.Since(startTime)) // The guest runs half of the time.
		// An operator's relocation or drain takes precedence.
		if current, err := c.getFile(file.ID); err != nil || current.HomeUnit != move.Destination {
			return err
		}
		if !c.canRecallSafely(file.ID) {
			return fmt.Errorf("the holder of image %q is silent or a stock client", file.Image.Name)
		}
	}
}
