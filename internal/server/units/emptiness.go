package units

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

const (
	// scanTimeout bounds the search for existing data, so that its result arrives within the operator's request.
	scanTimeout    = 30 * time.Second
	scanQueueDepth = 16
)

// checkEmpty succeeds only if it has read zeros, before deadline, from every block that the target does not report as deallocated.
func checkEmpty(ctx context.Context, session *initiator.Session, deviceSize uint64, deadline time.Time) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(scanQueueDepth)
	var offset, mappedEnd base.DeviceOffset
	end := base.DeviceOffset(deviceSize)
	for offset < end && groupContext.Err() == nil && time.Now().Before(deadline) {
		if offset < mappedEnd {
			blocks := base.DeviceRange{Start: offset, End: min(offset+reuselog.MaxReadSize, mappedEnd)}
			group.Go(func() error { return checkBlocksEmpty(ctx, session, blocks) })
			offset = blocks.End
		} else if runEnd, isDeallocated := session.ReadProvisioningRun(ctx, base.DeviceRange{Start: offset, End: end}); isDeallocated {
			offset = runEnd
		} else {
			mappedEnd = runEnd
		}
	}
	if err := group.Wait(); err != nil || offset == end {
		return err
	}
	return fmt.Errorf("only the first %d of its %d bytes could be read in time, and the rest may hold data; pass --overwrite to erase it", offset, deviceSize)
}

// checkBlocksEmpty also accepts the empty record that an interrupted addition has left.
func checkBlocksEmpty(ctx context.Context, session *initiator.Session, blocks base.DeviceRange) error {
	data, err := NewBlockReader(ctx, session)(blocks)
	for block := range slices.Chunk(data, reuselog.RecordSize) {
		if bytes.Count(block, []byte{0}) < len(block) && !isInitialRecord(block) {
			return fmt.Errorf("it holds data near offset %d; pass --overwrite to erase it", blocks.Start)
		}
	}
	return err
}

func isInitialRecord(block []byte) bool {
	if len(block) < reuselog.RecordSize {
		return false
	}
	record, isValid := reuselog.DecodeRecord(block)
	return isValid && record.Sequence == 0 && len(record.Ranges) == 0
}
