package nfsclient

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

func TestWaitingRequestsLeaveSlotsForReturnsAndHeartbeats(t *testing.T) {
	for _, dataSize := range []int{0, nfs.MaxIOSize} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			table, write := newSlotTable(foreSlotCount), newSessionCompound(nfsv4.OP_WRITE)
			write.PutOpaque(make([]byte, dataSize))
			acquired := make(chan slot, foreSlotCount)
			for range foreSlotCount {
				go func() {
					if taken, err := table.acquire(ctx, write); err == nil {
						acquired <- taken
					}
				}()
			}
			synctest.Wait()
			waitingCount := len(acquired)
			smallCallCount := foreSlotCount/reservedSlotDivisor + companion.MaxWaitingCalls + 1
			cost := int64(waitingCount)*oncrpc.GetRequestCost(len(write.Encoder)) + int64(smallCallCount)*oncrpc.GetRequestCost(0)
			if budget := oncrpc.MaxConcurrentCalls * oncrpc.GetRequestCost(0); cost > budget {
				t.Fatalf("%d waiting writes and the other calls cost %d bytes, but the server stops reading at %d", waitingCount, cost, budget)
			}
			if _, err := table.acquire(ctx, newSessionCompound(nfsv4.OP_LAYOUTRETURN)); err != nil {
				t.Fatal(err)
			}
			table.release(<-acquired)
			if synctest.Wait(); len(acquired) != waitingCount {
				t.Fatalf("%d writes have a slot after one was released, expected %d", len(acquired), waitingCount)
			}
		})
	}
}
