package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

func (s *service) CompanionV1AllocateExtents(ctx context.Context, arguments *companion.AllocateArguments) (*companion.AllocateResult, error) {
	reference, result := arguments.Reference, &companion.AllocateResult{}
	command := metadata.AllocateExtents{
		Requester: metadata.Requester{Client: base.ClientID(reference.Client), Attachment: base.AttachmentID(reference.Attachment)},
		Key:       base.Key(reference.Key), File: base.FileID(reference.File),
	}
	for _, r := range arguments.Ranges {
		command.Ranges = append(command.Ranges, r.Decode())
	}
	result.Status = s.serve(reference.Client, func(c caller) error {
		if c.GetClusterVersion() < base.ClusterVersion2 {
			return companion.ERR_UNSUPPORTED
		}
		err := c.checkKey(reference.Key)
		if err != nil {
			return err
		}
		extents, err := c.AllocateExtents(ctx, command)
		result.SetExtents(extents)
		return err
	}, command.File)
	return result, nil
}
