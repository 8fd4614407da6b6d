package unit

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	// watchTimeout is below the leader's request timeout.
	watchTimeout = 3 * time.Second
	// handoverTimeout is how long a stopping replica waits for an epoch without it.
	handoverTimeout = 500 * time.Millisecond
)

// mirrorWatch tells the leader at once when the replica set should change, which it would otherwise see at its next poll.
type mirrorWatch struct {
	isLeaving atomic.Bool
	// lastRequestTime is when a leader last began to watch, or nil.
	lastRequestTime atomic.Pointer[time.Time]

	mutex    sync.Mutex
	revision uint64
	changed  chan struct{} // Closed by the next revision. It is nil until someone waits.
}

func (w *mirrorWatch) advanceRevision() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.changed != nil {
		close(w.changed)
	}
	w.revision, w.changed = w.revision+1, nil
}

func (w *mirrorWatch) getRevision() (revision uint64, changed <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.revision, w.changed
}

// NotifyLeader implements mirror.Owner.
func (u *unit) NotifyLeader() { u.mirrorWatch.advanceRevision() }

// serveWatch implements control.Client.WaitForRevision.
func (u *unit) serveWatch(writer http.ResponseWriter, request *http.Request) {
	var known uint64
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, control.MaxMessageSize)).Decode(&known)
	if err != nil {
		http.Error(writer, "malformed request: "+err.Error(), http.StatusBadRequest)
		return
	}
	u.mirrorWatch.lastRequestTime.Store(new(time.Now()))
	ctx, cancel := context.WithTimeout(request.Context(), watchTimeout)
	defer cancel()
	writeJSON(writer, u.mirrorWatch.waitUntil(ctx, func(revision uint64) bool { return revision != known }))
}

// waitUntil returns the first revision that isDone accepts, or the one at the end of ctx.
func (w *mirrorWatch) waitUntil(ctx context.Context, isDone func(revision uint64) bool) uint64 {
	for {
		revision, changed := w.getRevision()
		if isDone(revision) || ctx.Err() != nil {
			return revision
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// leaveInSyncSet precedes an orderly stop. The replica serves until the servers have
// replaced it, so that hosts need not wait for a failure timeout.
func (u *unit) leaveInSyncSet() {
	mirror, requestTime := u.getStatus().Mirror, u.mirrorWatch.lastRequestTime.Load()
	isRedundant := mirror.State == control.MirrorSynchronized || mirror.State == control.MirrorSecondary && !mirror.IsResynchronizing
	if !isRedundant || requestTime == nil || time.Since(*requestTime) > 2*watchTimeout {
		return
	}
	u.mirrorWatch.isLeaving.Store(true)
	u.NotifyLeader()
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	u.mirrorWatch.waitUntil(ctx, func(uint64) bool { return u.volume.GetStatus().Epoch != mirror.Epoch })
}
