package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// newSlotFixture returns a synchronized pair on the machines a and b, and free slots on c and d. Each slot has its machine's name.
func newSlotFixture(t *testing.T) (*fixture, Unit) {
	f := newFixture(t, 0)
	for _, name := range []string{"a", "b", "c", "d"} {
		mustApply(f, PutMachine{Name: name, Slots: []SlotSpec{{Replica: Replica{Name: name}, Disk: "/disk", Size: testUnitSize}}})
	}
	unit := mustApply(f, AddUnit{UnitSpec{Name: "unit", Size: testUnitSize}, []Replica{{Name: "a"}, {Name: "b"}}})
	return f, f.synchronize(unit)
}

func (f *fixture) synchronize(unit Unit) Unit {
	return mustApply(f, SetMirrorState{Unit: unit.ID, Expected: unit.Mirror, Next: unit.Mirror.AddInSync(unit.Mirror.GetSecondaryIndex())})
}

func TestReplaceReplicaKeepsThePrimaryAndRetiresTheSecondary(t *testing.T) {
	f, unit := newSlotFixture(t)
	unit = mustApply(f, SetMirrorState{Unit: unit.ID, Expected: unit.Mirror, Next: unit.Mirror.BeginEpoch(1)})
	replace := func(old, next string) ReplaceReplica {
		return ReplaceReplica{Unit: unit.ID, Expected: unit.Mirror, Old: old, New: next}
	}
	requireError(f, replace("b", "c"), ErrInvalid)
	requireError(f, replace("", "c"), ErrInvalid)
	requireError(f, replace("a", "b"), ErrInUse)
	mustApply(f, ChangeDisk{"d:/disk", DiskFailed})
	requireError(f, replace("a", "d"), ErrInUse)
	requireError(f, RemoveMachine{"a"}, ErrInUse)

	first := replace("a", "c")
	unit = mustApply(f, first)
	requireEqual(f, "primary", unit.GetPrimary().Name, "b")
	requireEqual(f, "epoch and redundancy", []any{unit.Mirror.Epoch, unit.Mirror.IsRedundant()}, []any{first.Expected.Epoch + 1, false})
	requireError(f, first, ErrStaleEpoch)
	requireError(f, RemoveMachine{"a"}, ErrInUse)
	requireError(f, AddUnit{UnitSpec{Name: "other", Size: testUnitSize}, []Replica{{Name: "c"}}}, ErrInUse)

	retired, _ := f.FindSlot("a")
	requireEqual(f, "a is replaced", retired.IsReplacedIn(unit.ID), true)
	unit = mustApply(f, replace("c", "a"))
	unit = mustApply(f, replace("a", "c"))
	requireError(f, FreeSlot{"a", unit.ID, retired.RetirementEpoch}, ErrStaleEpoch)
	requireEqual(f, "state", mustApply(f, FreeSlot{"a", unit.ID, unit.Mirror.Epoch}).State, SlotFree)

	mustApply(f, QuarantineUnit{Unit: unit.ID})
	requireError(f, replace("c", "a"), ErrQuarantined)
}

func TestRemovedReplicaIsNotErasedByHealing(t *testing.T) {
	f, unit := newSlotFixture(t)
	unit = mustApply(f, RemoveReplica{Unit: unit.ID, Name: "b"})
	slot, _ := f.FindSlot("b")
	requireEqual(f, "state and erasability", []any{slot.State, slot.IsReplacedIn(unit.ID)}, []any{SlotRetired, false})
	requireError(f, ReplaceReplica{Unit: unit.ID, Expected: unit.Mirror, New: "b"}, ErrInUse)
	requireEqual(f, "missing replica", mustApply(f, ReplaceReplica{Unit: unit.ID, Expected: unit.Mirror, New: "c"}).IsMissingReplica, false)
}

func TestMaintenanceLeavesEachUnitAnInSyncCopy(t *testing.T) {
	f, unit := newSlotFixture(t)
	mustApply(f, SetMaintenance{"a", 1})
	requireError(f, SetMaintenance{"b", 1}, ErrInUse)
	mustApply(f, SetMirrorState{Unit: unit.ID, Expected: unit.Mirror, Next: unit.Mirror.BeginEpoch(0)})
	mustApply(f, SetMaintenance{"a", 2}) // An extension.
	mustApply(f, SetMaintenance{"a", 0})
	requireError(f, SetMaintenance{"a", 1}, ErrInUse)
	mustApply(f, SetMaintenance{"b", 1})
}

func TestReturningCopyKeepsItsFirstRetirement(t *testing.T) {
	f, unit := newSlotFixture(t)
	firstEpoch := unit.Mirror.Epoch + 1
	for _, names := range [][2]string{{"b", "c"}, {"c", "b"}, {"b", "c"}} {
		unit = mustApply(f, ReplaceReplica{Unit: unit.ID, Expected: unit.Mirror, Old: names[0], New: names[1]})
	}
	retired, _ := f.FindSlot("b")
	member, _ := f.FindSlot("c")
	requireEqual(f, "first retirement and rebuild", []any{retired.FirstRetirementEpoch, member.RebuildEpoch}, []any{firstEpoch, firstEpoch})
}

func TestOptionalEpochLeavesNoOnlyCopyOnAFailedDisk(t *testing.T) {
	f, unit := newSlotFixture(t)
	mustApply(f, ChangeDisk{"b:/disk", DiskFailed})
	command := SetMirrorState{Unit: unit.ID, Expected: unit.Mirror, Next: unit.Mirror.BeginEpoch(1), IsOptional: true}
	requireError(f, command, ErrInUse)
	command.IsOptional = false
	mustApply(f, command)
}

func TestRestoreDatesARetirementFromTheRestoredEpoch(t *testing.T) {
	f, unit := newSlotFixture(t)
	replacement, _ := f.FindSlot("c")
	f.resumeUnit(unit, []Replica{unit.Replicas[0], replacement.Replica}, base.ReplicaSet{Epoch: unit.Mirror.Epoch + 1000}, false, RestoredWitnesses{})
	retired, _ := f.FindSlot("b")
	requireEqual(f, "first retirement", retired.FirstRetirementEpoch, unit.Mirror.Epoch+1)
}
