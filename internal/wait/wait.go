// Package wait has waits that a context cancels.
package wait

import (
	"context"
	"time"
)

// Sleep returns after duration or once ctx has ended. It reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
