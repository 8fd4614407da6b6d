package companion

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// The procedure numbers of companion.x for the disks of guests and tools, from cluster version 7.
const (
	procedureOpenConsistent = iota + 35
	procedureQuerySources
	procedureGetDisk
)

// OpenConsistent is OpenAttachment for a tool whose reads must show one state of the image. Before cluster version 7 it is only OpenAttachment.
func (c Client) OpenConsistent(ctx context.Context, client base.ClientID, file base.FileID, owner []byte, intent Intent) (RoleResult, error) {
	result, err := c.callForRole(ctx, procedureOpenConsistent, &OpenArguments{uint64(client), uint64(file), owner, intent})
	if isUnsupported(err) {
		return c.OpenAttachment(ctx, client, file, owner, intent)
	}
	return result, err
}

// GetDisk returns the zero result for a server of release 0.3.0.
func (c Client) GetDisk(ctx context.Context, client base.ClientID, file base.FileID) (result DiskResult, err error) {
	err = c.call(ctx, procedureGetDisk, &DiskArguments{uint64(client), uint64(file)}, &result, &result.Status)
	if isUnsupported(err) {
		return DiskResult{}, nil
	}
	return result, err
}

// isUnsupported reports whether the server is of release 0.3.0, or the cluster's version is below 7.
func isUnsupported(err error) bool {
	return errors.Is(err, ERR_UNSUPPORTED) || errors.Is(err, oncrpc.ErrProcedureUnavailable)
}
