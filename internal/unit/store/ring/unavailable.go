package ring

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// unavailableStore has no files.
type unavailableStore struct {
	options Options
	err     error
}

// NewUnavailableStore stands in for a store that Open has refused with cause. Each access gives ErrFailed.
func NewUnavailableStore(options Options, cause error) Store {
	return unavailableStore{options, fmt.Errorf("%w: %w", ErrFailed, cause)}
}

func (s unavailableStore) Statistics() Statistics {
	return Statistics{AvailableBytes: osDirectory(s.options.Directory).measureAvailableBytes()}
}

func (s unavailableStore) Size() uint64                                     { return s.options.Size }
func (s unavailableStore) Read([]byte, base.DeviceOffset) error             { return s.err }
func (s unavailableStore) ReadUncached([]byte, base.DeviceOffset) error     { return s.err }
func (s unavailableStore) GetHasher() *Hasher                               { return s.options.Hasher }
func (unavailableStore) TryRead([]byte, base.DeviceOffset) bool             { return false }
func (s unavailableStore) ReadVersions([]byte, BlockNumber, []Change) error { return s.err }
func (unavailableStore) Prefetch([]base.DeviceRange)                        {}
func (unavailableStore) ListDamagedRanges() []base.DeviceRange              { return nil }
func (s unavailableStore) Append(Record) error                              { return s.err }
func (unavailableStore) RaiseMirroredSequence(Sequence)                     {}
func (unavailableStore) GetHead() Head                                      { return Head{} }
func (unavailableStore) GetDurableHead() Head                               { return Head{} }
func (unavailableStore) GetAnnotation() []byte                              { return nil }
func (s unavailableStore) SetAnnotation([]byte) error                       { return s.err }
func (s unavailableStore) Write([]byte, base.DeviceOffset) error            { return s.err }
func (s unavailableStore) Deallocate(base.DeviceRange) error                { return s.err }
func (unavailableStore) FlushCounter() base.FlushCounter                    { return 0 }
func (unavailableStore) RaiseFlushCounter(base.FlushCounter)                {}
func (unavailableStore) Close() error                                       { return nil }

func (s unavailableStore) AllocationStatus(base.DeviceRange) (Allocation, error) {
	return Allocation{}, s.err
}

func (s unavailableStore) RecoverChecksums(BlockNumber, *[BlocksPerRegion]Checksum) error {
	return s.err
}

func (s unavailableStore) ListChanges(Sequence, base.DeviceRange, func(Change) error) error {
	return s.err
}

func (s unavailableStore) Flush(waiter FlushWaiter) (base.FlushCounter, bool) {
	go waiter.CompleteFlush(0, s.err)
	return 0, false
}
