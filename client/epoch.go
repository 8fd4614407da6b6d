package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/scsi"
)

// epoch is the lifetime of one reservation key. Layouts and iSCSI sessions
// belong to an epoch and end with it. A fence, an expired lease and a
// voluntary key retirement all revoke the epoch, so they share one recovery:
// the client starts a new epoch, and each inode that notices replays its
// unsynced writes under it.
type epoch struct {
	isFirst   bool // No key of this process has been fenced or retired before it.
	client    *Client
	session   *nfsclient.Session
	key       base.Key
	lifetime  context.Context
	cancel    context.CancelCauseFunc
	isRevoked atomic.Bool
	// prefetchSlots has an element for each prefetch in flight.
	prefetchSlots chan struct{}

	mutex   sync.Mutex
	nexuses map[base.UnitID]*nexus
}

// revoke stops all use of the key. It does not block.
func (e *epoch) revoke(cause error) {
	if mutation.IsDisabled(mutation.RetirePreemptedKey) && e.lifetime.Err() == nil {
		return
	}
	e.isRevoked.Store(true)
	e.cancel(fmt.Errorf("%w: key %v revoked: %w", errTransient, e.key, cause))
}

// checkRevocation revokes e if err, from a server or a unit, shows that its key is dead.
func (e *epoch) checkRevocation(err error) {
	if isRevocation(err) || scsi.HasStatus(err, scsi.StatusReservationConflict) {
		e.revoke(err)
	}
}

func (c *Client) getEpoch() *epoch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.epoch
}

// waitForEpoch returns an epoch that is not known to be revoked.
func (c *Client) waitForEpoch(ctx context.Context) (*epoch, error) {
	for {
		c.mutex.Lock()
		current, replaced := c.epoch, c.epochReplaced
		c.mutex.Unlock()
		if !current.isRevoked.Load() {
			return current, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-c.lifetime.Done():
			return nil, context.Cause(c.lifetime)
		}
	}
}

// startEpoch retires the previous key, if any, and publishes an epoch with a new one.
func (c *Client) startEpoch(ctx context.Context) (err error) {
	next := &epoch{client: c, isFirst: c.getEpoch() == nil, nexuses: map[base.UnitID]*nexus{}, prefetchSlots: make(chan struct{}, maxConcurrentPrefetches)}
	if previous := c.getEpoch(); previous != nil && previous.session.IsExpired() {
		// A new session would fence a client that has replaced this one, which would then do the same.
		err := previous.session.Companion.CheckRejoin(ctx, c.config.Instance, c.retentionID)
		if errors.Is(err, companion.ERR_IN_USE) {
			return fmt.Errorf("a client with Instance %q has replaced this one: %w", c.config.Instance, ErrHostInUse)
		} else if isTransient(err) {
			return err
		}
	}
	if next.session, err = c.connection.GetSession(ctx); nfsclient.HasStatus(err, nfsv4.NFS4ERR_ACCESS) {
		return errHostRefused
	} else if err != nil {
		return err
	}
	server, clientID := next.session.Companion, next.session.ClientID
	if previous := c.getEpoch(); previous != nil && previous.session == next.session {
		if err := server.RetireKey(ctx, clientID, previous.key); err != nil {
			return fmt.Errorf("retire key %v: %w", previous.key, err)
		}
	}
	if err := c.recordEndedKey(ctx, next.session); err != nil {
		return fmt.Errorf("record the receipts of the previous key: %w", err)
	}
	if err := server.SetRetentionID(ctx, clientID, c.retentionID); err != nil {
		return fmt.Errorf("declare the retention id: %w", err)
	}
	if next.key, err = server.IssueKey(ctx, clientID); err != nil {
		return fmt.Errorf("get a reservation key: %w", err)
	}
	c.receipts.SetKey(next.key)
	next.lifetime, next.cancel = context.WithCancelCause(c.lifetime)

	c.mutex.Lock()
	close(c.epochReplaced)
	c.epoch, c.epochReplaced = next, make(chan struct{})
	c.mutex.Unlock()

	if next.session.IsExpired() {
		next.revoke(nfsclient.ErrSessionExpired)
	} else if !c.config.DisableDirectIO {
		c.background.Go(next.connectAllUnits)
	}
	return nil
}

func (c *Client) replaceRevokedEpochs() {
	for {
		revoked := c.getEpoch()
		<-revoked.lifetime.Done()
		revoked.revoke(context.Cause(revoked.lifetime)) // For an epoch that ends with the client.
		for _, n := range c.listInodes() {
			n.mutex.Lock()
			n.advanceAndUnlock()
		}
		if c.lifetime.Err() != nil {
			return
		}
		c.config.Logger.Warn("rejoining with a new key", "cause", context.Cause(revoked.lifetime))
		c.counters.rejoinCount.Add(1)
		for delay := backoff(0); c.lifetime.Err() == nil && c.getEpoch() == revoked; delay.wait(c.lifetime) {
			if err := c.startEpoch(c.lifetime); errors.Is(err, errHostRefused) {
				c.config.Logger.Error("leaving the cluster", "error", err)
				c.cancel(err)
			} else if err != nil && !isTransient(err) && c.lifetime.Err() == nil {
				c.config.Logger.Error("cannot rejoin", "error", err)
				delay = backoff(companion.MaxWait)
			}
		}
	}
}

// serverEvents implements nfsclient.Handler.
type serverEvents struct{ client *Client }

func (s serverEvents) RecallLayout(recall nfsclient.Recall) {
	if s.client.getEpoch() == nil {
		return
	}
	s.client.counters.recallCount.Add(1)
	// Even a file that is not open gets an inode, which orders the return before any new grant.
	n := s.client.acquireInode(recall.File, 0)
	n.mutex.Lock()
	// The first recall may be answered already, so only the others make this one a duplicate.
	isDuplicate := len(n.recalls) > 1 && slices.Contains(n.recalls[1:], recall)
	if !isDuplicate {
		n.recalls = append(n.recalls, recall)
	}
	n.advanceAndUnlock()
	if isDuplicate {
		s.client.releaseInode(n)
	}
}

func (s serverEvents) DescribeKey() (key base.Key, witnesses []companion.FlushWitness) {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if current := s.client.epoch; current != nil && !current.isRevoked.Load() {
		key = current.key
	}
	return key, s.client.receipts.ListWitnesses()
}

func (s serverEvents) RevokeKey(key base.Key, cause error) {
	if current := s.client.getEpoch(); current != nil && current.key == key {
		current.revoke(cause)
	}
}
