package coordinator

import (
	"cmp"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
)

// proposeSize replicates a command that sets a file's size. a holds the range that starts at that size.
func (c *Coordinator) proposeSize(a *access, command metadata.SetAttributes) (metadata.File, error) {
	file, err := proposeFor(c, a, command)
	if err != nil {
		return file, err
	}
	// It has taken effect. After a delay status, the client's new request would truncate again.
	waitError := c.WaitUntil(c.Context(), retryInterval, func() bool {
		err = c.finishTruncation(a.file)
		return !metadata.IsTemporary(err)
	})
	if err = cmp.Or(waitError, err); err != nil {
		c.addTruncationJob(a.file)
	}
	return file, err
}

// finishTruncation completes the truncation of a file, if it has one. The caller holds the end of the file.
func (c *Coordinator) finishTruncation(id base.FileID) error {
	file, _ := c.getFile(id)
	if !file.IsTruncating {
		return nil
	}
	extents, err := Query(c, func(state *metadata.State) ([]base.Extent, error) { return state.ListTruncatedExtents(file) })
	if err != nil {
		return err
	}
	zeroingError := c.zeroBeyondSize(extents)
	if zeroingError != nil && !scsi.IsRejection(zeroingError) {
		return zeroingError
	}
	for isDone := false; !isDone; {
		if isDone, err = Propose(c, metadata.RequestID{}, metadata.FinishTruncation{File: id, IsZeroed: zeroingError == nil}); err != nil {
			return err
		}
	}
	return nil // After a rejection the tail is stale, so the next growth zeroes it.
}

func (c *Coordinator) addTruncationJob(id base.FileID) {
	a := &access{kind: accessModify, operation: "truncation", file: id, held: base.WholeFile()}
	a.attempt = func() error { return c.finishTruncation(id) }
	c.addAccessJob(fmt.Sprint("the end of file ", id), a)
}
