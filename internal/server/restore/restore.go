// Package restore rebuilds the metadata after the loss of every server. It runs without Raft or a leader.
package restore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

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
	// UnitURLs has the URL of each third-party unit that was added or changed after the backup, by name.
	UnitURLs map[string]string
}

// Run prepares a backup for the units as they are now, and passes the result to save. configured are the units in the server's configuration.
//
// It first only reads, and refuses any loss that options does not accept. It then
// fences every host, deposes every server that still runs, and reads again.
func Run(ctx context.Context, access units.Config, configured []config.LogicalUnit, input io.Reader, options Options, save func(*metadata.State) error) (plan survey.Plan, err error) {
	backup, err := metadata.ReadSnapshot(bufio.NewReader(input))
	if err != nil {
		return plan, fmt.Errorf("%w; give a complete file from 'fencefs backup'", err)
	}
	err = options.checkNames(backup, configured)
	if err != nil {
		return plan, err
	}
	s, err := survey.Config{Config: access, OldReplicas: options.OldReplicas}.Begin(ctx, backup, configured, options.UnitURLs)
	var planner *inference.Planner
	if err == nil {
		defer s.Close(ctx)
		planner = inference.NewPlanner(s)
		plan, err = options.makePlan(ctx, planner)
	}
	if err != nil {
		return plan, fmt.Errorf("nothing was changed: %w", err)
	}
	err = s.TakeOver(ctx, plan)
	if err == nil {
		plan, err = options.makePlan(ctx, planner)
	}
	if err == nil {
		plan.Notes = append(plan.Notes, planner.DescribeLaterData(ctx, plan)...)
		err = save(plan.State)
	}
	if err != nil {
		return plan, fmt.Errorf("the old cluster may have lost its units, so repeat the restore: %w", err)
	}
	return plan, nil
}

func (o Options) checkNames(backup *metadata.State, configured []config.LogicalUnit) error {
	for _, name := range o.LostUnits {
		if _, err := backup.LookupUnit(name); err != nil {
			return fmt.Errorf("--lost-unit %q is not a unit in the backup", name)
		}
	}
	isReplica := map[string]bool{}
	for _, unit := range backup.ListUnits() {
		for _, replica := range unit.Replicas {
			isReplica[replica.Name] = true
		}
	}
	for _, unit := range configured {
		for _, replica := range unit.Replicas {
			isReplica[replica.Name] = true
		}
	}
	for flag, names := range map[string][]string{"--lost-replica": o.LostReplicas, "--old-replica": o.OldReplicas} {
		for _, name := range names {
			if !isReplica[name] {
				return fmt.Errorf("%s %q is not a replica in the backup or in the configuration", flag, name)
			}
		}
	}
	return nil
}

// makePlan fails if the plan has a risk that o does not accept.
func (o Options) makePlan(ctx context.Context, planner *inference.Planner) (survey.Plan, error) {
	plan, err := planner.MakePlan(ctx)
	for _, risk := range plan.Risks {
		flag, isAccepted := "--accept-data-loss", o.AcceptsDataLoss
		switch risk.Kind {
		case survey.RiskLostUnit:
			flag, isAccepted = "--lost-unit "+risk.Name, slices.Contains(o.LostUnits, risk.Name)
		case survey.RiskLostReplica:
			flag, isAccepted = "--lost-replica "+risk.Name, slices.Contains(o.LostReplicas, risk.Name)
		}
		if !isAccepted {
			err = errors.Join(err, fmt.Errorf("%s; correct that, or pass %s to risk the data of images %q", risk.Cause, flag, risk.Paths))
		}
	}
	return plan, err
}
