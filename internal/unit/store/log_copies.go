package store

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

// Releases up to 0.3.0~pre3 had no table of copies. A store builds it region by region as space
// allows, so that a full one still opens. A region has either current copies or no page at all.

const copiesFileName = "copies.v1"

// maxCopiedRegionCount bounds the time for which one call of copyMissingRegions delays other maintenance.
const maxCopiedRegionCount = 1024

// openCopies opens or creates the table of copies. After ErrNoSpace, the file does not exist.
func (x *logIndex) openCopies(options Options) error {
	if x.copies.Load() != nil {
		return nil
	}
	obsoletePath := filepath.Join(options.Directory, "changes.v1") // Of release 0.3.0~pre3.
	atomicfile.RemoveAbandoned(obsoletePath)
	_ = os.Remove(obsoletePath) // It only takes space.

	path := filepath.Join(options.Directory, copiesFileName)
	copies, err := openBlockTable[locationCopy](path, options.Size, 0)
	if errors.Is(err, ErrNoSpace) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	x.copies.Store(copies)
	return copies.collectStoredPages(&x.copiedRegions)
}

// discardOutdatedCopies empties the table if an earlier release, which does not update it, has written the checkpoint.
func (s *logStore) discardOutdatedCopies(checkpoint sequenceNumber) error {
	if sequence := s.index.getCopiedSequence(); sequence == 0 || sequence >= checkpoint {
		return nil
	}
	copies := s.index.copies.Load()
	if err := errors.Join(copies.file.punchHole(blockSize, int64(len(copies.mapping))), s.disk.sync(copies.file)); err != nil {
		return err
	}
	s.index.copiedRegions.Clear()
	copies.header.counter.Store(0)
	return nil
}

// getCopiedSequence returns that of the last record that was applied to the copies, or 0.
func (x *logIndex) getCopiedSequence() sequenceNumber {
	if copies := x.copies.Load(); copies != nil {
		return sequenceNumber(copies.header.counter.Load())
	}
	return 0
}

// copyMissingRegions copies the entries of at most maxCount regions. A later call continues after an error.
func (s *logStore) copyMissingRegions(maxCount int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.index.openCopies(s.options)
	for missing := roaring.AndNot(&s.indexedRegions, &s.index.copiedRegions).Iterator(); err == nil && maxCount > 0 && missing.HasNext(); maxCount-- {
		err = s.copyRegion(missing.Next())
	}
	return err
}

// copyRegion gives an indexed region its page of copies. It releases s.mutex meanwhile.
func (s *logStore) copyRegion(region uint32) (err error) {
	first, copies := blockNumber(region)*blocksPerRegion, s.index.copies.Load()
	if copies == nil {
		return ErrNoSpace
	}
	runUnlocked(&s.mutex, func() {
		if err = s.disk.allocate(copies.file, 0, computePageOffset(first), blockSize); err == nil {
			s.index.loadEntries(first)
		}
	})
	if err != nil || s.index.copiedRegions.Contains(region) {
		return err
	}
	return s.index.accessTables(func() error {
		var page [blocksPerRegion]locationCopy
		for index := range page {
			if stored, isResolved := s.index.loadEntry(first + blockNumber(index)).resolveLocation(); isResolved {
				page[index] = newIndexEntry(stored).copied
			}
		}
		copy(copies.entries[first:], page[:])
		s.index.copiedRegions.Add(region)
		return nil
	})
}
