package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const procedureReportIO = 38

// ReportIO fails before cluster version 8.
func (c Client) ReportIO(ctx context.Context, client base.ClientID, report base.IOReport) error {
	arguments := ReportArguments{Client: uint64(client), Reporter: report.Reporter, Sequence: report.Sequence}
	for _, file := range report.Files {
		arguments.Files = append(arguments.Files, FileCounters{uint64(file.File), RequestCounters(file.Counters)})
	}
	var result StatusResult
	return c.call(ctx, procedureReportIO, &arguments, &result, &result.Status)
}

// Decode returns the report.
func (a *ReportArguments) Decode() base.IOReport {
	report := base.IOReport{Reporter: a.Reporter, Sequence: a.Sequence}
	for _, file := range a.Files {
		report.Files = append(report.Files, base.FileIO{File: base.FileID(file.File), Counters: base.IOCounters(file.Counters)})
	}
	return report
}
