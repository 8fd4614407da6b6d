package nfsclient

import (
	"context"
	"io"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// AttachmentHandler serves the leader's calls about the users of a file. Its methods may block.
type AttachmentHandler interface {
	GetUsage(ctx context.Context, file base.FileID, owner string) (companion.Usage, error)
	QueryHandoff(ctx context.Context, file base.FileID, owner string, stage companion.HandoffStage) companion.HandoffAnswer
	QueryFingerprint(ctx context.Context, file base.FileID, owner string) companion.FingerprintAnswer
	QueryActivity(ctx context.Context, file base.FileID, owner string) (base.Activity, error)
	HandleChange(file base.FileID, owner string)
}

// newUsageProgram serves the program of companion.GetUsageProcedure.
func (c *Connection) newUsageProgram() oncrpc.Program {
	procedure := companion.GetUsageProcedure
	return oncrpc.Program{Number: procedure.Program, Version: procedure.Version, Handle: func(ctx context.Context, request *oncrpc.Request) ([]byte, error) {
		if c.config.Attachments == nil {
			return nil, oncrpc.ErrProgramUnavailable
		}
		result, err := dispatchAttachmentCall(ctx, c.config.Attachments, request)
		if err != nil {
			return nil, err
		}
		var reply xdr.Encoder
		_, err = result.WriteTo(&reply)
		return reply, err
	}}
}

func dispatchAttachmentCall(ctx context.Context, handler AttachmentHandler, request *oncrpc.Request) (io.WriterTo, error) {
	switch request.Procedure {
	case companion.GetUsageProcedure.Number:
		var arguments companion.UsageArguments
		err := nfs.Unmarshal(request.Arguments, &arguments)
		if err != nil {
			return nil, err
		}
		usage, err := handler.GetUsage(ctx, base.FileID(arguments.File), string(arguments.Owner))
		return &companion.UsageResult{Usage: usage}, err
	case companion.QueryHandoffProcedure.Number:
		var query companion.HandoffQuery
		err := nfs.Unmarshal(request.Arguments, &query)
		if err != nil {
			return nil, err
		}
		return &companion.HandoffResult{Answer: handler.QueryHandoff(ctx, base.FileID(query.File), string(query.Owner), query.Stage)}, nil
	case companion.QueryFingerprintProcedure.Number:
		var arguments companion.UsageArguments
		err := nfs.Unmarshal(request.Arguments, &arguments)
		if err != nil {
			return nil, err
		}
		return new(handler.QueryFingerprint(ctx, base.FileID(arguments.File), string(arguments.Owner))), nil
	case companion.QueryActivityProcedure.Number:
		var arguments companion.UsageArguments
		err := nfs.Unmarshal(request.Arguments, &arguments)
		if err != nil {
			return nil, err
		}
		activity, err := handler.QueryActivity(ctx, base.FileID(arguments.File), string(arguments.Owner))
		return new(companion.EncodeActivity(activity)), err
	case companion.ReportChangeProcedure.Number:
		var arguments companion.UsageArguments
		err := nfs.Unmarshal(request.Arguments, &arguments)
		if err != nil {
			return nil, err
		}
		handler.HandleChange(base.FileID(arguments.File), string(arguments.Owner))
		return new(companion.StatusResult), nil
	default:
		return nil, oncrpc.ErrProcedureUnavailable
	}
}
