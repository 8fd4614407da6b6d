package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// Usage is a client's answer about the user of one attachment.
type Usage uint8

const (
	// UsageLive means that the user may send more requests.
	UsageLive Usage = iota + 1
	// UsageEnding means that the user has ended, and the client is still saving its writes.
	UsageEnding
	// UsageEnded means that the user has ended, and the client has closed the image.
	UsageEnded
)

// errCannotAnswer means that a stock client does not implement Recaller.QueryUsage.
var errCannotAnswer = errors.New("the client cannot report the usage of an attachment")

const (
	// closeTimeout is how long a client that cannot answer gets to close the image of a user that has just ended.
	closeTimeout = 500 * time.Millisecond
	// The time between two queries about one member doubles from minQueryInterval to maxQueryInterval.
	minQueryInterval = time.Millisecond
	maxQueryInterval = 50 * time.Millisecond
	// maxConcurrentQueries bounds the members of one image that are asked at once.
	maxConcurrentQueries = 16
	// While a member saves its writes, its units are flushed probesPerTimeout times per timeout.
	probesPerTimeout = 16
	// maxFlushTime is the time beyond which such a flush counts as an outage.
	maxFlushTime = time.Second
)

type memberState uint8

const (
	memberUndecided memberState = iota
	memberLive
	memberSilent // And fenced.
	memberGone
)

// AskMembers asks about every attachment of an image that may run a guest. It
// releases those that have ended, and fences the hosts of those that stay silent.
func (c *Coordinator) AskMembers(ctx context.Context, file base.FileID) (answers metadata.Answers, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	members := c.GetOwnership(file).ListAttachments(metadata.Role.MayRunGuest)
	states := make([]memberState, len(members))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for index, member := range members {
		group.Go(func() (err error) {
			states[index], err = c.askMember(ctx, member)
			return err
		})
	}
	err = group.Wait()
	for index, member := range members {
		switch states[index] {
		case memberLive:
			answers.Live = append(answers.Live, member.ID)
		case memberSilent:
			answers.Silent = append(answers.Silent, member.ID)
		default:
		}
	}
	return answers, err
}

func (c *Coordinator) askMember(ctx context.Context, member metadata.Attachment) (memberState, error) {
	timer := &memberTimer{startTime: c.clock.getElapsed(), probeTime: time.Now()}
	return repeatQuery(ctx, c, memberUndecided, func() (memberState, error) { return c.queryMember(ctx, member, timer) })
}

// memberTimer measures how long a member has had to answer, or to save its writes.
type memberTimer struct {
	startTime time.Duration // On the coordinator's clock.
	probeTime time.Time     // Of the last probe of the file's units.
}

// excuseUnitOutage restarts timer if a unit of file cannot save writes, since that delay is not the member's.
func (c *Coordinator) excuseUnitOutage(ctx context.Context, file base.FileID, timer *memberTimer) {
	if time.Since(timer.probeTime) < c.getAnswerTimeout()/probesPerTimeout {
		return
	}
	if !c.canFlushUnits(ctx, c.listUnitsOfFiles(file)) {
		timer.startTime = c.clock.getElapsed()
	}
	timer.probeTime = time.Now()
}

// canFlushUnits waits for a flush of units, and reports whether it has succeeded within maxFlushTime.
func (c *Coordinator) canFlushUnits(ctx context.Context, units []base.UnitID) bool {
	startTime, result := time.Now(), make(chan error, 1)
	go func() { // Cancelling a command would end the session.
		result <- c.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
			var list extentio.CommandList
			for _, unit := range units {
				list.AddFlush(unit)
			}
			return sessions.Execute(ctx, list.Commands())
		})
	}()
	select {
	case err := <-result:
		return err == nil && time.Since(startTime) < maxFlushTime
	case <-ctx.Done():
		return false
	}
}

func (c *Coordinator) getAnswerTimeout() time.Duration {
	return min(c.config.LeaseTime, c.config.MaxWait/2)
}

// repeatQuery calls query until it fails or returns another answer than pending.
func repeatQuery[Answer comparable](ctx context.Context, c *Coordinator, pending Answer, query func() (Answer, error)) (Answer, error) {
	for interval := minQueryInterval; ctx.Err() == nil; interval = min(2*interval, maxQueryInterval) {
		if c.Context().Err() != nil {
			return pending, ErrTermEnded
		}
		answer, err := query()
		if answer != pending || err != nil {
			return answer, err
		}
		wait.Sleep(ctx, interval)
	}
	return pending, context.Cause(ctx)
}

// findMemberClient returns the client that answers for member, which is zero if there is none.
// isMember is false once the attachment has been deleted, or may no longer run a guest.
func (c *Coordinator) findMemberClient(member metadata.Attachment) (client metadata.Client, isMember bool) {
	c.View(func(state *metadata.State) {
		current, exists := state.FindAttachment(member.File, member.ID)
		client, _ = state.FindAttachmentClient(current)
		isMember = exists && current.Role.MayRunGuest()
	})
	return client, isMember
}

// queryMember makes one attempt to decide the state of a member.
func (c *Coordinator) queryMember(ctx context.Context, member metadata.Attachment, timer *memberTimer) (memberState, error) {
	client, isMember := c.findMemberClient(member)
	untilSilent := c.getSilenceTimeout(client.Stock) - c.GetSilenceTime(client.ID)
	switch {
	case !isMember:
		return memberGone, nil
	case client.ID == 0, untilSilent <= 0 && client.Key == 0:
		return memberSilent, nil
	case untilSilent <= 0:
		return memberSilent, c.FenceKey(client.Key, fmt.Sprintf("silent for %v with an open waiting", c.getSilenceTimeout(client.Stock)))
	}

	usage, err := Usage(0), errCannotAnswer
	if !client.Stock {
		queryContext, cancel := context.WithTimeout(ctx, untilSilent)
		defer cancel()
		usage, err = c.config.Recaller.QueryUsage(queryContext, client.ID, member.File, member.Owner)
	}
	if usage == UsageEnding {
		c.excuseUnitOutage(ctx, member.File, timer)
	}
	answerTimeout := c.getAnswerTimeout()
	if errors.Is(err, errCannotAnswer) {
		answerTimeout = min(answerTimeout, closeTimeout)
	}
	// A host that renews its lease after the timeout is not silent, whatever keeps it from finishing.
	isOverdue := c.clock.getElapsed()-timer.startTime-c.GetSilenceTime(client.ID) > answerTimeout
	switch {
	case usage == UsageLive, err != nil && isOverdue:
		return memberLive, nil
	case usage == UsageEnded, usage == UsageEnding && isOverdue:
		_, err := ProposeExclusive(ctx, c, "release", member.File, metadata.ReleaseAttachment{File: member.File, Attachment: member.ID, Force: isOverdue})
		if !errors.Is(err, metadata.ErrInUse) {
			return memberGone, err
		}
	}
	return memberUndecided, nil
}

// ListUsers returns the users of a file.
func (c *Coordinator) ListUsers(file base.FileID) (users []metadata.User) {
	c.View(func(state *metadata.State) { users = state.ListUsers(file) })
	return users
}

// ReleaseEndedUsers asks once about each detached user of a file or its snapshots, and releases those that have ended. It fences no host.
func (c *Coordinator) ReleaseEndedUsers(ctx context.Context, file base.FileID) {
	ctx, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	c.releaseEndedUsersOfFile(ctx, file)
	var snapshots []metadata.Snapshot
	c.View(func(state *metadata.State) { snapshots = state.ListSnapshots(file) })
	for _, snapshot := range snapshots {
		c.releaseEndedUsersOfFile(ctx, snapshot.ID)
	}
}

func (c *Coordinator) releaseEndedUsersOfFile(ctx context.Context, file base.FileID) {
	for _, user := range c.ListUsers(file) {
		if !user.IsDetached() || user.Client.ID == 0 {
			continue
		}
		// After a failure the user stays, and the caller's command reports it.
		switch usage, _ := c.config.Recaller.QueryUsage(ctx, user.Client.ID, file, user.Owner); {
		case usage != UsageEnded:
		case user.LostOpen != 0:
			_, _ = metastore.Propose(c.Leader, metadata.ForgetLostOpen{File: file, Number: user.LostOpen})
		default:
			_, _ = ProposeExclusive(ctx, c, "release", file, metadata.ReleaseAttachment{File: file, Attachment: user.Attachment.ID})
		}
	}
}

// getSilenceTimeout returns how long a client may be silent while another waits for it (safety rule 9).
func (c *Coordinator) getSilenceTimeout(isStock bool) time.Duration {
	if isStock {
		return c.config.LeaseTime
	}
	return c.config.RecallTimeout
}
