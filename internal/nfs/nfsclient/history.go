package nfsclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/wait"
)

// ErrOtherHistory means that the leader belongs to another cluster than the one that this client has joined.
var ErrOtherHistory = errors.New("the leader belongs to another history")

// HistoryChange is the client's adoption of a history.
type HistoryChange struct {
	ID base.HistoryID
	// IsRestore is set if ID replaces the client's previous history, whose files, keys and writes are invalid.
	IsRestore bool
}

// historyBinding is the history that a Connection has joined. Identifiers of files,
// clients and keys mean something else in any other, so its leaders get no request.
type historyBinding struct {
	mutex      sync.Mutex
	id         *base.HistoryID // Nil before the first leader.
	adopted    base.History
	refusalLog rate.Sometimes
}

func newHistoryBinding(id *base.HistoryID) *historyBinding {
	return &historyBinding{id: id, refusalLog: rate.Sometimes{Interval: 10 * time.Second}}
}

func (b *historyBinding) getID() *base.HistoryID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.id
}

// GetHistory returns the history that the connection has joined.
func (c *Connection) GetHistory() base.History {
	c.history.mutex.Lock()
	defer c.history.mutex.Unlock()
	return c.history.adopted
}

// checkHistory returns the history of a leader, or fails with ErrOtherHistory.
func (c *Connection) checkHistory(ctx context.Context, server companion.Client) (base.History, error) {
	own := c.history.getID()
	history, err := server.ExchangeHistory(ctx, own)
	switch {
	case err != nil || own == nil || history.Succeeds(*own):
	case history.Includes(*own):
		err = c.adoptHistory(history) // An upgrade may have assigned the id.
	default:
		err = fmt.Errorf("%w: %v, not %v; start the servers on their own disks", ErrOtherHistory, history.ID, *own)
		c.history.refusalLog.Do(func() { c.config.Logger.Error("refusing the leader", "error", err) })
	}
	return history, err
}

// adoptHistory makes history the connection's, once Config.StoreHistory has accepted it.
func (c *Connection) adoptHistory(history base.History) error {
	b := c.history
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change := HistoryChange{ID: history.ID, IsRestore: b.id != nil && !history.Includes(*b.id)}
	if change.IsRestore && !history.Succeeds(*b.id) {
		return ErrOtherHistory // Another leader's history was adopted meanwhile.
	}
	if c.config.StoreHistory != nil && (b.id == nil || *b.id != history.ID) {
		err := c.config.StoreHistory(change)
		if err != nil {
			c.config.Logger.Error("cannot store the cluster's history", "error", err)
			return err
		}
	}
	b.id, b.adopted = &history.ID, history
	if session := c.session.Load(); session != nil && change.IsRestore {
		session.expire()
	}
	return nil
}

// joinLeader is findLeader that also adopts the history of the one leader that it returns.
func (c *Connection) joinLeader(ctx context.Context) (*oncrpc.Conn, error) {
	for {
		leader, err := c.findLeader(ctx)
		if err != nil {
			return nil, err
		}
		err = c.joinHistory(ctx, leader)
		if err == nil {
			return leader, nil
		}
		leader.Close()
		wait.Sleep(ctx, minProbeInterval)
		if ctx.Err() != nil {
			return nil, errors.Join(context.Cause(ctx), err)
		}
	}
}

func (c *Connection) joinHistory(ctx context.Context, leader *oncrpc.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	history, err := c.checkHistory(ctx, newCompanionClient(leader.Call))
	if err != nil {
		return err
	}
	return c.adoptHistory(history)
}
