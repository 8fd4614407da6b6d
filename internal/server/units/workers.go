package units

import (
	"context"
	"slices"
	"sync"
)

// workerSet runs one worker per key of a changing set. The zero value is empty.
type workerSet[K comparable, W interface{ run(context.Context) }] struct {
	group   sync.WaitGroup
	mutex   sync.RWMutex
	workers map[K]runningWorker[W]
}

type runningWorker[W any] struct {
	worker W
	stop   context.CancelFunc
}

// update starts a worker for each new element of keys, and stops those that are no longer listed.
func (s *workerSet[K, W]) update(ctx context.Context, keys []K, newWorker func(K) W) {
	if s.hasKeys(keys) { // A writer waits until every earlier reader has been scheduled, and meanwhile blocks all later ones.
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.workers == nil {
		s.workers = map[K]runningWorker[W]{}
	}
	for key, running := range s.workers {
		if !slices.Contains(keys, key) {
			running.stop()
			delete(s.workers, key)
		}
	}
	for _, key := range keys {
		if _, found := s.workers[key]; !found {
			ctx, stop := context.WithCancel(ctx)
			worker := newWorker(key)
			s.workers[key] = runningWorker[W]{worker, stop}
			s.group.Go(func() { worker.run(ctx) })
		}
	}
}

// hasKeys reports whether keys, which are distinct, are those of the workers.
func (s *workerSet[K, W]) hasKeys(keys []K) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(keys) == len(s.workers) && !slices.ContainsFunc(keys, func(key K) bool {
		_, found := s.workers[key]
		return !found
	})
}

func (s *workerSet[K, W]) find(key K) (W, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	running, found := s.workers[key]
	return running.worker, found
}

func (s *workerSet[K, W]) list() (workers []W) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, running := range s.workers {
		workers = append(workers, running.worker)
	}
	return workers
}

// wait returns once every worker has returned.
func (s *workerSet[K, W]) wait() { s.group.Wait() }
