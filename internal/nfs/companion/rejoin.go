package companion

import (
	"bytes"
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

// The procedure numbers of companion.x for a client that loses its session.
const (
	procedureSetRetention = iota + 60
	procedureRebindAttachment
	procedureCheckRejoin
	procedureGetOutcome
	procedureGetGeneration
	procedureFindClaim
	procedureGetRemainder
	procedureGetClusterVersion
)

// SetRetentionID tells the server whose claims and attachments client may replay under.
func (c Client) SetRetentionID(ctx context.Context, client base.ClientID, id base.RetentionID) error {
	return c.callForStatus(ctx, procedureSetRetention, &RetentionArguments{uint64(client), uint64(id)})
}

// RebindAttachment resumes an attachment, but fails with ERR_BARRED if a client with another base.RetentionID has opened it since.
func (c Client) RebindAttachment(ctx context.Context, client base.ClientID, file base.FileID, owner []byte) (RoleResult, error) {
	return c.callForRole(ctx, procedureRebindAttachment, &AttachArguments{uint64(client), uint64(file), owner})
}

// CheckRejoin fails with ERR_IN_USE while a client with the same client owner and another base.RetentionID answers.
func (c Client) CheckRejoin(ctx context.Context, owner string, id base.RetentionID) error {
	return c.callForStatus(ctx, procedureCheckRejoin, &RejoinArguments{[]byte(owner), uint64(id)})
}

// GetOutcome reports whether a request of an ended session has changed the metadata. It fails
// with ERR_NOT_FOUND if the server has forgotten that session.
func (c Client) GetOutcome(ctx context.Context, request OutcomeArguments) (isApplied bool, err error) {
	var result OutcomeResult
	err = c.call(ctx, procedureGetOutcome, &request, &result, &result.Status)
	return result.IsApplied, err
}

// GetGeneration returns the generation of an ordinary file. It fails with ERR_NOT_FOUND unless owner has it open for writing.
// For an empty owner it returns the generation of any file's readers, which a server of release 0.4.0 answers with ERR_NOT_FOUND.
func (c Client) GetGeneration(ctx context.Context, client base.ClientID, file base.FileID, owner []byte) (uint64, error) {
	var result GenerationResult
	if err := c.call(ctx, procedureGetGeneration, &AttachArguments{uint64(client), uint64(file), owner}, &result, &result.Status); err != nil {
		return 0, err // Release 0.4.0 sends the writers' generation even then.
	}
	return result.Generation, nil
}

// FindClaim returns the first part of fileRange that RegrantRange would not refuse with ERR_RANGE_LOST, or an empty range.
func (c Client) FindClaim(ctx context.Context, client base.ClientID, key base.Key, file base.FileID, fileRange base.FileRange) (base.FileRange, error) {
	var result RangeResult
	arguments := RegrantArguments{uint64(client), uint64(key), uint64(file), uint64(fileRange.Start), fileRange.Length()}
	err := c.call(ctx, procedureFindClaim, &arguments, &result, &result.Status)
	return base.NewRange(base.FileOffset(result.Offset), result.Length), err
}

// GetRemainder returns the bytes of file at which a failed request has not taken effect. It fails
// with ERR_NOT_FOUND if the request has made no progress, and with ERR_STALE_CLIENT if the server has forgotten its session.
func (c Client) GetRemainder(ctx context.Context, request OutcomeArguments, file base.FileID) (remaining []base.FileRange, _ error) {
	var result RemainderResult
	err := c.call(ctx, procedureGetRemainder, &RemainderArguments{request, uint64(file)}, &result, &result.Status)
	for _, part := range result.Ranges {
		remaining = append(remaining, base.NewRange(base.FileOffset(part.Offset), part.Length))
	}
	return remaining, err
}

// GetClusterVersion fails with oncrpc.ErrProcedureUnavailable at a server of a release before base.MinRelease.
func (c Client) GetClusterVersion(ctx context.Context) (base.ClusterVersion, error) {
	var result VersionResult
	err := c.call(ctx, procedureGetClusterVersion, bytes.NewReader(nil), &result, &result.Status)
	return base.ClusterVersion(result.ClusterVersion), err
}
