package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

func (s *service) CompanionV1OpenConsistent(ctx context.Context, arguments *companion.OpenArguments) (*companion.RoleResult, error) {
	return s.openAttachment(ctx, arguments, metadata.Intent{RequireConsistentReads: true})
}

func (s *service) CompanionV1QuerySources(ctx context.Context, arguments *companion.SourcesArguments) (*companion.SourcesResult, error) {
	result, file := &companion.SourcesResult{}, base.FileID(arguments.File)
	var ids []base.SourceID
	for _, id := range arguments.Ids {
		ids = append(ids, id.Decode())
	}
	result.Status = s.serve(arguments.Client, func(c caller) error {
		if c.GetClusterVersion() < base.ClusterVersion7 { // An agent of release 0.3.0 cannot answer.
			return companion.ERR_UNSUPPORTED
		}
		if arguments.LoadsTables {
			if err := c.RecordTableLoad(ctx, c.client, file, string(arguments.Owner)); err != nil {
				return err
			}
		}
		sources, err := c.QuerySources(ctx, c.client, file, string(arguments.Owner), string(arguments.GuestId), ids)
		result.HasOutdatedTables = c.FindAttachment(c.client, file, string(arguments.Owner)).Tables == metadata.TablesOutdated
		for _, source := range sources {
			result.Sources = append(result.Sources, companion.Source{Id: companion.EncodeSourceID(source.SourceID), Activity: companion.EncodeActivity(source.Activity)})
		}
		return err
	}, file)
	return result, nil
}

func (s *service) CompanionV1GetSerialRule(ctx context.Context, arguments *companion.DiskArguments) (*companion.SerialRuleResult, error) {
	disk, err := s.CompanionV1GetDisk(ctx, arguments)
	return &companion.SerialRuleResult{Status: disk.Status, HasHashedSerial: disk.HasHashedSerial}, err
}

func (s *service) CompanionV1GetDisk(_ context.Context, arguments *companion.DiskArguments) (*companion.DiskResult, error) {
	result, id := &companion.DiskResult{}, base.FileID(arguments.File)
	result.Status = s.serve(arguments.Client, func(c caller) (err error) {
		var file metadata.File
		c.View(func(state *metadata.State) { file, err = state.GetFile(id) })
		result.HasHashedSerial, result.SectorSize = file.HasHashedSerial, file.SectorSize
		for _, setting := range file.GetLimits().ListSettings() {
			result.Limits = append(result.Limits, companion.LimitSetting(setting))
		}
		return err
	}, id)
	return result, nil
}

func (s *service) CompanionV1ReportIo(_ context.Context, arguments *companion.ReportArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		if c.GetClusterVersion() < base.ClusterVersion8 {
			return companion.ERR_UNSUPPORTED
		}
		_, err := metastore.Propose(c.Leader, metadata.RecordIO{Host: s.host, Report: arguments.Decode()})
		return err
	})
}
