package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

func (s *service) CompanionV1CheckHandoff(ctx context.Context, arguments *companion.HandoffArguments) (*companion.RoleResult, error) {
	stage := coordinator.HandoffJoin
	if arguments.Stage == companion.HANDOFF_START {
		stage = coordinator.HandoffStart
	}
	return s.serveAttachment(arguments.Reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		return c.CheckHandoff(ctx, file, id, stage)
	})
}

func (s *service) CompanionV1RecordHandoff(_ context.Context, reference *companion.AttachmentReference) (*companion.RoleResult, error) {
	return s.serveAttachment(*reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		_, err := metastore.Propose(c.Leader, metadata.RecordHandoff{File: file, Attachment: id})
		return err
	})
}
