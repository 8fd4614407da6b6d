package survey

import (
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// RiskKind is a way in which a restore can lose data that a disk may still hold.
type RiskKind uint8

const (
	// RiskLostUnit is a unit that cannot be read. The restore removes it.
	RiskLostUnit RiskKind = iota
	// RiskLostReplica is a replica that may be newer than the one that the restore uses.
	RiskLostReplica
	// RiskOther concerns no single node.
	RiskOther
)

// Risk is a loss that an operator must accept.
type Risk struct {
	Kind RiskKind
	// Name is that of the unit or the replica.
	Name  string
	Cause string
	Paths []string
}

// Plan is the outcome of a restore, for the units as they were when it was made.
type Plan struct {
	State *metadata.State
	metadata.RestoreReport
	Risks []Risk
	// Notes say which copies are used, and which units are added or removed.
	Notes []string
	// KeptUnits has the units of State, and the point that the takeover leaves on each.
	KeptUnits map[*Unit]control.RestorePoint
}

func newHeader() metadata.Header { return metadata.Header{Time: metadata.NewTimestamp(time.Now())} }

// BeginPlan returns a plan whose State is a copy of the base, at the newest version that the units support, and with their present credentials.
func (s *Survey) BeginPlan() (Plan, error) {
	plan := Plan{State: s.Base.Clone(), KeptUnits: map[*Unit]control.RestorePoint{}}
	versions := []base.ClusterVersion{base.NewestClusterVersion}
	for _, unit := range s.Units {
		if unit.Failure == nil {
			versions = append(versions, unit.Found.Versions...)
		}
	}
	_, err := metadata.Execute(plan.State, newHeader(), metadata.RaiseClusterVersion{Version: slices.Min(versions)})
	for _, unit := range s.Units {
		if recorded, _ := s.Base.GetUnit(unit.ID); unit.ID != 0 && unit.Failure == nil && (recorded.CHAPUser != unit.CHAPUser || recorded.CHAPSecret != unit.CHAPSecret) {
			_, credentialsErr := metadata.Execute(plan.State, newHeader(), metadata.SetUnitCredentials{Unit: unit.ID, CHAPUser: unit.CHAPUser, CHAPSecret: unit.CHAPSecret})
			err = errors.Join(err, credentialsErr)
		}
	}
	plan.State.AwaitClientsOf(s.Latest, pki.AdminIdentity.Name)
	return plan, err
}
