package mirror

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/unit/store"
)

// sequencer gives a primary's records one order, in its store and in every stream.
type sequencer struct {
	store store.Store
	links linkSet

	mutex           sync.Mutex
	lastSequence    store.Sequence
	watches         []*watch
	areRepairsEnded bool
}

// watch notes which of some blocks change. A copy or a repair can then read them without
// a lock, and drop the versions that a newer record has replaced in the meantime.
type watch struct {
	blocks     []store.BlockNumber // Ascending.
	hasChanged []bool
}

// appendChanges is the sink of the primary's store.Writer.
func (s *sequencer) appendChanges(changes []store.Change) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appendLocked(changes)
}

func (s *sequencer) appendLocked(changes []store.Change) error {
	next := store.Record{Head: store.Head{Sequence: s.lastSequence + 1}, Changes: changes}
	err := s.store.Append(next)
	if err != nil {
		return err
	}
	s.lastSequence++
	for _, link := range s.links.list() {
		link.enqueueRecord(next)
	}
	for _, w := range s.watches {
		w.markChanged(changes)
	}
	return nil
}

func (w *watch) markChanged(changes []store.Change) {
	for _, change := range changes {
		index, _ := slices.BinarySearch(w.blocks, change.Block)
		for ; index < len(w.blocks) && w.blocks[index] < change.Block+store.BlockNumber(change.BlockCount); index++ {
			w.hasChanged[index] = true
		}
	}
}

func (s *sequencer) getLastSequence() store.Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastSequence
}

// attachLink sends link every record from now on. The first is empty, and
// its sequence, which is returned, is above every change number on either replica.
func (s *sequencer) attachLink(link *link, peerHighestNumber store.Sequence) (store.Sequence, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links.add(link)
	previous := s.lastSequence
	s.lastSequence = max(getHighestNumber(s.store), peerHighestNumber)
	err := s.appendLocked(nil) // Only an empty record follows a gap, as getHighestNumber requires.
	if err != nil {
		s.lastSequence = previous
	}
	return s.lastSequence, err
}

func (s *sequencer) startWatch(blocks ...store.BlockNumber) *watch {
	w := &watch{blocks: blocks, hasChanged: make([]bool, len(blocks))}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watches = append(s.watches, w)
	return w
}

func (s *sequencer) stopWatch(w *watch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watches = slices.DeleteFunc(s.watches, func(other *watch) bool { return other == w })
}

// sendCopies sends link those of versions, one for each block of w, that are still current. It overwrites versions.
func (s *sequencer) sendCopies(link *link, w *watch, versions []store.Change) (dataSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := versions[:0]
	for index, version := range versions {
		if !w.hasChanged[index] {
			version.Number = min(version.Number, s.lastSequence) // A damaged table entry has store.MaxSequence.
			current = append(current, version)
			dataSize += len(version.Data)
		}
	}
	link.enqueueRecord(store.Record{Changes: current})
	return dataSize
}

// appendRepair writes data to the only block of w, unless that has changed.
func (s *sequencer) appendRepair(w *watch, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.areRepairsEnded:
		return ErrNotPrimary
	case w.hasChanged[0]:
		return nil
	default:
		return s.appendLocked([]store.Change{{Kind: store.ChangeWrite, Block: w.blocks[0], BlockCount: 1, Checksum: store.ComputeChecksum(data), Data: data}})
	}
}

// endRepairs keeps a scrub, which outlasts the role, from changing the store of a secondary.
func (s *sequencer) endRepairs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.areRepairsEnded = true
}

// linkSet is a copy-on-write list, so that reading it never waits for a disk or a peer.
type linkSet struct {
	mutex   sync.Mutex
	current atomic.Pointer[[]*link]
}

func (s *linkSet) list() []*link {
	if links := s.current.Load(); links != nil {
		return *links
	}
	return nil
}

func (s *linkSet) add(added *link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.Store(new(append(slices.Clone(s.list()), added)))
}

func (s *linkSet) remove(removed *link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.Store(new(slices.DeleteFunc(slices.Clone(s.list()), func(other *link) bool { return other == removed })))
}
