package client

import (
	"context"
	"errors"
	"slices"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

func (c *Client) replaceRevokedEpochs() {
	for {
		revoked := c.sessions.GetEpoch()
		<-revoked.Lifetime.Done()
		revoked.Revoke(context.Cause(revoked.Lifetime)) // For an epoch that ends with the client.
		for _, n := range c.listInodes() {
			n.mutex.Lock()
			n.advanceAndUnlock()
		}
		if c.lifetime.Err() != nil {
			return
		}
		c.config.Logger.Warn("rejoining with a new key", "cause", context.Cause(revoked.Lifetime))
		c.counters.rejoinCount.Add(1)
		for delay := retry.Backoff(0); c.lifetime.Err() == nil && c.sessions.GetEpoch() == revoked; delay.Wait(c.lifetime) {
			if err := c.sessions.StartEpoch(c.lifetime); errors.Is(err, session.ErrHostRefused) {
				c.config.Logger.Error("leaving the cluster", "error", err)
				c.cancel(err)
			} else if err != nil && !retry.IsTransient(err) && c.lifetime.Err() == nil {
				c.config.Logger.Error("cannot rejoin", "error", err)
				delay = retry.Backoff(companion.MaxWait)
			}
		}
		if session := c.sessions.GetEpoch().Server; session != revoked.Server {
			for _, n := range c.listInodes() {
				n.reopenUnattachedFiles(session)
				c.reportFileChange(n.id) // The leader has reported nothing to an expired session.
			}
		}
	}
}

// serverEvents implements nfsclient.Handler.
type serverEvents struct{ client *Client }

func (s serverEvents) RecallLayout(recall nfsclient.Recall) {
	if s.client.sessions.GetEpoch() == nil {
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
		n.calls.cancelUnsentCalls()
	}
	n.advanceAndUnlock()
	if isDuplicate {
		s.client.releaseInode(n)
	}
}

func (s serverEvents) DescribeKey() (base.Key, []companion.FlushWitness) {
	return s.client.sessions.DescribeKey()
}

func (s serverEvents) RevokeKey(key base.Key, cause error) {
	if current := s.client.sessions.GetEpoch(); current != nil && current.Key == key {
		current.Revoke(cause)
	}
}
