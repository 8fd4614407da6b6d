package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/lineage"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// Position says which records a store has.
type Position struct {
	lineage.Lineage
	Head ring.Sequence
}

// RecordObserver is called while no other record is appended. finish, unless it is nil, is
// called after that exclusion and before the change returns. Until then the record is valid.
type RecordObserver func(ring.Record) (finish func())

// RecordLog is the part of a ring store that record replication uses. The store keeps the invariant of
// package lineage by itself: whatever it was used for before, it forks a branch before it numbers a change.
type RecordLog interface {
	// These are the methods of ring.Store.
	ReadVersions(buffer []byte, first ring.BlockNumber, versions []ring.Change) error
	ListChanges(since ring.Sequence, extent base.DeviceRange, visit func(ring.Change) error) error
	RecoverChecksums(block ring.BlockNumber, mirror *[ring.BlocksPerRegion]ring.Checksum) error
	RaiseMirroredSequence(sequence ring.Sequence)
	GetDurableHead() ring.Head

	// WriteBatch is Store.Write for each of requests, in order and in few records.
	WriteBatch(requests []ring.Request) error

	// Lead returns the position on this process's own branch.
	Lead() (Position, error)
	// Attach calls observe with each new record, in order, before the change returns. The first is empty,
	// and numbered above peerHead.
	Attach(peerHead ring.Sequence, observe RecordObserver) error
	// Detach ends the calls of observe, without waiting for one in progress. Lead waits for that.
	Detach()

	// Follow durably notes what this store lacks of a primary, and returns that in the StaleRanges of its own position.
	Follow(primary Position) (Position, error)
	// AppendRecord applies a record or copies from the primary of Follow.
	AppendRecord(record ring.Record) error
	// SaveProgress durably notes that all copies below offset, or all copies if isFinished, have been appended.
	SaveProgress(offset base.DeviceOffset, isFinished bool) error

	// SetBaseline replaces the lineage by one that is shared with a replica of equal content. It returns the
	// sequence of its record, which is at least minimum. The caller excludes changes on both replicas.
	SetBaseline(id uint64, minimum ring.Sequence) (ring.Sequence, error)
}

// GetChangeRange returns the bytes that change covers.
func GetChangeRange(change ring.Change) base.DeviceRange {
	return base.NewRange(change.Block.Offset(), uint64(change.BlockCount)*base.BlockSize)
}

// GetRecordLog implements Store.
func (*logStore) GetRecordLog() RecordLog { return nil }

// GetRecordLog implements Store.
func (*inPlaceStore) GetRecordLog() RecordLog { return nil }

// GetRecordLog implements Store.
func (s *ringStore) GetRecordLog() RecordLog { return s.getEngine() }

var errNotFollowing = errors.New("the store follows no primary")

// numbering says who may number a store's next record.
type numbering int

const (
	numberingUndecided numbering = iota // After Open and SetBaseline.
	numberingOwn
	numberingPrimary
)

// sequencer is a ring.Store whose changes are numbered according to its lineage, which is its annotation. It implements RecordLog.
type sequencer struct {
	ring.Store
	writer  *ring.Writer
	observe atomic.Pointer[RecordObserver]

	// recordMutex orders the records. It precedes lineageMutex, and a change of numbering holds both.
	recordMutex sync.Mutex
	numbering   numbering

	lineageMutex sync.Mutex
	lineage      lineage.Lineage
}

// openSequencer is ring.Open.
func openSequencer(options ring.Options) (*sequencer, error) {
	engine, err := ring.Open(options)
	if err != nil {
		return nil, err
	}
	s := &sequencer{Store: engine}
	s.writer = ring.NewWriter(engine, s.appendChanges)
	if s.lineage, err = lineage.Decode(engine.GetAnnotation()); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return s, nil
}

func (s *sequencer) Write(data []byte, offset base.DeviceOffset) error {
	return s.writer.Write(data, offset)
}

func (s *sequencer) WriteBatch(requests []ring.Request) error { return s.writer.Apply(requests) }

func (s *sequencer) Deallocate(extent base.DeviceRange) error { return s.writer.Deallocate(extent) }

func (s *sequencer) appendChanges(changes []ring.Change) error {
	s.recordMutex.Lock()
	return s.appendOwnRecordAndUnlock(ring.Record{Head: ring.Head{Sequence: s.GetHead().Sequence + 1}, Changes: changes})
}

func (s *sequencer) appendOwnRecordAndUnlock(record ring.Record) error {
	err := s.claimBranchLocked()
	if err == nil {
		err = s.Append(record)
	}
	var finish func()
	if observe := s.observe.Load(); err == nil && observe != nil {
		finish = (*observe)(record)
	}
	s.recordMutex.Unlock()
	if finish != nil {
		finish()
	}
	return err
}

func (s *sequencer) claimBranchLocked() error {
	if s.numbering == numberingOwn {
		return nil
	}
	_, err := s.changeNumberingLocked(numberingOwn, func(current Position) lineage.Lineage { return current.Fork(rand.Uint64(), current.Head) })
	return err
}

// changeNumberingLocked stores the result of derive, and returns the new position.
func (s *sequencer) changeNumberingLocked(next numbering, derive func(Position) lineage.Lineage) (Position, error) {
	s.lineageMutex.Lock()
	defer s.lineageMutex.Unlock()
	head := s.GetHead().Sequence
	s.numbering = numberingUndecided // After an error, either lineage may be the durable one.
	err := s.saveLineageLocked(derive(Position{s.lineage, head}))
	if err == nil {
		s.numbering = next
	}
	return Position{s.lineage, head}, err
}

func (s *sequencer) saveLineageLocked(next lineage.Lineage) error {
	if err := s.SetAnnotation(next.Encode()); err != nil {
		return fmt.Errorf("save the lineage: %w", err)
	}
	s.lineage = next
	return nil
}

func (s *sequencer) Lead() (Position, error) {
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	err := s.claimBranchLocked()
	s.lineageMutex.Lock()
	defer s.lineageMutex.Unlock()
	return Position{s.lineage, s.GetHead().Sequence}, err
}

func (s *sequencer) Attach(peerHead ring.Sequence, observe RecordObserver) error {
	s.recordMutex.Lock()
	s.observe.Store(&observe)
	return s.appendOwnRecordAndUnlock(ring.Record{Head: ring.Head{Sequence: max(s.GetHead().Sequence, peerHead) + 1}})
}

func (s *sequencer) Detach() { s.observe.Store(nil) }

func (s *sequencer) Follow(primary Position) (Position, error) {
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	return s.changeNumberingLocked(numberingPrimary, func(current Position) lineage.Lineage {
		return current.Follow(current.Head, primary.Branches, primary.Head)
	})
}

func (s *sequencer) AppendRecord(record ring.Record) error {
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	if s.numbering != numberingPrimary {
		return errNotFollowing
	}
	return s.Append(record)
}

func (s *sequencer) SaveProgress(offset base.DeviceOffset, isFinished bool) error {
	s.lineageMutex.Lock()
	defer s.lineageMutex.Unlock()
	switch {
	case s.numbering != numberingPrimary:
		return errNotFollowing
	case isFinished:
		return s.saveLineageLocked(s.lineage.Finish())
	default:
		return s.saveLineageLocked(s.lineage.Advance(offset))
	}
}

// SetBaseline stores the lineage before the record, which would otherwise extend the previous branch.
func (s *sequencer) SetBaseline(id uint64, minimum ring.Sequence) (ring.Sequence, error) {
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	sequence := max(minimum, s.GetHead().Sequence+1)
	_, err := s.changeNumberingLocked(numberingUndecided, func(Position) lineage.Lineage { return lineage.NewBaseline(id, sequence) })
	if err == nil {
		err = s.Append(ring.Record{Head: ring.Head{Sequence: sequence}})
	}
	return sequence, err
}
