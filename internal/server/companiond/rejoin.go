package companiond

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// declarationTimeout is how long a new client may take to declare its base.RetentionID.
const declarationTimeout = 5 * time.Second

func (s *service) CompanionV1SetRetention(_ context.Context, arguments *companion.RetentionArguments) (*companion.StatusResult, error) {
	s.hasSetRetention.Store(true)
	return s.serveStatus(arguments.Client, func(c caller) (err error) {
		if id := base.RetentionID(arguments.RetentionId); id != c.client.RetentionID {
			_, err = metastore.Propose(c.Leader, metadata.SetRetentionID{Client: c.client.ID, ID: id})
		}
		return err
	})
}

func (s *service) CompanionV1RebindAttachment(ctx context.Context, arguments *companion.AttachArguments) (*companion.RoleResult, error) {
	file, owner := base.FileID(arguments.File), string(arguments.Owner)
	return s.serveRole(arguments.Client, file, func(c caller) (base.AttachmentID, error) {
		open, err := c.findOpenForWriting(file, owner)
		if err != nil {
			return 0, err
		}
		attachment, err := c.OpenAttachment(ctx, metadata.OpenAttachment{
			Client: c.client.ID, File: file, Owner: owner, Open: open, MustResume: true, IsRebind: true,
		})
		return attachment.ID, err
	})
}

func (s *service) CompanionV1CheckRejoin(_ context.Context, arguments *companion.RejoinArguments) (*companion.StatusResult, error) {
	status := s.serveWithoutClient(func(c *coordinator.Coordinator) error {
		var successor metadata.Client
		c.View(func(state *metadata.State) {
			successor, _ = state.FindConfirmedClient(metadata.ClientIdentity{Host: s.host, Owner: string(arguments.Owner)})
		})
		isNew := time.Since(successor.CreateTime.Time()).Abs() < declarationTimeout
		if successor.RetentionID == 0 && isNew {
			return companion.ERR_DELAY
		}
		if successor.RetentionID == 0 || successor.RetentionID == base.RetentionID(arguments.RetentionId) {
			return nil
		}
		return c.WaitForSilentPredecessor(successor, c.LeaseTime())
	})
	return &companion.StatusResult{Status: status}, nil
}

func (s *service) CompanionV1GetOutcome(ctx context.Context, arguments *companion.OutcomeArguments) (*companion.OutcomeResult, error) {
	result := &companion.OutcomeResult{}
	result.Status = s.serveWithoutClient(func(c *coordinator.Coordinator) (err error) {
		request := parseRequestID(*arguments)
		c.View(func(state *metadata.State) {
			if _, err = state.GetSession(request.Session); err == nil { // The request can still be applied.
				err = companion.ERR_DELAY
			} else {
				result.IsApplied, err = state.GetOutcome(s.host, request)
			}
		})
		if err == nil && result.IsApplied { // This answer replaces the reply to a discard or truncation.
			err = c.Units.WaitForFrees(ctx, func(free metadata.PendingFree) bool { return free.Client == request.Session.Client() })
		}
		return err
	})
	return result, nil
}

func parseRequestID(arguments companion.OutcomeArguments) metadata.RequestID {
	return metadata.RequestID{Session: arguments.Session, Slot: arguments.Slot, Sequence: arguments.Sequence}
}

func (s *service) CompanionV1GetRemainder(ctx context.Context, arguments *companion.RemainderArguments) (*companion.RemainderResult, error) {
	result, file := &companion.RemainderResult{}, base.FileID(arguments.File)
	result.Status = s.serveWithoutClient(func(c *coordinator.Coordinator) error {
		request := parseRequestID(arguments.Request)
		write, found, err := c.ResolveFailedWrite(ctx, s.host, file, request)
		if err == nil && !found {
			if !c.Clone().IsSessionKnown(s.host, request.Session) {
				return companion.ERR_STALE_CLIENT
			}
			return companion.ERR_NOT_FOUND
		}
		for _, part := range write.Remaining {
			result.Ranges = append(result.Ranges, companion.ByteRange{Offset: uint64(part.Start), Length: part.Length()})
		}
		return err
	}, file)
	return result, nil
}

func (s *service) CompanionV1GetClusterVersion(context.Context) (*companion.VersionResult, error) {
	result := &companion.VersionResult{}
	result.Status = s.serveWithoutClient(func(c *coordinator.Coordinator) error {
		result.ClusterVersion = uint32(c.GetClusterVersion())
		return nil
	})
	return result, nil
}

func (s *service) CompanionV1FindClaim(ctx context.Context, arguments *companion.RegrantArguments) (*companion.RangeResult, error) {
	var claimed base.FileRange
	file, fileRange := base.FileID(arguments.File), base.NewRange(base.FileOffset(arguments.Offset), arguments.Length)
	status := s.serve(arguments.Client, func(c caller) (err error) {
		if fileRange.IsEmpty() || fileRange.End > metadata.MaxFileSize {
			return companion.ERR_INVALID
		}
		if err = c.checkKey(arguments.Key); err == nil {
			claimed, err = c.FindReplayableRange(ctx, c.client, file, fileRange)
		}
		return err
	}, file)
	return &companion.RangeResult{Status: status, Offset: uint64(claimed.Start), Length: claimed.Length()}, nil
}
