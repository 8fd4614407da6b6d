package nfsd

import (
	"context"
	"errors"
	"io"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

var usagesByWireValue = map[companion.Usage]coordinator.Usage{
	companion.USAGE_LIVE: coordinator.UsageLive, companion.USAGE_ENDING: coordinator.UsageEnding, companion.USAGE_ENDED: coordinator.UsageEnded,
}

// QueryUsage implements coordinator.Recaller, on the connection that carries the client's back channel.
func (s *Server) QueryUsage(ctx context.Context, client base.ClientID, file base.FileID, owner string) (coordinator.Usage, error) {
	t := s.getTerm()
	if t == nil {
		return 0, coordinator.ErrTermEnded
	}
	carrier := findCallbackSession(t.listLoadedSessions(client))
	if carrier == nil {
		return 0, errNoBackChannel
	}
	var result companion.UsageResult
	err := carrier.backChannel.callProcedure(ctx, companion.GetUsageProcedure, &companion.UsageArguments{File: uint64(file), Owner: []byte(owner)}, &result)
	switch {
	case errors.Is(err, oncrpc.ErrProgramUnavailable): // Release 0.2.0.
		return 0, coordinator.ErrCannotAnswer
	case err != nil:
		return 0, err
	default:
		return usagesByWireValue[result.Usage], nil
	}
}

// callProcedure performs an idempotent call of another program than NFS's, which needs no slot.
func (b *backChannel) callProcedure(ctx context.Context, procedure oncrpc.Procedure, arguments nfs.Message, result io.ReaderFrom) error {
	conn := b.findConnection()
	if conn == nil {
		return errNoBackChannel
	}
	encoded, err := nfs.Marshal(arguments)
	if err != nil {
		return err
	}
	reply, err := conn.Call(ctx, procedure, encoded)
	if errors.Is(err, context.DeadlineExceeded) {
		b.demote(conn)
	}
	if err != nil {
		return err
	}
	return nfs.Unmarshal(reply, result)
}
