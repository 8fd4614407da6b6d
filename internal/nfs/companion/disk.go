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
	procedureGetSerialRule
	procedureGetDisk = 57
)

// OpenConsistent is OpenAttachment for a tool whose reads must show one state of the image. Before cluster version 7 it is only OpenAttachment.
func (c Client) OpenConsistent(ctx context.Context, client base.ClientID, file base.FileID, owner []byte, intent Intent) (RoleResult, error) {
	result, err := c.callForRole(ctx, procedureOpenConsistent, &OpenArguments{uint64(client), uint64(file), owner, intent})
	if isUnsupported(err) {
		return c.OpenAttachment(ctx, client, file, owner, intent)
	}
	return result, err
}

// GetDisk returns zero for each property that the server's release lacks.
func (c Client) GetDisk(ctx context.Context, client base.ClientID, file base.FileID) (result DiskResult, err error) {
	arguments := &DiskArguments{uint64(client), uint64(file)}
	err = c.call(ctx, procedureGetDisk, arguments, &result, &result.Status)
	if isUnsupported(err) {
		var rule SerialRuleResult
		err = c.call(ctx, procedureGetSerialRule, arguments, &rule, &rule.Status)
		result = DiskResult{Status: rule.Status, HasHashedSerial: rule.HasHashedSerial}
	}
	if isUnsupported(err) {
		return DiskResult{}, nil
	}
	return result, err
}

// isUnsupported reports whether the server's release or the cluster's version lacks a procedure.
func isUnsupported(err error) bool {
	return errors.Is(err, ERR_UNSUPPORTED) || errors.Is(err, oncrpc.ErrProcedureUnavailable)
}
