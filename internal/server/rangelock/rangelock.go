// Package rangelock provides readers-writer locks over byte ranges of files
// that are acquired strictly in arrival order, so that no waiter starves.
package rangelock

import (
	"context"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
)

// Table holds the locks of all files. The zero value is ready to use. T is the
// type of the description that each lock carries for List.
type Table[T any] struct {
	mutex  sync.Mutex
	queues map[base.FileID][]*Lock[T] // In arrival order, holders and waiters alike.
}

// Lock is a request for a range, and after Acquire the lock on it.
type Lock[T any] struct {
	File        base.FileID
	Range       base.FileRange
	IsExclusive bool
	Description T

	// Guarded by the table's mutex.
	blockerCount int           // Earlier locks in the queue that conflict with this one.
	acquired     chan struct{} // Closed when blockerCount falls to 0.
}

func (l *Lock[T]) conflictsWith(other *Lock[T]) bool {
	return (l.IsExclusive || other.IsExclusive) && l.Range.Overlaps(other.Range)
}

// Acquire waits until every earlier conflicting lock has been released or
// withdrawn. If ctx ends first, it withdraws lock and returns the cause. A lock
// without a conflict is acquired even if ctx has ended.
func (t *Table[T]) Acquire(ctx context.Context, lock *Lock[T]) error {
	if t.enqueue(lock) {
		return nil
	}
	select {
	case <-lock.acquired:
		return nil
	case <-ctx.Done():
		t.Release(lock)
		return context.Cause(ctx)
	}
}

// enqueue appends lock to its file's queue and reports whether it is acquired.
func (t *Table[T]) enqueue(lock *Lock[T]) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues = map[base.FileID][]*Lock[T]{}
	}
	queue := t.queues[lock.File]
	lock.blockerCount = 0
	for _, earlier := range queue {
		if earlier.conflictsWith(lock) {
			lock.blockerCount++
		}
	}
	t.queues[lock.File] = append(queue, lock)
	if lock.blockerCount == 0 {
		return true
	}
	lock.acquired = make(chan struct{})
	return false
}

// Release releases an acquired lock, which may then be acquired again.
func (t *Table[T]) Release(lock *Lock[T]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[lock.File]
	index := slices.Index(queue, lock)
	for _, later := range queue[index+1:] {
		if later.conflictsWith(lock) {
			if later.blockerCount--; later.blockerCount == 0 {
				close(later.acquired)
			}
		}
	}
	if len(queue) == 1 {
		delete(t.queues, lock.File)
		return
	}
	t.queues[lock.File] = slices.Delete(queue, index, index+1)
}

// List returns the descriptions of the holders and waiters of file, in arrival order.
func (t *Table[T]) List(file base.FileID) []T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var descriptions []T
	for _, lock := range t.queues[file] {
		descriptions = append(descriptions, lock.Description)
	}
	return descriptions
}
