package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// SlotState says whose data a replica slot holds.
type SlotState uint8

const (
	// SlotFree holds no data that the cluster knows of.
	SlotFree SlotState = iota
	// SlotAssigned is a replica of ReplicaSlot.Unit.
	SlotAssigned
	// SlotRetired has left ReplicaSlot.Unit, and keeps its copy until it is erased.
	SlotRetired
)

func (state SlotState) String() string { return [...]string{"free", "assigned", "retired"}[state] }

// SlotSpec is the declaration of a replica slot: a unit process that the leader may assign to any unit.
type SlotSpec struct {
	Replica
	// Disk is the mount point of the slot's file system on its machine.
	Disk string
	// Size is that of the largest unit that the slot may hold, with the unit's reserved blocks.
	Size uint64
}

// ReplicaSlot is a slot and its use. It is assigned exactly while a unit lists a replica of its name.
type ReplicaSlot struct {
	SlotSpec
	Machine string
	State   SlotState
	Unit    base.UnitID // 0 for a free slot. The unit of a retired one may have been removed.
	// RetirementEpoch is that of the ReplaceReplica which retired the slot. It is 0 after an operator's
	// removal or a restore: the copy may then be the newest, so only the operator has it erased.
	RetirementEpoch base.Epoch
	// FirstRetirementEpoch is the first in which its copy was no replica of Unit, or 0. It outlasts a return, which copies only the changes.
	FirstRetirementEpoch base.Epoch
	// RebuildEpoch is that of the ReplaceReplica which chose the slot while it was free, or 0.
	RebuildEpoch base.Epoch
	// IsDiskFailed is the operator's verdict.
	IsDiskFailed bool
	// IsDiskMarked records that the disk has had its marker file, so a disk without one is not mounted.
	IsDiskMarked bool
}

// GetDiskName identifies the slot's disk in the cluster.
func (slot ReplicaSlot) GetDiskName() string { return slot.Machine + ":" + slot.Disk }

// IsReplacedIn reports whether the slot holds a copy of unit that a ReplaceReplica has retired.
func (slot ReplicaSlot) IsReplacedIn(unit base.UnitID) bool {
	return slot.State == SlotRetired && slot.Unit == unit && slot.RetirementEpoch != 0
}

// ListSlots returns the replica slots, ordered by name.
func (s *State) ListSlots() []ReplicaSlot { return s.replicaSlots.Values() }

// FindSlot returns the replica slot with the given node name.
func (s *State) FindSlot(name string) (ReplicaSlot, bool) { return s.replicaSlots.Get(name) }

// ExplainUnfitReplica returns why no planned change may leave replica as the only copy of its unit, or "".
func (s *State) ExplainUnfitReplica(replica Replica) string {
	slot, _ := s.replicaSlots.Get(replica.Name)
	switch machine, _ := s.FindReplicaMachine(replica.Name); {
	case slot.IsDiskFailed:
		return fmt.Sprintf("the disk of replica %s is marked as failed", replica.Name)
	case machine.IsInMaintenance():
		return fmt.Sprintf("the machine of replica %s is in maintenance", replica.Name)
	default:
		return ""
	}
}

// updateSlotsOf follows every change of the replicas of unit. It fails if one of them is a replica of another unit.
func (s *State) updateSlotsOf(unit Unit) error {
	for _, replica := range unit.Replicas {
		if slot, _ := s.replicaSlots.Get(replica.Name); slot.State == SlotAssigned && slot.Unit != unit.ID && !unit.ThirdParty {
			return fmt.Errorf("slot %q is %w by unit %d", slot.Name, ErrInUse, slot.Unit)
		}
	}
	s.assignSlots(unit, unit.Mirror.Epoch)
	return nil
}

// restoreSlotsOf records the replicas that a restore has found. If those have an old disk, any retired copy may be newer.
func (s *State) restoreSlotsOf(unit Unit, isOld bool) {
	restored, _ := s.units.Get(unit.ID)
	s.assignSlots(unit, restored.Mirror.Epoch+1) // A slot may have left in any later epoch.
	for _, slot := range s.replicaSlots.Values() {
		if isOld && slot.IsReplacedIn(unit.ID) {
			slot.RetirementEpoch = 0
			s.replicaSlots.Set(slot.Name, slot)
		}
	}
}

func (s *State) assignSlots(unit Unit, retirementEpoch base.Epoch) {
	for _, slot := range s.replicaSlots.Values() {
		index := slices.IndexFunc(unit.Replicas, func(replica Replica) bool { return replica.Name == slot.Name && !unit.ThirdParty })
		switch {
		case index >= 0:
			if slot.Unit != unit.ID {
				slot.FirstRetirementEpoch, slot.RebuildEpoch = 0, 0
			}
			slot.Replica, slot.State, slot.Unit, slot.RetirementEpoch = unit.Replicas[index], SlotAssigned, unit.ID, 0
		case slot.State == SlotAssigned && slot.Unit == unit.ID:
			slot.State, slot.FirstRetirementEpoch = SlotRetired, cmp.Or(slot.FirstRetirementEpoch, retirementEpoch)
		default:
			continue
		}
		s.replicaSlots.Set(slot.Name, slot)
	}
}

// ReplaceReplica retires the secondary Old, and adds the slot New, out of sync, in a new epoch. The primary stays.
// Old is empty for a unit that has one replica. New is free, or holds a retired copy of the same unit.
type ReplaceReplica struct {
	Unit     base.UnitID
	Expected base.ReplicaSet
	Old, New string
	Reason   string
	// FlushCounter is that of SetMirrorState.
	FlushCounter base.FlushCounter
}

func (c ReplaceReplica) apply(s *State) (Unit, error) {
	cause := fmt.Sprintf("replaced replica %s with %s: %s", c.Old, c.New, c.Reason)
	if c.Old == "" {
		cause = fmt.Sprintf("added replica %s: %s", c.New, c.Reason)
	}
	return s.reconfigureUnit(c.Unit, cause, func(unit *Unit) error {
		slot, found := s.replicaSlots.Get(c.New)
		secondary, _ := unit.FindPeer(unit.GetPrimary())
		switch {
		case unit.Mirror != c.Expected:
			return fmt.Errorf("%w from %+v to %+v", ErrStaleEpoch, c.Expected, unit.Mirror)
		case !found:
			return fmt.Errorf("slot %q: %w", c.New, ErrNotFound)
		case slot.IsDiskFailed || slot.State != SlotFree && !slot.IsReplacedIn(unit.ID):
			return fmt.Errorf("slot %q is %w, or its disk has failed", c.New, ErrInUse)
		case unit.ThirdParty || c.Old != secondary.Name:
			return fmt.Errorf("%w: replica %q is not the secondary of unit %q", ErrInvalid, c.Old, unit.Name)
		case unit.Status == UnitQuarantined:
			return s.checkUnitReady(*unit)
		}
		unit.Replicas, unit.Mirror = []Replica{unit.GetPrimary(), slot.Replica}, unit.Mirror.BeginEpoch(0)
		unit.IsMissingReplica, unit.FlushCounter = false, max(unit.FlushCounter, c.FlushCounter)
		if slot.State == SlotFree {
			slot.Unit, slot.RebuildEpoch = unit.ID, unit.Mirror.Epoch
			s.replicaSlots.Set(slot.Name, slot)
		}
		if old, isSlot := s.replicaSlots.Get(c.Old); isSlot {
			old.RetirementEpoch = unit.Mirror.Epoch
			s.replicaSlots.Set(old.Name, old)
		}
		return nil
	})
}

// FreeSlot records that a retired slot has been erased.
type FreeSlot struct {
	Name string
	// Unit and RetirementEpoch are those that the erasure was decided on.
	Unit            base.UnitID
	RetirementEpoch base.Epoch
}

func (c FreeSlot) apply(s *State) (ReplicaSlot, error) {
	slot, _ := s.replicaSlots.Get(c.Name)
	if slot.State != SlotRetired || slot.Unit != c.Unit || slot.RetirementEpoch != c.RetirementEpoch {
		return slot, fmt.Errorf("%w: slot %q has not been retired from unit %d in epoch %d", ErrStaleEpoch, c.Name, c.Unit, c.RetirementEpoch)
	}
	slot.State, slot.Unit, slot.RetirementEpoch, slot.FirstRetirementEpoch, slot.RebuildEpoch = SlotFree, 0, 0, 0, 0
	s.replicaSlots.Set(slot.Name, slot)
	s.logEvent(Event{Kind: EventHealing, Subject: slot.Name, Cause: "erased and free"})
	return slot, nil
}

// DiskChange is what ChangeDisk records.
type DiskChange uint8

const (
	// DiskMarked is a disk that has shown its marker file.
	DiskMarked DiskChange = iota
	// DiskFailed makes the leader move the disk's replicas away.
	DiskFailed
	// DiskRestored returns a disk to use. It may be a new one, without a marker file.
	DiskRestored
)

// ChangeDisk updates every slot of the disk whose ReplicaSlot.GetDiskName is Name.
type ChangeDisk struct {
	Name   string
	Change DiskChange
}

func (c ChangeDisk) apply(s *State) (None, error) {
	slots := slices.DeleteFunc(s.replicaSlots.Values(), func(slot ReplicaSlot) bool { return slot.GetDiskName() != c.Name })
	if len(slots) == 0 {
		return None{}, fmt.Errorf("disk %q: %w", c.Name, ErrNotFound)
	}
	for _, slot := range slots {
		switch c.Change {
		case DiskMarked:
			slot.IsDiskMarked = true
		case DiskFailed:
			slot.IsDiskFailed = true
		case DiskRestored:
			slot.IsDiskFailed, slot.IsDiskMarked = false, false
		default:
			return None{}, fmt.Errorf("%w: disk change %d", ErrInvalid, c.Change)
		}
		s.replicaSlots.Set(slot.Name, slot)
	}
	if c.Change != DiskMarked {
		s.logEvent(Event{Kind: EventHealing, Subject: c.Name, Cause: map[DiskChange]string{DiskFailed: "failed by the operator", DiskRestored: "restored"}[c.Change]})
	}
	return None{}, nil
}

func (c *checker) checkSlots() {
	unitsByReplica := map[string]base.UnitID{}
	for _, unit := range c.units.All() {
		for _, replica := range unit.Replicas {
			if !unit.ThirdParty {
				unitsByReplica[replica.Name] = unit.ID
			}
		}
	}
	for name, slot := range c.replicaSlots.All() {
		if id, isListed := unitsByReplica[name]; isListed != (slot.State == SlotAssigned) || isListed && id != slot.Unit {
			c.report("slot %q is %v for unit %d, but the unit that lists it is %d", name, slot.State, slot.Unit, id)
		}
	}
}
