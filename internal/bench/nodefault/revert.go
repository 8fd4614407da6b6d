package nodefault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/wait"
)

// healingTimeout bounds the time from the old leader's restart until every server has the same log.
const healingTimeout = 90 * time.Second

func (i *Injector) listFollowers(leader *node) []*node {
	return slices.DeleteFunc(slices.Clone(i.cluster.Servers), func(server *node) bool { return server == leader })
}

// listWholeQuorum keeps a revert inside the fault model: no other server has lost anything.
func (i *Injector) listWholeQuorum(status admin.Status) [][]*node {
	if len(i.listRedundantFollowers(status)) == 0 {
		return nil
	}
	leader := i.cluster.FindNode(status.Leader)
	return [][]*node{append([]*node{leader}, i.listFollowers(leader)...)}
}

// revertFollower leaves the two followers to form a quorum, although neither has the commands of the last second.
func (i *Injector) revertFollower(ctx context.Context, leader *node) error {
	followers := i.listFollowers(leader)
	reverted, lagging := followers[0], followers[1]
	lagging.Kill()
	err := errors.Join(reverted.TakeSnapshot(ctx), wait.UntilTime(ctx, time.Now().Add(time.Second)))
	if err != nil {
		return err
	}
	leader.Kill()
	return errors.Join(reverted.RevertToSnapshot(), reverted.Start(), lagging.Start(), waitUntilListening(ctx, reverted), waitUntilListening(ctx, lagging))
}

// waitUntilServersCatchUp waits until every server follows one leader's log, and fails after healingTimeout.
func (i *Injector) waitUntilServersCatchUp(ctx context.Context, _ *node) error {
	ctx, cancel := context.WithTimeout(ctx, healingTimeout)
	defer cancel()
	return wait.UntilSuccess(ctx, func() error {
		status, err := i.getStatus(ctx)
		if err != nil {
			return fmt.Errorf("no leader after the revert: %w", err)
		}
		for _, server := range status.Servers {
			if !server.IsCaughtUp {
				return fmt.Errorf("%s has not caught up after the revert", server.Name)
			}
		}
		return nil
	})
}
