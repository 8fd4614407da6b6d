package client

import (
	"context"
	"maps"
	"path/filepath"
	"slices"

	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// A rebooted unit without a mirror waits for the flush receipts of every key that has a write
// layout on it (safety rule 13). Heartbeats carry those of a live client. This file gives the
// servers those that nobody would present later: the receipts of a dead key, and of a returned layout.

const receiptsFileName = "receipts.v1"

// loadReceipts inherits the receipts of the previous process, unless their history is unknown.
func (c *Client) loadReceipts(hasHistory bool) {
	if c.config.RetentionDirectory == "" {
		return
	}
	if err := c.receipts.MapFile(filepath.Join(c.config.RetentionDirectory, receiptsFileName), c.bootID); err != nil {
		c.config.Logger.Warn("cannot keep the flush receipts for the next process", "error", err) // A full directory must not prevent a replay.
	} else if !hasHistory {
		c.receipts.Clear()
	}
}

// recordEndedKey follows the fence of the previous key, which can be that of the previous process.
func (c *Client) recordEndedKey(ctx context.Context, session *nfsclient.Session) error {
	key := c.receipts.GetKey()
	if key == 0 {
		return nil
	}
	c.mutex.Lock()
	units := slices.Collect(maps.Values(c.units))
	c.mutex.Unlock()
	for _, unit := range units { // Until its end, a session of that key can complete a flush.
		if last := unit.lastSession.Load(); last != nil {
			last.Close()
			select {
			case <-last.Done():
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return session.Companion.RecordReceipts(ctx, session.ClientID, key, c.receipts.ListWitnesses())
}

// recordReceipts precedes the return of a layout.
func (e *epoch) recordReceipts() error {
	return e.session.Companion.RecordReceipts(e.client.lifetime, e.session.ClientID, 0, e.client.receipts.ListWitnesses())
}
