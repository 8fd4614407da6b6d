package coordinator

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// QuerySources asks the clients of ids about their use of file, and omits those that have closed it. Without ids it asks the sources
// of owner on client: the older members of an image, or the other users of a shared file, as selectSharedSources finds them.
func (c *Coordinator) QuerySources(
	ctx context.Context, client metadata.Client, file base.FileID, owner, guestID string, ids []base.SourceID,
) ([]base.Source, error) {
	var isShared bool
	var err error
	c.View(func(state *metadata.State) {
		var evidence base.ImageEvidence
		if evidence, err = state.GetEvidence(file, client, owner, ""); len(ids) == 0 {
			ids = listSourceIDs(state, file, evidence, newSourceID(client, owner))
		}
		isShared = evidence.IsShared
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	sources := make([]base.Source, len(ids))
	var queries errgroup.Group
	for index, id := range ids {
		queries.Go(func() error {
			activity, err := repeatQuery(ctx, c, nil, func() (*base.Activity, error) { return c.queryActivity(ctx, file, id), nil })
			if err == nil {
				sources[index] = base.Source{SourceID: id, Activity: *activity}
			}
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	sources = slices.DeleteFunc(sources, func(source base.Source) bool { return source.HasEnded && source.Incarnation == 0 })
	if isShared {
		sources = selectSharedSources(sources, guestID, c.hasClient)
	}
	return sources[:min(len(sources), base.MaxSourceCount)], nil
}

// FindAttachment returns the attachment of owner on the host of client, or zero.
func (c *Coordinator) FindAttachment(client metadata.Client, file base.FileID, owner string) (found metadata.Attachment) {
	c.View(func(state *metadata.State) {
		for _, attachment := range state.GetOwnership(file).Attachments {
			if attachment.Host == client.Host && attachment.Owner == owner {
				found = attachment
			}
		}
	})
	return found
}

// RecordTableLoad replicates metadata.RecordTableLoad, unless file is shared or nobody else has written since the last one.
func (c *Coordinator) RecordTableLoad(ctx context.Context, client metadata.Client, file base.FileID, owner string) (err error) {
	if attachment := c.FindAttachment(client, file, owner); attachment.ID != 0 && attachment.Tables != metadata.TablesCurrent {
		_, err = ProposeExclusive(ctx, c, "record table load", file, metadata.RecordTableLoad{File: file, Attachment: attachment.ID})
	}
	return err
}

// selectSharedSources returns the users that have guestID, or cannot tell theirs. If none has it, any
// guest may be the source, so their requests prove nothing, and it returns them without their Activity.
// A user without a client counts only then, because a dead host would otherwise delay every migration.
func selectSharedSources(users []base.Source, guestID string, hasClient func(base.Source) bool) (sources []base.Source) {
	hasGuestID := func(user base.Source) bool { return guestID != "" && user.GuestID == guestID }
	isIdentified := slices.ContainsFunc(users, hasGuestID)
	for _, user := range users {
		if hasGuestID(user) {
			sources = append(sources, user)
		} else if user.IsSilent && (!isIdentified || hasClient(user)) || user.HasEnded || !isIdentified && user.Incarnation != 0 {
			sources = append(sources, base.Source{SourceID: user.SourceID})
		}
	}
	return sources
}

func newSourceID(client metadata.Client, owner string) base.SourceID {
	return base.SourceID{Host: client.Host, Instance: client.Owner, Owner: owner}
}

// listSourceIDs includes a guest whose client has expired, because its QEMU may outlive its agent.
func listSourceIDs(state *metadata.State, file base.FileID, evidence base.ImageEvidence, destination base.SourceID) (ids []base.SourceID) {
	for _, user := range state.ListUsers(file) {
		id := base.SourceID{Host: user.Host, Instance: cmp.Or(user.Client.Owner, user.Instance), Owner: user.Owner}
		isOlderMember := user.Attachment.Role.MayRunGuest() && user.Attachment.ID < evidence.Attachment
		if (evidence.IsShared || isOlderMember && user.Attachment.ID != 0) && !user.Client.Stock && (user.Client.ID != 0 || user.MayBeGuest()) && id != destination {
			ids = append(ids, id)
		}
	}
	return ids
}

// hasClient reports whether a client can answer for source.
func (c *Coordinator) hasClient(source base.Source) (found bool) {
	c.View(func(state *metadata.State) {
		_, found = state.FindConfirmedClient(metadata.ClientIdentity{Host: source.Host, Owner: source.Instance})
	})
	return found
}

// queryActivity returns nil if the client of id has not answered, and is not silent yet.
// A silent one counts for as long as it is a user or has an attachment.
func (c *Coordinator) queryActivity(ctx context.Context, file base.FileID, id base.SourceID) *base.Activity {
	var client metadata.Client
	var isAttached bool
	c.View(func(state *metadata.State) {
		client, _ = state.FindConfirmedClient(metadata.ClientIdentity{Host: id.Host, Owner: id.Instance})
		isAttached = slices.ContainsFunc(state.ListUsers(file), func(user metadata.User) bool { return user.Host == id.Host && user.Owner == id.Owner }) ||
			slices.ContainsFunc(state.GetOwnership(file).Attachments, func(other metadata.Attachment) bool { return other.Host == id.Host && other.Owner == id.Owner })
	})
	untilSilent := c.config.RecallTimeout - c.GetSilenceTime(client.ID)
	if client.ID == 0 || untilSilent <= 0 {
		return &base.Activity{HasEnded: !isAttached, IsSilent: true}
	}
	ctx, cancel := context.WithTimeout(ctx, untilSilent)
	defer cancel()
	activity, err := c.config.Recaller.QueryActivity(ctx, client.ID, file, id.Owner)
	if err != nil {
		return nil
	}
	return &activity
}
