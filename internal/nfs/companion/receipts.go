package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const procedureRecordReceipts = 69

// RecordReceipts returns once the servers' log has witnesses. It does nothing before cluster version 7, when no unit waits for them.
func (c Client) RecordReceipts(ctx context.Context, client base.ClientID, endedKey base.Key, witnesses []FlushWitness) error {
	err := c.callForStatus(ctx, procedureRecordReceipts, &ReceiptsArguments{uint64(client), uint64(endedKey), witnesses})
	if isUnsupported(err) {
		return nil
	}
	return err
}
