package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/jobs"
)

// A command that has released space returns before the jobs that free it have ended. No write fails for lack of that space.
//
// An allocation waits in the queue. A write to an image cannot, because a cleanup may first need the layout of its
// sender, which keeps that until its writes are saved or rejected. So it is rejected with ErrSpaceReturning, and repeated.

// ErrSpaceReturning rejects a change of an image by a fencefs client, for lack of space that a job is freeing.
var ErrSpaceReturning = fmt.Errorf("%w until a deletion has freed it", metadata.ErrNoSpace)

func formatFileSubject(id base.FileID) string { return fmt.Sprint("file ", id) }

// isImageChange reports whether a changes an image for a fencefs client.
func (a *access) isImageChange() bool {
	return a.kind == accessModify && a.Attachment != 0 && a.Origin != nil
}

// resolveShortage ends the wait of a for cleanups if they all fail, since they return no space, or if a may block them.
func (c *Coordinator) resolveShortage(a *access, err error) error {
	if !errors.Is(err, metadata.ErrCleanupSpacePending) {
		return err
	}
	if cleanups := c.Units.Jobs.GetStatistics()[cleanupJob.Name]; cleanups.FailingCount > 0 && cleanups.FailingCount == cleanups.JobCount {
		return fmt.Errorf("%w, and the cleanup of deleted snapshots or clones is failing", metadata.ErrNoSpace)
	}
	if a.isImageChange() {
		return ErrSpaceReturning
	}
	return err
}

// runUnlessFull runs write, which can be repeated under the hold of a. A lack of space is final only
// in a repetition that starts when no job is freeing space, and the units know all that has been freed.
func (c *Coordinator) runUnlessFull(a *access, write func() error) error {
	err := write()
	if !errors.Is(err, metadata.ErrNoSpace) || !a.isImageChange() || c.GetClusterVersion() < base.ClusterVersion8 {
		return err
	}
	units := c.listUnitsOfFiles(a.file)
	isReturning := c.isSpaceReturning(units)
	c.logFailure("cannot set the limit of a layer pool", c.Units.SendPoolLimits(units))
	if isReturning {
		return ErrSpaceReturning
	}
	return write()
}

// isSpaceReturning reports whether a file is about to free space on one of units, by a job whose last step has not failed.
func (c *Coordinator) isSpaceReturning(units []base.UnitID) bool {
	var files []base.FileID
	c.View(func(state *metadata.State) { files = state.ListFilesFreeingSpace(units) })
	failures := c.Units.Jobs.ListFailures()
	return slices.ContainsFunc(files, func(id base.FileID) bool {
		subject := formatFileSubject(id)
		return !slices.ContainsFunc(failures, func(failure jobs.Failure) bool {
			return failure.Subject == subject && (failure.Kind == cleanupJob.Name || failure.Kind == reclaimJob.Name)
		})
	})
}
