// Package restore rebuilds the metadata after the loss of every server. It runs without Raft or a leader.
package restore

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/restore/inference"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/units"
)

// Options lists the losses that an operator accepts. A unit or replica that is usable is used even if it is listed.
type Options struct {
	LostUnits, LostReplicas, OldReplicas []string
	AcceptsDataLoss                      bool
	// DiscardsLaterChanges restores the backup although an archive is newer, or a unit has later extents.
	DiscardsLaterChanges bool
	// UnitURLs has, by name, the URL of each third-party unit that no readable metadata has, or has with another secret.
	UnitURLs map[string]string
}

// Request is one restore.
type Request struct {
	Options
	Access units.Config
	// Configured and Machines are those in the server's configuration.
	Configured []config.LogicalUnit
	Machines   []config.Machine
	// Backup is nil if the operator gives none.
	Backup io.Reader
	// SaveState receives the result.
	SaveState func(*metadata.State) error
}

// maxAttemptCount allows for a leader that still runs. The first takeover ends its writes.
const maxAttemptCount = 3

var errArchiveAdvanced = errors.New("a leader of the old cluster is still writing the archive")

// restorer is the state of one Run.
type restorer struct {
	Request
	access survey.Config
	backup *metadata.State // nil without a backup.
	// hasTakenOver is set once a unit may have changed.
	hasTakenOver bool
}

// Run prepares the newest metadata that it finds for the units as they are now.
//
// It first only reads, and refuses any loss that the options do not accept. It then
// fences every host, deposes every server that still runs, and reads again.
func Run(ctx context.Context, request Request) (plan survey.Plan, err error) {
	r := restorer{Request: request, access: survey.Config{Config: request.Access, OldReplicas: request.OldReplicas, Machines: request.Machines}}
	if request.Backup != nil {
		r.backup, err = metadata.ReadSnapshot(bufio.NewReader(request.Backup))
		if err != nil {
			return plan, fmt.Errorf("%w; give a complete file from 'fencefs backup'", err)
		}
	}
	for range maxAttemptCount {
		if plan, err = r.attemptRestore(ctx); !errors.Is(err, errArchiveAdvanced) {
			break
		}
	}
	if err == nil {
		err = request.SaveState(plan.State)
	}
	switch {
	case err == nil:
		return plan, nil
	case r.hasTakenOver:
		return plan, fmt.Errorf("the old cluster may have lost its units, so repeat the restore: %w", err)
	default:
		return plan, fmt.Errorf("nothing was changed: %w", err)
	}
}

func (r *restorer) attemptRestore(ctx context.Context) (plan survey.Plan, err error) {
	found, err := findNewestArchive(ctx, &survey.DiskSearch{Config: r.access, Configured: r.Configured, URLsByName: r.UnitURLs}, r.backup)
	if err != nil {
		return plan, err
	}
	state, err := r.selectBase(found)
	if err == nil {
		err = r.checkNames(state, r.Configured, r.access.ListSlots(state))
	}
	if err != nil {
		return plan, err
	}
	s, err := r.access.Begin(ctx, state, r.Configured, r.UnitURLs)
	if err != nil {
		return plan, err
	}
	defer s.Close(ctx)
	if !state.IsArchiveActive() {
		return r.restoreByInference(ctx, s)
	}
	isRewind := r.DiscardsLaterChanges && found.state != nil && found.state.GetArchive().Position != state.GetArchive().Position
	if isRewind {
		s.Latest = found.state
	}
	acceptsLoss := r.AcceptsDataLoss || r.DiscardsLaterChanges || len(r.LostUnits)+len(r.LostReplicas)+len(r.OldReplicas) > 0
	return r.restoreArchivedState(ctx, &archivePlanner{Survey: s, access: r.access, found: found, isRewind: isRewind, acceptsLoss: acceptsLoss})
}

// selectBase returns the state to restore. A backup of one server can have commands that a revert has
// undone, so only a confirmed one replaces an archive that is shorter.
func (r *restorer) selectBase(found *searchResult) (*metadata.State, error) {
	switch {
	case r.DiscardsLaterChanges && (r.backup == nil || !r.backup.IsArchiveActive() && found.state != nil):
		return nil, errors.New("--discard-later-changes needs a backup from after the start of the archive")
	case r.backup == nil && found.state == nil:
		err := errors.New("no unit that answers has a readable archive; start the units, name a third-party unit with --unit-url, or give a backup")
		for _, damaged := range found.copies {
			err = errors.Join(err, fmt.Errorf("%s: %w", damaged.Name, damaged.failure))
		}
		return nil, errors.Join(err, found.labelFailure)
	case r.backup == nil:
		return found.state, nil
	case found.state == nil:
		return r.backup, r.checkReuseLogsAreOpen(found)
	}
	backup := r.backup.GetArchive()
	isNewer := backup.Position.Index > found.state.GetArchive().Position.Index
	if isNewer && backup.IsConfirmed || !isNewer && r.DiscardsLaterChanges {
		return r.backup, nil
	}
	return found.state, nil
}

// checkReuseLogsAreOpen refuses a backup from before the archive if the reuse logs no longer say what has happened since.
func (r *restorer) checkReuseLogsAreOpen(found *searchResult) error {
	for _, disk := range found.labeledDisks {
		if _, isOwn := findUnit(r.backup.ListUnits(), disk); isOwn && !r.backup.IsArchiveActive() {
			const format = "the backup precedes the archive that %s has used since, and no archive can be read; start the units that have one, or give a later backup"
			return errors.Join(fmt.Errorf(format, disk.Name), found.labelFailure)
		}
	}
	return nil
}

func (r *restorer) restoreArchivedState(ctx context.Context, planner *archivePlanner) (survey.Plan, error) {
	readings := planner.readUnits(ctx)
	plan, err := r.checkRisks(planner.makePlan(readings))
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return plan, err
	}
	r.hasTakenOver = true
	if err := planner.TakeOver(ctx, plan); err != nil {
		return plan, err
	}
	latest := planner.readUnits(ctx)
	isUnchanged := func(a, b unitReading) bool {
		return a.failure != nil || b.failure == nil && a.stamp == b.stamp && (a.readFailure != nil || b.readFailure == nil) && a.hasSameLayers(b, planner.Base)
	}
	if planner.hasAdvanced(latest) || !slices.EqualFunc(readings, latest, isUnchanged) {
		return plan, cmp.Or(ctx.Err(), errArchiveAdvanced)
	}
	return plan, nil
}

func (r *restorer) restoreByInference(ctx context.Context, s *survey.Survey) (survey.Plan, error) {
	if err := checkNoLayers(ctx, s); err != nil {
		return survey.Plan{}, err
	}
	planner := inference.NewPlanner(s)
	plan, err := r.checkRisks(planner.MakePlan(ctx))
	if err == nil {
		err = r.checkNoLaterData(ctx, planner, plan)
	}
	if err != nil {
		return plan, err
	}
	r.hasTakenOver = true
	if err := s.TakeOver(ctx, plan); err != nil {
		return plan, err
	}
	plan, err = r.checkRisks(planner.MakePlan(ctx))
	if err == nil {
		plan.Notes = append(plan.Notes, planner.DescribeLaterData(ctx, plan)...)
	}
	return plan, err
}

// checkNoLaterData refuses to lose the extents that a backup from before the archive lacks, unless o accepts that.
func (o Options) checkNoLaterData(ctx context.Context, planner *inference.Planner, plan survey.Plan) error {
	if o.DiscardsLaterChanges {
		return nil
	}
	if notes := planner.DescribeLaterData(ctx, plan); len(notes) > 0 {
		return fmt.Errorf("the backup may lack saved writes; give a later one, or pass --discard-later-changes to accept this: %s", strings.Join(notes, " "))
	}
	return nil
}

// checkNoLayers refuses a backup from before the archive if a unit has layers, although no label has shown the archive.
func checkNoLayers(ctx context.Context, s *survey.Survey) error {
	for _, unit := range s.Units {
		if unit.Failure != nil {
			continue
		}
		if rows, _ := unit.ReadLayers(ctx); len(rows) > 0 { // The inference names a unit that cannot be read.
			return fmt.Errorf("the backup precedes the archive, and unit %s has snapshots since; give a later backup", unit.Name)
		}
	}
	return nil
}

func (o Options) checkNames(state *metadata.State, configured []config.LogicalUnit, slots []metadata.Replica) error {
	for _, name := range o.LostUnits {
		if _, err := state.LookupUnit(name); err != nil && o.UnitURLs[name] == "" &&
			!slices.ContainsFunc(configured, func(unit config.LogicalUnit) bool { return unit.Name == name }) {
			return fmt.Errorf("--lost-unit %q is not a unit in the backup, the archive or the configuration", name)
		}
	}
	isReplica := map[string]bool{}
	for _, unit := range state.ListUnits() {
		for _, replica := range unit.Replicas {
			isReplica[replica.Name] = true
		}
		isReplica[unit.Name] = isReplica[unit.Name] || unit.ThirdParty
	}
	for _, unit := range configured {
		for _, replica := range unit.Replicas {
			isReplica[replica.Name] = true
		}
	}
	for _, slot := range slots {
		isReplica[slot.Name] = true
	}
	for flag, names := range map[string][]string{"--lost-replica": o.LostReplicas, "--old-replica": o.OldReplicas} {
		for _, name := range names {
			if !isReplica[name] {
				return fmt.Errorf("%s %q is not a replica in the backup, the archive or the configuration", flag, name)
			}
		}
	}
	return nil
}

// checkRisks adds to err each risk of plan that o does not accept.
func (o Options) checkRisks(plan survey.Plan, err error) (survey.Plan, error) {
	for _, risk := range plan.Risks {
		flag, isAccepted := "--accept-data-loss", o.AcceptsDataLoss
		switch risk.Kind {
		case survey.RiskLostUnit:
			flag, isAccepted = "--lost-unit "+risk.Name, slices.Contains(o.LostUnits, risk.Name)
		case survey.RiskLostReplica:
			flag, isAccepted = "--lost-replica "+risk.Name, slices.Contains(o.LostReplicas, risk.Name)
		}
		subject := fmt.Sprintf("the data of images %q", risk.Paths)
		if len(risk.Paths) == 0 {
			subject = "that"
		}
		if !isAccepted {
			err = errors.Join(err, fmt.Errorf("%s; correct that, or pass %s to risk %s", risk.Cause, flag, subject))
		}
	}
	return plan, err
}
