package nfsd

import (
	"fmt"
	"sync"
)

// quota bounds a resource in total and for each holder, so that no holder can exhaust it.
type quota struct {
	totalLimit, holderLimit int

	mutex          sync.Mutex
	total          int
	countsByHolder map[string]int
}

func newQuota(totalLimit, holderLimit int) *quota {
	return &quota{totalLimit: totalLimit, holderLimit: holderLimit, countsByHolder: map[string]int{}}
}

// acquire takes one unit for holder, or fails at once.
func (q *quota) acquire(holder string) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if held := q.countsByHolder[holder]; held >= q.holderLimit || q.total >= q.totalLimit {
		return fmt.Errorf("limit reached: %s has %d of %d, the server %d of %d", holder, held, q.holderLimit, q.total, q.totalLimit)
	}
	q.total++
	q.countsByHolder[holder]++
	return nil
}

func (q *quota) release(holder string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.total--
	if q.countsByHolder[holder]--; q.countsByHolder[holder] == 0 {
		delete(q.countsByHolder, holder)
	}
}

func (q *quota) getCount(holder string) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.countsByHolder[holder]
}
