package layer

import (
	"maps"
	"slices"
)

// A region's first directory block has a fixed address, so no record frees it. Once it has no page, and the journal has
// no record of it, a hole means the same. A crash before that leaves the block until the region's next Reset.

// recordEmptyDirectory lets releaseDirectories deallocate the directory of r, if that has no page.
func (r lockedRegion) recordEmptyDirectory() {
	e := r.engine
	if len(r.pages) > 0 || len(r.directory) == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.emptyDirectories[r.index] = position(e.log.head.Load())
}

// releaseDirectories deallocates the empty directories whose last transaction a checkpoint has passed (rule J5).
func (e *engine) releaseDirectories() error {
	e.mutex.Lock()
	indexes := slices.Sorted(maps.Keys(e.emptyDirectories))
	e.mutex.Unlock()
	for _, index := range indexes {
		if err := e.releaseDirectory(index); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) releaseDirectory(index uint64) error {
	s := e.cache.getStripe(index)
	s.Lock()
	defer s.Unlock()
	e.mutex.Lock()
	emptied, isEmpty := e.emptyDirectories[index]
	if isEmpty = isEmpty && (emptied <= e.log.tail || !e.hasRule(ruleFreeAfterCheckpoint)); isEmpty {
		delete(e.emptyDirectories, index)
	}
	e.mutex.Unlock()
	if !isEmpty {
		return nil
	}
	if r := s.regions[index]; r != nil {
		e.cache.size.Add(-blockSize * int64(len(r.directory)))
		r.directory = nil
	}
	e.needsSync.Store(true)
	return e.deallocateRuns([]blockRun{{e.directory.first + blockNumber(index), 1}})
}
