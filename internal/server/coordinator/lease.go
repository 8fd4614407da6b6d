package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// LeaseTime returns the lease_time attribute.
func (c *Coordinator) LeaseTime() time.Duration { return c.config.LeaseTime }

// RenewLease records a sign of life from an existing client.
func (c *Coordinator) RenewLease(client base.ClientID) {
	renewal, found := c.leases.Load(client)
	if !found {
		renewal, _ = c.leases.LoadOrStore(client, new(atomic.Int64))
	}
	renewal.(*atomic.Int64).Store(int64(time.Since(c.startTime)))
}

// GetSilenceTime returns the time since the last renewal by client. Every lease
// starts anew with the term (safety rule 9).
func (c *Coordinator) GetSilenceTime(client base.ClientID) time.Duration {
	silenceTime := time.Since(c.startTime)
	if renewal, found := c.leases.Load(client); found {
		silenceTime -= time.Duration(renewal.(*atomic.Int64).Load())
	}
	return silenceTime
}

// expireClients removes the clients that have been silent for too long although nobody waits for them.
func (c *Coordinator) expireClients(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, c.config.LeaseTime/10) {
		var clients []metadata.Client
		c.View(func(state *metadata.State) { clients = state.ListClients() })
		for _, client := range clients {
			if _, found := c.leases.Load(client.ID); !found {
				c.RenewLease(client.ID) // It is new.
			}
			timeout := c.config.IdleFenceTimeout
			if !client.Confirmed {
				timeout = c.config.LeaseTime
			}
			c.expireSilentClient(client.ID, timeout)
		}
		c.leases.Range(func(client, _ any) bool {
			if _, err := c.GetClient(client.(base.ClientID)); err != nil {
				c.leases.Delete(client)
			}
			return true
		})
	}
}

// expireSilentClient fences and removes client if it has been silent for timeout, and reports whether it did.
func (c *Coordinator) expireSilentClient(client base.ClientID, timeout time.Duration) bool {
	if c.GetSilenceTime(client) < timeout {
		return false
	}
	_, err := metastore.Propose(c.Leader, metadata.ExpireClient{Client: client, Cause: fmt.Sprintf("silent for %v", timeout)})
	c.logFailure("cannot expire a client", err, "client", client)
	return err == nil
}

// ExpireLapsedClient removes client if its lease has ended, and reports whether it did.
func (c *Coordinator) ExpireLapsedClient(client base.ClientID) bool {
	return c.expireSilentClient(client, c.config.LeaseTime)
}

// ExpireLapsedHolders removes the clients that have a file open although their
// lease has ended, and reports whether there was one. A request that their opens,
// locks or attachments refused is then worth repeating (RFC 8881 §8.4.3).
func (c *Coordinator) ExpireLapsedHolders(file base.FileID) (hasExpired bool) {
	var opens []metadata.Open
	c.View(func(state *metadata.State) { opens = state.ListOpens(file) })
	for _, open := range opens {
		hasExpired = c.ExpireLapsedClient(open.Client) || hasExpired
	}
	return hasExpired
}

// FenceKey logs a fence of key, if it is live. The preempts follow in the
// background. Concurrent calls for one key share a log entry: a host with 400
// recalled layouts is fenced once.
func (c *Coordinator) FenceKey(key base.Key, cause string) error {
	_, err, _ := c.fenceCalls.Do(key.String(), func() (any, error) {
		return metastore.Propose(c.Leader, metadata.BeginFence{Key: key, Cause: cause})
	})
	return err
}

// FenceHost fences every client of a host, and waits until every unit in service has confirmed it.
func (c *Coordinator) FenceHost(ctx context.Context, name, cause string) error {
	if _, err := metastore.Propose(c.Leader, metadata.FenceHost{Name: name, Cause: cause}); err != nil {
		return err
	}
	return c.WaitUntil(ctx, retryInterval, func() (isConfirmed bool) {
		c.View(func(state *metadata.State) {
			isInService := func(id base.UnitID) bool {
				unit, _ := state.GetUnit(id)
				return unit.Status == metadata.UnitInService
			}
			isConfirmed = !slices.ContainsFunc(state.ListFences(), func(fence metadata.Fence) bool {
				return fence.Host == name && slices.ContainsFunc(fence.PendingUnits, isInService)
			})
		})
		return isConfirmed
	})
}
