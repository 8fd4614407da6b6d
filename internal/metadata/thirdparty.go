package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// SetUnitCredentials replaces the CHAP credentials of a third-party unit.
type SetUnitCredentials struct {
	Unit                 base.UnitID
	CHAPUser, CHAPSecret string
}

func (c SetUnitCredentials) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		if !unit.ThirdParty {
			return fmt.Errorf("%w: unit %q is not a third-party unit", ErrInvalid, unit.Name)
		}
		unit.CHAPUser, unit.CHAPSecret = c.CHAPUser, c.CHAPSecret
		s.logEvent(Event{Kind: EventUnit, Subject: unit.Name, Cause: "CHAP credentials replaced"})
		return nil
	})
}

// markThirdPartySpaceDirty makes the free space of third-party units dirty.
// Release 0.2.0 zeroed it with the UNMAP bit, which can leave another file's data.
func (s *State) markThirdPartySpaceDirty() {
	for _, unit := range s.units.Values() {
		if unit.ThirdParty {
			s.free.MarkUnitDirty(unit.ID)
		}
	}
}

// UnitStamp dates the disk of a third-party unit.
type UnitStamp struct {
	// Sequence is the slot of the reuse log that holds the stamp until a record replaces it.
	Sequence uint64
	Counter  uint64
}

// RestoredLog identifies the copy of a third-party unit's disk that the last restore used. Every later record is of the restored history.
type RestoredLog struct {
	RecordCount uint64
	// LastChecksum is that of the last record, which may have taken more batches on another copy. It is 0 if that record was damaged.
	LastChecksum uint32
}

// RecordUnitStamp records a stamp that is durable on a third-party unit.
type RecordUnitStamp struct {
	Unit  base.UnitID
	Stamp UnitStamp
	// Generation and EndedLayoutCount are those of the TargetState when the stamp began.
	Generation       uint32 `since:"7"`
	EndedLayoutCount uint64 `since:"7"`
}

func (c RecordUnitStamp) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Stamp = c.Stamp
		unit.Target.recordStamp(c.Generation, c.EndedLayoutCount)
		return nil
	})
}
