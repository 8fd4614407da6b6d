package adminapi

import (
	"context"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (l leader) listUsage(_ context.Context, page admin.Page) ([]admin.Usage, error) {
	images := l.scanImagePage(page, func(metadata.File) bool { return true })
	units := map[base.UnitID]bool{}
	for _, file := range images {
		for _, unit := range l.state.GetLayer(file.Layering.Layer).ListUnits() {
			units[unit] = true
		}
	}
	poolBytes, measuredUnits := l.measureEachUnit(units)
	isUnmeasured := func(unit base.UnitID) bool { return !measuredUnits[unit] }
	usages := []admin.Usage{}
	for name, file := range images {
		usage := admin.Usage{
			Name: name, ID: file.ID, ProvisionedBytes: file.Size, AllocatedBytes: l.state.GetAllocatedBytes(file.ID), IOCounters: l.state.GetIOCounters(file.ID),
		}
		if !slices.ContainsFunc(l.state.GetLayer(file.Layering.Layer).ListUnits(), isUnmeasured) {
			usage.SnapshotBytes = new(l.state.SumPoolBytes(file.ID, poolBytes))
		}
		usages = append(usages, usage)
	}
	return usages, nil
}

// measureEachUnit is MeasureLayers that says which of units have answered.
func (l leader) measureEachUnit(units map[base.UnitID]bool) (poolBytes map[metadata.LayerID]uint64, measuredUnits map[base.UnitID]bool) {
	poolBytes, measuredUnits = map[metadata.LayerID]uint64{}, map[base.UnitID]bool{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for unit := range units {
		group.Go(func() {
			byteCounts, err := l.MeasureLayers([]base.UnitID{unit})
			mutex.Lock()
			defer mutex.Unlock()
			measuredUnits[unit] = err == nil
			for layer, byteCount := range byteCounts {
				poolBytes[layer] += byteCount
			}
		})
	}
	group.Wait()
	return poolBytes, measuredUnits
}
