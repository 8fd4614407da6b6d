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

func (s *service) CompanionV1CheckHandoff(ctx context.Context, arguments *companion.HandoffArguments) (*companion.RoleResult, error) {
	stage := coordinator.HandoffJoin
	if arguments.Stage == companion.HANDOFF_START {
		stage = coordinator.HandoffStart
	}
	return s.serveAttachment(arguments.Reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		return c.CheckHandoff(ctx, file, id, stage)
	})
}

func (s *service) CompanionV1RecordFingerprint(_ context.Context, arguments *companion.FingerprintArguments) (*companion.RoleResult, error) {
	return s.serveAttachment(arguments.Reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		_, err := metastore.Propose(c.Leader, metadata.RecordHandoff{File: file, Attachment: id, Fingerprint: arguments.Fingerprint})
		return err
	})
}

func (s *service) CompanionV1GetFingerprint(ctx context.Context, reference *companion.AttachmentReference) (*companion.FingerprintResult, error) {
	var fingerprint uint64
	result, err := s.serveAttachment(*reference, func(c caller, file base.FileID, id base.AttachmentID) (err error) {
		fingerprint, err = c.GetFingerprint(ctx, file, id)
		return err
	})
	return &companion.FingerprintResult{Status: result.Status, Fingerprint: fingerprint}, err
}

// CompanionV1OpenForRestore gets an age, so that the clocks of the host and the leader need not agree.
func (s *service) CompanionV1OpenForRestore(ctx context.Context, arguments *companion.RestoreArguments) (*companion.RoleResult, error) {
	return s.openAttachment(ctx, &arguments.Open, metadata.Intent{SaveTime: convertSaveAge(arguments.SaveAge)})
}

func convertSaveAge(saveAge int64) metadata.Timestamp {
	return max(metadata.NewTimestamp(time.Now())-metadata.Timestamp(max(saveAge, 0)), metadata.UnknownSaveTime)
}

func (s *service) CompanionV1OpenForRun(ctx context.Context, arguments *companion.OpenRunArguments) (*companion.RoleResult, error) {
	intent := metadata.Intent{ReportsRun: true}
	if arguments.FileTime != 0 {
		intent.SaveTime = convertSaveAge(arguments.Restore.SaveAge)
	}
	if arguments.FileTime > 0 {
		intent.Save = metadata.GuestSave{FileTime: metadata.Timestamp(arguments.FileTime), ClockTime: metadata.Timestamp(arguments.ClockTime)}
	}
	return s.openAttachment(ctx, &arguments.Restore.Open, intent)
}

func (s *service) CompanionV1RecordRun(_ context.Context, arguments *companion.RecordRunArguments) (*companion.StatusResult, error) {
	file, run := base.FileID(arguments.File), arguments.Run
	return &companion.StatusResult{Status: s.serve(arguments.Client, func(c caller) error {
		_, err := metastore.Propose(c.Leader, metadata.RecordRun{
			Client: c.client.ID, File: file, Owner: string(arguments.Owner), Run: metadata.NewGuestRun(run.StartTime, run.LastWriteTime, run.EndTime),
		})
		return err
	}, file)}, nil
}

func (s *service) CompanionV1CheckNaming(_ context.Context, arguments *companion.NamingArguments) (*companion.StatusResult, error) {
	file := base.FileID(arguments.File)
	return &companion.StatusResult{Status: s.serve(arguments.Client, func(c caller) (err error) {
		c.View(func(state *metadata.State) { err = state.CheckNaming(file, convertSaveAge(arguments.SaveAge)) })
		return err
	}, file)}, nil
}

func (s *service) CompanionV1CheckSource(ctx context.Context, reference *companion.AttachmentReference) (*companion.RoleResult, error) {
	return s.serveAttachment(*reference, func(c caller, file base.FileID, id base.AttachmentID) error { return c.CheckSource(ctx, file, id) })
}
