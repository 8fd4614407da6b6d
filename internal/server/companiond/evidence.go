package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

func (s *service) CompanionV1GetEvidence(ctx context.Context, arguments *companion.EvidenceArguments) (*companion.EvidenceResult, error) {
	var evidence base.ImageEvidence
	file := base.FileID(arguments.File)
	status := s.serve(arguments.Client, func(c caller) (err error) {
		var answers metadata.Answers
		var version base.ClusterVersion
		if arguments.AsksMembers {
			if answers, err = c.AskMembers(ctx, file); err != nil {
				return err
			}
		}
		c.View(func(state *metadata.State) {
			evidence, err = state.GetEvidence(file, c.client, string(arguments.Owner), string(arguments.GuestId))
			version = state.GetClusterVersion()
		})
		switch {
		case err != nil || !evidence.IsShared || !arguments.AsksMembers:
			evidence.HasLiveMember = len(answers.Live) > 0
		case version < base.ClusterVersion7: // An agent of release 0.3.0 would deny its guest.
			evidence.HasLiveMember = evidence.IsOpen
		default:
			evidence.HasLiveMember, err = c.AskForGuest(ctx, file, string(arguments.GuestId))
		}
		return err
	}, file)
	return companion.NewEvidenceResult(status, evidence), nil
}

func (s *service) CompanionV1RecordGuestDisks(_ context.Context, arguments *companion.GuestDisksArguments) (*companion.StatusResult, error) {
	command := metadata.RecordGuestDisks{GuestID: string(arguments.GuestId), Disks: companion.DecodeGuestDisks(arguments.Disks)}
	return s.serveStatus(arguments.Client, func(c caller) (err error) {
		var isNeeded bool
		c.View(func(state *metadata.State) {
			isNeeded = state.CheckEnabled(command) == nil && !state.HasGuestDisks(command)
		})
		if isNeeded {
			_, err = metastore.Propose(c.Leader, command)
		}
		return err
	})
}

func (s *service) CompanionV1UseRestorePermission(_ context.Context, arguments *companion.AttachArguments) (*companion.StatusResult, error) {
	file := base.FileID(arguments.File)
	return s.serveStatus(arguments.Client, func(c caller) error {
		_, err := metastore.Propose(c.Leader, metadata.UseRestorePermission{File: file, Host: c.client.Host, Owner: string(arguments.Owner)})
		return err
	}, file)
}
