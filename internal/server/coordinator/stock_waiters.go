package coordinator

import (
	"context"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// Linux repairs its back channel only once all of its requests have been answered, and refuses
// callbacks until then. A queued request, on any file, may depend on a recall to its own sender.
// So a recall that does not reach a stock client ends that client's queued requests with ErrDelay.

// maxStockUnitWaiters of a stock client's requests may wait for a unit that is out of service. Linux repeats the others only after up to 15 s.
const maxStockUnitWaiters = 16

type senderContextKey struct{}

// WithSender returns a context for the requests of client. Some, such as reads, have no Requester.
func WithSender(ctx context.Context, client base.ClientID) context.Context {
	return context.WithValue(ctx, senderContextKey{}, client)
}

// findStockSender returns the client that WithSender has put in ctx, and whether it is a stock client.
func (c *Coordinator) findStockSender(ctx context.Context) (id base.ClientID, isStock bool) {
	id, _ = ctx.Value(senderContextKey{}).(base.ClientID)
	client, _ := c.GetClient(id)
	return id, client.Stock
}

// isLoggedStockRequest reports whether request is a stock client's and has a command in the log. An
// earlier leader may have completed it. After ErrDelay, the client would send it again as a new request.
func (c *Coordinator) isLoggedStockRequest(request metadata.RequestID) (isLogged bool) {
	c.View(func(state *metadata.State) {
		client, _ := state.GetClient(request.Session.Client())
		sequence, found := state.GetSlotSequence(request.Session, request.Slot)
		isLogged = client.Stock && found && sequence == request.Sequence
	})
	return isLogged
}

// waiterIndex lists waiters by their sender. The zero value is ready to use.
type waiterIndex struct {
	mutex    sync.Mutex
	bySender map[base.ClientID][]*waiter
}

func (x *waiterIndex) addWaiter(sender base.ClientID, w *waiter) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.bySender == nil {
		x.bySender = map[base.ClientID][]*waiter{}
	}
	x.bySender[sender] = append(x.bySender[sender], w)
}

func (x *waiterIndex) removeWaiter(sender base.ClientID, w *waiter) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.bySender[sender] = slices.DeleteFunc(x.bySender[sender], func(other *waiter) bool { return other == w })
	if len(x.bySender[sender]) == 0 {
		delete(x.bySender, sender)
	}
}

func (x *waiterIndex) countWaiters(sender base.ClientID) int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.bySender[sender])
}

func (x *waiterIndex) cancelWaiters(sender base.ClientID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, w := range x.bySender[sender] {
		w.cancel(ErrDelay)
	}
}
