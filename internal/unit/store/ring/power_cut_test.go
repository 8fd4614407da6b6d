package ring

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// TestFailedStoreDoesNotSweep runs a round of destaging after CutPower, as a destager that waited for its mutex does.
// A sweep would put the checksums of the lost records in the table, and their blocks would then give a *ChecksumError.
func TestFailedStoreDoesNotSweep(t *testing.T) {
	const size = 16 << 20
	runOnEachDevice(t, size, func(t *testing.T, options Options) {
		buffer := make([]byte, size)
		withStore(t, options, func(store Store) {
			injector := NewFaultInjector(store)
			injector.SetFaults(Faults{TrackUnflushed: true})
			require.NoError(t, injector.Write(fillSectors(buffer[:blockSize], 0, 1), 0))
			syncStore(t, injector)
			drainLog(t, store.(*engine)) // The region now has a page in the table.
			require.NoError(t, injector.Write(fillSectors(buffer[:blockSize], blockSize, 2), blockSize))
			require.NoError(t, injector.CutPower(0))
			_, _ = store.(*engine).runRound(func(logCursors) bool { return true }) // It returns the store's failure.
		})
		withStore(t, options, func(store Store) { require.NoError(t, store.Read(buffer, 0)) })
	})
}

// TestCutPowerDuringFirstWrites has no manual step: the store's own goroutines race with CutPower.
func TestCutPowerDuringFirstWrites(t *testing.T) {
	const size, requestSize, roundCount = 96 << 20, 64 << 10, 40
	mismatchCount := 0
	buffer := make([]byte, size)
	for seed := range uint64(roundCount) {
		t.Run("", func(t *testing.T) {
			options := Options{Directory: t.TempDir(), Size: size}
			withStore(t, options, func(store Store) {
				injector := NewFaultInjector(store)
				injector.SetFaults(Faults{TrackUnflushed: true})
				var writer sync.WaitGroup
				random := rand.New(rand.NewPCG(seed, 0))
				cutCount, reached := 600+random.IntN(640), make(chan struct{})
				writer.Go(func() {
					for count, index := range random.Perm(size / requestSize) {
						offset := base.DeviceOffset(index * requestSize)
						if count == cutCount {
							close(reached)
						}
						if injector.Write(fillSectors(buffer[:requestSize], offset, 1), offset) != nil {
							return
						}
					}
				})
				<-reached
				require.NoError(t, injector.CutPower(seed))
				writer.Wait()
				time.Sleep(20 * time.Millisecond) // A unit keeps running after CutPower, until it is killed.
			})
			withStore(t, options, func(store Store) {
				err := store.Read(buffer, 0)
				if _, isMismatch := errors.AsType[*ChecksumError](err); isMismatch {
					mismatchCount++
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
	if mismatchCount > 0 {
		t.Errorf("%d of %d power cuts left a checksum mismatch", mismatchCount, roundCount)
	}
}
