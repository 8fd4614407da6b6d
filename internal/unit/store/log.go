package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// logStore appends every change to a log, and finds blocks through an index.
//
// A Write is copied into the open record, in memory. The committer writes all
// waiting records with O_DIRECT, syncs once, and only then applies their
// changes to the index. The index is a mapped file that the kernel writes back
// whenever it likes, so after a power loss each entry may be stale, but none
// points at data that was not durable. A checkpoint syncs the index and
// records a position in the log; replaying the records after it repairs every
// stale entry.
//
// The log file is divided into segments. One is reused once the index no
// longer points into it and nothing pins it: not a read, nor the cleaner, nor
// a possible replay. Overwriting a used segment costs no file system metadata
// and is twice as fast as writing a new one. The cleaner empties segments that
// are mostly obsolete by copying their live blocks to segments of its own.
// That and selectStream keep cold data apart from hot data.
type logStore struct {
	options Options
	log     file
	// cachedLog is the log without O_DIRECT, for small reads.
	cachedLog      file
	readbackCredit atomic.Int64 // In bytes.
	index          *logIndex
	disk           fileOperations
	regionLocks
	partialBlocks [len(regionLocks{})]partialBlock // Each is guarded by the lock with its index.
	diskReads     chan struct{}                    // A semaphore.
	cleaner       cleaner                          // Used only by runMaintenance.
	search        headerSearch
	repairLog     rate.Sometimes

	// stopMaintenance returns once runMaintenance has.
	stopMaintenance     func()
	maintenanceRequests chan struct{}
	indexPageRequests   chan indexPageRequest
	committer           sync.WaitGroup

	// mutex guards the entries of index, and everything below.
	mutex sync.Mutex
	// commitNeeded wakes the committer. spaceChanged wakes those who wait for a record or a segment.
	commitNeeded, spaceChanged sync.Cond
	writeCache
	segments segmentTable
	// indexedRegions have a page in a table. All others are holes.
	indexedRegions roaring.Bitmap
	// copyOnlyRegions are those that may lack space in the other two tables, as after ENOSPC or a sparse copy.
	copyOnlyRegions roaring.Bitmap
	// damagedRegions had an entry at Open that is neither a hole nor points at data.
	damagedRegions roaring.Bitmap
	// durable describes the last record that the index reflects. It has no changes.
	durable    recordHeader
	statistics Statistics
	failure    error
	isClosing  bool
}

// fileOperations are those whose order decides what survives a power loss, and
// those that a failing disk refuses. Tests replace them.
type fileOperations struct {
	readAt   func(source file, buffer []byte, offset int64) error
	writeAt  func(target file, data []byte, offset int64) error
	allocate func(target file, mode uint32, offset, length int64) error
	sync     func(target file) error
	// memory is set on tmpfs, where a request costs nothing beyond its bytes, and never waits.
	memory *memoryLog
}

var osFileOperations = fileOperations{readAt: file.readAt, writeAt: file.writeAt, allocate: file.allocate, sync: file.sync}

func openLogStore(options Options, previousSize uint64, disk fileOperations) (Store, error) {
	flags := creationFlags(previousSize)
	if !IsMemoryBacked(options.Directory) {
		flags |= unix.O_DIRECT
	}
	log, err := openFile(filepath.Join(options.Directory, logFileName), flags)
	if err != nil {
		return nil, err
	}
	cachedLog, err := openFile(log.path, 0)
	if err != nil {
		return nil, errors.Join(err, log.close())
	}
	index, err := openLogIndex(options, previousSize)
	if err != nil {
		return nil, errors.Join(err, log.close(), cachedLog.close())
	}
	s := &logStore{options: options, log: log, cachedLog: cachedLog, index: index, disk: disk, maintenanceRequests: make(chan struct{}, 1)}
	s.commitNeeded.L, s.spaceChanged.L = &s.mutex, &s.mutex
	s.repairLog.Interval, s.search.resultsByBlock = time.Minute, map[blockNumber]*searchResult{}
	s.cachedBlocks, s.cachedDeallocations = map[blockNumber]cachedBlock{}, map[uint32][]change{}
	s.diskReads, s.indexPageRequests = make(chan struct{}, maxDiskReads), make(chan indexPageRequest)
	err = index.accessTables(func() error { return s.recoverState(previousSize) })
	if errors.Is(err, errLogCorrupt) && options.AllowsCorruptLog {
		s.failure, err = fmt.Errorf("%w: %w", ErrFailed, err), nil
	}
	if err == nil {
		err = errors.Join(cachedLog.disableReadahead(), s.allocateRecords())
	}
	if err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	s.cleaner = cleaner{store: s, record: popLast(&s.spareRecords)}
	s.committer.Go(s.runCommitter)
	s.stopMaintenance = func() {}
	if s.GetLogCorruption() == nil {
		s.startMaintenance()
	}
	return s, nil
}

func (s *logStore) startMaintenance() {
	stop := make(chan struct{})
	go s.runMaintenance(stop)
	s.stopMaintenance = sync.OnceFunc(func() { stop <- struct{}{} })
}

func (s *logStore) Size() uint64 { return s.options.Size }

func (s *logStore) FlushCounter() base.FlushCounter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(s.failure, errLogCorrupt) {
		return 0
	}
	return s.durable.flushCounter
}

func (s *logStore) Statistics() Statistics {
	statistics := measureSpace(append(s.index.listFiles(), s.log)...)
	statistics.AvailableBytes = ring.LimitAvailableBytes(statistics.AvailableBytes, statistics.UsedBytes, s.options.SpaceLimit)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics.SyncCount, statistics.WrittenBytes, statistics.RelocatedBytes = s.statistics.SyncCount, s.statistics.WrittenBytes, s.statistics.RelocatedBytes
	return statistics
}

// accessIndex runs logIndex.accessTables with s.mutex held, unless the store has failed.
func (s *logStore) accessIndex(access func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	return s.index.accessTables(access)
}

// runUnlocked releases mutex, which the caller holds, for the duration of action.
func runUnlocked(mutex *sync.Mutex, action func()) {
	mutex.Unlock()
	defer mutex.Lock()
	action()
}

// recordFailure fails the store if err is not nil. The caller holds s.mutex.
func (s *logStore) recordFailure(err error) {
	if err != nil && s.failure == nil {
		s.failure = fmt.Errorf("%w: %s", ErrFailed, err.Error()) // Even for ENOSPC, the store is not usable.
		s.options.Logger.Error("the store has failed", "directory", s.options.Directory, "error", err)
		s.spaceChanged.Broadcast()
	}
}

func (s *logStore) Close() error {
	s.stopMaintenance()
	var err error
	if s.GetLogCorruption() == nil {
		err = s.checkpointAll()
	}
	s.mutex.Lock()
	s.isClosing = true
	s.commitNeeded.Signal()
	s.mutex.Unlock()
	s.committer.Wait()
	return errors.Join(err, s.closeFiles(), unix.Munmap(s.recordMemory))
}

func (s *logStore) closeFiles() error {
	return errors.Join(s.log.close(), s.cachedLog.close(), s.index.close(), s.disk.memory.close(), s.cleaner.releaseBuffers())
}
