package nodefault

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// landingRecord accumulates the records of the successive processes of one unit
// replica. It belongs to whoever has claimed the replica.
type landingRecord struct {
	landings []history.Landing
	hadFault bool
	unitName string
}

// selectUnit returns a copy of the record for a process that is now a replica of unitName. One that has moved lacks that unit's earlier landings.
func (r landingRecord) selectUnit(unitName string) landingRecord {
	if unitName != r.unitName {
		return landingRecord{hadFault: true, unitName: unitName}
	}
	r.landings = slices.Clip(r.landings)
	return r
}

// fetchLandings appends the record of the running process.
func (r *landingRecord) fetchLandings(ctx context.Context, unit *node) error {
	for nextIndex := 0; ; {
		page, err := control.FaultClient{MetricsURL: unit.MetricsURL}.GetLandings(ctx, nextIndex)
		if err != nil {
			return fmt.Errorf("fetch the landing record of %s: %w", unit.Name, err)
		}
		if len(page.Landings) == 0 {
			return nil
		}
		r.hadFault = r.hadFault || page.FirstIndex != nextIndex
		nextIndex = page.FirstIndex + len(page.Landings)
		r.landings = append(r.landings, page.ConvertLandings()...)
	}
}

// CollectLandings returns the record of every present unit replica. Call it after every fault is healed.
func (i *Injector) CollectLandings(ctx context.Context) ([]history.UnitRecord, error) {
	var group errgroup.Group
	replicasByUnit, err := i.ListReplicas(ctx)
	if err != nil {
		return nil, err
	}
	var replicas []*node
	for _, name := range slices.Sorted(maps.Keys(replicasByUnit)) {
		replicas = append(replicas, replicasByUnit[name]...)
	}
	records := make([]history.UnitRecord, len(replicas))
	for index, unit := range replicas {
		group.Go(func() error {
			record := i.landings[unit].selectUnit(i.getUnitName(unit))
			err := record.fetchLandings(ctx, unit)
			records[index] = history.UnitRecord{Name: unit.Name, Unit: record.unitName, Landings: record.landings, HadFault: record.hadFault}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return records, nil
}
