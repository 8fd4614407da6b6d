package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/wait"
)

// reclaimInterval is the time between searches for deleted files.
const reclaimInterval = 100 * time.Millisecond

// reclaimJob has many workers because a step may wait for a recall. The cost
// budget of package metastore decides how many of them free extents at a time.
var reclaimJob = jobs.Kind{Name: "reclaim", WorkerCount: 256, MinBackoff: reclaimInterval, MaxBackoff: 10 * time.Second}

// reclaimFiles frees the storage of deleted and truncated files, those of earlier terms included.
func (c *Coordinator) reclaimFiles(ctx context.Context) {
	for _, id := range c.Clone().ListTruncatingFiles() {
		c.addTruncationJob(id)
	}
	for ctx.Err() == nil {
		var files []base.FileID
		// In a full pool, the allocations of other units' files would wait for free blocks on a unit that is out of service.
		c.View(func(state *metadata.State) {
			files = slices.DeleteFunc(state.ListDeletedFiles(), state.IsStorageOutOfService)
		})
		for _, id := range files {
			c.Units.Jobs.Add(reclaimJob, formatFileSubject(id), func(ctx context.Context) (jobs.Progress, error) {
				isDone, err := ProposeExclusive(ctx, c, "deletion", id, metadata.ReclaimFile{File: id})
				if errors.Is(err, ErrDelay) {
					err = fmt.Errorf("%w by a layout or a relocation", err)
				}
				return jobs.Progress{IsDone: isDone}, err
			})
		}
		wait.Sleep(ctx, reclaimInterval)
	}
}
