package ring

import (
	"errors"
	"fmt"
	"time"
)

// permanentErrorDuration is how long a sector must have been unreadable before its content may be given up.
const permanentErrorDuration = 2 * time.Second

// errPostponed ends a step of the sweep or of destaging that must be repeated later. It does not fail the store.
var errPostponed = errors.New("background work is postponed")

// readWithRetry runs reads, and repeats the failed ones block by block. It returns a transfer for each block that stays unreadable,
// and fills that block with a pattern, so that it fails its checksum and its neighbors stay readable.
func readWithRetry(source device, reads []transfer) (unreadable []transfer) {
	source.readBatch(reads)
	for _, failed := range reads {
		for index := 0; failed.err != nil && index < len(failed.buffer)/blockSize; index++ {
			single := []transfer{{file: failed.file, offset: failed.offset + int64(index)*blockSize, buffer: sliceBlock(failed.buffer, index)}}
			if source.readBatch(single); single[0].err != nil {
				markUnreadable(single[0].buffer)
				unreadable = append(unreadable, single[0])
			}
		}
	}
	return unreadable
}

// markUnreadable gives block the content that stands in for an unreadable one, and returns it.
func markUnreadable(block []byte) []byte {
	clear(block[copy(block, "fencefs: unreadable block"):])
	return block
}

// readFailure is the state of a background step that cannot read what it is about to replace or free.
type readFailure struct {
	// start is the time of the step's first failure, or zero. The step's owner clears it once the step has ended.
	start time.Time
}

// checkReadError returns nil if the step may continue, which after an error means that it gives up the unreadable content.
// It may do so only if writes need the space, the error has lasted, and repeatRead fails although the disk reads
// another sector before and after it (rule 10).
func (e *engine) checkReadError(failure *readFailure, readError error, repeatRead func() error) error {
	if readError == nil || !hasRule(ruleKeepUnreadable) {
		return nil
	}
	if failure.start.IsZero() {
		failure.start = time.Now()
		e.options.Logger.Warn("the store cannot read a sector, and keeps it for now", "error", readError)
	}
	if cursors, _ := e.getLogSnapshot(); cursors.limit-cursors.head >= slotsPerSegment || time.Since(failure.start) < permanentErrorDuration {
		return errPostponed
	}
	probeError := e.probeDisk()
	if probeError == nil {
		if readError = repeatRead(); readError == nil {
			return nil
		}
		probeError = e.probeDisk()
	}
	if probeError != nil {
		return fmt.Errorf("the log is full, and the disk reads nothing: %w", errors.Join(readError, probeError))
	}
	e.options.Logger.Error("the store gives up an unreadable sector, whose blocks are now corrupt", "error", readError)
	return nil
}

// probeDisk reads a sector that the store rewrites often.
func (e *engine) probeDisk() error {
	probe := []transfer{{file: e.checkpoints.files[0], buffer: newAlignedBuffer(blockSize)}}
	e.device.readBatch(probe)
	return probe[0].err
}
