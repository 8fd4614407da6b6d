package companion

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// The procedure numbers of companion.x for handoffs.
const (
	procedureCheckHandoff = iota + 24
	_                     // Reserved: release 0.3.0~pre1 used this number.
	procedureGetFingerprint
	procedureRecordFingerprint
	procedureOpenForRestore
	procedureOpenForRun
	procedureRecordRun
	procedureCheckNaming
	procedureCheckSource
	// Release 0.3.0 used the next two numbers.
)

// The calls that the leader sends on a client's back channel, besides GetUsageProcedure.
var (
	// QueryHandoffProcedure takes a HandoffQuery, and returns a HandoffResult.
	QueryHandoffProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 2}
	// ReportResizeProcedure takes the UsageArguments of an open, and returns a StatusResult.
	ReportResizeProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 3}
	// QueryFingerprintProcedure takes the UsageArguments of a holder, and returns a FingerprintAnswer.
	QueryFingerprintProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 4}
	// QueryRunProcedure takes the UsageArguments of a member, and returns its GuestRun up to the present.
	QueryRunProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 5}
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

// OpenForRestore is OpenAttachment for memory that was saved at saveTime. It omits a zero saveTime.
func (c Client) OpenForRestore(ctx context.Context, client base.ClientID, file base.FileID, owner []byte, intent Intent, saveTime time.Time) (RoleResult, error) {
	if !saveTime.IsZero() {
		arguments := RestoreArguments{OpenArguments{uint64(client), uint64(file), owner, intent}, int64(time.Since(saveTime))}
		return c.callForRole(ctx, procedureOpenForRestore, &arguments)
	}
	return c.OpenAttachment(ctx, client, file, owner, intent)
}

// OpenForRun is OpenForRestore for a guest that reports its run.
func (c Client) OpenForRun(ctx context.Context, arguments OpenRunArguments) (RoleResult, error) {
	return c.callForRole(ctx, procedureOpenForRun, &arguments)
}

// RecordRun reports the run of an owner that has ended.
func (c Client) RecordRun(ctx context.Context, client base.ClientID, file base.FileID, owner []byte, run GuestRun) error {
	return c.callForStatus(ctx, procedureRecordRun, &RecordRunArguments{uint64(client), uint64(file), owner, run})
}

// CheckNaming fails with ERR_NO_HANDOFF if file has got its name or was shrunk after saveTime.
func (c Client) CheckNaming(ctx context.Context, client base.ClientID, file base.FileID, saveTime time.Time) error {
	return c.callForStatus(ctx, procedureCheckNaming, &NamingArguments{uint64(client), uint64(file), int64(time.Since(saveTime))})
}

// CheckSource anticipates a refusal by GetFingerprint.
func (c Client) CheckSource(ctx context.Context, reference AttachmentReference) error {
	_, err := c.callForRole(ctx, procedureCheckSource, &reference)
	return err
}
