// Package wait has the cancellable waits of the benchmark runner.
package wait

import (
	"context"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

const retryInterval = 50 * time.Millisecond

// UntilTime sleeps until deadline. It fails if ctx ends first.
func UntilTime(ctx context.Context, deadline time.Time) error {
	wait.Sleep(ctx, time.Until(deadline))
	return context.Cause(ctx)
}

// UntilSuccess repeats attempt until it returns nil. If ctx ends first, the error includes the last failure.
func UntilSuccess(ctx context.Context, attempt func() error) error {
	var failure error
	for {
		if err := attempt(); err == nil {
			return nil
		} else if failure == nil || ctx.Err() == nil {
			failure = err
		}
		if err := UntilTime(ctx, time.Now().Add(retryInterval)); err != nil {
			return fmt.Errorf("%w: %w", err, failure)
		}
	}
}
