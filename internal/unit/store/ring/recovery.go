package ring

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// recoveryMode says what Open may give up.
type recoveryMode uint8

const (
	// recoverExactly fails with ErrLogCorrupt unless it finds every durable change.
	recoverExactly recoveryMode = iota
	// recoverIntactFrames drops a damaged frame, and those after it in its segment.
	recoverIntactFrames
	// recoverWithoutCheckpoint drops the log, and keeps the intact pages of the directory.
	recoverWithoutCheckpoint
)

// restartDistance is how far beyond the directory's last position a log restarts. No interrupted sweep has come that far.
const restartDistance = 1 << 32

// firstGeneration is that of a checkpoint which no Open has replaced.
const firstGeneration = 1

var errUnknownFormat = errors.New("the store was written by a later release")

// createEngineFiles makes an empty store on target, unless that has one which has been opened.
func createEngineFiles(target device) error {
	e := &engine{device: target}
	err := e.openFiles(unix.O_CREAT)
	if err == nil {
		last, loadError := e.checkpoints.loadNewest()
		if last.Generation > firstGeneration || errors.Is(loadError, errUnknownFormat) {
			return e.closeFiles()
		}
	}
	if err == nil {
		err = errors.Join(e.logFile.allocate(0, minSegmentCount*segmentStride), e.logFile.sync(), e.checkpoints.reserveSpace(0))
	}
	if first := newCheckpoint(); err == nil {
		err = errors.Join(e.checkpoints.writeCopies(&first), target.syncDirectory())
	}
	return errors.Join(err, e.closeFiles())
}

// newCheckpoint describes an empty log of the minimum size.
func newCheckpoint() checkpoint {
	first := checkpoint{checkpointHeader: checkpointHeader{Generation: firstGeneration, Incarnation: rand.Uint64(), HasFullLayout: true}}
	first.SweepPlan.AllowsPartial = true
	for number := range segmentNumber(minSegmentCount) {
		first.segments = append(first.segments, segmentState{number: number})
	}
	return first
}

// openEngine recovers the store on source. The caller starts its goroutines.
func openEngine(options Options, source device, mode recoveryMode) (*engine, error) {
	options.Hasher = cmp.Or(options.Hasher, NewHasher(testKey, true, nil))
	e := &engine{
		options: options, device: source, diskReadSemaphore: make(chan struct{}, maxDiskReadCount),
		destageRequests: make(signal, 1), sweepRequests: make(signal, 1), stopped: make(chan struct{}),
	}
	e.localChanges, e.damageLog.Interval = newLocalChanges(e), time.Second
	e.destager.device = pacedDevice{device: source, engine: e}
	e.flushNeeded.L, e.spaceFreed.L, e.commits.commitEnded.L = &e.mutex, &e.mutex, &e.mutex
	e.home.device, e.home.size, e.home.shards = source, options.Size, make([]atomic.Pointer[shard], (options.Size-1)/homeFileSize+1)
	err := e.openFiles(0)
	if err == nil && !source.isMapped() {
		var stagingError error
		e.staging, stagingError = mapBuffer(stagingSlotCount * blockSize)
		e.destager.buffer, err = mapBuffer(destageBufferSize)
		err = errors.Join(err, stagingError)
	}
	if err == nil {
		clusterSize, clusterError := source.measureClusterSize()
		if e.reserve.claims = newClusterClaims(clusterSize); clusterError != nil { // A full store must start.
			options.Logger.Warn("cannot measure the cluster size of the file system", "assumed_size", clusterSize, "error", clusterError)
		}
		err = e.recoverState(mode)
	}
	if err != nil {
		return nil, errors.Join(err, e.closeFiles())
	}
	e.logKeyedFileError(e.openKeyedFile())
	return e, nil
}

// openFiles applies flags to the log. A missing checkpoint counts as a damaged one.
func (e *engine) openFiles(flags int) (err error) {
	e.checkpoints = checkpointer{device: e.device, mutex: make(channelMutex, 1), annotations: make(chan annotationRequest)}
	e.logFile, err = e.device.openFile(logFileName, flags, maxSegmentCount*segmentStride)
	if err == nil {
		e.reserve.file, err = e.device.openFile(reserveFileName, flags|unix.O_CREAT, blockSize)
	}
	for index := 0; index < len(checkpointFileNames) && err == nil; index++ {
		e.checkpoints.files[index], err = e.device.openFile(checkpointFileNames[index], flags|unix.O_CREAT, computeCheckpointCapacity(MaxSize/homeFileSize))
	}
	return err
}

func (e *engine) recoverState(mode recoveryMode) error {
	// A killed process leaves writes that are readable but not durable. Those to home and the table are repeated.
	if hasRule(ruleSyncBeforeRecovery) {
		err := errors.Join(syncFiles(append([]deviceFile{e.logFile}, e.checkpoints.files[:]...)), e.device.syncDirectory())
		if err != nil {
			return err
		}
	}
	load := e.loadCheckpointAndLog
	if mode == recoverWithoutCheckpoint {
		load = e.loadDirectoryAlone
	}
	loader := directoryLoader{engine: e, mode: mode}
	err := load(&loader)
	if err == nil {
		err = e.replayLog()
	}
	if err == nil && loader.hasRepairs {
		err = syncFiles(e.home.directory[:])
	}
	if err != nil {
		return err
	}
	e.releaseUnlistedSegments()
	if err = e.restoreAllocations(); err == nil && mode != recoverExactly {
		err = e.forgetHistory()
	}
	if err != nil {
		return err
	}
	// A full file system refuses only first writes.
	_ = e.checkpoints.reserveSpace(e.home.shardCount)
	e.restoreReserve()
	e.firstStaged, e.sealedHead, e.appendedHead = e.log.head, e.durableHead, e.durableHead
	if !hasRule(ruleCheckpointAfterRecovery) {
		return nil
	}
	e.incarnation = rand.Uint64()
	return e.writeCheckpoint(nil)
}

func (e *engine) loadCheckpointAndLog(loader *directoryLoader) error {
	last, err := e.checkpoints.loadNewest()
	if err != nil {
		return err
	}
	if e.options.Size < last.Size {
		return fmt.Errorf("size cannot shrink from %d to %d bytes", last.Size, e.options.Size)
	}
	e.restoreCheckpoint(last)
	err = e.home.openDirectory()
	for index := 0; index < len(last.shards) && err == nil; index++ {
		var opened *shard
		if opened, err = e.home.openShard(last.shards[index].number, 0); err == nil {
			opened.roots = last.shards[index].roots
			err = loader.loadShard(opened)
		}
	}
	if err == nil {
		err = e.checkLogSize(loader.mode)
	}
	if err == nil {
		err = (&logScanner{engine: e, mode: loader.mode, expected: last.segments, slots: newAlignedBuffer(segmentSize)}).scanLog()
	}
	if err == nil && loader.maxPosition > e.log.durable {
		err = fmt.Errorf("%w: it ends at position %d, but the directory has position %d", ErrLogCorrupt, e.log.durable, loader.maxPosition)
	}
	if err == nil && loader.mode == recoverIntactFrames {
		e.closeDamagedLog()
	}
	return err
}

// checkLogSize extends a truncated log only if its missing frames may be dropped.
func (e *engine) checkLogSize(mode recoveryMode) error {
	size, _ := e.logFile.measureSize()
	switch expectedSize := int64(e.destager.allocatedSegments.Len()) * segmentStride; {
	case size >= expectedSize:
		return nil
	case mode == recoverExactly:
		return fmt.Errorf("%w: %s was truncated from %d to %d bytes", ErrLogCorrupt, logFileName, expectedSize, size)
	default:
		return e.logFile.truncate(expectedSize)
	}
}

// closeDamagedLog ends the log with a segment, so that summaries can describe all of it. The next sweep
// is complete and starts at the tail, because the table may have the successor of a change, which the log has lost.
func (e *engine) closeDamagedLog() {
	log := &e.log
	if log.durable.slot() > 0 {
		clear(log.segments.getSegment(log.durable).entries[log.durable.slot():])
		log.durable = log.durable.segmentEnd()
	}
	log.swept, e.sweepPlan = log.tail, sweepPlan{}
}

// loadDirectoryAlone starts an empty log over the shards that exist.
func (e *engine) loadDirectoryAlone(loader *directoryLoader) error {
	err := e.home.openDirectory()
	for number := 0; number < len(e.home.shards) && err == nil; number++ {
		if _, err = e.home.openShard(shardNumber(number), 0); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	for _, layout := range []directoryLayout{shortLayout, fullLayout} { // Each intact sector names its layout.
		if loader.maxPosition == 0 {
			e.home.layout = layout
			for opened := range e.home.listShards() {
				if err == nil {
					err = loader.loadShard(opened)
				}
			}
		}
	}
	if err != nil {
		return err
	}
	first, start := newCheckpoint(), loader.maxPosition.segmentStart()+restartDistance
	first.Tail, first.Swept, first.Durable, first.HasFullLayout = start, start, start, e.home.layout == fullLayout
	e.restoreCheckpoint(first)
	e.destager.summarized = start
	return errors.Join(e.logFile.truncate(0), e.logFile.allocate(0, minSegmentCount*segmentStride))
}

func (e *engine) restoreCheckpoint(last checkpoint) {
	log := &e.log
	e.checkpoints.last, e.incarnation, e.durableHead = last.checkpointHeader, last.Incarnation, last.DurableHead
	e.home.layout, e.sweepPlan = last.getLayout(), last.SweepPlan
	e.mirroredSequence.Store(uint64(last.Mirrored))
	log.segments.start = last.Tail.segmentStart()
	for _, state := range last.segments {
		log.segments.list = append(log.segments.list, &segment{number: state.number})
		e.destager.allocatedSegments.Set(uint(state.number))
	}
	log.logCursors = logCursors{tail: last.Tail, destaged: last.Tail, swept: last.Swept, durable: last.Durable, limit: log.segments.end()}
}

// replayLog derives the state in memory from the entries that the scan found.
func (e *engine) replayLog() (err error) {
	log := &e.log
	log.sealed, log.head = log.durable, log.durable
	for p, logged := range log.segments.listChanges(log.tail, log.head) {
		if kind := logged.kind(); kind < ChangeWrite || kind > ChangeInvalidate || uint64(logged.endBlock()) > e.options.Size/blockSize {
			return fmt.Errorf("%w: the entry at position %d has kind %d and ends at block %d", errUnknownFormat, p, kind, logged.endBlock())
		}
		holder := log.segments.getSegment(p)
		holder.maxNumber = max(holder.maxNumber, logged.number)
		if e.home.getShard(logged.block()) == nil {
			if _, err = e.home.openShard(logged.block().shard(), 0); err != nil {
				return err
			}
		}
		if logged.kind() == ChangeInvalidate {
			e.damagedRegions.Add(uint32(logged.block().region()))
		}
	}
	log.buildIndexes()
	for p, logged := range log.segments.listChanges(log.tail, log.head) {
		if logged.isSwept = e.wasSwept(p, logged); !logged.isSwept {
			e.chargeChange(logged)
		}
	}
	for p, logged := range log.segments.listChanges(log.tail, log.head) {
		logged.isOnlyChecksumSource = e.isOnlyChecksumSource(p, logged)
	}
	return nil
}

// isOnlyChecksumSource reports whether the table has the write at p, although its successor refers a rebuild to the home block.
// That successor was appended after destaging had removed the write from the index, and a power loss may have dropped the home write.
func (e *engine) isOnlyChecksumSource(p position, change *entry) bool {
	if change.kind() != ChangeWrite || change.successorDistance == 0 {
		return false
	}
	successor, block := e.log.segments.getSuccessor(p, change), change.block()
	if successor.kind() == ChangeDeallocate || successor.previousChecksum != 0 || successor.isSwept {
		return false
	}
	record := e.home.getShard(block).getRecord(block.region())
	isInRecord := p < record.position && !change.isSuperseded(p, record.position) // isSwept ignores the record of an interrupted sweep.
	return (change.isSwept || isInRecord) && record.allocated.hasBlock(block.indexInRegion())
}

// forgetHistory prepares the first checkpoint of a store that has lost changes. It has no flush counter and no annotation,
// its Sequence is not below any change number, and summaries take the place of the damaged frames.
func (e *engine) forgetHistory() error {
	head := Head{Sequence: e.durableHead.Sequence}
	for _, logged := range e.log.segments.listChanges(e.log.tail, e.log.head) {
		if logged.number != MaxSequence {
			head.Sequence = max(head.Sequence, logged.number)
		}
	}
	for owner := range e.home.listShards() {
		for index := range owner.changedRegions.EachSet() {
			head.Sequence = max(head.Sequence, owner.getRecord(owner.number.firstRegion()+regionNumber(index)).maxNumber)
		}
	}
	e.durableHead, e.checkpoints.last.AnnotationSize = head, 0
	return errors.Join(e.writeSummaries(), e.logFile.sync())
}

// releaseUnlistedSegments frees what a crash left of a change of the log's size.
func (e *engine) releaseUnlistedSegments() {
	size, usedBytes := e.logFile.measureSize()
	if usedBytes < uint64(len(e.log.segments.list)+1)*segmentStride {
		return
	}
	for number := segmentNumber(0); number.offset() < size; number++ {
		if !e.destager.allocatedSegments.Test(uint(number)) {
			e.logReleaseError(e.logFile.punchHole(number.offset(), segmentStride))
		}
	}
}
