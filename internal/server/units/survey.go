package units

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
	"github.com/fencefs/fencefs/internal/unit/control"
)

// Survey is a restore's view of the units. It runs without Raft. Nothing but
// TakeOver changes a unit, so a restore that is refused leaves the old cluster usable.
type Survey struct {
	backup  *metadata.State
	units   []*surveyedUnit
	history base.History
	term    base.Term
	// highestKey is the highest host key that a unit knows.
	highestKey base.Key
}

// surveyedUnit is a unit of the backup, or one that only the configuration lists.
type surveyedUnit struct {
	metadata.Unit // Its ID is 0 unless the backup has it.
	device
	// failure says why the unit cannot be read.
	failure error
	found   inspection
	// surveyedLog, lastChecksum and logFailure are the outcome of the latest read of the reuse log.
	surveyedLog
	lastChecksum uint32
	logFailure   error
	// hasLaterData caches planner.mayHoldLaterData, which reads gigabytes.
	hasLaterData *bool
	// isLeftOut is set if TakeOver has not taken the unit. Later plans must not use it either, so they do not read it again.
	isLeftOut bool
}

// device is the access of a restore to one unit.
type device interface {
	// inspect finds the newest copy of the data, and updates the replicas and the mirror state of unit for it.
	inspect(ctx context.Context, unit *metadata.Unit) (inspection, error)
	readBlocks(ctx context.Context, blocks base.DeviceRange) ([]byte, error)
	// takeOver ends the access of every older host and server. point is zero unless the restore keeps the unit.
	takeOver(ctx context.Context, history base.History, term base.Term, point control.RestorePoint) error
	// listRisks says why the copy that inspect has chosen may not be the newest.
	listRisks() []Risk
	close(ctx context.Context)
}

// inspection is what the replicas of a unit have stored about earlier clusters.
type inspection struct {
	histories  []base.History
	term       base.Term
	highestKey base.Key
	omissions  []control.Omission
	// versions has the newest cluster version that each usable replica supports.
	versions []base.ClusterVersion
	isOld    bool // See surveyedReplica.
	// mayBeOld is set if Config.OldReplicas lists the newest replica. A backup's flush counter can lag, so only the reuse log may show its age.
	mayBeOld bool
	// history and restorePoints are those of the newest replica.
	history       base.History
	restorePoints []control.RestorePoint
}

// errUpgradeRequired fails the survey, so that the unit does not count as lost.
var errUpgradeRequired = errors.New("its release is too old for a restore; upgrade it to " + base.MinRelease + " or later")

// BeginSurvey inspects the units of backup, those in configured, and the third-party units in
// urlsByName, which also overrides the backup's addresses and credentials. Unless it fails, the caller calls Close.
func (c Config) BeginSurvey(ctx context.Context, backup *metadata.State, configured []config.LogicalUnit, urlsByName map[string]string) (*Survey, error) {
	units, err := applyUnitURLs(backup.ListUnits(), urlsByName)
	if err != nil {
		return nil, err
	}
	s := &Survey{backup: backup, term: backup.Term(), units: c.listCandidates(backup, units, configured)}
	err = inspectUnits(ctx, s.units)
	var readded []*surveyedUnit
	for _, unit := range s.units {
		if errors.Is(unit.failure, reuselog.ErrAddedAgain) {
			later := metadata.Unit{UnitSpec: unit.UnitSpec, Replicas: unit.Replicas, Mirror: unit.Mirror}
			readded = append(readded, &surveyedUnit{Unit: later, device: &thirdPartyDevice{Config: c, backupTerm: backup.Term()}})
		}
	}
	if s.units = append(s.units, readded...); err == nil {
		err = inspectUnits(ctx, readded)
	}
	if err != nil {
		s.Close(ctx)
		return nil, err
	}
	histories := []base.History{backup.GetHistory()}
	for _, unit := range s.units { // The units of the backup come first.
		if unit.ID == 0 && unit.failure == nil && !isRelated(unit.found.histories, histories) {
			unit.failure = errors.New("it belongs to another history")
		}
		if unit.ID != 0 || unit.failure == nil {
			histories = append(histories, unit.found.histories...)
			s.term, s.highestKey = max(s.term, unit.found.term), max(s.highestKey, unit.found.highestKey)
		}
	}
	s.history, s.term = base.NewSuccessorHistory(histories...), s.term+metadata.RestoreTermGap
	for _, unit := range s.units {
		if unit.Mirror.Epoch > 1 { // It must also exceed an epoch that an earlier restore gave to a replica that is now silent.
			unit.Mirror.Epoch = max(unit.Mirror.Epoch, base.Epoch(s.term))
		}
	}
	return s, nil
}

func inspectUnits(ctx context.Context, units []*surveyedUnit) error {
	var group errgroup.Group
	for _, unit := range units {
		group.Go(func() error {
			unit.found, unit.failure = unit.inspect(ctx, &unit.Unit)
			if errors.Is(unit.failure, errUpgradeRequired) {
				return unit.failure
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (c Config) listCandidates(backup *metadata.State, units []metadata.Unit, configured []config.LogicalUnit) (candidates []*surveyedUnit) {
	configuredReplicas := map[string][]metadata.Replica{}
	for _, settings := range configured {
		for _, replica := range settings.Replicas {
			configuredReplicas[settings.Name] = append(configuredReplicas[settings.Name], NewReplica(replica))
		}
		// Only the designator identifies a unit: its name may have been removed and added again.
		units = append(units, metadata.Unit{UnitSpec: metadata.UnitSpec{Name: settings.Name, TargetName: settings.TargetName}})
	}
	for _, unit := range units {
		replicated := &replicatedDevice{Config: c, backupHistory: backup.GetHistory(), configured: configuredReplicas[unit.Name]}
		if unit.ID == 0 {
			replicated.excluded = backup.ListUnits()
		}
		candidate := &surveyedUnit{Unit: unit, device: replicated}
		if unit.ThirdParty {
			candidate.device = &thirdPartyDevice{Config: c, backupTerm: backup.Term()}
		}
		candidates = append(candidates, candidate)
	}
	return candidates
}

// isRelated reports whether one of candidates is one of known, or is connected to it by a restore.
func isRelated(candidates, known []base.History) bool {
	return slices.ContainsFunc(candidates, func(candidate base.History) bool {
		return slices.ContainsFunc(known, func(other base.History) bool {
			return candidate.IsSameAs(other) || candidate.Succeeds(other.ID) || other.Succeeds(candidate.ID)
		})
	})
}

// TakeOver gives the new history to the cluster's own units of the backup that answer, and to
// the other units that plan keeps. No block is reused from then on, so the next plan stays true.
func (s *Survey) TakeOver(ctx context.Context, plan RestorePlan) error {
	var group errgroup.Group
	for _, unit := range s.units {
		unit.isLeftOut = (unit.ID == 0 || unit.ThirdParty) && !slices.Contains(plan.keptUnits, unit)
		if unit.isLeftOut {
			continue
		}
		var point control.RestorePoint
		if slices.Contains(plan.keptUnits, unit) {
			point = s.newRestorePoint(unit)
		}
		group.Go(func() error {
			err := unit.takeOver(ctx, s.history, s.term, point)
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
	for _, unit := range s.units {
		unit.close(context.WithoutCancel(ctx))
	}
}
