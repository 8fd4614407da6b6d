package unit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
)

// When a direct write times out, Linux abandons its connection, returns the layout and repeats
// the write through the server. The original may still be in the network, and only the withdrawal
// of its range stops it. So after a withdrawal a session gains no range until it has answered a
// ping, which an abandoned connection cannot do. Otherwise it is closed (safety rule 14).

// pingTimeout is below the leader's timeout for a control request.
const pingTimeout = 2 * time.Second

// settleSessions pings the sessions that have lost a range, and are about to gain one of additions.
func (u *unit) settleSessions(additions []control.KeyRanges) {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, n := range u.listNexuses() {
		count := n.withdrawalCount.Load()
		hasKey := func(addition control.KeyRanges) bool { return addition.Key == n.permission.Load().key }
		if count != n.settledWithdrawalCount.Load() && slices.ContainsFunc(additions, hasKey) {
			group.Go(func() {
				if n.session.Ping(ctx) == nil {
					n.settledWithdrawalCount.Store(count)
				}
			})
		}
	}
	group.Wait()
}

// storePermissionLocked gives n the permission next, or closes its session if next could admit an abandoned write.
func (n *nexus) storePermissionLocked(next *permission) {
	if previous := n.permission.Load(); next.isStock && next.key == previous.key {
		isSettled := n.withdrawalCount.Load() == n.settledWithdrawalCount.Load()
		if !isSettled && !previous.writableRanges.coversAll(next.writableRanges) {
			n.session.Close()
			next.writableRanges = nil // For the commands that the session has already received.
		}
		if !next.writableRanges.coversAll(previous.writableRanges) {
			n.withdrawalCount.Add(1)
		}
	}
	n.permission.Store(next)
}
