package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

func (s *service) CompanionV1GetGuestSize(_ context.Context, reference *companion.AttachmentReference) (*companion.GuestSizeResult, error) {
	var size uint64
	result, err := s.serveAttachment(*reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		ownership := c.GetOwnership(file)
		size = ownership.GetInheritedGuestSize(id)
		return nil
	})
	return &companion.GuestSizeResult{Status: result.Status, Size: size}, err
}

func (s *service) CompanionV1RecordGuestSize(_ context.Context, arguments *companion.GuestSizeArguments) (*companion.RoleResult, error) {
	return s.serveAttachment(arguments.Reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		_, err := metastore.Propose(c.Leader, metadata.RecordGuestSize{File: file, Attachment: id, Size: arguments.Size})
		return err
	})
}
