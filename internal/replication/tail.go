package replication

import (
	"context"
	"math"

	"github.com/fencefs/fencefs/internal/base"
)

// TailEntry is an entry of the log that has not been applied. It may be
// committed all the same, because a server stores its commit index lazily.
type TailEntry struct {
	Mark base.Mark
	Term base.Term
	// Command is nil for an entry that the state machine does not receive.
	Command []byte
}

// ReadTail calls captureState while no entry is applied, and returns the entries after that state.
func (n *Node) ReadTail(ctx context.Context, captureState func()) ([]TailEntry, error) {
	return callCore(ctx, n, func(complete func([]TailEntry, error)) {
		captureState()
		complete(n.core.listTail())
	})
}

func (c *Core) listTail() (tail []TailEntry, err error) {
	lastIndex, err := c.log.LastIndex()
	lastIndex = min(lastIndex, c.submitted.lastEntry.Index)
	if err != nil || lastIndex <= c.applied.Index {
		return nil, err
	}
	entries, err := c.log.Entries(c.applied.Index+1, lastIndex+1, math.MaxUint64)
	for _, entry := range entries {
		tail = append(tail, TailEntry{Mark: c.submitted.chain.getMark(entry.GetIndex()), Term: base.Term(entry.GetTerm())})
		if isCommand(entry) {
			tail[len(tail)-1].Command = entry.GetData()
		}
	}
	return tail, err
}
