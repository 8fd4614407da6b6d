package client

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// A client belongs to the history of the first cluster that it joins, and so does
// its retention directory. It waits while the servers belong to any other, and
// keeps its unsynced writes. Only a restore moves it to a new history, in which
// everything that it has read or written may be outdated.

const (
	historyFileName      = "history.json"
	historyFormatVersion = 1
)

// errRestored fails every File that was open when the cluster's metadata was restored.
var errRestored = fmt.Errorf("%w: the cluster was restored from a backup after the file was opened", ErrDataLost)

type historyRecord struct {
	History base.HistoryID `json:"history"`
}

// HistoryID identifies the cluster's history, which begins at its founding or at a restore.
func (c *Client) HistoryID() uint64 { return uint64(c.connection.GetHistory().ID) }

// IsInHistory reports whether the cluster is still the one for which HistoryID
// returned id. After a restore it is not. An upgrade can change HistoryID but not this result.
func (c *Client) IsInHistory(id uint64) bool {
	return c.connection.GetHistory().Includes(base.HistoryID(id))
}

func (c *Client) getHistoryPath() string {
	return filepath.Join(c.config.RetentionDirectory, historyFileName)
}

// loadHistory returns the history of the retention directory, or nil if it has none.
func (c *Client) loadHistory() (id *base.HistoryID, err error) {
	if c.config.RetentionDirectory == "" {
		return nil, nil
	}
	var record historyRecord
	_, err = atomicfile.ReadJSON(c.getHistoryPath(), historyFormatVersion, &record)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("%w; delete that file if the servers are those of its earlier process", err)
	}
	return &record.History, nil
}

// storeHistory implements nfsclient.Config.StoreHistory. The logs of an earlier process need
// no treatment: restored servers know no live attachment or claim under which to replay them.
func (c *Client) storeHistory(change nfsclient.HistoryChange) error {
	if change.IsRestore {
		c.config.Logger.Error("the cluster was restored from a backup, so every open file fails", "history", change.ID)
		c.invalidateInodes()
	}
	if c.config.RetentionDirectory == "" {
		return nil
	}
	return c.writeHistory(change.ID)
}

func (c *Client) writeHistory(id base.HistoryID) error {
	return atomicfile.WriteJSON(c.getHistoryPath(), historyFormatVersion, historyRecord{id}, 0o600)
}

// invalidateInodes fails every File permanently. A later Open of the same file gets a new inode.
func (c *Client) invalidateInodes() {
	c.mutex.Lock()
	inodes := slices.Collect(maps.Values(c.inodes))
	clear(c.inodes)
	c.sessions.ForgetUnits()
	c.mutex.Unlock()
	for _, n := range inodes {
		n.mutex.Lock()
		n.isInvalidated = true
		n.mutex.Unlock()
	}
	c.background.Go(func() { // It may run the callbacks of requests.
		for _, n := range inodes {
			n.mutex.Lock()
			n.advanceAndUnlock()
		}
	})
}

// failInvalidatedInode is advance for an inode from before a restore, once its step and its commands have ended.
func (n *inode) failInvalidatedInode() {
	if !n.log.IsEmpty() {
		n.client.config.Logger.Warn("dropping unsynced writes", "file", n.writers[0].name, "cause", errRestored)
	}
	var err error
	for _, file := range n.files {
		if file.lossError == nil && !file.isReadOnly {
			err = errors.Join(err, file.createLossMarker())
		}
		file.lossError = errRestored
	}
	n.releaseAllRecords(errRestored)
	err = errors.Join(err, n.closeLog())
	if err != nil {
		n.client.config.Logger.Error("cannot record the loss of a file's writes", "error", err)
	}
	n.recalls = nil
	n.completeAll(n.waiting.popAll(), errRestored)
}
