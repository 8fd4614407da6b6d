package units

import (
	"context"
	"sync"
)

// batchQueue lets all the items that arrive during one request share the next.
type batchQueue[T any] struct {
	mutex   sync.Mutex
	next    *batch[T]     // Nil while no item waits.
	wake    chan struct{} // It has an element exactly while next has not been taken.
	stopped chan struct{}
}

type batch[T any] struct {
	items []T
	done  chan struct{}
	err   error
}

func newBatchQueue[T any]() *batchQueue[T] {
	return &batchQueue[T]{wake: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// enqueue returns a batch that has item, and that begins after the call.
func (q *batchQueue[T]) enqueue(item T) *batch[T] {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &batch[T]{done: make(chan struct{})}
		q.wake <- struct{}{}
	}
	q.next.items = append(q.next.items, item)
	return q.next
}

// submit returns the result of the batch that enqueue returns.
func (q *batchQueue[T]) submit(ctx context.Context, item T) error {
	joined := q.enqueue(item)
	select {
	case <-joined.done:
		return joined.err
	case <-q.stopped:
		return context.Canceled
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// run calls process for one batch at a time, until ctx ends.
func (q *batchQueue[T]) run(ctx context.Context, process func(context.Context, []T) error) {
	defer close(q.stopped)
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		}
		q.mutex.Lock()
		taken := q.next
		q.next = nil
		q.mutex.Unlock()
		taken.err = process(ctx, taken.items)
		close(taken.done)
	}
}
