package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/wait"
)

const relocationPollInterval = 500 * time.Millisecond

func newUnitRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Even out the fill and the long-term load of the units",
		Long: `Lists the images that it relocates, and waits for them. Their guests keep running.
The servers do the copying, so it continues after an interrupt or a failover.`,
	}
	flags, useJSON := command.Flags(), addJSONFlag(command)
	isDryRun := flags.Bool("dry-run", false, "only list the relocations")
	isCancel := flags.Bool("cancel", false, "end the unfinished relocations; what has moved stays")
	command.MarkFlagsMutuallyExclusive("dry-run", "cancel")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		if *isCancel {
			_, err := admin.CancelRelocations.Call(ctx, s.client, admin.Empty{})
			return err
		}
		relocations, err := admin.RebalanceUnits.Call(ctx, s.client, admin.RebalanceRequest{IsDryRun: *isDryRun})
		if err == nil {
			err = writeResult(command.OutOrStdout(), relocations, *useJSON, printRelocations)
		}
		if err != nil || *isDryRun {
			return err
		}
		return s.waitForRelocations(ctx)
	})
}

func printRelocations(t *table, relocations []admin.Relocation) {
	t.addRow("IMAGE", "TO UNIT", "SIZE")
	for _, relocation := range relocations {
		t.addRow(relocation.Image, relocation.Unit, formatBytes(relocation.RemainingBytes))
	}
}

func (s *session) waitForRelocations(ctx context.Context) error {
	progress := newProgressBar(s.stderr, "rebalancing")
	defer progress.finish()
	for initialBytes := int64(0); ; {
		relocations, err := admin.ListRelocations.Call(ctx, s.client, admin.Empty{})
		if err != nil {
			return fmt.Errorf("%w; the rebalance continues, unless you run it with --cancel", err)
		}
		if len(relocations) == 0 {
			return nil
		}
		var remainingBytes int64
		for _, relocation := range relocations {
			remainingBytes += int64(relocation.RemainingBytes)
		}
		initialBytes = max(initialBytes, remainingBytes)
		progress.update(initialBytes-remainingBytes, initialBytes)
		wait.Sleep(ctx, relocationPollInterval)
	}
}
