package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// minFindingDuration is how long a finding must last. It covers an election, and the takeover of the units.
	minFindingDuration  = 6 * time.Second
	findingPollInterval = 200 * time.Millisecond
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Print why the cluster or a unit waits, and the remedy",
		Long: `First start every server and unit replica that can run, with an empty data directory
if its disk is lost. The command asks each server, so it needs no quorum. For each
cause of a wait it prints the least destructive remedy, and what that would lose.

It changes nothing without --apply. With it, it takes the steps that it can take
itself, and fails if anything still waits.`,
		Example: "  fencefs recover\n  fencefs recover --apply",
	}
	shouldApply := command.Flags().Bool("apply", false, "take the steps, and accept the loss")
	useJSON := addJSONFlag(command)
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		findings, err := fetchPersistentFindings(ctx, s)
		if err == nil {
			err = writeResult(s.stdout, findings, *useJSON, printFindings)
		}
		if err != nil || !*shouldApply || len(findings) == 0 {
			return err
		}
		return applyFindings(ctx, s, findings)
	})
}

// applyFindings takes only the steps of findings. Later ones have a loss that the operator has not seen.
func applyFindings(ctx context.Context, s *session, findings []admin.Finding) error {
	if !slices.ContainsFunc(findings, func(finding admin.Finding) bool { return len(finding.Steps) > 0 }) {
		return errors.New("nothing was changed: only an operator can take the steps above")
	}
	for _, finding := range findings {
		for _, step := range finding.Steps {
			fmt.Fprintf(s.stderr, "Running '%v'.\n", step)
			err := runRecoveryStep(ctx, s, step)
			if err != nil {
				return fmt.Errorf("%v: %w", step, err)
			}
		}
	}
	remaining, err := fetchPersistentFindings(ctx, s)
	if err == nil && len(remaining) > 0 {
		err = fmt.Errorf("the steps were taken, but there is another wait (%s: %s); run 'fencefs recover' again", remaining[0].Subject, remaining[0].Cause)
	}
	return err
}

func runRecoveryStep(ctx context.Context, s *session, step admin.RecoveryStep) (err error) {
	switch step.Action {
	case admin.ActionTrustDisk:
		err = trustDisk(ctx, s, step.Name)
	case admin.ActionRemoveReplica:
		_, err = admin.RemoveUnitReplica.Call(ctx, s.client, admin.RemoveReplicaRequest{Name: step.Name, Force: true})
	case admin.ActionTrustUnitDisk:
		_, err = admin.RecheckUnit.Call(ctx, s.client, admin.RecheckUnitRequest{Name: step.Name, TrustsDisk: true})
	default:
		err = errors.New("this release does not know the step; upgrade it")
	}
	return err
}

// trustDisk retries, because an earlier step can admit the server, or give it a log to wait for.
func trustDisk(ctx context.Context, s *session, name string) error {
	hasRecovered := func(report admin.ServerReport) bool { return report.Name == name && !report.IsRecovering }
	deadline := time.Now().Add(minFindingDuration)
	for {
		_, err := admin.TrustDisk.Call(ctx, s.client, admin.NameRequest{Name: name})
		if err == nil || slices.ContainsFunc(s.client.ListServerReports(ctx), hasRecovered) {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(findingPollInterval)
	}
}

// fetchPersistentFindings returns as soon as nothing waits, or once the servers, or else the units, have waited for minFindingDuration.
func fetchPersistentFindings(ctx context.Context, s *session) (findings []admin.Finding, err error) {
	deadline, hasHadLeader := time.Now().Add(minFindingDuration), false
	for {
		reports := s.client.ListServerReports(ctx)
		if hasLeader(reports) {
			if !hasHadLeader {
				deadline, hasHadLeader = time.Now().Add(minFindingDuration), true
			}
			findings, err = admin.ListFindings.Call(ctx, s.client, admin.Empty{})
			if err != nil { // A leader that lacks a unit's mark resigns at once.
				reports = s.client.ListServerReports(ctx)
			}
		}
		if !hasLeader(reports) {
			findings, err = []admin.Finding{diagnoseServers(reports)}, nil
		}
		if err == nil && len(findings) == 0 || time.Now().After(deadline) {
			return findings, err
		}
		wait.Sleep(ctx, findingPollInterval)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
}

func hasLeader(reports []admin.ServerReport) bool {
	return slices.ContainsFunc(reports, func(report admin.ServerReport) bool { return report.Role == string(replication.RoleLeader) })
}

func printFindings(t *table, findings []admin.Finding) {
	if len(findings) == 0 {
		t.addRow("Nothing waits: the cluster has a leader, and every unit is in service.")
	}
	for index, finding := range findings {
		if index > 0 {
			t.addRow()
		}
		t.addRow("Waiting:", finding.Subject)
		t.addRow("Cause:", finding.Cause)
		t.addRow("Remedy:", finding.Remedy)
		for _, step := range finding.Steps {
			t.addRow("--apply runs:", step.String())
		}
		t.addRow("Loses:", finding.Loss)
		if len(finding.Images) > 0 {
			t.addRow("Images:", fmt.Sprintf("%q", finding.Images))
		}
	}
}
