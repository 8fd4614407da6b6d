package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

var errHolderWasFenced = errors.New("the holder may have writes to replay")

// runAfterReplay calls run, which queues a, once a live holder has saved the writes that a fence left to it.
// A fenced holder has no layout, so no recall makes it save them. a waits for one replay only.
func (c *Coordinator) runAfterReplay(ctx context.Context, a *access, run func() error) error {
	attempt := a.attempt
	a.attempt = func() error {
		if _, wasFenced := c.findFencedHolder(a.file); wasFenced {
			return errHolderWasFenced
		}
		return attempt()
	}
	if err := run(); !errors.Is(err, errHolderWasFenced) {
		return err
	}
	if err := c.awaitReplay(ctx, a.file); err != nil {
		return err
	}
	a.attempt = attempt
	return run()
}

func (c *Coordinator) findFencedHolder(file base.FileID) (holder metadata.Attachment, found bool) {
	holders := listHolders(c.GetOwnership(file))
	if index := slices.IndexFunc(holders, func(holder metadata.Attachment) bool { return holder.WasFenced }); index >= 0 {
		return holders[index], true
	}
	return holder, false
}

// awaitReplay asks a fenced holder to sync. It also returns nil if the holder is silent, fails, or exceeds the answer timeout while its units work.
func (c *Coordinator) awaitReplay(ctx context.Context, file base.FileID) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, ErrDelay)
	defer cancel()
	holder, wasFenced := c.findFencedHolder(file)
	if !wasFenced {
		return nil
	}
	timer := &memberTimer{startTime: c.clock.getElapsed(), probeTime: time.Now()}
	_, err := repeatQuery(ctx, c, HandoffPending, func() (HandoffAnswer, error) {
		answer := c.queryHandoff(ctx, holder, HandoffJoin)
		if answer == HandoffPending {
			if c.excuseUnitOutage(ctx, file, timer); c.clock.getElapsed()-timer.startTime > c.getAnswerTimeout() {
				return HandoffRefused, nil
			}
		}
		return answer, nil
	})
	return err
}
