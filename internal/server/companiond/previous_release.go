package companiond

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// An agent of release 0.3.0 dates its guests' saves, and would admit every save if these procedures were missing.
// They keep its rule during an upgrade. From cluster version 7 such an agent is refused, and no times are recorded.

// convertSaveAge gets an age, so that the clocks of the host and the leader need not agree.
func convertSaveAge(saveAge int64) metadata.Timestamp {
	return max(metadata.NewTimestamp(time.Now())-metadata.Timestamp(max(saveAge, 0)), metadata.UnknownSaveTime)
}

func (s *service) CompanionV1OpenForRestore(ctx context.Context, arguments *companion.RestoreArguments) (*companion.RoleResult, error) {
	return s.openAttachment(ctx, &arguments.Open, metadata.Intent{SaveTime: convertSaveAge(arguments.SaveAge)})
}

func (s *service) CompanionV1OpenForRun(ctx context.Context, arguments *companion.OpenRunArguments) (*companion.RoleResult, error) {
	intent := metadata.Intent{ReportsRun: true}
	if arguments.FileTime != 0 {
		intent.SaveTime = convertSaveAge(arguments.Restore.SaveAge)
	}
	if arguments.FileTime > 0 {
		intent.Save = metadata.GuestSave{FileTime: metadata.Timestamp(arguments.FileTime), ClockTime: metadata.Timestamp(arguments.ClockTime)}
		// The run of a member is unknown. A file without a clock may be an argument of a live migration's command.
		arguments.Restore.Open.Intent.IsExclusive = arguments.Restore.Open.Intent.IsExclusive || arguments.ClockTime != 0
	}
	return s.openAttachment(ctx, &arguments.Restore.Open, intent)
}

func (s *service) CompanionV1RecordRun(_ context.Context, arguments *companion.RecordRunArguments) (*companion.StatusResult, error) {
	file, run := base.FileID(arguments.File), arguments.Run
	return s.serveStatus(arguments.Client, func(c caller) error {
		_, err := metastore.Propose(c.Leader, metadata.RecordRun{
			Client: c.client.ID, File: file, Owner: string(arguments.Owner), Run: metadata.NewGuestRun(run.StartTime, run.LastWriteTime, run.EndTime),
		})
		return err
	}, file)
}

func (s *service) CompanionV1CheckNaming(_ context.Context, arguments *companion.NamingArguments) (*companion.StatusResult, error) {
	file := base.FileID(arguments.File)
	return s.serveStatus(arguments.Client, func(c caller) (err error) {
		c.View(func(state *metadata.State) { err = state.CheckNaming(file, convertSaveAge(arguments.SaveAge)) })
		return err
	}, file)
}
