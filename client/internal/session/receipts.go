package session

import (
	"context"
	"maps"
	"path/filepath"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bootid"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// A rebooted unit without a mirror waits for the flush receipts of every key that has a write
// layout on it (safety rule 13). Heartbeats carry those of a live client. This file gives the
// servers those that nobody would present later: the receipts of a dead key, and of a returned layout.

const receiptsFileName = "receipts.v1"

// LoadReceipts inherits the receipts of the previous process in directory, unless their history is unknown. It precedes Join.
func (m *Manager) LoadReceipts(directory string, bootID bootid.ID, hasHistory bool) {
	if err := m.receipts.MapFile(filepath.Join(directory, receiptsFileName), bootID); err != nil {
		m.config.Logger.Warn("cannot keep the flush receipts for the next process", "error", err) // A full directory must not prevent a replay.
	} else if !hasHistory {
		m.receipts.Clear()
	}
}

// recordEndedKey follows the fence of the previous key, which can be that of the previous process.
func (m *Manager) recordEndedKey(ctx context.Context, server *nfsclient.Session) error {
	key := m.receipts.GetKey()
	if key == 0 {
		return nil
	}
	m.mutex.Lock()
	units := slices.Collect(maps.Values(m.units))
	m.mutex.Unlock()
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
	return server.Companion.RecordReceipts(ctx, server.ClientID, key, m.receipts.ListWitnesses())
}

// ReturnLayout gives the servers the receipts together with the return.
func (e *Epoch) ReturnLayout(file base.FileID, stateID nfsclient.StateID, fileRange base.FileRange) (nfsclient.StateID, error) {
	return e.Server.ReturnLayout(e.manager.lifetime, file, stateID, fileRange, e.manager.receipts.ListWitnesses()...)
}
