// Package survey finds the newest copy of each unit for a restore, and takes the units over. It needs no leader.
package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Config is the access of a restore to the units.
type Config struct {
	units.Config
	// OldReplicas are those that a restore may use although their disks lack saved writes.
	OldReplicas []string
	// Machines are those of the server's configuration.
	Machines []config.Machine
}

// Survey is a restore's view of the units. It runs without Raft. Nothing but
// TakeOver changes a unit, so a restore that is refused leaves the old cluster usable.
type Survey struct {
	// Base is the state to restore, from an archive or a backup. The comments call either the backup.
	Base *metadata.State
	// Latest is Base, unless the operator prefers that to a later archive.
	Latest  *metadata.State
	Units   []*Unit
	History base.History
	Term    base.Term
	// HighestKey is the highest host key that a unit knows.
	HighestKey base.Key
}

// Unit is a unit of the backup, or one that only the configuration lists.
type Unit struct {
	metadata.Unit // Its ID is 0 unless the backup has it.
	Device
	// Failure says why the unit cannot be read.
	Failure error
	Found   Inspection
	// IsLeftOut is set if TakeOver has not taken the unit. Later plans must not use it either, so they do not read it again.
	IsLeftOut bool
}

// Device is the access of a restore to one unit.
type Device interface {
	// inspect finds the newest copy of the data, and updates the replicas and the mirror state of unit for it.
	inspect(ctx context.Context, unit *metadata.Unit) (Inspection, error)
	ReadBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error)
	// takeOver ends the access of every older host and server. point is zero unless the restore keeps the unit.
	takeOver(ctx context.Context, history base.History, term base.Term, point control.RestorePoint) error
	// ListRisks says why the copy that inspect has chosen may not be the newest.
	ListRisks() []Risk
	close(ctx context.Context)
}

// Inspection is what the replicas of a unit have stored about earlier clusters.
type Inspection struct {
	Histories  []base.History
	Term       base.Term
	HighestKey base.Key
	Omissions  []control.Omission
	// Versions has the newest cluster version that each usable replica supports.
	Versions []base.ClusterVersion
	IsOld    bool // See surveyedReplica.
	// MayBeOld is set if Config.OldReplicas lists the newest replica. A backup's flush counter can lag, so only the reuse log may show its age.
	MayBeOld bool
	// History and RestorePoints are those of the newest replica.
	History       base.History
	RestorePoints []control.RestorePoint
}

// errUpgradeRequired fails the survey, so that the unit does not count as lost.
var errUpgradeRequired = errors.New("its release is too old for a restore; upgrade it to " + base.MinRelease + " or later")

// Begin inspects the units of backup, those in configured, and the third-party units in
// urlsByName, which also overrides the backup's addresses and credentials. Unless it fails, the caller calls Close.
func (c Config) Begin(ctx context.Context, backup *metadata.State, configured []config.LogicalUnit, urlsByName map[string]string) (*Survey, error) {
	units, err := applyUnitURLs(backup.ListUnits(), urlsByName)
	if err != nil {
		return nil, err
	}
	s := &Survey{Base: backup, Latest: backup, Term: backup.Term(), Units: c.listCandidates(backup, units, configured, c.pollSlots(ctx, backup))}
	err = inspectUnits(ctx, s.Units)
	var readded []*Unit
	for _, unit := range s.Units {
		if errors.Is(unit.Failure, reuselog.ErrAddedAgain) {
			later := metadata.Unit{UnitSpec: unit.UnitSpec, Replicas: unit.Replicas, Mirror: unit.Mirror}
			readded = append(readded, &Unit{Unit: later, Device: &thirdPartyDevice{Config: c, backupTerm: backup.Term()}})
		}
	}
	if s.Units = append(s.Units, readded...); err == nil {
		err = inspectUnits(ctx, readded)
	}
	if err != nil {
		s.Close(ctx)
		return nil, err
	}
	histories := []base.History{backup.GetHistory()}
	for _, unit := range s.Units { // The units of the backup come first.
		if unit.ID == 0 && unit.Failure == nil && !isRelated(unit.Found.Histories, histories) {
			unit.Failure = errors.New("it belongs to another history")
		}
		if unit.ID != 0 || unit.Failure == nil {
			histories = append(histories, unit.Found.Histories...)
			s.Term, s.HighestKey = max(s.Term, unit.Found.Term), max(s.HighestKey, unit.Found.HighestKey)
		}
	}
	s.History, s.Term = base.NewSuccessorHistory(histories...), s.Term+metadata.RestoreTermGap
	for _, unit := range s.Units {
		if unit.Mirror.Epoch > 1 { // It must also exceed an epoch that an earlier restore gave to a replica that is now silent.
			unit.Mirror.Epoch = max(unit.Mirror.Epoch, base.Epoch(s.Term))
		}
	}
	return s, nil
}

func inspectUnits(ctx context.Context, units []*Unit) error {
	var group errgroup.Group
	for _, unit := range units {
		group.Go(func() error {
			unit.Found, unit.Failure = unit.inspect(ctx, &unit.Unit)
			if errors.Is(unit.Failure, errUpgradeRequired) {
				return unit.Failure
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (c Config) listCandidates(backup *metadata.State, known []metadata.Unit, configured []config.LogicalUnit, slots []surveyedSlot) (candidates []*Unit) {
	configuredReplicas := map[string][]metadata.Replica{}
	for _, settings := range configured {
		for _, replica := range settings.Replicas {
			configuredReplicas[settings.Name] = append(configuredReplicas[settings.Name], units.NewReplica(replica))
		}
		// Only the designator identifies a unit: its name may have been removed and added again.
		known = append(known, metadata.Unit{UnitSpec: metadata.UnitSpec{Name: settings.Name, TargetName: settings.TargetName}})
	}
	for _, unit := range known {
		replicated := &replicatedDevice{Config: c, backupHistory: backup.GetHistory(), configured: configuredReplicas[unit.Name]}
		if unit.ID == 0 {
			replicated.excluded = backup.ListUnits()
		} else {
			replicated.slots = slots
		}
		candidate := &Unit{Unit: unit, Device: replicated}
		if unit.ThirdParty {
			candidate.Device = &thirdPartyDevice{Config: c, backupTerm: backup.Term()}
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// AreRelated reports whether a and b are one history, or are connected by a restore.
func AreRelated(a, b base.History) bool { return a.IsSameAs(b) || a.Succeeds(b.ID) || b.Succeeds(a.ID) }

// isRelated reports whether one of candidates is related to one of known.
func isRelated(candidates, known []base.History) bool {
	return slices.ContainsFunc(candidates, func(candidate base.History) bool {
		return slices.ContainsFunc(known, func(other base.History) bool { return AreRelated(candidate, other) })
	})
}

// TakeOver gives the new history to the cluster's own units of the backup that answer, and to
// the other units that plan keeps. No block is reused from then on, so the next plan stays true.
func (s *Survey) TakeOver(ctx context.Context, plan Plan) error {
	var group errgroup.Group
	for _, unit := range s.Units {
		point, isKept := plan.KeptUnits[unit]
		if unit.IsLeftOut = (unit.ID == 0 || unit.ThirdParty) && !isKept; unit.IsLeftOut {
			continue
		}
		group.Go(func() error {
			err := unit.takeOver(ctx, s.History, s.Term, point)
			if err != nil {
				return fmt.Errorf("take over unit %s: %w", unit.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Close ends the connections to the units.
func (s *Survey) Close(ctx context.Context) {
	for _, unit := range s.Units {
		unit.close(context.WithoutCancel(ctx))
	}
}
