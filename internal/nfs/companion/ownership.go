package companion

import (
	"context"
	"io"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// The procedure numbers of companion.x for cluster version 2.
const (
	procedureOpenAttachment = iota + 20
	procedureTakeAttachment
	procedureCheckAttachment
	procedureReleaseAttachment
)

// GetUsageProcedure is the call that the leader sends on a client's back channel.
// Its arguments are UsageArguments, and its result is a UsageResult.
var GetUsageProcedure = oncrpc.Procedure{Program: COMPANION_PROGRAM_PROGRAM_NUMBER + 1, Version: Version, Number: 1}

func (c Client) callForRole(ctx context.Context, procedure uint32, arguments io.WriterTo) (result RoleResult, err error) {
	err = c.call(ctx, procedure, arguments, &result, &result.Status)
	return result, err
}

// OpenAttachment resumes the attachment of owner to file, or admits a new one.
func (c Client) OpenAttachment(ctx context.Context, client base.ClientID, file base.FileID, owner []byte, intent Intent) (RoleResult, error) {
	return c.callForRole(ctx, procedureOpenAttachment, &OpenArguments{uint64(client), uint64(file), owner, intent})
}

// TakeAttachment makes an attachment the holder, and unless the key is 0 grants a read-write layout of the whole image.
func (c Client) TakeAttachment(ctx context.Context, reference AttachmentReference, purpose TakePurpose) (RoleResult, error) {
	return c.callForRole(ctx, procedureTakeAttachment, &TakeAttachmentArguments{reference, purpose})
}

// CheckAttachment returns the role that an attachment had after the call was sent, and proves that the key was live.
func (c Client) CheckAttachment(ctx context.Context, reference AttachmentReference, hasWritten bool) (RoleResult, error) {
	return c.callForRole(ctx, procedureCheckAttachment, &CheckArguments{reference, hasWritten})
}

// ReleaseAttachment ends the membership of a closed attachment, which its owner can still open again.
func (c Client) ReleaseAttachment(ctx context.Context, reference AttachmentReference) error {
	_, err := c.callForRole(ctx, procedureReleaseAttachment, &reference)
	return err
}
