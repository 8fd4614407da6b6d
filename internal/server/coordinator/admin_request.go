package coordinator

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

type adminRequestKey struct{}

// WithAdminRequest returns the context of an operation that records request when it takes effect. It needs cluster version 8.
func WithAdminRequest(ctx context.Context, request metadata.AdminRequest) context.Context {
	return context.WithValue(ctx, adminRequestKey{}, request)
}

// ProposeEffect replicates the one command with which an operator's request takes effect, and records the request of ctx with it.
func ProposeEffect[R any](ctx context.Context, c *Coordinator, command metadata.Command[R]) error {
	request, _ := ctx.Value(adminRequestKey{}).(metadata.AdminRequest)
	_, err := metastore.ProposeWithHeader(c.Leader, metadata.Header{AdminRequest: request}, command)
	return err
}

// CompleteRepeatedChange does what follows ProposeEffect, for a request whose earlier attempt may have ended there.
// layeredImages are those that it has given a layer. The units of a deleted file are no longer known, so it confirms all.
func (c *Coordinator) CompleteRepeatedChange(ctx context.Context, layeredImages []base.FileID) error {
	start := c.BeginRead()
	if len(layeredImages) > 0 {
		if err := c.finishRollbacks(ctx, layeredImages); err != nil {
			return err
		}
		if err := c.confirmLayers(ctx, start, layeredImages...); err != nil {
			return err
		}
	}
	var units []base.UnitID
	c.View(func(state *metadata.State) {
		for _, unit := range state.ListUnits() {
			units = append(units, unit.ID)
		}
	})
	return c.ConfirmChange(ctx, start, slices.DeleteFunc(units, c.isUnitUnavailable))
}

func (c *Coordinator) finishRollbacks(ctx context.Context, images []base.FileID) error {
	unlock, err := c.lockLayers(ctx, images...)
	if err != nil {
		return err
	}
	defer unlock()
	for _, id := range images {
		if err := c.retryDuringFailover(ctx, []base.FileID{id}, func() error { return c.finishRollback(ctx, id) }); err != nil {
			return err
		}
	}
	return nil
}
