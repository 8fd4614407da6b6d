package unit

import (
	"cmp"
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// defaultSwitchoverTimeout covers two polls of the leader, its check of the remaining disk, and a commit.
	defaultSwitchoverTimeout = time.Second
	switchoverPollInterval   = time.Millisecond
)

// waitForSwitchover precedes an orderly stop. A replica that hosts depend on works on as before, and asks the leader
// through its status for an epoch without it. That is the usual change of epoch, so a stop at any moment is as safe as a crash.
func (u *unit) waitForSwitchover(ctx context.Context) {
	if !u.isPairSynchronized() {
		return
	}
	u.isStopping.Store(true)
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(u.settings.SwitchoverTimeout.Duration, defaultSwitchoverTimeout))
	defer cancel()
	for u.isPairSynchronized() && wait.Sleep(ctx, switchoverPollInterval) {
	}
	u.node.Logger.Info("stopping", "has_left_pair", !u.isPairSynchronized(), "switchover_duration", time.Since(startTime))
}

// isPairSynchronized reports whether the primary, as far as this replica knows, waits for the secondary.
func (u *unit) isPairSynchronized() bool {
	state := u.volume.GetStatus().State
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return state == control.MirrorSynchronized || state == control.MirrorSecondary && !u.state.IsResynchronizing
}
