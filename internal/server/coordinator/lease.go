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

// stockStateTimeout is how long a silent stock client keeps the opens and locks that refuse nobody.
const stockStateTimeout = 24 * time.Hour

// LeaseTime returns the lease_time attribute.
func (c *Coordinator) LeaseTime() time.Duration { return c.config.LeaseTime }

// RenewLease records a sign of life from an existing client.
func (c *Coordinator) RenewLease(client base.ClientID) {
	renewal, found := c.leases.Load(client)
	if !found {
		renewal, _ = c.leases.LoadOrStore(client, new(atomic.Int64))
	}
	renewal.(*atomic.Int64).Store(int64(c.clock.getElapsed()))
}

// GetSilenceTime returns the time since the last renewal by client. Every lease
// starts anew with the term (safety rule 9).
func (c *Coordinator) GetSilenceTime(client base.ClientID) time.Duration {
	silenceTime := c.clock.getElapsed()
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
			switch {
			case !client.Confirmed:
				c.ExpireLapsedClient(client.ID)
			case c.GetSilenceTime(client.ID) < c.config.IdleFenceTimeout:
			case !client.Stock || !c.suspendStockClient(client):
				c.expireSilentClient(client.ID, c.config.IdleFenceTimeout)
			}
		}
		c.leases.Range(func(client, _ any) bool {
			if _, err := c.GetClient(client.(base.ClientID)); err != nil {
				c.leases.Delete(client)
			}
			return true
		})
	}
}

// suspendStockClient fences an idle stock client, and reports whether it keeps its state (RFC 8881
// §8.4.3). Linux does not regain a lost lock, and fails all I/O under it.
func (c *Coordinator) suspendStockClient(client metadata.Client) (keepsState bool) {
	var unlinkedFiles []base.FileID
	c.View(func(state *metadata.State) {
		opens := state.ListClientOpens(client.ID)
		keepsState = len(opens) > 0
		for _, open := range opens {
			keepsState = keepsState && open.Deny == 0 // A deny mode also refuses I/O, which revokes nothing.
			if file, _ := state.GetFile(open.File); file.LinkCount == 0 {
				unlinkedFiles = append(unlinkedFiles, open.File)
			}
		}
	})
	if !keepsState || c.GetSilenceTime(client.ID) >= stockStateTimeout {
		return false
	}
	if client.Key != 0 {
		c.logFailure("cannot begin a fence", c.FenceKey(client.Key, describeSilence(c.config.IdleFenceTimeout)), "host", client.Host)
	}
	for _, file := range unlinkedFiles {
		c.revokeLapsedState(metadata.RevokeFileState{Client: client.ID, File: file, IncludesOpens: true})
	}
	return true
}

func describeSilence(timeout time.Duration) string { return fmt.Sprintf("silent for %v", timeout) }

// expireSilentClient fences and removes client if it has been silent for timeout, and reports whether it did.
func (c *Coordinator) expireSilentClient(client base.ClientID, timeout time.Duration) bool {
	if c.GetSilenceTime(client) < timeout {
		return false
	}
	_, err := metastore.Propose(c.Leader, metadata.ExpireClient{Client: client, Cause: describeSilence(timeout)})
	c.logFailure("cannot expire a client", err, "client", client)
	return err == nil
}

// ExpireLapsedClient removes client if its lease has ended, and reports whether it did.
func (c *Coordinator) ExpireLapsedClient(client base.ClientID) bool {
	return c.expireSilentClient(client, c.config.LeaseTime)
}

// ExpireLapsedLocks ends the locks that client has on file if its lease has ended, and reports
// whether it did. A request that they refused is then worth repeating (RFC 8881 §8.4.3).
func (c *Coordinator) ExpireLapsedLocks(client base.ClientID, file base.FileID) bool {
	return c.revokeLapsedState(metadata.RevokeFileState{Client: client, File: file})
}

// ExpireLapsedHolders is ExpireLapsedLocks for the opens of file that isConflicting selects, with their attachments.
func (c *Coordinator) ExpireLapsedHolders(file base.FileID, isConflicting func(metadata.Open) bool) (hasExpired bool) {
	var opens []metadata.Open
	c.View(func(state *metadata.State) { opens = state.ListOpens(file) })
	for _, open := range opens {
		switch {
		case !isConflicting(open):
		case open.Access == metadata.ShareRead:
			hasExpired = c.revokeLapsedState(metadata.RevokeFileState{Client: open.Client, File: file, IncludesOpens: true}) || hasExpired
		default:
			hasExpired = c.ExpireLapsedClient(open.Client) || hasExpired
		}
	}
	return hasExpired
}

// revokeLapsedState applies command to a stock client whose lease has ended. A native one is removed instead.
func (c *Coordinator) revokeLapsedState(command metadata.RevokeFileState) bool {
	if client, _ := c.GetClient(command.Client); client.Stock && c.GetSilenceTime(client.ID) >= c.config.LeaseTime {
		command.Cause = describeSilence(c.config.LeaseTime)
		_, err := metastore.Propose(c.Leader, command)
		c.logFailure("cannot revoke the state of a client", err, "client", client.ID, "file", command.File)
		return err == nil
	}
	return c.ExpireLapsedClient(command.Client)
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
