package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/top"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	clearScreenSequence = "\x1b[H\x1b[2J"
	minScrapeTimeout    = 2 * time.Second
)

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show live rates and latency per image, host and unit",
		Long: `Reads the metrics of the nodes in the admin configuration. Images and hosts are
measured at the agents; latencies are means over the interval. On a terminal it
runs until interrupted, and otherwise prints one report.`,
	}
	interval := command.Flags().Duration("interval", 2*time.Second, "time between reports")
	reportCount := command.Flags().UintP("count", "n", 0, "exit after this many reports; 0 is no limit")
	rowCount := command.Flags().Uint16("rows", 10, "rows per table")
	useJSON := addJSONFlag(command)
	printReport := func(t *table, report top.Report) { printTopReport(t, report, int(*rowCount)) }

	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		if *interval <= 0 {
			return newUsageError(command, errors.New("--interval must be positive"))
		}
		isInteractive := isTerminal(s.stdout) && !*useJSON
		if !isInteractive && !command.Flags().Changed("count") {
			*reportCount = 1
		}
		for report := range sampleReports(ctx, s.config.MetricsTargets, *interval, *reportCount) {
			if isInteractive {
				fmt.Fprint(s.stdout, clearScreenSequence)
			}
			if err := writeResult(s.stdout, report, *useJSON, printReport); err != nil {
				return err
			}
		}
		return nil
	})
}

// sampleReports yields a report per interval until ctx ends or, unless it is 0, reportCount is reached.
func sampleReports(ctx context.Context, addresses []string, interval time.Duration, reportCount uint) iter.Seq[top.Report] {
	return func(yield func(top.Report) bool) {
		timeout := max(interval, minScrapeTimeout)
		earlier := top.CollectSample(ctx, addresses, timeout)
		for index := uint(0); reportCount == 0 || index < reportCount; index++ {
			wait.Sleep(ctx, interval)
			later := top.CollectSample(ctx, addresses, timeout)
			if ctx.Err() != nil || !yield(top.CompareSamples(earlier, later)) {
				return
			}
			earlier = later
		}
	}
}

func printTopReport(t *table, report top.Report, rowCount int) {
	printActivities(t, "IMAGE", report.Images, rowCount)
	printActivities(t, "HOST", report.Hosts, rowCount)
	printActivities(t, "UNIT", report.Units, rowCount)
	if len(report.SlowDisks) > 0 {
		t.addRow("SLOW DISK", "UNIT", "LOCAL DISK", "MIRROR LINK", "SECONDARY'S DISK")
	}
	for _, disk := range report.SlowDisks {
		t.addRow(disk.Replica, disk.Unit, formatSeconds(disk.PrimaryDiskSeconds), formatSeconds(disk.MirrorLinkSeconds), formatSeconds(disk.SecondaryDiskSeconds))
	}
	if len(report.Errors) > 0 {
		t.addRow(fmt.Sprintf("Unreachable nodes: %d (%s)", len(report.Errors), report.Errors[0]))
	}
}

func printActivities(t *table, title string, activities []top.Activity, rowCount int) {
	t.addRow(title, "WRITES/S", "BYTES/S", "LATENCY", "READS/S", "BYTES/S", "LATENCY", "SYNCS/S", "LATENCY")
	for _, a := range activities[:min(rowCount, len(activities))] {
		t.addRow(a.Name,
			int(a.Write.RequestsPerSecond), formatBytes(a.Write.BytesPerSecond), formatSeconds(a.Write.MeanLatencySeconds),
			int(a.Read.RequestsPerSecond), formatBytes(a.Read.BytesPerSecond), formatSeconds(a.Read.MeanLatencySeconds),
			int(a.Sync.RequestsPerSecond), formatSeconds(a.Sync.MeanLatencySeconds))
	}
	t.addRow()
}
