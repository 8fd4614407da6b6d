package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// layerUsageInterval is the time between two records of the size of a unit's pool.
const layerUsageInterval = 10 * time.Second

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

// recordLayerUsage makes the allocator count the pools of the layers.
func (c *Coordinator) recordLayerUsage(ctx context.Context) {
	for wait.Sleep(ctx, layerUsageInterval); ctx.Err() == nil; wait.Sleep(ctx, layerUsageInterval) {
		c.logFailure("cannot record the size of a layer pool", c.recordPoolSizes())
	}
}

func (c *Coordinator) recordPoolSizes() error {
	units := slices.DeleteFunc(c.listUnitsWithLayers(), c.isUnitUnavailable)
	return c.runOnUnits(units, func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		pool, _, err := session.GetLayersFrom(ctx, base.MaxLayerHandle)
		var recorded uint64
		if c.View(func(state *metadata.State) { recorded = state.GetUnitSpace(unit).Layers }); err == nil && pool.UsedBytes != recorded {
			_, err = metastore.Propose(c.Leader, metadata.RecordLayerBytes{Unit: unit, ByteCount: pool.UsedBytes})
		}
		return err
	})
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
