package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/oncrpc"
)

// The procedure numbers of companion.x for handoffs.
const (
	procedureCheckHandoff = iota + 24
	procedureRecordHandoff
)

// The calls that the leader sends on a client's back channel, besides GetUsageProcedure.
var (
	// QueryHandoffProcedure takes a HandoffQuery, and returns a HandoffResult.
	QueryHandoffProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 2}
	// ReportResizeProcedure takes the UsageArguments of an open, and returns a StatusResult.
	ReportResizeProcedure = oncrpc.Procedure{Program: GetUsageProcedure.Program, Version: Version, Number: 3}
)

// CheckHandoff revokes a destination, with ERR_NO_HANDOFF, unless the older members are ready for stage.
func (c Client) CheckHandoff(ctx context.Context, reference AttachmentReference, stage HandoffStage) (RoleResult, error) {
	return c.callForRole(ctx, procedureCheckHandoff, &HandoffArguments{reference, stage})
}

// RecordHandoff reports that a holder has ended ready for a handoff.
func (c Client) RecordHandoff(ctx context.Context, reference AttachmentReference) error {
	_, err := c.callForRole(ctx, procedureRecordHandoff, &reference)
	return err
}
