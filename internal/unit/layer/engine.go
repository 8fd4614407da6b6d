package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// releaseInterval is the longest that freed blocks wait for the checkpoint that returns their space.
	releaseInterval = 5 * time.Second
	retryInterval   = time.Second
	// readConcurrency is the number of reads that one call has in flight.
	readConcurrency = 32
)

// tuning has the parameters that only tests change.
type tuning struct {
	journalBlockCount uint64 // Of a new format.
	reserveBlockCount uint64
	spareBlockCount   uint64
	dataBlockLimit    uint64
	// maxCopyTime ends a COPY CHANGES well before the leader's timeout.
	maxCopyTime time.Duration
	// isSynchronous starts no goroutine, so callers do all maintenance once they lack space.
	isSynchronous bool
	removedRule   rule
}

type phase uint32

const (
	phaseUnknown phase = iota
	phaseUnformatted
	phaseServing
)

// engine implements Volume. Locks are taken in the order tableMutex, phaseMutex, spare.mutex, a stripe, checkpointMutex,
// refillMutex, superblockMutex, journal.writeMutex, mutex. A redirection takes only its stripe and mutex.
type engine struct {
	// Constant.
	tuning
	geometry
	device   Device
	unitSize uint64
	logger   *slog.Logger
	lifetime context.Context
	cancel   context.CancelCauseFunc
	workers  sync.WaitGroup

	getPoolLimit func() uint64

	refillRequests, checkpointRequests chan struct{}

	phaseMutex sync.Mutex
	phase      atomic.Uint32

	tableMutex sync.Mutex // Serializes changes of the tree with each other and with RemoveLayer.
	tree       atomic.Pointer[tree]

	cache cache
	spare spareArea

	checkpointMutex sync.Mutex
	// replay has the recovered changes to pages and directories, until the first checkpoint has written them.
	replay atomic.Pointer[replayIndex]

	superblockMutex sync.Mutex
	savedSuperblock superblock

	checkMutex sync.Mutex
	// needsSync is set by changes that no initiator flushes. Without a flush, the secondary lags until the next heartbeat.
	needsSync atomic.Bool

	// mutex guards the fields below, and changes to the words of any metadataBlock. It is never held across I/O.
	mutex       sync.Mutex
	log         journal
	allocator   allocator
	tableBlocks []*metadataBlock
	dirtyBlocks []*metadataBlock
	// emptyDirectories has, by region, a position after the last record of each directory that has lost its pages.
	emptyDirectories map[uint64]position

	redirectedCount, checkpointCount atomic.Uint64
}

// New returns the layers that options.Device holds. It does no I/O.
func New(options Options) Volume { return newEngine(options) }

func newEngine(options Options) *engine {
	e := &engine{
		tuning:   tuning{journalBlockCount: maxJournalBlockCount, reserveBlockCount: 64 << 20 / blockSize, dataBlockLimit: options.UnitSize / blockSize},
		geometry: computeGeometry(options.UnitSize),
		device:   options.Device, unitSize: options.UnitSize, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		refillRequests: make(chan struct{}, 1), checkpointRequests: make(chan struct{}, 1), getPoolLimit: options.GetPoolLimit,
	}
	e.emptyDirectories = map[uint64]position{}
	e.spareBlockCount, e.maxCopyTime = computeSpareBlockCount(options.UnitSize), 3*time.Second
	e.cache.limit = int64(cmp.Or(options.CacheSize, DefaultCacheSize))
	e.lifetime, e.cancel = context.WithCancelCause(context.Background())
	e.tree.Store(new(tree))
	return e
}

func (e *engine) getPhase() phase { return phase(e.phase.Load()) }

func (e *engine) Recover() error {
	if e.getPhase() != phaseUnknown {
		return nil
	}
	e.phaseMutex.Lock()
	defer e.phaseMutex.Unlock()
	if err := context.Cause(e.lifetime); err != nil || e.getPhase() != phaseUnknown {
		return err
	}
	if err := e.openLayerArea(); err != nil {
		return fmt.Errorf("recover the layers: %w", err)
	}
	return nil
}

func (e *engine) openLayerArea() error {
	data := make([]byte, blockSize)
	err := e.device.Read(data, e.superblock.getOffset())
	if err == nil && !isZero(data) {
		return e.recoverState(data)
	}
	if err == nil { // The table is written after the superblock, so it shows a superblock that was lost.
		if err = e.device.Read(data, e.table.first.getOffset()); err == nil && !isZero(data) {
			return fmt.Errorf("%w: the unit has a layer table but no superblock", ErrCorrupt)
		}
	}
	if err != nil && !errors.Is(err, store.ErrInvalidRange) { // The store of an earlier release ends with the unit.
		return err
	}
	e.phase.Store(uint32(phaseUnformatted))
	return nil
}

// format creates an empty layer area, unless there is one. It writes the whole journal, so that appending needs no space.
func (e *engine) format() error {
	e.phaseMutex.Lock()
	defer e.phaseMutex.Unlock()
	if e.getPhase() == phaseServing {
		return nil
	}
	if _, err := e.device.AllocationStatus(blockRun{e.pool.getEnd() - 1, 1}.getRange()); e.unitSize > base.MaxLayeredUnitSize || errors.Is(err, store.ErrInvalidRange) {
		return fmt.Errorf("%w: layers need a unit of at most %d bytes in a store of %d bytes; the unit has %d",
			ErrConflict, uint64(base.MaxLayeredUnitSize), GetStoreSize(e.unitSize), e.unitSize)
	}
	err := e.writeBlocks(blockRun{e.journal.first, e.journalBlockCount}, journalBlock{}.encode)
	if err == nil {
		err = e.updateSuperblock(func(s *superblock) { *s = superblock{unitSize: e.unitSize, journalBlockCount: e.journalBlockCount} })
	}
	if err != nil {
		return fmt.Errorf("format the layer area: %w", err)
	}
	e.startService()
	return nil
}

func (e *engine) startService() {
	e.cache.stripes = new([stripeCount]stripe)
	e.log.buffer = make([]byte, journalWriteBlockCount*blockSize)
	e.spare.blocks = e.locateSpareArea()
	e.publishTree()
	e.phase.Store(uint32(phaseServing))
	if e.isSynchronous {
		return
	}
	notify(e.refillRequests)
	e.workers.Go(func() { e.runWorker(e.refillRequests, nil, e.refillReserve) })
	e.workers.Go(func() {
		ticker := time.NewTicker(releaseInterval)
		defer ticker.Stop()
		e.runWorker(e.checkpointRequests, ticker.C, func() error { return e.runMaintenance(e.isCheckpointDueLocked) })
	})
}

// runWorker does maintenance early. A caller that lacks space does the same work itself, and gets its error.
func (e *engine) runWorker(requests <-chan struct{}, ticks <-chan time.Time, work func() error) {
	for hasFailed := false; ; {
		select {
		case <-e.lifetime.Done():
			return
		case <-requests:
		case <-ticks:
		}
		err := work()
		if err != nil && !hasFailed && e.lifetime.Err() == nil {
			e.logger.Warn("maintenance of the layers failed; retrying", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			wait.Sleep(e.lifetime, retryInterval)
		}
	}
}

func notify(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

func (e *engine) Close() {
	e.cancel(ErrClosed)
	e.phaseMutex.Lock()
	defer e.phaseMutex.Unlock()
	e.workers.Wait()
}

func (e *engine) GetStatistics() Statistics {
	if e.getPhase() == phaseUnknown {
		return Statistics{}
	}
	return Statistics{
		Pool: e.getUsage(), LayerCount: e.tree.Load().layerCount,
		CachedBytes: uint64(e.cache.size.Load()), CacheMissCount: e.cache.missCount.Load(),
		RedirectedBlockCount: e.redirectedCount.Load(), CheckpointCount: e.checkpointCount.Load(),
	}
}

// updateSuperblock makes all earlier writes durable, and then the result of change.
func (e *engine) updateSuperblock(change func(*superblock)) error {
	e.superblockMutex.Lock()
	defer e.superblockMutex.Unlock()
	next := e.savedSuperblock
	change(&next)
	if e.hasRule(rulePageBeforeSuperblock) {
		if err := e.device.Sync(); err != nil {
			return err
		}
	}
	if err := e.device.Write(next.encode(), e.superblock.getOffset()); err != nil {
		return err
	}
	if err := e.device.Sync(); err != nil {
		return err
	}
	e.savedSuperblock = next
	return nil
}

// writeBlocks fills run with the block that encode produces.
func (e *engine) writeBlocks(run blockRun, encode func(data []byte)) error {
	data := make([]byte, min(run.count, blocksPerRegion)*blockSize)
	for offset := 0; offset < len(data); offset += blockSize {
		encode(data[offset:])
	}
	for extent := run.getRange(); !extent.IsEmpty(); extent.Start += base.DeviceOffset(len(data)) {
		if err := e.device.Write(data[:min(uint64(len(data)), extent.Length())], extent.Start); err != nil {
			return err
		}
	}
	return nil
}

// extendArea writes run, the next blocks of the table or the bitmap, and records that with change.
func (e *engine) extendArea(run blockRun, magic uint64, change func(*superblock)) (blocks []*metadataBlock, err error) {
	if err := e.writeBlocks(run, (&words{magic}).encode); err != nil {
		return nil, err
	}
	for number := run.first; number < run.getEnd(); number++ {
		blocks = append(blocks, &metadataBlock{number: number, words: &words{magic}})
	}
	return blocks, e.updateSuperblock(change)
}
