package store

import (
	"errors"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

const ringFileName = "ring"

// ringStore implements Store with package ring.
type ringStore struct {
	options ring.Options
	state   atomic.Pointer[ringState]
}

// ringState is an open engine, or else one that fails each access because of logCorruption.
type ringState struct {
	engine        *sequencer
	logCorruption error
}

// openRingStore creates the store if isNew is set.
func openRingStore(options Options, isNew bool) (Store, error) {
	s := &ringStore{options: ring.Options{
		Directory: options.Directory, Size: options.Size, LogRatio: options.SpareRatio, SpaceShare: options.spaceShare,
		SpaceLimit: options.SpaceLimit, SimulatedDisk: options.SimulatedDisk, Logger: options.Logger, Hasher: options.hasher,
	}}
	if options.Watchdog != nil {
		s.options.BeginAccess = func() func() { return options.Watchdog.BeginAccess().End }
	}
	first := s.options
	first.IsNew = isNew
	err := s.replaceEngine(first)
	if options.AllowsCorruptLog && errors.Is(err, ring.ErrLogCorrupt) {
		unavailable := &sequencer{Store: ring.NewUnavailableStore(s.options, err)}
		unavailable.writer = ring.NewWriter(unavailable.Store, unavailable.appendChanges)
		s.state.Store(&ringState{unavailable, err})
	} else if err != nil {
		return nil, err
	}
	return s, nil
}

// replaceEngine requires that no engine has the files open.
func (s *ringStore) replaceEngine(options ring.Options) error {
	engine, err := openSequencer(options)
	if err == nil {
		s.state.Store(&ringState{engine: engine})
	}
	return err
}

// getEngine returns the current engine. The recovery of a corrupt log replaces it, so callers do not keep it.
func (s *ringStore) getEngine() *sequencer { return s.state.Load().engine }

func (s *ringStore) Size() uint64 { return s.getEngine().Size() }

func (s *ringStore) Read(buffer []byte, offset base.DeviceOffset) error {
	return s.getEngine().Read(buffer, offset)
}

func (s *ringStore) ReadUncached(buffer []byte, offset base.DeviceOffset) error {
	return s.getEngine().ReadUncached(buffer, offset)
}

func (s *ringStore) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return s.getEngine().TryRead(buffer, offset)
}

func (s *ringStore) Prefetch(extents []base.DeviceRange) { s.getEngine().Prefetch(extents) }

func (s *ringStore) Write(data []byte, offset base.DeviceOffset) error {
	return s.getEngine().Write(data, offset)
}

func (s *ringStore) Deallocate(extent base.DeviceRange) error {
	return s.getEngine().Deallocate(extent)
}

func (s *ringStore) InvalidateBlock(offset base.DeviceOffset, sum uint32) error {
	change := ring.Change{Kind: ring.ChangeInvalidate, BlockCount: 1, Block: ring.BlockAt(offset), Checksum: ring.Checksum(sum)}
	return s.getEngine().appendChanges([]ring.Change{change})
}

func (s *ringStore) GetChecksum(offset base.DeviceOffset) (uint32, error) {
	var versions [1]ring.Change
	err := s.getEngine().ReadVersions(nil, ring.BlockAt(offset), versions[:])
	return uint32(versions[0].Checksum), err // That of a lost entry is UnknownChecksum.
}

func (s *ringStore) MatchesChecksum(content []byte, offset base.DeviceOffset, peer PeerHistory) (bool, error) {
	sum, err := s.GetChecksum(offset)
	return sum != UnknownChecksum && peer.isVersion(s.options.Hasher, content, ring.Checksum(sum)), err
}

func (s *ringStore) GetHasher() *ring.Hasher { return s.options.Hasher }

func (s *ringStore) ListDamagedRanges() []base.DeviceRange { return s.getEngine().ListDamagedRanges() }

func (s *ringStore) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	return s.getEngine().AllocationStatus(extent)
}

func (s *ringStore) Flush(waiter FlushWaiter) (base.FlushCounter, bool) {
	return s.getEngine().Flush(waiter)
}

func (s *ringStore) FlushCounter() base.FlushCounter { return s.getEngine().FlushCounter() }

func (s *ringStore) RaiseFlushCounter(minimum base.FlushCounter) {
	s.getEngine().RaiseFlushCounter(minimum)
}

func (s *ringStore) GetLogCorruption() error { return s.state.Load().logCorruption }

func (s *ringStore) RetryLogRecovery() error { return s.replaceEngine(s.options) }

func (s *ringStore) DiscardCorruptLog() error {
	options := s.options
	options.DiscardsCorruptLog = true
	return s.replaceEngine(options)
}

func (s *ringStore) Statistics() Statistics { return s.getEngine().Statistics() }

func (s *ringStore) Close() error { return s.getEngine().Close() }

func (s *ringStore) corruptBlock(block blockNumber) error {
	return ring.CorruptBlock(s.getEngine().Store, ring.BlockNumber(block))
}
