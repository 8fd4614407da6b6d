package companiond

import (
	"context"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

var wireRoles = [...]companion.Role{
	metadata.RoleLegacy:      companion.ROLE_CANDIDATE,
	metadata.RoleCandidate:   companion.ROLE_CANDIDATE,
	metadata.RoleDestination: companion.ROLE_DESTINATION,
	metadata.RoleHolder:      companion.ROLE_HOLDER,
	metadata.RoleReadOnly:    companion.ROLE_READ_ONLY,
	metadata.RoleYielded:     companion.ROLE_YIELDED,
	metadata.RoleRevoked:     companion.ROLE_REVOKED,
}

// serveRole runs handle, which returns an attachment of file, and describes the state that this attachment then has.
func (s *service) serveRole(client uint64, file base.FileID, handle func(caller) (base.AttachmentID, error)) (*companion.RoleResult, error) {
	result := &companion.RoleResult{}
	result.Status = s.serve(client, func(c caller) error {
		id, err := handle(c)
		ownership := c.GetOwnership(file)
		result.Attachment, result.Role = uint64(id), wireRoles[ownership.GetRole(id)]
		result.IsWriteThrough, result.Host = ownership.IsWriteThrough(), []byte(ownership.Host)
		result.IsPinnedElsewhere = ownership.CheckPin(s.host) != nil
		return err
	}, file)
	return result, nil
}

// findOpenForWriting returns the stateid of the caller's open of file by owner.
func (c caller) findOpenForWriting(file base.FileID, owner string) (id metadata.StateID, err error) {
	c.View(func(state *metadata.State) {
		for _, open := range state.ListOpens(file) {
			if open.Client == c.client.ID && open.Owner == owner && open.Access&metadata.ShareWrite != 0 {
				id = open.StateID
			}
		}
	})
	if id.Number == 0 {
		return id, fmt.Errorf("open of file %d for writing: %w", file, metadata.ErrNotFound)
	}
	return id, nil
}

// checkAttachment fails unless the image exists, and the attachment, if it still does, is of the caller's host
// and has not passed to another process there.
func (c caller) checkAttachment(reference companion.AttachmentReference) (err error) {
	c.View(func(state *metadata.State) {
		_, err = state.GetFile(base.FileID(reference.File))
		attachment, found := state.FindAttachment(base.FileID(reference.File), base.AttachmentID(reference.Attachment))
		if found && attachment.Host != c.client.Host {
			err = metadata.ErrPermission
		} else if err == nil {
			err = attachment.CheckRetentionID(c.client)
		}
	})
	return err
}

// serveAttachment is serveRole for an attachment that the call names.
func (s *service) serveAttachment(
	reference companion.AttachmentReference, handle func(caller, base.FileID, base.AttachmentID) error,
) (*companion.RoleResult, error) {
	file, id := base.FileID(reference.File), base.AttachmentID(reference.Attachment)
	return s.serveRole(reference.Client, file, func(c caller) (base.AttachmentID, error) {
		if err := c.checkAttachment(reference); err != nil {
			return 0, err
		}
		return id, handle(c, file, id)
	})
}

func (s *service) CompanionV1OpenAttachment(ctx context.Context, arguments *companion.OpenArguments) (*companion.RoleResult, error) {
	return s.openAttachment(ctx, arguments, metadata.Intent{})
}

// openAttachment adds arguments to intent.
func (s *service) openAttachment(
	ctx context.Context, arguments *companion.OpenArguments, intent metadata.Intent,
) (*companion.RoleResult, error) {
	file, owner, requested := base.FileID(arguments.File), string(arguments.Owner), arguments.Intent
	intent.IsGuest, intent.GuestID = requested.IsGuest, string(requested.GuestId)
	intent.IsIncoming, intent.MayBeIncoming, intent.RequireHandoff = requested.IsIncoming, requested.MayBeIncoming, requested.RequireHandoff
	intent.RequireWritable, intent.IsExclusive = requested.RequireWritable, requested.IsExclusive
	return s.serveRole(arguments.Client, file, func(c caller) (base.AttachmentID, error) {
		if intent.RequireConsistentReads && c.GetClusterVersion() < base.ClusterVersion7 {
			return 0, companion.ERR_UNSUPPORTED
		}
		open, err := c.findOpenForWriting(file, owner)
		if err != nil {
			return 0, err
		}
		if mutation.IsDisabled(mutation.TakeAtOpen) {
			attachment, err := metastore.Propose(c.Leader, metadata.AttachImage{Client: c.client.ID, File: file, Owner: owner, Open: open})
			return attachment.ID, err
		}
		attachment, err := c.OpenAttachment(ctx, metadata.OpenAttachment{
			Client: c.client.ID, File: file, Owner: owner, Open: open, MustResume: requested.MustResume, Intent: intent,
		})
		return attachment.ID, err
	})
}

func (s *service) CompanionV1TakeAttachment(ctx context.Context, arguments *companion.TakeAttachmentArguments) (*companion.RoleResult, error) {
	return s.serveAttachment(arguments.Reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		if arguments.Reference.Key == 0 { // The caller writes through the server, and needs no layout.
			return c.TakeImage(ctx, metadata.Requester{Client: c.client.ID, Attachment: id}, file)
		}
		requester := metadata.Requester{Client: c.client.ID, Attachment: id, Resume: arguments.Purpose != companion.TAKE_FOR_WRITE}
		if arguments.Purpose == companion.TAKE_FOR_ENDED_REPLAY && c.checkKey(arguments.Reference.Key) == nil {
			if err := c.DeferEndedReplay(ctx, file, id); err != nil {
				return err
			}
			requester.Resume = false // It may have been released. Any take since then has revoked it.
		}
		return c.grantRange(ctx, requester, arguments.Reference.Key, file, base.FileRange{End: 1})
	})
}

func (s *service) CompanionV1CheckAttachment(_ context.Context, arguments *companion.CheckArguments) (*companion.RoleResult, error) {
	return s.serveAttachment(arguments.Reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		if err := c.checkKey(arguments.Reference.Key); err != nil || !arguments.HasWritten {
			return err
		}
		return c.RevokeExpiredDestinations(file, id)
	})
}

func (s *service) CompanionV1ReleaseAttachment(_ context.Context, reference *companion.AttachmentReference) (*companion.RoleResult, error) {
	return s.serveAttachment(*reference, func(c caller, file base.FileID, id base.AttachmentID) error {
		_, err := metastore.Propose(c.Leader, metadata.ReleaseAttachment{File: file, Attachment: id})
		return err
	})
}
