package nfsclient

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// UsageHandler answers the leader's question about the user of an attachment. It may block.
type UsageHandler func(ctx context.Context, file base.FileID, owner string) (companion.Usage, error)

// newUsageProgram serves companion.GetUsageProcedure.
func (c *Connection) newUsageProgram() oncrpc.Program {
	procedure := companion.GetUsageProcedure
	return oncrpc.Program{Number: procedure.Program, Version: procedure.Version, Handle: func(ctx context.Context, request *oncrpc.Request) ([]byte, error) {
		if c.config.GetUsage == nil {
			return nil, oncrpc.ErrProgramUnavailable
		}
		if request.Procedure != procedure.Number {
			return nil, oncrpc.ErrProcedureUnavailable
		}
		var arguments companion.UsageArguments
		err := nfs.Unmarshal(request.Arguments, &arguments)
		if err != nil {
			return nil, err
		}
		usage, err := c.config.GetUsage(ctx, base.FileID(arguments.File), string(arguments.Owner))
		if err != nil {
			return nil, err
		}
		var reply xdr.Encoder
		_, err = (&companion.UsageResult{Usage: usage}).WriteTo(&reply)
		return reply, err
	}}
}
