package mirror

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// VerifyPair is a whole scrub that tolerates no failure. It returns nil only if the pair
// has stayed synchronized, and each replica then had an intact copy of every block.
func (v *Volume) VerifyPair(ctx context.Context) error {
	link := v.requiredLink.Load()
	if link == nil {
		return errors.New("the pair is not in sync")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	walk := &chunkWalk{
		volume:         v,
		bytesPerSecond: v.options.ResyncBytesPerSecond,
		visitHole: func(hole base.DeviceRange) {
			if err := link.protocol.copyHoles(ctx, hole); err != nil {
				cancel(err)
			}
		},
		visitChunk: func(chunk base.DeviceRange, buffer []byte) error {
			content := chunkContent{chunk, buffer, v.issuedCounter.Load()}
			if err := v.verifyRange(buffer, chunk.Start, v.repairBlock); err != nil {
				return fmt.Errorf("read %d bytes at offset %d: %w", chunk.Length(), chunk.Start, err)
			}
			return compareChunk(ctx, link, content)
		},
	}
	if err := errors.Join(walk.run(ctx, v.getBounds()), context.Cause(ctx)); err != nil {
		return err
	}
	if err := WaitFor(v.Flush); err != nil { // The secondary has then stored its repairs.
		return err
	}
	if v.requiredLink.Load() != link {
		return errLinkLost
	}
	return nil
}
