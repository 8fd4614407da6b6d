// Package companiond serves the companion RPC program over the coordinator.
package companiond

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// Leadership tells who leads the cluster.
type Leadership interface {
	// GetCoordinator returns nil unless this server leads.
	GetCoordinator() *coordinator.Coordinator
	// GetRaftStatus returns this server's view of the leader and the members.
	GetRaftStatus() replication.Status
	// GetHistory returns the history of this server's metadata.
	GetHistory() base.History
	// RecordForeignHost notes that a client on host belongs to another history.
	RecordForeignHost(host string, history base.HistoryID)
}

// NewProgram returns the program for one connection, whose peer is the authenticated host.
func NewProgram(leadership Leadership, host string) oncrpc.Program {
	s := &service{leadership: leadership, host: host}
	dispatch := companion.NewCompanionProgramService(s)
	var callCount atomic.Int32
	handle := func(ctx context.Context, request *oncrpc.Request) ([]byte, error) {
		if s.refuseOlderClient(request.Procedure) {
			return nil, oncrpc.ErrProgramMismatch
		}
		defer callCount.Add(-1)
		if callCount.Add(1) > companion.MaxWaitingCalls {
			cancelled, cancel := context.WithCancel(ctx)
			cancel() // The call still runs, but does not wait.
			ctx = cancelled
		}
		var results bytes.Buffer
		arguments := io.NopCloser(bytes.NewReader(request.Arguments))
		reply, err := dispatch(ctx, companion.Version, request.Procedure, arguments, func(int) io.Writer { return &results })
		switch {
		case err != nil: // The procedures report every failure as a status, so this one is the decoder's.
			return nil, oncrpc.ErrGarbageArguments
		case reply.GetStat() != rpcv2.SUCCESS:
			return nil, oncrpc.AcceptStatus(reply.GetStat())
		default:
			return results.Bytes(), nil
		}
	}
	return oncrpc.Program{Number: companion.COMPANION_PROGRAM_PROGRAM_NUMBER, Version: companion.Version, Handle: handle}
}

var statusesByError = []struct {
	err    error
	status companion.Status
}{
	{coordinator.ErrTermEnded, companion.ERR_NOT_LEADER},
	{coordinator.ErrDelay, companion.ERR_DELAY},
	{coordinator.ErrOverloaded, companion.ERR_DELAY},
	{coordinator.ErrRecallConflict, companion.ERR_DELAY},
	{context.Canceled, companion.ERR_DELAY},
	{context.DeadlineExceeded, companion.ERR_DELAY},
	{metadata.ErrStaleClient, companion.ERR_STALE_CLIENT},
	{metadata.ErrFenced, companion.ERR_KEY_REVOKED},
	{metadata.ErrNotFound, companion.ERR_NOT_FOUND},
	{metadata.ErrStaleFile, companion.ERR_NOT_FOUND},
	{metadata.ErrNotAttached, companion.ERR_NOT_FOUND},
	{metadata.ErrOwnershipLost, companion.ERR_BARRED},
	{metadata.ErrLiveMember, companion.ERR_IN_USE},
	{metadata.ErrClientInUse, companion.ERR_IN_USE},
	{metadata.ErrNoHandoff, companion.ERR_NO_HANDOFF},
	{metadata.ErrPinned, companion.ERR_PINNED},
	{metadata.ErrPermission, companion.ERR_ACCESS},
	{metadata.ErrHostRemoved, companion.ERR_ACCESS},
	{metadata.ErrWrongType, companion.ERR_NOT_IMAGE},
	{metadata.ErrQuarantined, companion.ERR_QUARANTINED},
	{metadata.ErrExists, companion.ERR_EXISTS},
	{metadata.ErrNoSpace, companion.ERR_NO_SPACE},
	{metadata.ErrLimit, companion.ERR_NO_SPACE},
}

func getStatus(err error) companion.Status {
	if err == nil {
		return companion.OK
	}
	if status, isStatus := errors.AsType[companion.Status](err); isStatus {
		return status
	}
	for _, entry := range statusesByError {
		if errors.Is(err, entry.err) {
			return entry.status
		}
	}
	return companion.ERR_INVALID
}
