package coordinator

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
)

// errGuestFound ends the queries of AskForGuest.
var errGuestFound = errors.New("a host runs the guest")

// AskForGuest reports whether a live process of a guest has a shared file open. Such a
// file has no members, so it asks each host that has a user. It fences no silent one.
func (c *Coordinator) AskForGuest(ctx context.Context, file base.FileID, guestID string) (isLive bool, err error) {
	clients := map[base.ClientID]bool{}
	for _, user := range c.ListUsers(file) {
		if user.Client.ID != 0 && !user.Client.Stock && guestID != "" {
			clients[user.Client.ID] = true
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for client := range clients {
		group.Go(func() error {
			usage, err := repeatQuery(ctx, c, 0, func() (Usage, error) { return c.queryGuest(ctx, client, file, guestID), nil })
			if usage == UsageLive {
				return errGuestFound
			}
			return err
		})
	}
	if err = group.Wait(); errors.Is(err, errGuestFound) {
		return true, nil
	}
	return false, err
}

// queryGuest returns 0 if client has not answered, and is not silent yet.
func (c *Coordinator) queryGuest(ctx context.Context, client base.ClientID, file base.FileID, guestID string) Usage {
	untilSilent := c.config.RecallTimeout - c.GetSilenceTime(client)
	if untilSilent <= 0 {
		return UsageEnded
	}
	ctx, cancel := context.WithTimeout(ctx, untilSilent)
	defer cancel()
	usage, err := c.config.Recaller.QueryUsage(ctx, client, file, base.FormatGuestOwner(guestID))
	if err != nil {
		return 0
	}
	return usage
}
