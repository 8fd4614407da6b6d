package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// HandoffStage is a step of a destination whose guest migrates without a flush.
type HandoffStage uint8

const (
	// HandoffJoin follows the destination's open, which has made the holder write-through. A member is
	// ready once it has saved its earlier writes and completes its requests in order, so that it may crash at any time.
	HandoffJoin HandoffStage = iota
	// HandoffStart precedes the destination's first request. A member is ready unless it is running the guest.
	HandoffStart
)

// HandoffAnswer is a member's answer about a HandoffStage.
type HandoffAnswer uint8

// A client gives the exported answers. The leader finds the others.
const (
	HandoffRefused HandoffAnswer = iota
	HandoffPending
	HandoffReady
	handoffSilent
	handoffGone // It is no longer a member.
)

// CheckHandoff revokes a destination, and fails with metadata.ErrNoHandoff, unless the older members are ready for stage.
// At HandoffStart the destination then takes the image.
func (c *Coordinator) CheckHandoff(ctx context.Context, file base.FileID, id base.AttachmentID, stage HandoffStage) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	switch role := c.GetOwnership(file).GetRole(id); role {
	case metadata.RoleHolder:
		return nil
	case metadata.RoleDestination:
	default:
		return fmt.Errorf("%w: attachment %d is %s", metadata.ErrOwnershipLost, id, role)
	}
	isReady, err := c.askOlderMembers(ctx, file, id, stage)
	if err == nil && isReady && stage == HandoffStart {
		a := c.newAccess(Requester{}, accessModify, "handoff", file, base.WholeFile())
		a.attempt = func() error { return c.attemptStart(a, metadata.StartDestination{File: file, Attachment: id}) }
		err = c.runAccess(ctx, a)
	}
	if err != nil || isReady {
		return err
	}
	return c.refuseDestination(file, id)
}

// attemptStart needs no Raft round to find the source's layout, and shares that of its return, as attemptGrant does.
func (c *Coordinator) attemptStart(a *access, command metadata.StartDestination) (err error) {
	c.View(func(state *metadata.State) { err = state.CheckStartDestination(command) })
	if err == nil || c.isResolvedByQueuedReturns(a.file, err) {
		_, err = proposeFor(c, a, command)
	}
	return err
}

// GetFingerprint returns the fingerprint of the state in which the source of an attachment has stopped the guest.
// It revokes a destination, and fails with metadata.ErrNoHandoff, unless the holder or its RecordHandoff confirms that stop.
func (c *Coordinator) GetFingerprint(ctx context.Context, file base.FileID, id base.AttachmentID) (fingerprint uint64, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	answer, err := repeatQuery(ctx, c, HandoffPending, func() (HandoffAnswer, error) {
		ownership := c.GetOwnership(file)
		holders := listHolders(ownership)
		switch role := ownership.GetRole(id); {
		case !role.IsMember():
			return HandoffRefused, fmt.Errorf("%w: attachment %d is %s", metadata.ErrOwnershipLost, id, role)
		case role == metadata.RoleHolder, hasRecordedHandoff(ownership, id):
			fingerprint = ownership.HandoffFingerprint
			return HandoffReady, nil
		case len(holders) == 0:
			return HandoffRefused, nil
		}
		var answer HandoffAnswer
		answer, fingerprint = c.queryFingerprint(ctx, holders[0])
		if answer != HandoffReady && hasRecordedHandoff(c.GetOwnership(file), id) {
			answer = HandoffPending // The holder has ended meanwhile.
		}
		return answer, nil
	})
	if err != nil || answer == HandoffReady {
		return fingerprint, err
	}
	return 0, c.refuseDestination(file, id)
}

// queryFingerprint gives an agent a lease to restart, because the destination may be the guest's only copy.
func (c *Coordinator) queryFingerprint(ctx context.Context, holder metadata.Attachment) (answer HandoffAnswer, fingerprint uint64) {
	answer = c.queryMemberClient(ctx, holder, c.config.LeaseTime, func(ctx context.Context, client base.ClientID) (answer HandoffAnswer, err error) {
		answer, fingerprint, err = c.config.Recaller.QueryFingerprint(ctx, client, holder.File, holder.Owner)
		return answer, err
	})
	return answer, fingerprint
}

func listHolders(ownership *metadata.Ownership) []metadata.Attachment {
	return ownership.ListAttachments(func(role metadata.Role) bool { return role == metadata.RoleHolder })
}

func hasRecordedHandoff(ownership *metadata.Ownership, id base.AttachmentID) bool {
	return slices.ContainsFunc(ownership.Attachments, func(attachment metadata.Attachment) bool {
		return attachment.ID == id && ownership.HasHandoffFor(attachment.GuestID)
	})
}

func (c *Coordinator) refuseDestination(file base.FileID, id base.AttachmentID) error {
	_, err := metastore.Propose(c.Leader, metadata.RefuseDestination{File: file, Attachment: id})
	if err != nil {
		return err
	}
	return fmt.Errorf("%w for attachment %d", metadata.ErrNoHandoff, id)
}

// askOlderMembers admits a destination at HandoffJoin if no holder refuses, and the guest's state is
// confirmed by the holder, by an earlier destination that it was ready for, or by its RecordHandoff.
func (c *Coordinator) askOlderMembers(ctx context.Context, file base.FileID, id base.AttachmentID, stage HandoffStage) (isReady bool, err error) {
	hasReadyMember := false
	for _, member := range c.GetOwnership(file).ListAttachments(metadata.Role.MayRunGuest) {
		if member.ID >= id {
			break
		}
		answer, err := repeatQuery(ctx, c, HandoffPending, func() (HandoffAnswer, error) { return c.queryHandoff(ctx, member, stage), nil })
		if err != nil || answer == HandoffRefused && (stage == HandoffStart || member.Role != metadata.RoleDestination) {
			return false, err
		}
		hasReadyMember = hasReadyMember || answer == HandoffReady
	}
	return stage == HandoffStart || hasReadyMember || hasRecordedHandoff(c.GetOwnership(file), id), nil
}

// queryHandoff records that a fenced member has nothing to replay, since it syncs before it is ready for HandoffJoin.
func (c *Coordinator) queryHandoff(ctx context.Context, member metadata.Attachment, stage HandoffStage) HandoffAnswer {
	answer := c.queryMemberClient(ctx, member, 0, func(ctx context.Context, client base.ClientID) (HandoffAnswer, error) {
		return c.config.Recaller.QueryHandoff(ctx, client, member.File, member.Owner, stage)
	})
	if answer == HandoffReady && stage == HandoffJoin && member.WasFenced && c.GetClusterVersion() >= base.ClusterVersion8 {
		// After a failure, a take revokes the member instead of letting it yield.
		_, _ = metastore.Propose(c.Leader, metadata.ConfirmReplay{File: member.File, Attachment: member.ID, FenceCount: member.FenceCount})
	}
	return answer
}

// queryMemberClient calls query once, unless member is gone or its client has been silent for at least minSilenceTimeout.
func (c *Coordinator) queryMemberClient(
	ctx context.Context, member metadata.Attachment, minSilenceTimeout time.Duration, query func(context.Context, base.ClientID) (HandoffAnswer, error),
) HandoffAnswer {
	client, isMember := c.findMemberClient(member)
	untilSilent := max(minSilenceTimeout, c.getSilenceTimeout(client.Stock)) - c.GetSilenceTime(client.ID)
	switch {
	case !isMember:
		return handoffGone
	case client.ID == 0 || untilSilent <= 0:
		return handoffSilent
	case client.Stock:
		return HandoffRefused
	}
	queryContext, cancel := context.WithTimeout(ctx, untilSilent)
	defer cancel()
	answer, err := query(queryContext, client.ID)
	if err != nil {
		return HandoffPending
	}
	return answer
}

// ReportChange tells the clients that have file open to read its size and limits, in the background. They also poll, so a failure only delays that.
func (c *Coordinator) ReportChange(file base.FileID) {
	var opens []metadata.Open
	c.View(func(state *metadata.State) {
		opens = slices.DeleteFunc(state.ListOpens(file), func(open metadata.Open) bool {
			client, err := state.GetClient(open.Client)
			return err != nil || client.Stock
		})
	})
	for _, open := range opens {
		go func() {
			ctx, cancel := context.WithTimeout(c.Context(), c.config.MaxWait)
			defer cancel()
			// After an election, a client has no back channel until it has found this leader.
			for c.config.Recaller.ReportChange(ctx, open.Client, file, open.Owner) != nil && wait.Sleep(ctx, retryInterval) {
			}
		}()
	}
}
