package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// reclaimInterval is the time between searches for deleted files.
	reclaimInterval = 100 * time.Millisecond
	// maxConcurrentReclaims bounds the deleted files that are recalled or freed at one time.
	maxConcurrentReclaims = 256
)

// reclaimFiles frees the storage of deleted files, those of earlier terms included.
func (c *Coordinator) reclaimFiles(ctx context.Context) {
	var inProgress sync.Map
	var group errgroup.Group
	group.SetLimit(maxConcurrentReclaims)
	for ; ctx.Err() == nil; wait.Sleep(ctx, reclaimInterval) {
		var files []base.FileID
		c.View(func(state *metadata.State) { files = state.ListDeletedFiles() })
		for _, id := range files {
			if _, isRunning := inProgress.LoadOrStore(id, nil); isRunning {
				continue
			}
			group.Go(func() error {
				defer inProgress.Delete(id)
				if err := c.reclaimFile(ctx, id); !errors.Is(err, ErrDelay) {
					c.logFailure("cannot free a deleted file", err, "file", id)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No goroutine returns an error.
}

func (c *Coordinator) reclaimFile(ctx context.Context, id base.FileID) error {
	for {
		isDone, err := ProposeExclusive(ctx, c, "deletion", id, metadata.ReclaimFile{File: id})
		if isDone || err != nil {
			return err
		}
	}
}
