// Package jobs is the leader's queue of background work. A job is a sequence of
// short steps. Jobs of one kind run round-robin, one that fails backs off without
// delaying the others, and its last error stays visible until it succeeds.
//
// The queue lasts for one term. Scanners find the work in the replicated state
// and add it, so a new leader needs nothing from its predecessor.
package jobs

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// Kind is a class of jobs with workers of its own, so that no kind starves another.
type Kind struct {
	Name        string
	WorkerCount int
	// The delay after a failure doubles from MinBackoff to MaxBackoff.
	MinBackoff, MaxBackoff time.Duration
}

// Progress is the outcome of a step that succeeded.
type Progress struct {
	IsDone bool
	Pause  time.Duration // Before the next step.
}

// Step does a bounded part of a job. The steps of one job never overlap.
type Step func(ctx context.Context) (Progress, error)

// Failure describes a job whose last step failed.
type Failure struct {
	Kind, Subject string
	Count         int // Of consecutive failures.
	LastError     error
}

// Statistics counts the jobs of one kind.
type Statistics struct {
	JobCount, FailingCount int
}

type job struct {
	Failure
	step    Step
	backoff time.Duration
}

// kindQueue holds the jobs of one kind.
type kindQueue struct {
	Kind
	jobsBySubject map[string]*job
	runnable      []*job
	runningCount  int // Of workers.
}

// Queue runs jobs until it is closed. It is safe for concurrent use.
type Queue struct {
	lifetime context.Context
	cancel   context.CancelFunc
	logger   *slog.Logger
	workers  sync.WaitGroup

	mutex        sync.Mutex
	queuesByKind map[Kind]*kindQueue
}

// NewQueue returns an empty queue.
func NewQueue(logger *slog.Logger) *Queue {
	q := &Queue{logger: logger, queuesByKind: map[Kind]*kindQueue{}}
	q.lifetime, q.cancel = context.WithCancel(context.Background())
	return q
}

// Add queues a job, unless subject has one of this kind, even one that is backing off.
func (q *Queue) Add(kind Kind, subject string, step Step) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	k := q.queuesByKind[kind]
	if k == nil {
		k = &kindQueue{Kind: kind, jobsBySubject: map[string]*job{}}
		q.queuesByKind[kind] = k
	}
	if k.jobsBySubject[subject] == nil {
		k.jobsBySubject[subject] = &job{Failure: Failure{Kind: kind.Name, Subject: subject}, step: step}
		q.makeRunnableLocked(k, k.jobsBySubject[subject])
	}
}

func (q *Queue) makeRunnableLocked(k *kindQueue, j *job) {
	k.runnable = append(k.runnable, j)
	if k.runningCount < k.WorkerCount && q.lifetime.Err() == nil {
		k.runningCount++
		q.workers.Go(func() { q.runWorker(k) })
	}
}

func (q *Queue) runWorker(k *kindQueue) {
	for {
		j := q.takeJob(k)
		if j == nil {
			return
		}
		progress, err := j.step(q.lifetime)
		if err != nil && q.lifetime.Err() == nil {
			q.logger.Warn("a background job failed and will be retried", "kind", k.Name, "subject", j.Subject, "error", err)
		}
		q.finishStep(k, j, progress, err)
	}
}

// takeJob returns nil if the calling worker must end.
func (q *Queue) takeJob(k *kindQueue) *job {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(k.runnable) == 0 || q.lifetime.Err() != nil {
		k.runningCount--
		return nil
	}
	j := k.runnable[0]
	k.runnable = k.runnable[1:]
	return j
}

func (q *Queue) finishStep(k *kindQueue, j *job, progress Progress, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	j.LastError = err
	if err == nil {
		j.Count, j.backoff = 0, 0
	} else {
		j.Count, j.backoff = j.Count+1, min(max(2*j.backoff, k.MinBackoff), k.MaxBackoff)
		progress = Progress{Pause: j.backoff}
	}
	if progress.IsDone {
		delete(k.jobsBySubject, j.Subject)
		return
	}
	time.AfterFunc(progress.Pause, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.makeRunnableLocked(k, j)
	})
}

// Close cancels the running steps and waits for them. No step starts afterwards.
func (q *Queue) Close() {
	q.mutex.Lock()
	q.cancel()
	q.mutex.Unlock()
	q.workers.Wait()
}

// ListFailures returns the jobs whose last step failed, ordered by kind and subject.
func (q *Queue) ListFailures() (failures []Failure) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, k := range q.queuesByKind {
		for _, j := range k.jobsBySubject {
			if j.LastError != nil {
				failures = append(failures, j.Failure)
			}
		}
	}
	slices.SortFunc(failures, func(a, b Failure) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject)) })
	return failures
}

// GetStatistics returns the counts of each kind that has had a job, by its name.
func (q *Queue) GetStatistics() map[string]Statistics {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	statisticsByKind := map[string]Statistics{}
	for _, k := range q.queuesByKind {
		statistics := Statistics{JobCount: len(k.jobsBySubject)}
		for _, j := range k.jobsBySubject {
			statistics.FailingCount += min(j.Count, 1)
		}
		statisticsByKind[k.Name] = statistics
	}
	return statisticsByKind
}
