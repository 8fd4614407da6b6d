package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// GetOwnership returns a copy of the ownership of an image.
func (c *Coordinator) GetOwnership(file base.FileID) *metadata.Ownership {
	var ownership metadata.Ownership
	c.View(func(state *metadata.State) { ownership = state.GetOwnership(file) })
	return &ownership
}

// RunWithAnswers calls attempt without answers, and then with new ones from
// the members of file for as long as it fails with metadata.ErrMembersUnknown.
func (c *Coordinator) RunWithAnswers(ctx context.Context, file base.FileID, attempt func(metadata.Answers) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	var answers metadata.Answers
	for {
		err := attempt(answers)
		if !errors.Is(err, metadata.ErrMembersUnknown) {
			return err
		}
		answers, err = c.AskMembers(ctx, file)
		if err != nil {
			return err
		}
	}
}

// OpenAttachment asks the members of an image, recalls the layouts that conflict, and replicates command.
//
// It queues as the server's own work, which no recall cancels. The opener's client
// may itself hold the conflicting layout, and returns it while this call waits.
func (c *Coordinator) OpenAttachment(ctx context.Context, command metadata.OpenAttachment) (attachment metadata.Attachment, err error) {
	if command.MustResume && !c.isBoundElsewhere(command) { // It ends nothing that a layout or the server's I/O depends on.
		return metastore.Propose(c.Leader, command)
	}
	a := c.newAccess(Requester{}, accessModify, "open", command.File, base.WholeFile())
	a.attempt = func() (err error) {
		c.View(func(state *metadata.State) { err = state.CheckOpenAttachment(command) })
		if err == nil {
			attachment, err = proposeFor(c, a, command)
		}
		return err
	}
	run := func() error { return c.runAccessWithAnswers(ctx, a, &command.Answers) }
	if intent := command.Intent; intent.RequireHandoff || !intent.IsIncoming && !intent.MayBeIncoming { // CheckHandoff covers the former.
		err = run()
	} else {
		err = c.runAfterReplay(ctx, a, run)
	}
	return attachment, err
}

// isBoundElsewhere reports whether command would displace another process.
func (c *Coordinator) isBoundElsewhere(command metadata.OpenAttachment) bool {
	client, _ := c.GetClient(command.Client)
	current := c.FindAttachment(client, command.File, command.Owner).Client
	return current != 0 && current != command.Client
}

// takeForCandidate takes the image of a blocked access, unless one of its members is live.
func (c *Coordinator) takeForCandidate(ctx context.Context, blocked *access) error {
	command := metadata.TakeImage{Requester: blocked.Requester.Requester, File: blocked.file}
	a := c.newAccess(Requester{Requester: command.Requester}, accessModify, "takeover", command.File, base.WholeFile())
	a.attempt = func() error {
		_, err := proposeFor(c, a, command)
		return err
	}
	return c.runAccessWithAnswers(ctx, a, &command.Answers)
}

// runAccessWithAnswers runs an access whose attempts read answers.
func (c *Coordinator) runAccessWithAnswers(ctx context.Context, a *access, answers *metadata.Answers) error {
	startTime := time.Now()
	return c.RunWithAnswers(ctx, a.file, func(fresh metadata.Answers) error {
		*answers, a.waitTime = fresh, time.Since(startTime)
		return c.queueAccess(ctx, a)
	})
}

// DeferEndedReplay precedes the replay for a user that has ended. It fails with metadata.ErrLiveMember while another
// candidate is open, which the replay would revoke. It then releases ended, so that this candidate can take the image at once.
func (c *Coordinator) DeferEndedReplay(ctx context.Context, file base.FileID, ended base.AttachmentID) error {
	ownership := c.GetOwnership(file)
	isOpenCandidate := func(other metadata.Attachment) bool {
		return other.ID != ended && other.Role == metadata.RoleCandidate && (other.Client != 0 || c.mayBeLive(ctx, other))
	}
	role := ownership.GetRole(ended)
	if !role.IsWritable() || !slices.ContainsFunc(ownership.Attachments, isOpenCandidate) {
		return nil
	}
	if role.IsMember() {
		if _, err := ProposeExclusive(ctx, c, "release", file, metadata.ReleaseAttachment{File: file, Attachment: ended, Force: true}); err != nil {
			return err
		}
	}
	return metadata.ErrLiveMember
}

// mayBeLive asks about a detached attachment, whose user may be waiting for its restarted agent to resume it.
func (c *Coordinator) mayBeLive(ctx context.Context, detached metadata.Attachment) bool {
	client, _ := c.findMemberClient(detached)
	if client.ID == 0 {
		return detached.Instance != ""
	}
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	usage, err := c.config.Recaller.QueryUsage(ctx, client.ID, detached.File, detached.Owner)
	return usage == UsageLive || err != nil
}

// RevokeExpiredDestinations follows a write of a write-through holder.
func (c *Coordinator) RevokeExpiredDestinations(file base.FileID, holder base.AttachmentID) error {
	var hasExpired bool
	c.View(func(state *metadata.State) {
		hasExpired = slices.ContainsFunc(state.ListAttachments(file), state.IsExpiredDestination)
	})
	if !hasExpired {
		return nil
	}
	_, err := metastore.Propose(c.Leader, metadata.RevokeExpiredDestinations{File: file, Holder: holder})
	return err
}
