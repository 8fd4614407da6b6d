package nodefault

import (
	"context"
	"fmt"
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

// CollectLandings returns the record of every unit replica. Call it after every fault is healed.
func (i *Injector) CollectLandings(ctx context.Context) ([]history.UnitRecord, error) {
	var group errgroup.Group
	records := make([]history.UnitRecord, len(i.cluster.Units))
	for index, unit := range i.cluster.Units {
		group.Go(func() error {
			record := landingRecord{slices.Clip(i.landings[unit].landings), i.landings[unit].hadFault}
			err := record.fetchLandings(ctx, unit)
			records[index] = history.UnitRecord{Name: unit.Name, Unit: unit.Unit, Landings: record.landings, HadFault: record.hadFault}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return records, nil
}
