package companiond

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// CompanionV1ExchangeLoads ignores the load of a file that the client does not have open.
func (s *service) CompanionV1ExchangeLoads(_ context.Context, arguments *companion.LoadArguments) (*companion.LimitsResult, error) {
	result := &companion.LimitsResult{}
	result.Status = s.serve(arguments.Client, func(c caller) error {
		c.View(func(state *metadata.State) {
			for _, report := range arguments.Loads {
				file, _ := state.GetFile(base.FileID(report.File))
				if limits := file.Limits; limits != (base.Limits{}) {
					result.Limits = append(result.Limits, companion.FileLimits{File: report.File, Iops: limits.IOPS, BytesPerSecond: limits.BytesPerSecond})
				}
				if slices.ContainsFunc(state.ListOpens(file.ID), func(open metadata.Open) bool { return open.Client == c.client.ID }) {
					c.Loads.Record(file.ID, s.host, base.Load(report.Load))
				}
			}
		})
		return nil
	})
	return result, nil
}
