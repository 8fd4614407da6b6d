package nfsclient

import (
	"context"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	delayPerRequest = 20 * time.Millisecond
	maxRequestDelay = time.Second
)

// delayedRequests counts each file's requests that have had a delay status. The server gives
// that at once while a unit is out of service, so their callers would otherwise flood it.
type delayedRequests struct {
	mutex  sync.Mutex
	counts map[base.FileID]int
}

// waitBeforeRetry takes longer the more requests of file are waiting.
func (d *delayedRequests) waitBeforeRetry(ctx context.Context, file base.FileID) {
	count := d.addCount(file, 1)
	defer d.addCount(file, -1)
	wait.Sleep(ctx, min(time.Duration(count)*delayPerRequest, maxRequestDelay))
}

func (d *delayedRequests) addCount(file base.FileID, change int) (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	count = d.counts[file] + change
	if d.counts[file] = count; count == 0 {
		delete(d.counts, file)
	}
	return count
}
