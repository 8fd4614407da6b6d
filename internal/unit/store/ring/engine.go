package ring

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"
)

// engine is a circular log in front of home locations.
//
// Append copies changes to the head of the log, and Flush makes that durable with one
// sequential write. In the background, the sweep puts the checksums of durable changes in
// the table, once for each pass of the log. Destaging then copies the blocks at the tail
// that were not overwritten meanwhile to their home, and a checkpoint frees those slots.
//
// A block's current version is its last change in the log, or else its table entry. So the
// sweep and destaging touch only blocks that the log covers, and a crash during either
// loses nothing: recovery repeats them from the checkpoint.
//
// Each page of the table has a record in the directory, and each page of the directory has
// a root in the checkpoint. A parent shows that a page is outdated, and verifies its rebuild.
//
// Locks are taken in the order destager.mutex, sweeper.mutex, readers, home.pageMutexes,
// home.allocationMutex, reserve.mutex, checkpoints.mutex, mutex.
type engine struct {
	localChanges

	// Constant.
	options       Options
	device        device
	directoryLock io.Closer
	logFile       deviceFile
	// staging holds the last slots of a log that is not mapped, as a ring.
	staging []byte
	// firstStaged is the head at Open.
	firstStaged position

	home        home
	keyedFile   keyedFile
	reserve     spaceReserve
	checkpoints checkpointer
	sweeper     sweeper
	destager    destager

	// readers is held for reading from the lookup of a block to the end of its read. See waitForReaders.
	readers           sync.RWMutex
	diskReadSemaphore chan struct{}
	readbackCredit    atomic.Int64 // In bytes.

	syncCount, writtenBytes, destagedBytes atomic.Uint64

	// damageLog limits the messages about the table.
	damageLog rate.Sometimes

	destageRequests, sweepRequests signal
	stopped                        chan struct{}
	maintenance, flushers          sync.WaitGroup

	// mutex guards the fields below. It is never held across I/O.
	mutex sync.Mutex
	// flushNeeded wakes a flusher, and spaceFreed those who wait to append.
	flushNeeded, spaceFreed sync.Cond
	log                     logState
	commits                 commitQueue
	goal                    reclaimGoal
	refusal                 sizeRefusal
	incarnation             uint64
	sweepPlan               sweepPlan
	// loggedRegionCount counts the regions that had a change after the cursor swept when the last sweep began.
	loggedRegionCount int
	// recentPageCount is the most pages of any sweep, less an eighth for each later one.
	recentPageCount int
	// The heads at the cursors head, sealed and durable.
	appendedHead, sealedHead, durableHead Head

	mirroredSequence atomic.Uint64 // See Store.RaiseMirroredSequence. It needs no mutex.
	// damagedRegions may have a block without a valid entry.
	damagedRegions roaring.Bitmap
	flushWaiters   []FlushWaiter
	failure        error
	isClosing      bool
}

// signal wakes one goroutine. Requests that it has not yet received merge.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (e *engine) startMaintenance() {
	e.maintenance.Go(e.runMaintenance)
	e.maintenance.Go(func() { e.runOnRequest(e.destageRequests, e.runRound) })
	e.maintenance.Go(func() { e.runOnRequest(e.sweepRequests, e.sweepIfDue) })
}

func (e *engine) Size() uint64 { return e.options.Size }

func (e *engine) GetHead() Head {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.appendedHead
}

func (e *engine) GetDurableHead() Head {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.durableHead
}

// getLogSnapshot returns the cursors and the segments.
func (e *engine) getLogSnapshot() (logCursors, segmentList) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.log.logCursors, e.log.segments
}

// forEachSegmentLocked calls visit with e.mutex held for each part of [start, end) that lies in one segment.
func (e *engine) forEachSegmentLocked(start, end position, visit func(start, end position)) {
	for ; start < end; start = start.segmentEnd() {
		e.mutex.Lock()
		visit(start, min(end, start.segmentEnd()))
		e.mutex.Unlock()
	}
}

// waitForReaders returns once each read that looked up its blocks before the call has ended.
func (e *engine) waitForReaders() {
	e.readers.Lock()
	defer e.readers.Unlock()
}

// listFiles includes nil for the files that a partly open engine lacks.
func (e *engine) listFiles() []deviceFile {
	return append(append(e.home.listFiles(), e.logFile, e.reserve.file), e.checkpoints.files[:]...)
}

// measureSpace returns the space of all files, and what the file system has left for them.
func (e *engine) measureSpace() (usedBytes, availableBytes uint64) {
	for _, file := range e.listFiles() {
		_, fileBytes := file.measureSize()
		usedBytes += fileBytes
	}
	return usedBytes, LimitAvailableBytes(e.device.measureAvailableBytes(), usedBytes, e.options.SpaceLimit)
}

// LimitAvailableBytes applies Options.SpaceLimit to the free space of a file system on which a store has usedBytes.
func LimitAvailableBytes(availableBytes, usedBytes, spaceLimit uint64) uint64 {
	if spaceLimit == 0 {
		return availableBytes
	}
	return min(availableBytes, spaceLimit-min(spaceLimit, usedBytes))
}

func (e *engine) Statistics() Statistics {
	usedBytes, availableBytes := e.measureSpace()
	_, segments := e.getLogSnapshot()
	return Statistics{
		UsedBytes: usedBytes, AvailableBytes: availableBytes, ReleasableBytes: uint64(len(segments.list)-minSegmentCount) * segmentStride,
		SyncCount: e.syncCount.Load(), WrittenBytes: e.writtenBytes.Load(), RelocatedBytes: e.destagedBytes.Load(),
	}
}

// getFailure returns the error of a failed store, whose files must not change any more.
func (e *engine) getFailure() error { return e.recordFailure(nil) }

// recordFailure fails the store if err is not nil. It returns the store's failure.
func (e *engine) recordFailure(err error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err != nil && e.failure == nil {
		e.failure = fmt.Errorf("%w: %s", ErrFailed, err.Error()) // Even for ENOSPC, the store is not usable.
		e.options.Logger.Error("the store has failed", "directory", e.options.Directory, "error", err)
		e.spaceFreed.Broadcast()
	}
	return e.failure
}

func (e *engine) Close() error {
	close(e.stopped)
	e.maintenance.Wait()
	_, err := Sync(e)
	if err == nil {
		err = errors.Join(e.summarizeLog(), e.reserve.file.sync(), e.writeCheckpoint(nil))
	}
	e.mutex.Lock()
	e.isClosing = true
	e.flushNeeded.Broadcast()
	e.mutex.Unlock()
	e.flushers.Wait()
	return errors.Join(err, e.closeFiles())
}

// closeFiles also releases an engine that is partly open.
func (e *engine) closeFiles() error {
	err := errors.Join(closeFiles(append(e.listFiles(), e.keyedFile.deviceFile)...), unmapBuffer(e.staging), unmapBuffer(e.destager.buffer))
	if e.directoryLock != nil {
		err = errors.Join(err, e.directoryLock.Close())
	}
	return err
}
