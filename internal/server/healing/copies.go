package healing

import (
	"cmp"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
)

// mayHaveLostBlock reports whether a replica of unit has failed to copy a block since the copy in slot first left the unit.
// Only a rebuild into an empty slot reads every block, so only such a rebuild, once complete, outdates that failure.
func (c clusterView) mayHaveLostBlock(slot slotView, unit metadata.Unit) bool {
	var uncopiedEpoch base.Epoch
	firstEpoch := cmp.Or(slot.FirstRetirementEpoch, slot.status.Mirror.Epoch+1)
	for _, replica := range unit.Replicas {
		member, _ := c.findSlot(replica.Name)
		if member.status != nil {
			uncopiedEpoch = max(uncopiedEpoch, member.status.Mirror.UncopiedBlockEpoch)
		}
		if unit.Mirror.IsRedundant() {
			firstEpoch = max(firstEpoch, member.RebuildEpoch)
		}
	}
	return uncopiedEpoch >= firstEpoch
}

// isKeptForLostBlock reports whether slot has a former copy of unit, which may hold a block that the unit cannot read.
func (c clusterView) isKeptForLostBlock(slot slotView, unit unitView) bool {
	if slot.State == metadata.SlotAssigned || slot.status == nil {
		return false
	}
	isCopy := units.HoldsDataOf(*slot.status, unit.Unit) || slot.IsReplacedIn(unit.ID) && holdsReplacedCopy(slot.ReplicaSlot, unit.Unit, slot.status)
	return isCopy && c.mayHaveLostBlock(slot, unit.Unit)
}

// ListOutdatedCopies names the slots that may have a copy of unit which is out of sync, the best source of a restore first.
func (h *Healer) ListOutdatedCopies(state *metadata.State, unit metadata.Unit) []string {
	return h.getView(state).listOutdatedCopies(unit)
}

func (c clusterView) listOutdatedCopies(unit metadata.Unit) (names []string) {
	copies := slices.DeleteFunc(slices.Clone(c.slots), func(slot slotView) bool {
		if slot.status == nil {
			return slot.Unit != unit.ID || slot.State != metadata.SlotRetired
		}
		return slot.Unit != unit.ID || unit.IsInSync(slot.Replica) || !units.HoldsDataOf(*slot.status, unit)
	})
	// A copy is ranked by the last epoch in which it is known to have been complete.
	getEpoch := func(slot slotView) base.Epoch {
		switch {
		case slot.status == nil:
			return 0
		case slot.status.Mirror.IsResynchronizing:
			return min(cmp.Or(slot.FirstRetirementEpoch, slot.status.Mirror.Epoch), slot.status.Mirror.Epoch) - 1
		default:
			return slot.status.Mirror.Epoch
		}
	}
	slices.SortStableFunc(copies, func(a, b slotView) int { return cmp.Compare(getEpoch(b), getEpoch(a)) })
	for _, slot := range copies {
		names = append(names, slot.Name)
	}
	return names
}
