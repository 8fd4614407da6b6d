package metastore

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
)

// newPanickingCommand returns an apply function whose first panicCount executions panic.
func newPanickingCommand(panicCount int) func([]byte) (any, error) {
	return func([]byte) (any, error) {
		panicCount--
		if panicCount >= 0 {
			return nil, metadata.ErrInternal
		}
		return metadata.None{}, nil
	}
}

func TestRepeatablePanicFailsOnlyItsCommandAndIsReported(t *testing.T) {
	store, reportCount := NewStore(metadata.NewState()), 0
	store.ObservePanic = func(error) { reportCount++ }
	applied := store.applyCommand(newPanickingCommand(2), nil)
	if !errors.Is(applied.err, metadata.ErrInternal) || reportCount != 1 {
		t.Fatalf("got error %v and %d reports, expected ErrInternal and 1", applied.err, reportCount)
	}
}

func TestUnrepeatablePanicStopsTheServer(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("applyCommand returned, although the other servers may have applied the command")
		}
	}()
	NewStore(metadata.NewState()).applyCommand(newPanickingCommand(1), nil)
}

// Raft's goroutine calls Apply, and sends no heartbeat until that returns.
func TestApplyDoesNotWaitForAQuery(t *testing.T) {
	store := NewStore(metadata.NewState())
	store.View(func(earlier *metadata.State) {
		applyToStore(t, store, metadata.PutHost{Name: "host0"})
		if hosts := earlier.ListHosts(); len(hosts) != 0 {
			t.Errorf("the running query sees hosts %v, expected none", hosts)
		}
	})
	if hosts := store.Clone().ListHosts(); len(hosts) != 1 {
		t.Errorf("the state has hosts %v, expected host0", hosts)
	}
}

func TestConcurrentQueriesSeeWholeBatchesInOrder(t *testing.T) {
	const batchCount = 300
	store := NewStore(metadata.NewState())
	var appliedCount atomic.Int64
	var readers sync.WaitGroup
	for _, query := range []func(func(*metadata.State)){store.View, store.View, func(query func(*metadata.State)) { query(store.Clone()) }} {
		readers.Go(func() {
			for minCount := 0; minCount < 2*batchCount; runtime.Gosched() {
				minCount = max(minCount, int(appliedCount.Load()))
				query(func(state *metadata.State) {
					count := len(state.ListHosts())
					if count < minCount || count%2 != 0 {
						t.Errorf("a query sees %d hosts, expected an even number of at least %d", count, minCount)
					}
					minCount = max(minCount, count)
				})
			}
		})
	}
	for index := range batchCount {
		store.Apply(metadata.Encode(metadata.Header{}, metadata.PutHost{Name: fmt.Sprint("a", index)}),
			metadata.Encode(metadata.Header{}, metadata.PutHost{Name: fmt.Sprint("b", index)}))
		appliedCount.Add(2)
	}
	readers.Wait()
}

// In a busy leader each blocked query costs its request a pass of the scheduler.
func TestQueryDoesNotWaitForTheChangeOfACopy(t *testing.T) {
	store := NewStore(metadata.NewState())
	store.View(func(earlier *metadata.State) {
		store.changeState(func(*stateVersion) {
			version := store.current.Load()
			if version.state != earlier || !version.mutex.TryRLock() {
				t.Fatal("a new query would wait for the change")
			}
			version.mutex.RUnlock()
		})
	})
}
