package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/unit/store/version1"
	"github.com/fencefs/fencefs/internal/wait"
)

const migrationRetryInterval = time.Second

// beginMigration creates an empty engine beside a version 1 store. Until the manifest changes, the older release can still open that.
func beginMigration(options Options, target device, sourceEngine version1.Engine, sourceSize uint64) (err error) {
	source, err := version1.Open(options.Directory, sourceEngine, sourceSize)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	counter, err := source.Recover()
	if err != nil {
		return err
	}
	if target.measureAvailableBytes() < 2*minSegmentCount*segmentStride {
		err = source.ReleaseGarbage()
	}
	if err != nil {
		return err
	}
	return createStore(options, target, checkpointHeader{Source: sourceEngine, SourceSize: sourceSize, DurableHead: Head{InitialSequence, counter}})
}

// migratingStore serves a version 1 store while it moves that, region by region, into an engine.
// The source has exactly the blocks that have never changed in the engine. So there is no cursor
// to store, and a region can be copied again after a crash at any point.
type migratingStore struct {
	*engine
	source version1.Store

	// sourceMutex is held for reading by whoever may use a block of the source or changes the engine.
	// It is held exclusively to copy blocks that are still unchanged, and before their space is released.
	sourceMutex sync.RWMutex
	// nextBlock is the first that is not known to be migrated.
	nextBlock atomic.Uint64

	stopMigration context.CancelFunc
	migration     sync.WaitGroup
}

// attachSource returns e, or e in front of the version 1 store that its checkpoint names. It closes e if it fails.
func attachSource(e *engine) (Store, error) {
	sourceEngine := e.checkpoints.getLast().Source
	if sourceEngine == version1.NoEngine {
		e.logReleaseError(version1.RemoveFiles(e.options.Directory))
		return e, nil
	}
	source, err := version1.Open(e.options.Directory, sourceEngine, e.checkpoints.getLast().SourceSize)
	if err != nil {
		return nil, errors.Join(err, e.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &migratingStore{engine: e, source: source, stopMigration: cancel}
	e.localChanges = newLocalChanges(m)
	m.migration.Go(func() { m.runMigration(ctx) })
	return m, nil
}

func (m *migratingStore) runMigration(ctx context.Context) {
	logger := m.options.Logger.With("directory", m.options.Directory)
	logger.Info("migrating the store from format version 1")
	m.logReleaseError(m.source.ReleaseGarbage())
	buffer, hasWarned := make([]byte, regionSize), false
	for ctx.Err() == nil {
		first := BlockNumber(m.source.SkipHoles(m.nextBlock.Load()))
		if uint64(first.Offset()) >= m.Size() {
			m.finishMigration()
			return
		}
		count := min(first.countToRegionEnd(), int(m.Size()/blockSize-uint64(first)))
		err := m.migrateBlocks(buffer[:count*blockSize], first)
		switch {
		case err == nil:
			hasWarned = false
		case errors.Is(err, ErrFailed) || ctx.Err() != nil:
			return
		case !hasWarned:
			logger.Error("the migration of the store is blocked, and will be retried", "offset", first.Offset(), "error", err)
			hasWarned = true
		default:
			wait.Sleep(ctx, migrationRetryInterval)
		}
	}
}

// migrateBlocks copies blocks of one region. It releases them in the source once what replaces them is durable (rule 10).
func (m *migratingStore) migrateBlocks(buffer []byte, first BlockNumber) error {
	count := len(buffer) / blockSize
	copies := make([]Change, count)
	err := m.readSource(buffer, first, copies)
	copies = slices.DeleteFunc(copies, func(copied Change) bool { return copied.Kind == ChangeDeallocate })
	if err == nil && len(copies) > 0 {
		err = m.appendUnlessChanged(copies, first, count)
	}
	if err == nil && len(copies) > 0 && hasRule(ruleSyncBeforeRelease) {
		_, err = Sync(m.engine)
	}
	if err != nil {
		return err
	}
	m.sourceMutex.Lock()
	m.nextBlock.Store(uint64(first) + uint64(count))
	m.sourceMutex.Unlock()
	if len(copies) > 0 {
		m.logReleaseError(m.source.ReleaseBlocks(uint64(first), count))
	}
	return nil
}

func (m *migratingStore) appendUnlessChanged(copies []Change, first BlockNumber, count int) error {
	m.sourceMutex.Lock()
	defer m.sourceMutex.Unlock()
	versions := make([]Change, count)
	err := m.engine.ReadVersions(nil, first, versions)
	if err != nil {
		return err
	}
	return m.engine.Append(Record{Changes: slices.DeleteFunc(copies, func(copied Change) bool { return versions[copied.Block-first].Number != 0 })})
}

func (m *migratingStore) finishMigration() {
	if m.writeCheckpoint(func(next *checkpointHeader) { next.Source, next.SourceSize = version1.NoEngine, 0 }) != nil {
		return // The store has failed, and has logged why.
	}
	m.sourceMutex.Lock()
	m.nextBlock.Store(m.Size() / blockSize)
	err := m.source.Close()
	m.source = nil
	m.sourceMutex.Unlock()
	m.logReleaseError(errors.Join(err, version1.RemoveFiles(m.options.Directory)))
	m.options.Logger.Info("the store is migrated", "directory", m.options.Directory)
}

func (m *migratingStore) Append(record Record) error {
	m.sourceMutex.RLock()
	defer m.sourceMutex.RUnlock()
	return m.engine.Append(record)
}

func (m *migratingStore) Statistics() Statistics {
	statistics := m.engine.Statistics()
	statistics.UnmigratedBytes = m.Size() - m.nextBlock.Load()*blockSize
	statistics.UsedBytes += version1.MeasureUsedBytes(m.options.Directory)
	return statistics
}

func (m *migratingStore) Close() (err error) {
	m.stopMigration()
	m.migration.Wait()
	if m.source != nil {
		err = m.source.Close()
	}
	return errors.Join(err, m.engine.Close())
}
