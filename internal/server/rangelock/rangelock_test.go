package rangelock

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// request is a lock that is being acquired on a goroutine of its own.
type request struct {
	Lock[string]
	cancel context.CancelFunc
	result chan error
}

func startRequest(t *testing.T, table *Table[string], name string, start, end base.FileOffset, isExclusive bool) *request {
	ctx, cancel := context.WithCancel(t.Context())
	lock := Lock[string]{File: 1, Range: base.FileRange{Start: start, End: end}, IsExclusive: isExclusive, Description: name}
	r := &request{lock, cancel, make(chan error, 1)}
	go func() { r.result <- table.Acquire(ctx, &r.Lock) }()
	synctest.Wait()
	return r
}

func requireAcquired(t *testing.T, expected bool, requests ...*request) {
	t.Helper()
	synctest.Wait()
	for _, r := range requests {
		if isAcquired := len(r.result) == 1; isAcquired != expected {
			t.Fatalf("lock %q acquired: %t, expected %t", r.Description, isAcquired, expected)
		}
	}
}

func TestOnlyOverlappingExclusiveLocksConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table[string]
		requireAcquired(t, true,
			startRequest(t, &table, "reader", 0, 10, false),
			startRequest(t, &table, "second reader", 5, 15, false),
			startRequest(t, &table, "adjacent writer", 15, 20, true))
		requireAcquired(t, false, startRequest(t, &table, "overlapping writer", 9, 10, true))
		require.NoError(t, table.Acquire(t.Context(), &Lock[string]{File: 2, Range: base.WholeFile(), IsExclusive: true}))
	})
}

func TestReadersDoNotOvertakeWaitingWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table[string]
		first := startRequest(t, &table, "first", 0, 10, false)
		writer := startRequest(t, &table, "writer", 0, 20, true)
		last := startRequest(t, &table, "last", 10, 20, false)
		if listed, expected := table.List(1), []string{"first", "writer", "last"}; !slices.Equal(listed, expected) {
			t.Fatalf("List returned %q, expected %q", listed, expected)
		}
		requireAcquired(t, false, writer, last)
		table.Release(&first.Lock)
		requireAcquired(t, true, writer)
		requireAcquired(t, false, last)
		table.Release(&writer.Lock)
		requireAcquired(t, true, last)
		if table.Release(&last.Lock); len(table.queues) != 0 {
			t.Fatalf("%d queues remain after the last release", len(table.queues))
		}
	})
}

func TestCancelledWaiterUnblocksLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table[string]
		startRequest(t, &table, "holder", 0, 10, true)
		cancelled := startRequest(t, &table, "cancelled", 0, 20, true)
		last := startRequest(t, &table, "last", 10, 20, true)
		cancelled.cancel()
		if err := <-cancelled.result; !errors.Is(err, context.Canceled) {
			t.Fatalf("Acquire returned %v, expected context.Canceled", err)
		}
		requireAcquired(t, true, last)
	})
}
