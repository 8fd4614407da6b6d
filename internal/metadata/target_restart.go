package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A third-party target can restart on a copy from after the leader's last stamp. Each host therefore stamps its own
// flushes, and the unit then waits for those counters, as a rebooted replica does (safety rule 13).

// TargetState is what the leaders know about the restarts and the writers of a third-party unit.
type TargetState struct {
	// Generation is a PRgeneration of the target since its last restart, which resets that to 0 (SPC-4 §6.15.2). It is 0 if none is known.
	Generation uint32
	// HasRestarted keeps the unit out of service until ResumeTarget.
	HasRestarted bool
	// UnstampedLayouts have saved writes that neither a stamp nor a host covers, oldest first.
	UnstampedLayouts []EndedLayout
	// EndedLayoutCount numbers them.
	EndedLayoutCount uint64
	Slots            []StampSlot `since:"8"`
	// TrustCount counts the disks that an operator has trusted. Each ends the earlier receipts.
	TrustCount uint32 `since:"8"`
	// LastUnstampedKey is the last key from before cluster version 8. Those write without stamps until they have a slot.
	LastUnstampedKey base.Key `since:"8"`
}

// StampSlot is a block of the closed reuse log in which the holder of Key counts its flushes. The next holder continues the count.
type StampSlot struct {
	Block uint32
	Key   base.Key
	// Counter is the highest that is known to have been durable, and Host has written it.
	Counter base.FlushCounter
	Host    string
}

// FlushStamp is a counter that was durable in a StampSlot while the unit had TrustCount.
type FlushStamp struct {
	Unit              base.UnitID
	Block, TrustCount uint32
	Counter           base.FlushCounter
	Host              string
}

// FindSlot returns the slot of key.
func (t TargetState) FindSlot(key base.Key) (slot StampSlot, found bool) {
	if index := slices.IndexFunc(t.Slots, func(slot StampSlot) bool { return slot.Key == key }); index >= 0 && key != 0 {
		return t.Slots[index], true
	}
	return slot, false
}

// GetSlot returns the slot in block, which is empty if it has never been used.
func (t TargetState) GetSlot(block uint32) StampSlot {
	if index, found := t.searchSlot(block); found {
		return t.Slots[index]
	}
	return StampSlot{Block: block}
}

func (t TargetState) searchSlot(block uint32) (index int, found bool) {
	return slices.BinarySearchFunc(t.Slots, block, func(slot StampSlot, block uint32) int { return int(slot.Block) - int(block) })
}

// setSlot keeps Slots ordered by block.
func (t *TargetState) setSlot(slot StampSlot) {
	index, found := t.searchSlot(slot.Block)
	end := index
	if found {
		end++
	}
	t.Slots = slices.Concat(t.Slots[:index], []StampSlot{slot}, t.Slots[end:])
}

// RaiseCounter applies stamp to t, and reports whether that has changed it.
func (t *TargetState) RaiseCounter(stamp FlushStamp) (isRaised bool) {
	slot := t.GetSlot(stamp.Block)
	if isRaised = stamp.TrustCount == t.TrustCount && stamp.Counter > slot.Counter; isRaised {
		slot.Counter, slot.Host = stamp.Counter, stamp.Host
		t.setSlot(slot)
	}
	return isRaised
}

// restoreTarget follows a restore. Its own registrations hide a restart, so it assumes one if the hosts can verify the disk.
func (u *Unit) restoreTarget() {
	if u.Target.HasRestarted, u.Target.Generation = true, 0; !u.ThirdParty || !u.Witnesses.AreAwaited {
		u.Target = TargetState{}
	}
}

func (s *State) recordFlushStamps(stamps []FlushStamp) {
	for _, stamp := range stamps {
		if unit, found := s.units.Get(stamp.Unit); found && unit.Target.RaiseCounter(stamp) {
			s.units.Set(unit.ID, unit)
		}
	}
}

// AssignStampSlot gives Key, which is live, one of the first BlockCount blocks of the reuse log of Unit, apart from ReservedBlocks. It is idempotent.
type AssignStampSlot struct {
	Unit           base.UnitID
	Key            base.Key
	BlockCount     uint32
	ReservedBlocks []uint32
}

func (c AssignStampSlot) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		holder, isLive := s.FindKeyHolder(c.Key)
		if !isLive {
			return ErrFenced
		}
		// Only a takeover preempts the keys whose fences were deferred.
		if _, isAssigned := unit.Target.FindSlot(c.Key); isAssigned || !s.IsUnitReady(*unit) {
			return s.checkUnitReady(*unit)
		}
		for block := range c.BlockCount {
			slot := unit.Target.GetSlot(block)
			_, isLive := s.FindKeyHolder(slot.Key)
			if fence, _ := s.FindFence(slot.Key); !isLive && !slices.Contains(fence.PendingUnits, c.Unit) && !slices.Contains(c.ReservedBlocks, block) {
				if s.mayWriteUnstamped(*unit, c.Key) {
					unit.Target.addUnstampedLayout(EndedLayout{Host: holder.Host, Key: c.Key})
				}
				slot.Key = c.Key
				unit.Target.setSlot(slot)
				return nil
			}
		}
		return fmt.Errorf("%w: unit %q has stamps for only %d clients", ErrNoSpace, unit.Name, len(unit.Target.Slots))
	})
}

// RecordUnstampedWrite records a saved write that no stamp covers. Until the leader's next one, a restart of the target needs an operator.
type RecordUnstampedWrite struct {
	Unit base.UnitID
}

func (c RecordUnstampedWrite) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Target.addUnstampedLayout(EndedLayout{Host: unstampedWriterName})
		return nil
	})
}

// RecordTargetRestart takes a third-party unit out of service until ResumeTarget.
type RecordTargetRestart struct {
	Unit base.UnitID
}

func (c RecordTargetRestart) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Target.HasRestarted = true
		s.setUnitStatus(unit, UnitOutOfService, "its target has restarted")
		return nil
	})
}

// ResumeTarget records that the disk of Unit has the stamps of all its writers, or that an operator trusts it.
type ResumeTarget struct {
	Unit base.UnitID
	// Generation is the present one, and is not 0.
	Generation uint32
	IsTrusted  bool `since:"8"`
}

func (c ResumeTarget) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		target := &unit.Target
		if target.Generation, target.HasRestarted = c.Generation, false; c.IsTrusted || s.GetClusterVersion() < base.ClusterVersion8 {
			target.UnstampedLayouts = nil
		}
		if c.IsTrusted {
			target.TrustCount, target.Slots = target.TrustCount+1, slices.Clone(target.Slots)
			for index := range target.Slots {
				target.Slots[index].Counter = 0
			}
		}
		return nil
	})
}
