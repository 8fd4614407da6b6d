package nfsclient

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/internal/oncrpc"
)

const (
	foreSlotCount = 512
	// One slot in reservedSlotDivisor is kept for requests that cannot wait in the server.
	reservedSlotDivisor = 8
)

// slot is a slot id and the sequence id of its next request (RFC 8881 §2.10.6.1).
type slot struct {
	id, sequence uint32
	waitCost     int64 // What its current request holds of slotTable.waitBudget.
}

// slotTable allocates the fore channel's slots.
//
// Requests that may wait in the server take neither all slots nor all the memory
// that the server gives a connection. Otherwise they would block the LAYOUTRETURN
// that another host's requests wait for, or the heartbeat, and a live host would be fenced.
type slotTable struct {
	count       uint32
	capacity    *semaphore.Weighted // Counts slots.
	waitBudget  *semaphore.Weighted // Counts oncrpc.GetRequestCost.
	maxWaitCost int64

	mutex sync.Mutex
	free  []slot // A stack, because the servers keep a reply for every slot that has been used.
}

func newSlotTable(count uint32) *slotTable {
	t := &slotTable{count: count, capacity: semaphore.NewWeighted(int64(count))}
	t.maxWaitCost = int64(count-count/reservedSlotDivisor) * oncrpc.GetRequestCost(0)
	t.waitBudget = semaphore.NewWeighted(t.maxWaitCost)
	for id := count; id > 0; id-- {
		t.free = append(t.free, slot{id: id - 1, sequence: 1})
	}
	return t
}

func (t *slotTable) acquire(ctx context.Context, request *compound) (slot, error) {
	var waitCost int64
	if request.mayWait {
		waitCost = min(oncrpc.GetRequestCost(len(request.Encoder)), t.maxWaitCost)
		if t.waitBudget.Acquire(ctx, waitCost) != nil {
			return slot{}, context.Cause(ctx)
		}
	}
	if t.capacity.Acquire(ctx, 1) != nil {
		t.waitBudget.Release(waitCost)
		return slot{}, context.Cause(ctx)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	acquired := t.free[len(t.free)-1]
	t.free, acquired.waitCost = t.free[:len(t.free)-1], waitCost
	return acquired, nil
}

func (t *slotTable) release(released slot) {
	t.mutex.Lock()
	t.free = append(t.free, released)
	t.mutex.Unlock()
	t.capacity.Release(1)
	t.waitBudget.Release(released.waitCost)
}
