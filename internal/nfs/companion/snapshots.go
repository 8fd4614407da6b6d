package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const procedureListSnapshots = 80

// ListSnapshots returns the zero result for a server of release 0.3.0.
func (c Client) ListSnapshots(ctx context.Context, client base.ClientID, file base.FileID) (result SnapshotsResult, err error) {
	err = c.call(ctx, procedureListSnapshots, &DiskArguments{uint64(client), uint64(file)}, &result, &result.Status)
	if isUnsupported(err) {
		return SnapshotsResult{}, nil
	}
	return result, err
}
