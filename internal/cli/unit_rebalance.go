package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	rebalancePollInterval = 500 * time.Millisecond
	// maxSkippedNameCount bounds the names that the table shows for one reason.
	maxSkippedNameCount = 5
)

func newUnitRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Even out the units' long-term load and space, and the machines' primaries",
		Long: `Prints a plan of switchovers and relocations, and waits for its end. Guests keep running.
The servers execute it, so it continues after an interrupt or a failover. The same
command then waits for it again.`,
		Example: "  fencefs unit rebalance --dry-run",
	}
	var request admin.RebalanceRequest
	flags, useJSON := command.Flags(), addJSONFlag(command)
	flags.BoolVar(&request.IsDryRun, "dry-run", false, "only print the plan")
	flags.BoolVar(&request.IsPrimariesOnly, "primaries-only", false, "move no image, as after a maintenance")
	isCancel := flags.Bool("cancel", false, "abandon the remaining steps; what has moved stays")
	command.MarkFlagsMutuallyExclusive("cancel", "dry-run")
	command.MarkFlagsMutuallyExclusive("cancel", "primaries-only")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		if *isCancel {
			_, err := admin.CancelRebalance.Call(ctx, s.client, admin.Empty{})
			return err
		}
		plan, err := admin.Rebalance.Call(ctx, s.client, request)
		if err == nil {
			err = writeResult(command.OutOrStdout(), plan, *useJSON, printRebalancePlan)
		}
		if err != nil || request.IsDryRun {
			return err
		}
		return waitForRebalance(ctx, s)
	})
}

func printRebalancePlan(t *table, plan admin.RebalancePlan) {
	if plan.WasRunning {
		t.addRow("A rebalance is already running. These steps remain.")
	}
	if len(plan.Units) > 0 {
		t.addRow("UNIT", "LOAD/S", "PLANNED", "SPACE", "PLANNED", "CAPACITY")
		for _, unit := range plan.Units {
			t.addRow(unit.Name, fmt.Sprintf("%.0f", unit.Load), fmt.Sprintf("%.0f", unit.PlannedLoad), formatBytes(unit.Bytes), formatBytes(unit.PlannedBytes), formatBytes(unit.CapacityBytes))
		}
		t.addRow()
	}
	var totalBytes uint64
	if len(plan.Moves) > 0 {
		t.addRow("IMAGE", "FROM", "TO", "SIZE", "LOAD/S")
		for _, move := range plan.Moves {
			t.addRow(move.Image, move.Source, move.Destination, formatBytes(move.Bytes), fmt.Sprintf("%.0f", move.Load))
			totalBytes += move.Bytes
		}
		t.addRow()
	}
	for _, switchover := range plan.Switchovers {
		t.addRow(fmt.Sprintf("Unit %s switches over to %s.", switchover.Unit, switchover.Primary))
	}
	skippedNames := map[string][]string{}
	for _, skipped := range plan.Skipped {
		heading := fmt.Sprintf("Skipped %s (%s): ", skipped.Kind, skipped.Reason)
		skippedNames[heading] = append(skippedNames[heading], skipped.Name)
	}
	for _, heading := range slices.Sorted(maps.Keys(skippedNames)) {
		names := skippedNames[heading]
		if len(names) > maxSkippedNameCount {
			names = append(names[:maxSkippedNameCount], fmt.Sprintf("and %d more", len(names)-maxSkippedNameCount))
		}
		t.addRow(heading + strings.Join(names, ", "))
	}
	t.addRow(fmt.Sprintf("Moves: %d (%s). Switchovers: %d.", len(plan.Moves), formatBytes(totalBytes), len(plan.Switchovers)))
}

func waitForRebalance(ctx context.Context, s *session) error {
	bar := newProgressBar(s.stderr, "rebalancing")
	defer bar.finish()
	var initialBytes uint64
	for previous := (admin.RebalanceProgress{}); ; wait.Sleep(ctx, rebalancePollInterval) {
		progress, err := admin.GetRebalanceProgress.Call(ctx, s.client, admin.Empty{})
		switch {
		case err != nil:
			return fmt.Errorf("%w; the rebalance continues, unless you run the command with --cancel", err)
		case progress.RemainingStepCount == 0 && progress.AbandonedStepCount > 0:
			return fmt.Errorf("the rebalance has abandoned %d of its steps, the first because %s; run the command again for a new plan", progress.AbandonedStepCount, progress.AbandonmentCause)
		case progress.RemainingStepCount == 0:
			return nil
		case progress.Obstacle != "" && progress.Obstacle != previous.Obstacle:
			_, _ = fmt.Fprintf(s.stderr, "a move waits, because %s\n", progress.Obstacle)
		}
		previous, initialBytes = progress, max(initialBytes, progress.RemainingBytes)
		bar.update(int64(initialBytes-progress.RemainingBytes), int64(initialBytes))
	}
}
