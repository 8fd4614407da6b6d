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

func (s *service) CompanionV1RecordFingerprint(_ context.Context, arguments *companion.FingerprintArguments) (*companion.RoleResult, error) {
	return s.serveAttachment(arguments.Reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		_, err := metastore.Propose(c.Leader, metadata.RecordHandoff{File: file, Attachment: id, Fingerprint: arguments.Fingerprint})
		return err
	})
}

func (s *service) CompanionV1GetFingerprint(ctx context.Context, reference *companion.AttachmentReference) (*companion.FingerprintResult, error) {
	var fingerprint uint64
	result, err := s.serveAttachment(*reference, func(c caller, file base.FileID, id base.AttachmentID) (err error) {
		fingerprint, err = c.GetFingerprint(ctx, file, id)
		return err
	})
	return &companion.FingerprintResult{Status: result.Status, Fingerprint: fingerprint}, err
}
