package daemon

import (
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 1 << 20
	// logWriteTimeout is how long a record waits for an idle output. So a working log is complete after a crash.
	logWriteTimeout = 10 * time.Millisecond
	logFlushTimeout = time.Second
)

// logQueue is a writer that a blocked output cannot block. It drops the records that do not fit.
type logQueue struct {
	output io.Writer
	// reportDrops is called once output accepts records again. It may call Write.
	reportDrops func(recordCount int)

	mutex     sync.Mutex
	queued    []byte
	drained   chan struct{} // Nil unless drain runs, which closes it.
	dropCount int
}

// Write queues one record, and never fails.
func (q *logQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	if len(q.queued) < maxQueuedLogBytes {
		q.queued = append(q.queued, record...)
	} else {
		q.dropCount++
	}
	wasIdle := q.drained == nil
	if wasIdle {
		q.drained = make(chan struct{})
		go q.drain()
	}
	q.mutex.Unlock()
	if wasIdle {
		q.waitUntilDrained(logWriteTimeout)
	}
	return len(record), nil
}

func (q *logQueue) drain() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.queued) > 0 {
		records, dropCount := q.queued, q.dropCount
		q.queued, q.dropCount = nil, 0
		q.mutex.Unlock()
		_, _ = q.output.Write(records) // A failure of the log cannot be logged.
		if dropCount > 0 {
			q.reportDrops(dropCount)
		}
		q.mutex.Lock()
	}
	close(q.drained)
	q.drained = nil
}

func (q *logQueue) waitUntilDrained(timeout time.Duration) {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

// Close waits a bounded time for the queued records.
func (q *logQueue) Close() error {
	q.waitUntilDrained(logFlushTimeout)
	return nil
}
