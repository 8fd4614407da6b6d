package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
)

const (
	pollInterval = 25 * time.Millisecond
	// checkTimeout bounds one check, so that a node's exit is noticed while a check cannot finish.
	checkTimeout = 10 * time.Second
)

// WaitUntilHealthy waits until the leader reports every server and unit replica up and caught up.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	_, err := c.waitForHealthyStatus(ctx, c.Nodes(), func(context.Context) error { return nil })
	return err
}

// waitForHealthyStatus fails at once if one of nodes exits. It calls repair after each unhealthy status.
func (c *Cluster) waitForHealthyStatus(ctx context.Context, nodes []*Node, repair func(context.Context) error) (status admin.Status, err error) {
	err = waitUntil(ctx, nodes, func(ctx context.Context) (err error) {
		if status, err = admin.GetStatus.Call(ctx, c.Admin, admin.Empty{}); err == nil && !status.IsHealthy {
			return errors.Join(fmt.Errorf("the cluster is not healthy: %s", strings.Join(status.Warnings, "; ")), repair(ctx))
		}
		return err
	})
	return status, err
}

// isMember reports whether status lists name as a server or a unit replica.
func isMember(status admin.Status, name string) bool {
	return slices.ContainsFunc(status.Servers, func(server admin.Server) bool { return server.Name == name }) ||
		slices.ContainsFunc(status.Units, func(unit admin.Unit) bool {
			return slices.ContainsFunc(unit.Replicas, func(replica admin.UnitReplica) bool { return replica.Name == name })
		})
}

// WaitUntilAllReady is Node.WaitUntilReady for each of nodes.
func WaitUntilAllReady(ctx context.Context, nodes []*Node) error {
	for _, node := range nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// FindLeader waits until a server is the leader and returns it.
func (c *Cluster) FindLeader(ctx context.Context) (leader *Node, err error) {
	err = waitUntil(ctx, c.Servers, func(ctx context.Context) error {
		status, err := admin.GetStatus.Call(ctx, c.Admin, admin.Empty{})
		leader = c.FindNode(status.Leader)
		return err
	})
	return leader, err
}

// waitUntil repeats check until it returns nil, ctx ends, or one of nodes exits unexpectedly.
func waitUntil(ctx context.Context, nodes []*Node, check func(context.Context) error) error {
	var lastError error
	for ; ; time.Sleep(pollInterval) {
		checkContext, cancel := context.WithTimeout(ctx, checkTimeout)
		err := check(checkContext)
		cancel()
		for _, node := range nodes {
			if exitError := node.getUnexpectedExit(); exitError != nil {
				return exitError
			}
		}
		switch {
		case err == nil:
			return nil
		case ctx.Err() == nil:
			lastError = err
		default:
			return fmt.Errorf("%w: %w", context.Cause(ctx), cmp.Or(lastError, err))
		}
	}
}
