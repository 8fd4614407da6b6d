package coordinator

import (
	"context"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (c *Coordinator) listUnitsWithLayers() (ids []base.UnitID) {
	c.View(func(state *metadata.State) {
		for _, unit := range state.ListUnits() {
			if state.HasLayers(unit.ID) {
				ids = append(ids, unit.ID)
			}
		}
	})
	return ids
}

// recordPoolSizes makes the allocator count what a cleanup has freed in the pools of those units that are available.
func (c *Coordinator) recordPoolSizes(units []base.UnitID) error {
	return c.Units.RecordPoolSizes(slices.DeleteFunc(slices.Clone(units), c.isUnitUnavailable))
}

// checkRelocationFits refuses a move of a layered image that would stop halfway for lack of space.
func (c *Coordinator) checkRelocationFits(command metadata.BeginRelocation) error {
	var demand metadata.RelocationDemand
	if c.View(func(state *metadata.State) { demand = state.GetRelocationDemand(command) }); demand.ExtentBytes+demand.MaxPoolBytes <= demand.FreeBytes {
		return nil
	}
	poolBytes, err := c.MeasureLayers(demand.Sources)
	if err == nil {
		c.View(func(state *metadata.State) { err = state.CheckRelocationFits(demand, poolBytes) })
	}
	return err
}

// MeasureLayers asks units for the bytes of data that each layer has in their pools. After an error, it lacks some of them.
func (c *Coordinator) MeasureLayers(units []base.UnitID) (map[metadata.LayerID]uint64, error) {
	var mutex sync.Mutex
	byteCounts := map[metadata.LayerID]uint64{}
	err := c.runOnUnits(units, func(ctx context.Context, _ base.UnitID, session *initiator.Session) error {
		_, rows, err := session.GetLayers(ctx)
		mutex.Lock()
		defer mutex.Unlock()
		for _, row := range rows {
			byteCounts[metadata.LayerID(row.Generation)] += row.BlockCount * base.BlockSize
		}
		return err
	})
	return byteCounts, err
}
