package unit

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// minScrubDelay lets a pair synchronize after a start, so that a scrub that is due verifies both replicas.
	minScrubDelay = time.Minute
	// scrubProgressInterval bounds the work that a restart repeats.
	scrubProgressInterval = time.Minute
)

// scrubPeriodically keeps its schedule and its progress in the state file, so restarts do not postpone a scrub.
func (u *unit) scrubPeriodically(ctx context.Context) {
	// Only this goroutine changes ScrubTime and ScrubOffset.
	for wait.Sleep(ctx, computeScrubDelay(u.settings.ScrubInterval.Duration, time.Since(u.state.ScrubTime))) {
		if err := u.finishScrub(ctx); err != nil && ctx.Err() == nil {
			u.node.Logger.Error("scrub failed", "error", err)
		}
	}
}

// computeScrubDelay accepts a negative elapsed time, which follows a clock jump.
func computeScrubDelay(interval, elapsed time.Duration) time.Duration {
	return min(interval, max(minScrubDelay, interval-max(0, elapsed)))
}

func (u *unit) finishScrub(ctx context.Context) error {
	for {
		offset, err := u.volume.Scrub(ctx, u.state.ScrubOffset, time.Now().Add(scrubProgressInterval), uint64(u.settings.ScrubRate))
		if err != nil {
			return err
		}
		isFinished := uint64(offset) >= u.volume.GetSize()
		u.mutex.Lock()
		if u.state.ScrubOffset = offset; isFinished {
			u.state.ScrubTime, u.state.ScrubOffset = time.Now(), 0
		}
		u.mutex.Unlock()
		if err := u.saveState(); err != nil || isFinished {
			return err
		}
	}
}
