package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/oncrpc"
)

// The procedure numbers of companion.x for handoffs.
const (
	procedureCheckHandoff = iota + 24
	_                     // Reserved: release 0.3.0~pre1 used this number.
	procedureGetFingerprint
	procedureRecordFingerprint
	// Release 0.3.0 used the next two numbers.
)

// The calls that the leader sends on a client's back channel, besides GetUsageProcedure.
var (
	// QueryHandoffProcedure takes a HandoffQuery, and returns a HandoffResult.
	QueryHandoffProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 2}
	// ReportChangeProcedure takes the UsageArguments of an open, and returns a StatusResult.
	ReportChangeProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 3}
	// QueryFingerprintProcedure takes the UsageArguments of a holder, and returns a FingerprintAnswer.
	QueryFingerprintProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 4}
)

// CheckHandoff revokes a destination, with ERR_NO_HANDOFF, unless the older members are ready for stage.
func (c Client) CheckHandoff(ctx context.Context, reference AttachmentReference, stage HandoffStage) (RoleResult, error) {
	return c.callForRole(ctx, procedureCheckHandoff, &HandoffArguments{reference, stage})
}

// RecordHandoff reports that a holder has ended ready for a handoff.
func (c Client) RecordHandoff(ctx context.Context, reference AttachmentReference, fingerprint uint64) error {
	_, err := c.callForRole(ctx, procedureRecordFingerprint, &FingerprintArguments{reference, fingerprint})
	return err
}

// GetFingerprint returns the fingerprint of the source of an attachment.
func (c Client) GetFingerprint(ctx context.Context, reference AttachmentReference) (uint64, error) {
	var result FingerprintResult
	err := c.call(ctx, procedureGetFingerprint, &reference, &result, &result.Status)
	return result.Fingerprint, err
}
