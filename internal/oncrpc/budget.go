package oncrpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A connection stops reading while MaxConcurrentCalls incoming calls are
// running, or fewer whose messages add up to requestBudgetSize.
const (
	MaxConcurrentCalls = 1024
	requestBudgetSize  = 32 << 20
	minRequestCost     = requestBudgetSize / MaxConcurrentCalls
)

// At most maxLargeReplies calls of a connection hold results above minRequestCost bytes.
const maxLargeReplies = 64

// Limits on all the connections of a Peer together.
const (
	MaxPeerRequestBytes = 8 * requestBudgetSize
	MaxPeerLargeReplies = 2 * maxLargeReplies
)

// sendTimeout is how long a Peer may take to read one message.
const sendTimeout = 30 * time.Second

// GetRequestCost returns how much of the receiver's budget a call of recordSize bytes takes while it runs.
func GetRequestCost(recordSize int) int64 { return int64(max(recordSize, minRequestCost)) }

// budget bounds a quantity. Every amount also counts against parent, if that is not nil.
type budget struct {
	available *semaphore.Weighted
	used      atomic.Int64
	parent    *budget
}

func newBudget(size int64, parent *budget) *budget {
	return &budget{available: semaphore.NewWeighted(size), parent: parent}
}

func (b *budget) acquire(ctx context.Context, amount int64) error {
	if b == nil {
		return nil
	}
	err := b.available.Acquire(ctx, amount)
	if err != nil {
		return err
	}
	err = b.parent.acquire(ctx, amount)
	if err != nil {
		b.available.Release(amount)
		return err
	}
	b.used.Add(amount)
	return nil
}

func (b *budget) release(amount int64) {
	for ; b != nil; b = b.parent {
		b.used.Add(-amount)
		b.available.Release(amount)
	}
}

// Peer bounds the memory that one client can hold with all its connections.
type Peer struct {
	requestBytes, largeReplies *budget
	sendTimeout                time.Duration // 0 means none.
}

// NewPeer returns a peer without connections.
func NewPeer() *Peer {
	return &Peer{newBudget(MaxPeerRequestBytes, nil), newBudget(MaxPeerLargeReplies, nil), sendTimeout}
}

// NewConn is the function NewConn for a connection from p. It also fails if p stops reading.
func (p *Peer) NewConn(transport net.Conn, programs ...Program) *Conn {
	return startConn(transport, *p, programs)
}

// GetRequestBytes returns the cost of the running calls of p.
func (p *Peer) GetRequestBytes() int64 { return p.requestBytes.used.Load() }

// GetLargeReplyCount returns how many large replies to p are being built or sent.
func (p *Peer) GetLargeReplyCount() int64 { return p.largeReplies.used.Load() }
