package nbd

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/block"
)

const (
	// requestOverhead approximates the memory of a request apart from its payload.
	requestOverhead = 512
	// connectionAllowance is the memory that a connection may use without a MemoryBudget.
	// It covers one receive buffer of small writes, so those touch no shared state.
	connectionAllowance = receiveBufferSize + 32<<10
	// MinReserveSize is the memory of the largest request.
	MinReserveSize = MaxPayloadLength + requestOverhead
)

// MemoryBudget bounds the memory of the unanswered requests of all connections.
//
// A request is charged to its connection's allowance, or else to the shared
// pool. If both are exhausted, the connection is not read until all its requests
// are answered, and then takes one request's memory from the reserve. Stalled
// connections therefore slow the others down, but hold only one request each of
// the reserve, on which the others' progress depends.
type MemoryBudget struct {
	shared, reserve *semaphore.Weighted
	usedSize        atomic.Int64
	waitCount       atomic.Uint64
}

// NewMemoryBudget returns a budget with the given pool sizes. reserveSize is at least MinReserveSize.
func NewMemoryBudget(sharedSize, reserveSize int64) *MemoryBudget {
	return &MemoryBudget{shared: semaphore.NewWeighted(sharedSize), reserve: semaphore.NewWeighted(reserveSize)}
}

// GetUsedSize returns the bytes that are charged to the two pools.
func (b *MemoryBudget) GetUsedSize() int64 { return b.usedSize.Load() }

// GetWaitCount returns the number of requests that found the shared pool exhausted.
func (b *MemoryBudget) GetWaitCount() uint64 { return b.waitCount.Load() }

// charge is the memory of one request.
type charge struct {
	size int64
	pool *semaphore.Weighted // Nil for the allowance.
}

func computeChargeSize(dataLength int) int64 {
	if dataLength == 0 {
		return requestOverhead
	}
	return requestOverhead + int64(block.GetBufferCapacity(dataLength))
}

// memoryAccount is one connection's use of a budget. The caller serializes tryCharge and release.
type memoryAccount struct {
	budget            *MemoryBudget
	usedAllowanceSize int64
}

func (a *memoryAccount) tryCharge(size int64) (_ charge, isCharged bool) {
	switch {
	case a.usedAllowanceSize+size <= connectionAllowance:
		a.usedAllowanceSize += size
		return charge{size: size}, true
	case a.budget.shared.TryAcquire(size):
		a.budget.usedSize.Add(size)
		return charge{size, a.budget.shared}, true
	}
	return charge{}, false
}

// chargeReserve blocks until the reserve has size bytes. Waiters are served in order.
func (b *MemoryBudget) chargeReserve(ctx context.Context, size int64) (charge, error) {
	err := b.reserve.Acquire(ctx, size)
	if err != nil {
		return charge{}, err
	}
	b.usedSize.Add(size)
	return charge{size, b.reserve}, nil
}

func (a *memoryAccount) release(c charge) {
	if c.pool == nil {
		a.usedAllowanceSize -= c.size
		return
	}
	a.budget.usedSize.Add(-c.size)
	c.pool.Release(c.size)
}
