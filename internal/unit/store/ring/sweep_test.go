package ring

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// wideRegionCount regions take several batches of the sweep, and several pages of the directory.
const wideRegionCount = 5 * regionsPerGroup

func newWideStore(t *testing.T) *simulatedStore {
	s := newSimulatedStore(t)
	s.capacity = wideRegionCount * regionSize
	return s.reopen(s.disk.KillProcess())
}

// saveEachRegion gives version to one block of each region.
func (s *simulatedStore) saveEachRegion(version uint32) {
	for offset := base.DeviceOffset(0); offset < wideRegionCount*regionSize; offset += regionSize {
		data := fillSectors(make([]byte, blockSize), offset, version)
		change := Change{Kind: ChangeWrite, BlockCount: 1, Block: BlockAt(offset), Data: data, Checksum: ComputeBlockChecksum(testKey, data)}
		require.NoError(s.t, s.Append(Record{Changes: []Change{change}}))
	}
	syncStore(s.t, s)
}

func (s *simulatedStore) verifyEachRegion(version uint32) {
	actual, expected := make([]byte, blockSize), make([]byte, blockSize)
	for offset := base.DeviceOffset(0); offset < wideRegionCount*regionSize; offset += regionSize {
		if err := s.Read(actual, offset); err != nil || !bytes.Equal(actual, fillSectors(expected, offset, version)) {
			s.t.Fatalf("the block at offset %d does not have version %d; error: %v", offset, version, err)
		}
	}
}

func TestSweepBesideWritesHasFewDirtyPages(t *testing.T) {
	t.Parallel()
	s, dirtyCount, maxDirtyCount := newWideStore(t), 0, 0
	s.saveEachRegion(1)
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.FileName == tableFileNames[0] && access.Kind == AccessWrite {
			dirtyCount++
			maxDirtyCount = max(maxDirtyCount, dirtyCount)
		} else if access.FileName == tableFileNames[0] && access.Kind == AccessWriteBack {
			dirtyCount = 0
			s.RaiseFlushCounter(s.FlushCounter() + 1)
			syncStore(t, s)
		}
		return nil
	})
	if s.sweepDurable(); maxDirtyCount != minPacedDepth*pagesPerDepth {
		t.Errorf("%d pages were dirty, expected %d", maxDirtyCount, minPacedDepth*pagesPerDepth)
	}
}

// A later sync would not report the error again.
func TestFailedWriteBackFailsTheStore(t *testing.T) {
	t.Parallel()
	s := newWideStore(t)
	s.saveEachRegion(1)
	s.disk.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessWriteBack {
			return syscall.EIO
		}
		return nil
	})
	_, err := s.sweepTable(s.log.durable)
	require.ErrorIs(t, err, ErrFailed)
	s.reopen(s.disk.applyCrash(dropBlock)).verifyEachRegion(1)
}

func TestPowerLossInsideASweepLosesNothingEvenWithBothTablesDestroyed(t *testing.T) {
	t.Parallel()
	for version := uint32(1); version <= 2; version++ { // The first sweep creates the pages.
		s, random := newWideStore(t), rand.New(rand.NewPCG(uint64(version), 0))
		if s.saveEachRegion(1); version == 2 {
			s.destageAll()
			s.saveEachRegion(2)
		}
		var mutex sync.Mutex
		var crashes []*SimulatedDisk
		s.disk.SetAccessHook(func(access SimulatedAccess) error {
			mutex.Lock()
			defer mutex.Unlock()
			if access.Kind == AccessSync || access.Kind == AccessWriteBack {
				crashes = append(crashes, s.disk.CutPower(random))
			}
			return nil
		})
		s.destageAll()
		s.disk.SetAccessHook(nil)
		for index, crashed := range crashes {
			t.Run(fmt.Sprint(version, "/", index), func(t *testing.T) {
				for _, name := range tableFileNames {
					crashed.damageBlock(name, int64(index), zeroBytes)
				}
				recovered := (&simulatedStore{t: t, capacity: s.capacity}).reopen(crashed)
				recovered.destageAll()
				recovered.verifyEachRegion(version)
			})
		}
	}
}

func TestSortByRegionEqualsAComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for regionBits := range 33 {
		keys := make([]sweepKey, 1000)
		for distance := range keys {
			keys[distance] = sweepKey(random.Uint64N(1<<regionBits)<<32 | uint64(distance))
		}
		if expected := slices.Sorted(slices.Values(keys)); !slices.Equal(sortByRegion(keys), expected) {
			t.Errorf("the keys of regions with %d bits are out of order", regionBits)
		}
	}
}
