package units

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

const maxDiskRequestTimeout = 16 * requestTimeout

// requestDiskCheck reports whether the process has just synced its disk, and otherwise asks it to.
// A status needs no disk, so it does not show that a replica can be the only copy.
func (r *replica) requestDiskCheck() (hasPassed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.syncTime) < failureTimeout/2 {
		return true
	}
	if r.syncRequestTime.IsZero() {
		r.syncRequestTime = time.Now()
		r.link.leader.NotifyChange()
	}
	return false
}

// waitForDiskCheck fails if remaining, which is to be the only copy of a redundant unit, cannot sync its disk.
func (l *link) waitForDiskCheck(ctx context.Context, unit metadata.Unit, remaining metadata.Replica) error {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	err := l.leader.WaitUntil(ctx, pollInterval, func() bool {
		r, found := l.replicas.find(remaining)
		return !unit.Mirror.IsRedundant() || found && r.requestDiskCheck()
	})
	if err != nil {
		return fmt.Errorf("%w: the disk of %s does not complete a flush", ErrUnprovenCopy, remaining.Name)
	}
	return nil
}

func (r *replica) runDiskChecks(ctx context.Context) {
	timeout := requestTimeout
	r.link.runSteps(ctx, func(metadata.Unit, bool) {
		r.mutex.Lock()
		isRequested := !r.syncRequestTime.IsZero()
		r.mutex.Unlock()
		if !isRequested {
			return
		}
		err := r.callWithRisingTimeout(ctx, &timeout, control.Client.SyncDisk)
		r.link.logFailure(ctx, "cannot check the disk of replica "+r.address.Name, err)
		if err != nil {
			wait.Sleep(ctx, pollInterval) // The next request would follow at once.
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if timeout == requestTimeout { // After a timeout the check stays overdue.
			r.syncRequestTime = time.Time{}
		}
		if err == nil {
			r.syncTime = time.Now()
			r.link.leader.NotifyChange()
		}
	})
}

// callWithRisingTimeout makes a request that waits for the disk. It doubles *timeout if that expires, so that
// a retry on a slow disk succeeds in the end, and otherwise resets it. It gives up once the process is silent.
func (r *replica) callWithRisingTimeout(ctx context.Context, timeout *time.Duration, call func(control.Client, context.Context) error) error {
	startTime := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for delay := requestTimeout; wait.Sleep(ctx, delay) && r.getStatus() != nil; {
			delay = pollInterval
		}
	}()
	client := r.client
	client.HTTP = &http.Client{Transport: r.client.HTTP.Transport, Timeout: *timeout}
	err := call(client, ctx)
	if err != nil && time.Since(startTime) >= *timeout {
		*timeout = min(2**timeout, maxDiskRequestTimeout)
	} else {
		*timeout = requestTimeout
	}
	return err
}
