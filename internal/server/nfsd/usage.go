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

var answersByWireValue = map[companion.HandoffAnswer]coordinator.HandoffAnswer{
	companion.HANDOFF_PENDING: coordinator.HandoffPending, companion.HANDOFF_READY: coordinator.HandoffReady,
}

// QueryUsage implements coordinator.Recaller.
func (s *Server) QueryUsage(ctx context.Context, client base.ClientID, file base.FileID, owner string) (coordinator.Usage, error) {
	var result companion.UsageResult
	err := s.callClient(ctx, client, companion.GetUsageProcedure, &companion.UsageArguments{File: uint64(file), Owner: []byte(owner)}, &result)
	if err != nil {
		return 0, err
	}
	return usagesByWireValue[result.Usage], nil
}

// QueryHandoff implements coordinator.Recaller.
func (s *Server) QueryHandoff(
	ctx context.Context, client base.ClientID, file base.FileID, owner string, stage coordinator.HandoffStage,
) (coordinator.HandoffAnswer, error) {
	query := companion.HandoffQuery{File: uint64(file), Owner: []byte(owner), Stage: companion.HANDOFF_JOIN}
	if stage == coordinator.HandoffStart {
		query.Stage = companion.HANDOFF_START
	}
	var result companion.HandoffResult
	err := s.callClient(ctx, client, companion.QueryHandoffProcedure, &query, &result)
	return answersByWireValue[result.Answer], err
}

// QueryFingerprint implements coordinator.Recaller.
func (s *Server) QueryFingerprint(ctx context.Context, client base.ClientID, file base.FileID, owner string) (coordinator.HandoffAnswer, uint64, error) {
	var result companion.FingerprintAnswer
	err := s.callClient(ctx, client, companion.QueryFingerprintProcedure, &companion.UsageArguments{File: uint64(file), Owner: []byte(owner)}, &result)
	return answersByWireValue[result.Answer], result.Fingerprint, err
}

// QueryActivity implements coordinator.Recaller.
func (s *Server) QueryActivity(ctx context.Context, client base.ClientID, file base.FileID, owner string) (base.Activity, error) {
	var result companion.Activity
	err := s.callClient(ctx, client, companion.QueryActivityProcedure, &companion.UsageArguments{File: uint64(file), Owner: []byte(owner)}, &result)
	return result.Decode(), err
}

// ReportChange implements coordinator.Recaller.
func (s *Server) ReportChange(ctx context.Context, client base.ClientID, file base.FileID, owner string) error {
	arguments := companion.UsageArguments{File: uint64(file), Owner: []byte(owner)}
	return s.callClient(ctx, client, companion.ReportChangeProcedure, &arguments, new(companion.StatusResult))
}

// callClient is callProcedure on the connection that carries the client's back channel.
func (s *Server) callClient(ctx context.Context, client base.ClientID, procedure oncrpc.Procedure, arguments nfs.Message, result io.ReaderFrom) error {
	t := s.getTerm()
	if t == nil {
		return coordinator.ErrTermEnded
	}
	carrier := findCallbackSession(t.listLoadedSessions(client))
	if carrier == nil {
		return errNoBackChannel
	}
	return carrier.backChannel.callProcedure(ctx, procedure, arguments, result)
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
