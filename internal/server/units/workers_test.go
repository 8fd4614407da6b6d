package units

import (
	"context"
	"testing"
)

type idleWorker struct{}

func (idleWorker) run(context.Context) {}

// The leader updates its links after every change, while most requests look one up. A write lock would deadlock this test.
func TestUpdateWithTheSameKeysBlocksNoReader(t *testing.T) {
	var set workerSet[int, idleWorker]
	newWorker := func(int) idleWorker { return idleWorker{} }
	set.update(t.Context(), []int{1, 2}, newWorker)
	set.mutex.RLock()
	set.update(t.Context(), []int{2, 1}, newWorker)
	set.mutex.RUnlock()
	set.update(t.Context(), []int{2, 3}, newWorker)
	_, hasRemoved := set.find(1)
	if _, hasAdded := set.find(3); hasRemoved || !hasAdded {
		t.Errorf("the set has key 1: %v, and key 3: %v; expected only the latter", hasRemoved, hasAdded)
	}
	set.wait()
}
