package coordinator

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// AllocateExtents allocates for the first writes of an image's holder. It waits for zeroed space as GetLayout does.
func (c *Coordinator) AllocateExtents(ctx context.Context, command metadata.AllocateExtents) (extents []base.Extent, err error) {
	a := c.newAccess(Requester{Requester: command.Requester}, accessWriteLayout, "allocation", command.File, base.WholeFile())
	a.attempt = func() (err error) {
		extents, err = proposeFor(c, a, command)
		return err
	}
	err = c.queueAccess(ctx, a)
	return extents, err
}
