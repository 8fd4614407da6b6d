package survey

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Healing moves replicas among slots, so neither the backup nor the configuration need name a unit's present ones.

// surveyedSlot is a replica slot of the backup or the configuration.
type surveyedSlot struct {
	metadata.Replica
	// record is zero unless the backup has the slot.
	record metadata.ReplicaSlot
	status *control.Status // nil if the slot is silent.
}

// ListSlots returns the addresses of the slots of state, which may be nil, and of the configuration.
func (c Config) ListSlots(state *metadata.State) (addresses []metadata.Replica) {
	if state != nil {
		for _, slot := range state.ListSlots() {
			addresses = append(addresses, slot.Replica)
		}
	}
	for _, machine := range c.Machines {
		for _, slot := range machine.Slots {
			if address := units.NewReplica(slot.UnitReplica); !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

func (c Config) pollSlots(ctx context.Context, backup *metadata.State) []surveyedSlot {
	addresses := c.ListSlots(backup)
	slots := make([]surveyedSlot, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		slots[index].Replica = address
		slots[index].record, _ = backup.FindSlot(address.Name)
		group.Go(func() {
			client := c.NewControlClient(0, address)
			defer client.HTTP.CloseIdleConnections()
			if status, err := client.GetStatus(ctx); err == nil {
				slots[index].status = &status
			}
		})
	}
	group.Wait()
	return slots
}

// listSlotCopies returns the slots that hold a copy of unit of any age, and the peers that those name.
func (d *replicatedDevice) listSlotCopies(unit metadata.Unit) (addresses []metadata.Replica) {
	var newest control.MirrorStatus
	for _, slot := range d.slots {
		if slot.status != nil && units.HoldsDataOf(*slot.status, unit) {
			if addresses = append(addresses, slot.Replica); slot.status.Mirror.Epoch > newest.Epoch {
				newest = slot.status.Mirror
			}
		}
	}
	for _, slot := range d.slots {
		if slot.Name == newest.PeerName && slot.ControlAddress == newest.PeerAddress {
			addresses = append(addresses, slot.Replica)
		}
	}
	return addresses
}

func (d *replicatedDevice) findSlot(name string) (surveyedSlot, bool) {
	index := slices.IndexFunc(d.slots, func(slot surveyedSlot) bool { return slot.Name == name })
	if index < 0 {
		return surveyedSlot{}, false
	}
	return d.slots[index], true
}

// followReplacements returns the members of unit: recorded, unless the newest replica has been in a later pair or in an earlier one.
func (d *replicatedDevice) followReplacements(unit metadata.Unit, recorded []metadata.Replica) []metadata.Replica {
	members, newest := slices.Clone(recorded), d.newest.status.Mirror
	if _, isSlot := d.findSlot(d.newest.Name); !slices.Contains(recorded, d.newest.Replica) || isSlot && newest.Epoch > unit.Mirror.Epoch {
		members = []metadata.Replica{d.newest.Replica}
		if index := slices.IndexFunc(d.replicas, d.isPeerOfNewest); index >= 0 {
			members = append(members, d.replicas[index].Replica)
		}
	}
	// A member that has been erased since may be another unit's now.
	return slices.DeleteFunc(members, func(member metadata.Replica) bool {
		slot, _ := d.findSlot(member.Name)
		if slot.status != nil && slot.status.NewestTerm != 0 {
			return slot.status.TargetName != unit.TargetName
		}
		return slot.record.State != metadata.SlotFree && slot.record.Unit != unit.ID && member != d.newest.Replica
	})
}

// hasLeftPair reports whether the slot r is not in the newest replica's pair, both of which answer in one epoch.
// It could have received later writes only from one of them, in a later epoch.
func (d *replicatedDevice) hasLeftPair(r *surveyedReplica) bool {
	_, isSlot := d.findSlot(r.Name)
	return isSlot && (r.status == nil || !r.hasUnitData || r.status.Mirror.Epoch < d.newest.status.Mirror.Epoch) && !d.isPeerOfNewest(r) &&
		slices.ContainsFunc(d.replicas, func(peer *surveyedReplica) bool {
			return d.isPeerOfNewest(peer) && peer.status != nil && peer.status.TargetName == d.newest.status.TargetName && peer.status.Mirror.Epoch == d.newest.status.Mirror.Epoch
		})
}

// listLaterCopies returns a risk for each outdated copy that left the unit after the old one that the operator has chosen.
func (d *replicatedDevice) listLaterCopies() (risks []Risk) {
	chosen, _ := d.findSlot(d.newest.Name)
	for _, slot := range d.slots {
		index := slices.IndexFunc(d.replicas, func(r *surveyedReplica) bool { return r.Replica == slot.Replica })
		var cause string
		switch epoch := d.newest.status.Mirror.Epoch; {
		case !d.newest.IsOld || slot.Name == d.newest.Name:
		case index < 0 && slot.status == nil && slot.record.IsReplacedIn(chosen.record.Unit) && slot.record.RetirementEpoch > max(epoch+1, chosen.record.RetirementEpoch):
			cause = "does not answer"
		case index >= 0 && d.isOutdatedCopy(d.replicas[index]) && d.replicas[index].status.Mirror.Epoch > epoch:
			cause = "has a later copy, which --old-replica " + slot.Name + " uses"
		}
		if cause != "" {
			risks = append(risks, Risk{Kind: RiskLostReplica, Name: slot.Name, Cause: fmt.Sprintf("replica %s may have writes that %s lacks: it %s", slot.Name, d.newest.Name, cause)})
		}
	}
	return risks
}
