package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func TestConcurrentChangesSurviveReopening(t *testing.T) {
	// The ranges share blocks, so partial writes of one block run concurrently.
	const rangeSize, rangeCount = 3<<20 + 1024, 4
	runOnEachEngine(t, rangeSize*rangeCount, func(t *testing.T, options Options) {
		var models []*model
		withStore(t, options, func(store Store) {
			var group sync.WaitGroup
			for index := range uint64(rangeCount) {
				m := newModel(t, index, base.NewRange(base.DeviceOffset(index*rangeSize), rangeSize))
				models = append(models, m)
				group.Go(func() {
					for range 10 {
						m.applyChanges(store, 50)
						m.verifyLatest(store)
					}
				})
			}
			group.Wait()
		})
		options.Size *= 2
		withStore(t, options, func(store Store) {
			for _, m := range models {
				m.verifyLatest(store)
			}
		})
	})
}

func listAllocatedRanges(t *testing.T, store Store) (allocated []base.DeviceRange) {
	for extent := base.NewRange[base.DeviceOffset](0, store.Size()); !extent.IsEmpty(); {
		allocation, err := store.AllocationStatus(extent)
		require.NoError(t, err)
		run := base.NewRange(extent.Start, allocation.Length)
		if last := len(allocated) - 1; allocation.IsAllocated && last >= 0 && allocated[last].End == run.Start {
			allocated[last].End = run.End
		} else if allocation.IsAllocated {
			allocated = append(allocated, run)
		}
		extent.Start = run.End
	}
	return allocated
}

func TestDeallocationReleasesSpace(t *testing.T) {
	const size, dataSize = 8 << 40, 128 << 20
	runOnEachEngine(t, size, func(t *testing.T, options Options) {
		expected := []base.DeviceRange{{Start: blockSize, End: dataSize}, {Start: size - blockSize, End: size}}
		withStore(t, options, func(store Store) {
			for _, extent := range expected {
				require.NoError(t, store.Write(fillSectors(make([]byte, extent.Length()), extent.Start, 1), extent.Start))
			}
			if actual := listAllocatedRanges(t, store); !slices.Equal(actual, expected) {
				t.Errorf("allocated ranges are %v, expected %v", actual, expected)
			}
		})
		withStore(t, options, func(store Store) {
			require.NoError(t, store.Deallocate(base.DeviceRange{End: size}))
			if actual := listAllocatedRanges(t, store); len(actual) > 0 {
				t.Errorf("ranges %v are still allocated", actual)
			}
			for deadline := time.Now().Add(time.Minute); store.Statistics().UsedBytes > dataSize/2; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("an empty store uses %d bytes", store.Statistics().UsedBytes)
				}
			}
		})
	})
}

func TestFlushCounter(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		const minimum = 1 << 40
		var counter base.FlushCounter
		withStore(t, options, func(store Store) {
			store.RaiseFlushCounter(minimum)
			raised := syncStore(t, store)
			require.NoError(t, store.Write(zeroBlock[:], 0))
			store.RaiseFlushCounter(1)
			if counter = syncStore(t, store); raised != minimum || counter != minimum {
				t.Errorf("counters are %d and %d, expected both to be %d", raised, counter, minimum)
			}
		})
		withStore(t, options, func(store Store) {
			if store.FlushCounter() != counter {
				t.Errorf("counter changed from %d to %d", counter, store.FlushCounter())
			}
		})
	})
}

func TestCorruptBlockIsAnErrorUntilOverwritten(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		buffer := make([]byte, 3*blockSize)
		invalidateBlock := func(f *FaultInjector, offset base.DeviceOffset) error {
			return f.InvalidateBlock(offset, UnknownChecksum)
		}
		for _, damage := range []func(*FaultInjector, base.DeviceOffset) error{(*FaultInjector).CorruptBlock, invalidateBlock} {
			withStore(t, options, func(store Store) {
				require.NoError(t, store.Write(fillSectors(buffer, 0, 1), 0))
				require.NoError(t, damage(NewFaultInjector(store), blockSize))
			})
			withStore(t, options, func(store Store) {
				for _, err := range []error{store.Read(buffer, 0), store.Write(buffer[:base.SectorSize], blockSize)} {
					if mismatch, isMismatch := errors.AsType[*ChecksumError](err); !isMismatch || mismatch.Offset != blockSize {
						t.Errorf("got %v, expected a ChecksumError at offset %d", err, blockSize)
					}
				}
				require.NoError(t, store.Write(zeroBlock[:], blockSize))
				require.NoError(t, store.Read(buffer, 0))
			})
		}
	})
}

func TestInvalidRangesAreRefused(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		withStore(t, options, func(store Store) {
			_, statusError := store.AllocationStatus(base.DeviceRange{End: 2 * regionSize})
			for index, err := range []error{
				store.Read(make([]byte, 100), 0),
				store.Write(zeroBlock[:], 1),
				store.Write(zeroBlock[:], regionSize-base.SectorSize),
				store.Write(zeroBlock[:], 1<<64-base.SectorSize),
				store.Deallocate(base.DeviceRange{Start: blockSize}),
				store.InvalidateBlock(regionSize, UnknownChecksum),
				statusError,
			} {
				if !errors.Is(err, ErrInvalidRange) {
					t.Errorf("request %d returned %v, expected ErrInvalidRange", index, err)
				}
			}
		})
	})
}

func TestOpenRefusesIncompatibleDirectory(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		withStore(t, options, func(Store) {})
		requireError := func(options Options, expected string) {
			t.Helper()
			if _, err := Open(options); !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("Open returned %v, expected %q", err, expected)
			}
		}
		requireError(Options{Directory: options.Directory, Size: blockSize}, "cannot shrink")
		requireError(Options{Directory: options.Directory, Size: regionSize + 1}, "multiple of")
		requireError(Options{Directory: options.Directory, Size: regionSize, Engine: "other"}, "cannot change")
		manifestPath := filepath.Join(options.Directory, manifestFileName)
		require.NoError(t, os.Rename(manifestPath, manifestPath+".saved"))
		requireError(options, "is missing")
		require.NoError(t, os.Rename(manifestPath+".saved", manifestPath))
		for _, name := range []string{"index", "checksums", ringFileName} {
			require.NoError(t, os.WriteFile(filepath.Join(options.Directory, name), nil, 0o600))
		}
		requireError(options, "truncated")
		for _, name := range []string{"log", "data", ringFileName} {
			require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, name)))
		}
		requireError(options, "no such file")
		require.NoError(t, os.WriteFile(manifestPath, []byte(`{"version":2}`), 0o600))
		requireError(options, "format version is 2")
	})
}

// Truncation stands in for a full or failing file system: all raise SIGBUS.
func TestInaccessibleMappingIsAnError(t *testing.T) {
	withStore(t, Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: EngineInPlace}, func(store Store) {
		require.NoError(t, store.(*inPlaceStore).checksums.file.truncate(blockSize))
		if err := store.Write(zeroBlock[:], 0); !strings.Contains(fmt.Sprint(err), "access mapping") {
			t.Errorf("Write returned %v, expected a mapping error", err)
		}
	})
}
