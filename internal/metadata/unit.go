package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// UnitStatus says whether a unit's storage may be used.
type UnitStatus uint8

const (
	// UnitOutOfService is a new or silent unit. Its files wait for it.
	UnitOutOfService UnitStatus = iota
	// UnitInService is a unit that a leader has taken over.
	UnitInService
	// UnitQuarantined is a unit that came back old or empty. Its files wait for the right disk.
	UnitQuarantined
)

func (status UnitStatus) String() string {
	return [...]string{"out-of-service", "in-service", "quarantined"}[status]
}

// UnitSpec is the description of a logical unit that is fixed when it is added.
type UnitSpec struct {
	Name       string
	Size       uint64 // Usable bytes from offset 0; rounded down to whole blocks.
	TargetName string
	LUN        uint64
	Designator []byte // The NAA designator from VPD page 83h (RFC 8154 §2.3.1).
	// ThirdParty is a plain SPC-4 target: it has no control API and no key admission.
	ThirdParty bool
	// CHAPUser and CHAPSecret are the credentials of a third-party target, if it has any.
	CHAPUser, CHAPSecret string
	// HasEUI64Designator means that Designator is an EUI-64 instead.
	HasEUI64Designator bool
	// Incarnation is drawn at random for each addition of a third-party unit, whose Designator
	// outlasts its removal. It is 0 for other units, and for those added before cluster version 3.
	Incarnation uint64 `since:"3"`
}

// Unit is a logical unit.
type Unit struct {
	UnitSpec
	ID     base.UnitID
	Status UnitStatus
	Reason string // Why the unit is not in service.
	// Term is the last term whose leader preempted all older leaders on the unit.
	Term          base.Term
	Draining      bool
	FlushCounter  base.FlushCounter // The highest value recorded (safety rule 13).
	HomeFileCount uint64
	ZeroingCount  uint64 // The number of records written to the reuse log.

	Replicas []Replica
	Mirror   base.ReplicaSet

	// OpenRecordCount is how many of the newest records are open; see RecordKind.
	OpenRecordCount uint64 `since:"2"`
	// FreedEnd is the end of the highest block that a file has freed. Dirty space above it takes no disk space.
	FreedEnd base.DeviceOffset `since:"2"`
	// MarkWindow is zero until a leader has swapped the unit's mark.
	MarkWindow base.MarkWindow `since:"2"`
	// OpenBatchCount is the number of zeroing batches that the newest open record has had.
	OpenBatchCount uint32 `since:"3"`
	// InterruptedMoves are the moves to the unit that a BeginTerm has abandoned since the unit's last zeroing.
	// A server that was behind abandons moves that the lost servers had committed, and a restore must still find those.
	InterruptedMoves []RecordedMove `since:"3"`
	// UnrecordedCommits are the committed relocations to the unit that its reuse log does not yet show as such, oldest first.
	UnrecordedCommits []RelocationID `since:"3"`
	// UnverifiedEpoch is that of a replica set which lost entries of the log may have replaced, or 0.
	UnverifiedEpoch base.Epoch `since:"3"`
	// Stamp is the newest that a third-party unit is known to have held.
	Stamp UnitStamp `since:"3"`
	// UnrecordedRemovals are the latest removals of hosts that its reuse log lacks.
	UnrecordedRemovals []HostRemoval `since:"4"`
	// HasUnconfirmedAllocations is set only in a backup: see ApplyUnconfirmed.
	HasUnconfirmedAllocations bool        `since:"4"`
	RestoredLog               RestoredLog `since:"5"`
	Archive                   UnitArchive `since:"7"`
	// TrustedProcessID is that of the latest TrustReplica.
	TrustedProcessID uint64         `since:"7"`
	Conversion       ConversionMode `since:"7"`
	Target           TargetState    `since:"7"`
	// FlattensClones permits the running drain to flatten the clones that depend on the unit.
	FlattensClones bool `since:"7"`
	// IsMissingReplica is set from the removal of a replica until its successor, or until AcknowledgeDisk accepts one copy.
	IsMissingReplica bool              `since:"8"`
	Witnesses        RestoredWitnesses `since:"8"`
	// PairedEpoch is the latest epoch whose secondary may have been in sync, or 0. For the present epoch, see MayBeRedundant.
	PairedEpoch base.Epoch `since:"8"`
	// PairedReplicas names those of PairedEpoch, apart from one that the operator has given up. See ListPairedReplicas.
	PairedReplicas []string `since:"8"`
}

func (u Unit) acceptsAllocations() bool { return !u.Draining && u.Status != UnitQuarantined }

// GetUnit returns the unit with the given id.
func (s *State) GetUnit(id base.UnitID) (Unit, error) {
	unit, found := s.units.Get(id)
	if !found {
		return unit, fmt.Errorf("unit %d: %w", id, ErrNotFound)
	}
	return unit, nil
}

// LookupUnit returns the unit with the given name.
func (s *State) LookupUnit(name string) (Unit, error) {
	for _, unit := range s.units.All() {
		if unit.Name == name {
			return unit, nil
		}
	}
	return Unit{}, fmt.Errorf("unit %q: %w", name, ErrNotFound)
}

// ListUnits returns every unit, ordered by id.
func (s *State) ListUnits() []Unit { return s.units.Values() }

// IsUnitReady reports whether the current leader may grant, mediate and zero on unit (safety rule 5).
func (s *State) IsUnitReady(unit Unit) bool {
	return unit.Status == UnitInService && unit.Term == s.last.Term
}

func (s *State) checkUnitReady(unit Unit) error {
	switch {
	case unit.Status == UnitQuarantined:
		return fmt.Errorf("%w: %s: %s", ErrQuarantined, unit.Name, unit.Reason)
	case !s.IsUnitReady(unit):
		return fmt.Errorf("%w: %s", ErrUnitUnavailable, unit.Name)
	default:
		return nil
	}
}

func (s *State) isThirdParty(id base.UnitID) bool {
	unit, _ := s.units.Get(id)
	return unit.ThirdParty
}

// updateUnit stores the changes that update makes to a unit.
func (s *State) updateUnit(id base.UnitID, update func(*Unit) error) (Unit, error) {
	unit, err := s.GetUnit(id)
	if err != nil {
		return unit, err
	}
	err = update(&unit)
	s.units.Set(id, unit)
	return unit, err
}

// BeginTerm is the first command of every leader. No unit is ready until the
// leader has activated it, and its predecessor's relocations and prepared layers are abandoned.
type BeginTerm struct {
	Term   base.Term
	Leader string
}

func (c BeginTerm) apply(s *State) (None, error) {
	if c.Term <= s.last.Term {
		return None{}, nil
	}
	for _, relocation := range s.relocations.Values() {
		if s.GetClusterVersion() >= base.ClusterVersion3 {
			s.recordInterruptedMoves(relocation)
		}
		s.endRelocation(relocation, false)
	}
	s.abandonLayers(s.preparedLayers.Keys())
	s.last.Term = c.Term
	s.logEvent(Event{Kind: EventFailover, Subject: c.Leader, Cause: fmt.Sprintf("elected in term %d", c.Term)})
	return None{}, nil
}

// AddUnit adds a unit, out of service and entirely dirty. Its first replica is the primary.
type AddUnit struct {
	UnitSpec
	Replicas []Replica
}

func (c AddUnit) apply(s *State) (Unit, error) {
	c.Size -= c.Size % base.BlockSize
	if err := CheckName(c.Name); err != nil {
		return Unit{}, err
	}
	if c.Size == 0 || c.Size > MaxUnitSize || len(c.Replicas) == 0 {
		return Unit{}, fmt.Errorf("%w: unit %q has size %d and %d replicas", ErrInvalid, c.Name, c.Size, len(c.Replicas))
	}
	for _, other := range s.units.All() {
		if other.Name == c.Name || len(c.Designator) > 0 && slices.Equal(other.Designator, c.Designator) {
			return Unit{}, fmt.Errorf("unit %q: %w as %q", c.Name, ErrExists, other.Name)
		}
	}
	s.last.Unit++
	unit := Unit{UnitSpec: c.UnitSpec, ID: s.last.Unit, Reason: "newly added", Mirror: base.ReplicaSet{Epoch: 1}}
	for _, replica := range c.Replicas {
		if err := unit.addReplica(replica); err != nil {
			return Unit{}, err
		}
	}
	unit.Archive.AdditionIndex = s.getAdditionIndex()
	if s.IsArchiveActive() {
		unit.countIdentityRecord()
	} else if s.GetClusterVersion() >= base.ClusterVersion4 {
		unit.UnrecordedRemovals = s.listHostRemovals()
	}
	s.units.Set(unit.ID, unit)
	s.addDirtySpace(unit.ID, base.NewRange(base.DeviceOffset(0), unit.Size))
	s.logEvent(Event{Kind: EventUnit, Subject: unit.Name, Cause: "added"})
	return unit, s.updateSlotsOf(unit)
}

// ActivateUnit puts a unit in service for the current term. The leader has
// reserved it, preempted all older leaders, and seen that FencedKeys are gone.
// Fences that began after that observation stay pending, and block their files.
type ActivateUnit struct {
	Unit         base.UnitID
	FencedKeys   []base.Key
	FlushCounter base.FlushCounter `since:"7"` // See ConfirmFence.
}

func (c ActivateUnit) apply(s *State) (None, error) {
	_, err := s.updateUnit(c.Unit, func(unit *Unit) error {
		if unit.Status == UnitQuarantined {
			return s.checkUnitReady(*unit)
		}
		unit.Term, unit.Witnesses.AreAwaited = s.last.Term, false
		s.setUnitStatus(unit, UnitInService, "")
		return nil
	})
	if err != nil {
		return None{}, err
	}
	return ConfirmFence{Unit: c.Unit, Keys: c.FencedKeys, FlushCounter: c.FlushCounter}.apply(s)
}

// SuspendUnit logs a silent unit out of service (safety rule 4).
type SuspendUnit struct {
	Unit   base.UnitID
	Reason string
}

func (c SuspendUnit) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		if unit.Status == UnitInService {
			s.setUnitStatus(unit, UnitOutOfService, c.Reason)
		}
		return nil
	})
}

// QuarantineUnit records that a unit has lost data (safety rule 13).
type QuarantineUnit struct {
	Unit   base.UnitID
	Reason string
}

func (c QuarantineUnit) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		s.setUnitStatus(unit, UnitQuarantined, c.Reason)
		return nil
	})
}

// LiftQuarantine lets the leader examine a quarantined unit again, after the
// operator has restored its current disk.
type LiftQuarantine struct {
	Unit base.UnitID
}

func (c LiftQuarantine) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		if unit.Status != UnitQuarantined {
			return fmt.Errorf("%w: unit %q is not quarantined", ErrInvalid, unit.Name)
		}
		s.setUnitStatus(unit, UnitOutOfService, "quarantine lifted")
		return nil
	})
}

func (s *State) setUnitStatus(unit *Unit, status UnitStatus, reason string) {
	if unit.Status != status {
		s.logEvent(Event{Kind: EventUnit, Subject: unit.Name, Cause: status.String(), Detail: reason})
	}
	unit.Status, unit.Reason = status, reason
}

// UnitFlushCounter is a flush counter that the leader has seen on a unit.
type UnitFlushCounter struct {
	Unit    base.UnitID
	Counter base.FlushCounter
}

// RecordFlushCounters raises the recorded flush counters. It ignores removed units.
type RecordFlushCounters struct {
	Counters []UnitFlushCounter
}

func (c RecordFlushCounters) apply(s *State) (None, error) {
	s.raiseFlushCounters(c.Counters...)
	return None{}, nil
}

func (s *State) raiseFlushCounters(counters ...UnitFlushCounter) {
	for _, seen := range counters {
		if unit, found := s.units.Get(seen.Unit); found && seen.Counter > unit.FlushCounter {
			unit.FlushCounter = seen.Counter
			s.units.Set(unit.ID, unit)
		}
	}
}

// RemoveUnit removes a unit that no file uses: one that has been drained, or a
// lost one whose files have all been deleted.
type RemoveUnit struct {
	Unit base.UnitID
}

func (c RemoveUnit) apply(s *State) (None, error) {
	unit, err := s.getUnusedUnit(c.Unit)
	if err != nil {
		return None{}, err
	}
	for _, id := range s.deletedFiles.Keys() {
		s.dropUnitExtents(id, c.Unit)
	}
	s.dropUnitLayers(c.Unit)
	s.free.RemoveUnit(c.Unit)
	s.pendingFrees.DeleteGroup(c.Unit)
	s.units.Delete(c.Unit)
	s.recordUnitRemoval(unit)
	if err := s.updateSlotsOf(Unit{ID: unit.ID}); err != nil {
		return None{}, err
	}
	s.logEvent(Event{Kind: EventUnit, Subject: unit.Name, Cause: "removed"})
	return ConfirmFence{Unit: c.Unit, Keys: s.fences.Keys()}.apply(s)
}

func (s *State) getUnusedUnit(id base.UnitID) (Unit, error) {
	unit, err := s.GetUnit(id)
	files := slices.DeleteFunc(s.ListUnitFiles(id), func(fileID base.FileID) bool {
		file, exists := s.files.Get(fileID)
		return exists && !slices.Contains(s.ListFileUnits(file), id) // It has only an unused handle.
	})
	if err == nil && len(files) > 0 {
		err = fmt.Errorf("unit %q is %w by %d files: drain it first", unit.Name, ErrInUse, len(files))
	}
	return unit, err
}

// PrepareUnitRemoval makes all free space of a unit that no file uses dirty. If the removal then
// fails, a zeroing record follows the record of the removal before any file has storage there again.
type PrepareUnitRemoval struct {
	Unit base.UnitID
}

var _ Command[None] = PrepareUnitRemoval{}

func (c PrepareUnitRemoval) apply(s *State) (None, error) {
	_, err := s.getUnusedUnit(c.Unit)
	s.free.MarkUnitDirty(c.Unit)
	return None{}, err
}

// dropUnitExtents frees the extents that a deleted file has on a unit that is being removed.
func (s *State) dropUnitExtents(id base.FileID, unit base.UnitID) {
	for _, extents := range [...]*extentMap{&s.committed, &s.provisional} {
		for _, extent := range slices.Collect(extents.scan(id, allBlocks)) {
			if extent.Unit == unit {
				s.freeExtents(id, extent.Range)
				s.dropBirths(id, extent.Range)
			}
		}
	}
}
