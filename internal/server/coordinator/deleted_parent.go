package coordinator

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
)

// emptyDeletedParents removes the pages of each parent of head that its unit has deleted, since that would refuse a new child.
// Only a restore adds such a head, if the units were at different steps of a removal.
func (c *Coordinator) emptyDeletedParents(head metadata.LayerID) (err error) {
	var rows metadata.LayerRows
	c.View(func(state *metadata.State) { rows = state.ListLayerRows(base.LayerLive, head) })
	for id, own := range rows {
		parent, search := own[0].Parent, &sweep{layer: head, unit: id}
		for isEmpty := parent == base.PlainHandle; err == nil && !isEmpty; {
			err = c.runOnUnits([]base.UnitID{id}, func(ctx context.Context, _ base.UnitID, session *initiator.Session) error {
				_, stored, err := session.GetLayersFrom(ctx, parent)
				if isEmpty = len(stored) == 0 || stored[0].Handle != parent || stored[0].State != base.LayerDeleted || stored[0].PageCount == 0; err != nil || isEmpty {
					return err
				}
				ranges, err := search.takeRanges(c)
				if err != nil {
					return err
				}
				return session.RemoveLayer(ctx, parent, ranges)
			})
		}
	}
	return err
}
