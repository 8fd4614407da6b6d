package store

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

const ringFileName = "ring"

// ringStore implements Store with package ring. It numbers its own records, so its change numbers mean nothing to a peer.
type ringStore struct{ engine ring.Store }

func openRingStore(options Options, previousSize uint64) (Store, error) {
	ringOptions := ring.Options{Directory: options.Directory, Size: options.Size, IsNew: previousSize == 0, Logger: options.Logger}
	if options.Watchdog != nil {
		ringOptions.BeginAccess = func() func() { return options.Watchdog.BeginAccess().End }
	}
	engine, err := ring.Open(ringOptions)
	if err != nil {
		return nil, convertRingError(err)
	}
	return ringStore{engine}, nil
}

// convertRingError makes err match the errors of this package.
func convertRingError(err error) error {
	if err == nil {
		return nil
	}
	switch corruption, isCorrupt := errors.AsType[*ring.ChecksumError](err); {
	case errors.Is(err, ring.ErrFailed):
		return fmt.Errorf("%w: %s", ErrFailed, err.Error())
	case isCorrupt:
		return &ChecksumError{Offset: corruption.Offset, ReadError: corruption.ReadError}
	case errors.Is(err, ring.ErrInvalidRange):
		return fmt.Errorf("%w: %s", ErrInvalidRange, err.Error())
	default:
		return err
	}
}

func (s ringStore) Size() uint64 { return s.engine.Size() }

func (s ringStore) Read(buffer []byte, offset base.DeviceOffset) error {
	return convertRingError(s.engine.Read(buffer, offset))
}

func (s ringStore) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return s.engine.TryRead(buffer, offset)
}

func (s ringStore) Prefetch(extents []base.DeviceRange) { s.engine.Prefetch(extents) }

func (s ringStore) Write(data []byte, offset base.DeviceOffset) error {
	return convertRingError(s.engine.Write(data, offset))
}

func (s ringStore) Deallocate(extent base.DeviceRange) error {
	return convertRingError(s.engine.Deallocate(extent))
}

func (s ringStore) InvalidateBlock(offset base.DeviceOffset, sum uint32) error {
	change := ring.Change{Kind: ring.ChangeInvalidate, BlockCount: 1, Block: ring.BlockAt(offset), Checksum: ring.Checksum(sum)}
	return convertRingError(s.engine.Append(ring.Record{Changes: []ring.Change{change}}))
}

func (s ringStore) GetChecksum(offset base.DeviceOffset) (uint32, error) {
	var versions [1]ring.Change
	err := s.engine.ReadVersions(nil, ring.BlockAt(offset), versions[:])
	return uint32(versions[0].Checksum), convertRingError(err) // That of a destroyed entry is UnknownChecksum.
}

func (s ringStore) MatchesChecksum(content []byte, offset base.DeviceOffset, _ PeerHistory) (bool, error) {
	sum, err := s.GetChecksum(offset)
	return sum != UnknownChecksum && sum == uint32(ring.ComputeChecksum(content)), err
}

// ListDamagedRanges returns none, because Open does not read the table.
func (ringStore) ListDamagedRanges() []base.DeviceRange { return nil }

func (s ringStore) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	allocation, err := s.engine.AllocationStatus(extent)
	return Allocation(allocation), convertRingError(err)
}

type ringFlushWaiter struct{ FlushWaiter }

func (w ringFlushWaiter) CompleteFlush(counter base.FlushCounter, err error) {
	w.FlushWaiter.CompleteFlush(counter, convertRingError(err))
}

func (s ringStore) Flush(waiter FlushWaiter) (base.FlushCounter, bool) {
	return s.engine.Flush(ringFlushWaiter{waiter})
}

func (s ringStore) FlushCounter() base.FlushCounter { return s.engine.FlushCounter() }

func (s ringStore) RaiseFlushCounter(minimum base.FlushCounter) { s.engine.RaiseFlushCounter(minimum) }

// GetLogCorruption returns nil, because Open refuses a corrupt log even with Options.AllowsCorruptLog.
func (ringStore) GetLogCorruption() error { return nil }

func (ringStore) RetryLogRecovery() error { return errors.ErrUnsupported }

func (ringStore) DiscardCorruptLog() error { return errors.ErrUnsupported }

func (s ringStore) Statistics() Statistics {
	statistics := s.engine.Statistics()
	return Statistics{
		UsedBytes: statistics.UsedBytes, AvailableBytes: statistics.AvailableBytes,
		SyncCount: statistics.SyncCount, RelocatedBytes: statistics.RelocatedBytes,
	}
}

func (s ringStore) Close() error { return convertRingError(s.engine.Close()) }

func (s ringStore) corruptBlock(block blockNumber) error {
	return ring.CorruptBlock(s.engine, ring.BlockNumber(block))
}
