package units

import (
	"context"

	"github.com/fencefs/fencefs/internal/wait"
)

// watchMirror sends to changes whenever the process asks for another replica set. Polling alone would delay that by up to pollInterval.
func (r *replica) watchMirror(ctx context.Context, changes chan<- struct{}) {
	var known uint64
	for ctx.Err() == nil {
		revision, err := r.client.WaitForRevision(ctx, known)
		if err != nil { // The process is down, or of release 0.2.0.
			wait.Sleep(ctx, pollInterval)
		} else if revision != known {
			known = revision
			select {
			case changes <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}
}
