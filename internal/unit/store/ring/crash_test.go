package ring

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const (
	simulatedBlockCount = 3 * BlocksPerRegion
	simulatedSize       = simulatedBlockCount * blockSize
)

// simulatedStore is an engine on a SimulatedDisk, with no background work but the flusher. The data of a write identifies its record.
type simulatedStore struct {
	*engine
	t    *testing.T
	disk *SimulatedDisk
	// history has the range of each record, and savedCount counts the flushed ones.
	history    []Change
	savedCount atomic.Int64
	capacity   uint64
	// mayHaveRebuiltEntries lets a change number exceed that of the last change.
	mayHaveRebuiltEntries bool
}

func newSimulatedStore(t *testing.T) *simulatedStore {
	disk := NewSimulatedDisk()
	require.NoError(t, createEngineFiles(disk))
	return (&simulatedStore{t: t}).reopen(disk)
}

// newShortLayoutStore returns an empty store with the directory of release 0.4.0.
func newShortLayoutStore(t *testing.T) *simulatedStore {
	s := newSimulatedStore(t)
	require.NoError(t, s.writeCheckpoint(func(next *checkpointHeader) { next.HasFullLayout = false }))
	return s.reopen(s.disk.KillProcess())
}

// openSimulatedEngine opens a store whose capacity keeps the log at its minimum size, unless capacity is larger.
func openSimulatedEngine(disk *SimulatedDisk, capacity uint64) (*engine, error) {
	return openEngine(Options{Size: max(capacity, simulatedSize), Logger: slog.New(slog.DiscardHandler)}, disk, recoverExactly)
}

// reopen returns a new store on disk, with the part of the history that it has kept.
func (s *simulatedStore) reopen(disk *SimulatedDisk) *simulatedStore {
	s.t.Helper()
	e, err := openSimulatedEngine(disk, s.capacity)
	require.NoError(s.t, err)
	e.startFlushers()
	s.t.Cleanup(func() {
		disk.SetAccessHook(nil)
		_ = e.Close()
	})
	if keptCount := int(e.GetHead().Sequence); keptCount > len(s.history) {
		s.t.Fatalf("the store has %d records of %d", keptCount, len(s.history))
	}
	return &simulatedStore{engine: e, t: s.t, disk: disk, history: slices.Clone(s.history[:e.GetHead().Sequence]), capacity: s.capacity, mayHaveRebuiltEntries: s.mayHaveRebuiltEntries}
}

func (s *simulatedStore) tryAppend(kind ChangeKind, first BlockNumber, count int) error {
	record := Record{Head: Head{Sequence: Sequence(len(s.history) + 1)}}
	if kind == ChangeDeallocate {
		record.Changes = []Change{{Kind: kind, Block: first, BlockCount: uint16(count)}}
	}
	for block := first; kind == ChangeWrite && block < first+BlockNumber(count); block++ {
		data := fillSectors(make([]byte, blockSize), block.Offset(), uint32(record.Sequence))
		record.Changes = append(record.Changes, Change{Kind: kind, Block: block, BlockCount: 1, Data: data, Checksum: ComputeBlockChecksum(testKey, data)})
	}
	err := s.Append(record)
	if err == nil {
		s.history = append(s.history, Change{Kind: kind, Block: first, BlockCount: uint16(count), Number: record.Sequence})
	}
	return err
}

func (s *simulatedStore) appendChange(kind ChangeKind, first BlockNumber, count int) {
	s.t.Helper()
	require.NoError(s.t, s.tryAppend(kind, first, count))
}

func (s *simulatedStore) saveChange(kind ChangeKind, first BlockNumber, count int) {
	s.t.Helper()
	s.appendChange(kind, first, count)
	syncStore(s.t, s)
	s.savedCount.Store(int64(len(s.history)))
}

// destageDurable frees the log up to its last durable change, without a flush.
func (s *simulatedStore) destageDurable() {
	s.t.Helper()
	cursors, _ := s.getLogSnapshot()
	reclaimUntil(s.t, s.engine, cursors.durable)
}

// destageAll is destageDurable, and requires that no step is postponed.
func (s *simulatedStore) destageAll() {
	s.t.Helper()
	s.destageDurable()
	if cursors, _ := s.getLogSnapshot(); cursors.tail < cursors.durable {
		s.t.Fatalf("destaging has stopped at position %d of %d", cursors.tail, cursors.durable)
	}
}

// verifyPrefix requires at least minCount records, and exactly their data, change numbers and list of changes, except for corruptBlocks.
func (s *simulatedStore) verifyPrefix(minCount int64, corruptBlocks ...BlockNumber) {
	s.t.Helper()
	if int64(len(s.history)) < minCount {
		s.t.Fatalf("the store has %d records, expected at least %d", len(s.history), minCount)
	}
	expected := slices.Repeat([]Change{{Kind: ChangeDeallocate}}, simulatedBlockCount)
	for _, change := range s.history {
		copy(expected[change.Block:], slices.Repeat([]Change{change}, int(change.BlockCount)))
	}
	since, isListed := Sequence(len(s.history)*9/10), make([]bool, simulatedBlockCount)
	require.NoError(s.t, s.ListChanges(since, base.DeviceRange{End: simulatedSize}, func(listed Change) error {
		copy(isListed[listed.Block:], slices.Repeat([]bool{true}, int(listed.BlockCount)))
		return nil
	}))
	buffer, versions, content := make([]byte, simulatedSize), make([]Change, simulatedBlockCount), make([]byte, blockSize)
	require.NoError(s.t, s.ReadVersions(buffer, 0, versions))
	for index, actual := range versions {
		last, dataVersion := expected[index], uint32(expected[index].Number)
		if last.Kind == ChangeDeallocate {
			dataVersion = 0
		}
		hasNumber := actual.Number == last.Number || s.mayHaveRebuiltEntries && actual.Number > last.Number && actual.Number <= Sequence(len(s.history)+1)
		isCorrect := actual.Kind == last.Kind && hasNumber && isListed[index] == (actual.Number > since) &&
			bytes.Equal(sliceBlock(buffer, index), fillSectors(content, actual.Block.Offset(), dataVersion))
		if slices.Contains(corruptBlocks, actual.Block) {
			isCorrect = actual.Kind == ChangeInvalidate
		}
		if !isCorrect {
			s.t.Fatalf("block %d has kind %d and number %d, is listed: %t, or has wrong data; its last change is %+v", index, actual.Kind, actual.Number, isListed[index], last)
		}
	}
}

// crashRecorder cuts the power before each sync of a store.
type crashRecorder struct {
	mutex   sync.Mutex
	random  *rand.Rand
	crashes []crash
}

type crash struct {
	disk       *SimulatedDisk
	savedCount int64
}

// recordCrash takes one in logInterval of the syncs of the log, and one in otherInterval of the others.
func (r *crashRecorder) recordCrash(s *simulatedStore, otherInterval, logInterval int, fileName string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if fileName == logFileName {
		otherInterval = logInterval
	}
	if savedCount := s.savedCount.Load(); r.random.IntN(otherInterval) == 0 {
		r.crashes = append(r.crashes, crash{s.disk.CutPower(r.random), savedCount})
	}
}

// recordCrashes takes every sync, but only one in logInterval of those of the log.
func (r *crashRecorder) recordCrashes(s *simulatedStore, logInterval int) {
	s.disk.callBeforeSync(func(fileName string) { r.recordCrash(s, 1, logInterval, fileName) })
}

// verifyCrashes recovers from each crash, and destages on a full disk. It returns the disk of the last.
func (r *crashRecorder) verifyCrashes(s *simulatedStore) (last *SimulatedDisk) {
	s.disk.SetAccessHook(nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, crashed := range r.crashes {
		s.t.Run("", func(t *testing.T) {
			recovered := (&simulatedStore{t: t, history: s.history, capacity: s.capacity}).reopen(crashed.disk.KillProcess())
			recovered.verifyPrefix(crashed.savedCount)
			recovered.disk.SetAvailableBytes(0)
			recovered.destageAll()
			recovered.verifyPrefix(crashed.savedCount)
		})
		last = crashed.disk
	}
	r.crashes = nil
	return last
}

func TestPowerLossBeforeAnySyncLeavesAPrefixWithEverySavedRecord(t *testing.T) {
	t.Parallel()
	random, recorder, s := rand.New(rand.NewPCG(1, 0)), crashRecorder{random: rand.New(rand.NewPCG(2, 0))}, newSimulatedStore(t)
	for range 8 {
		recorder.recordCrashes(s, 1)
		for range 60 {
			first := BlockNumber(random.IntN(simulatedBlockCount))
			count := min(1+random.IntN(4<<random.IntN(8)), first.countToRegionEnd())
			switch random.IntN(20) {
			case 0:
				s.destageDurable()
			case 1, 2:
				s.appendChange(ChangeDeallocate, first, count)
			case 3, 4, 5:
				s.saveChange(ChangeWrite, first, count)
			default:
				s.appendChange(ChangeWrite, first, count)
			}
		}
		syncStore(t, s)
		s = s.reopen(recorder.verifyCrashes(s))
	}
	if s.log.head < minSegmentCount*slotsPerSegment {
		t.Errorf("the log has not wrapped around at position %d", s.log.head)
	}
}

func TestAnnotationIsDurableAfterEveryEarlierRecord(t *testing.T) {
	t.Parallel()
	s, annotation := newSimulatedStore(t), bytes.Repeat([]byte{7}, MaxAnnotationSize)
	s.appendChange(ChangeWrite, 0, 1)
	s.disk.SetAvailableBytes(0)
	require.NoError(t, s.SetAnnotation(annotation))
	if s.SetAnnotation(append(annotation, 0)) == nil {
		t.Error("SetAnnotation accepted more than MaxAnnotationSize bytes")
	}
	s = s.reopen(s.disk.applyCrash(dropBlock))
	s.verifyPrefix(1)
	if actual := s.GetAnnotation(); !bytes.Equal(actual, annotation) {
		t.Errorf("the annotation is %v, expected %v", actual, annotation)
	}
}
