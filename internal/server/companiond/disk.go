package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

func (s *service) CompanionV1OpenConsistent(ctx context.Context, arguments *companion.OpenArguments) (*companion.RoleResult, error) {
	return s.openAttachment(ctx, arguments, metadata.Intent{RequireConsistentReads: true})
}

func (s *service) CompanionV1WaitForSourceEnd(ctx context.Context, reference *companion.AttachmentReference) (*companion.RoleResult, error) {
	return s.serveAttachment(*reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		if c.GetClusterVersion() < base.ClusterVersion7 {
			return companion.ERR_UNSUPPORTED
		}
		return c.WaitForSourceEnd(ctx, file, id)
	})
}

func (s *service) CompanionV1GetDisk(_ context.Context, arguments *companion.DiskArguments) (*companion.DiskResult, error) {
	result, id := &companion.DiskResult{}, base.FileID(arguments.File)
	result.Status = s.serve(arguments.Client, func(c caller) (err error) {
		var file metadata.File
		c.View(func(state *metadata.State) { file, err = state.GetFile(id) })
		result.HasHashedSerial = file.HasHashedSerial
		return err
	}, id)
	return result, nil
}
