package ring

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

// The disk takes 40 ms for each request. Pages of the table reach it at their write-back.
func TestNoBackgroundAccessToASlowDiskCountsAsHung(t *testing.T) {
	t.Parallel()
	const regionCount, requestDuration, maxAccessDuration = 1024, 40 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		disk := NewSimulatedDisk()
		require.NoError(t, createEngineFiles(disk))
		beginAccess := func() func() {
			startTime := time.Now()
			return func() {
				if duration := time.Since(startTime); duration > maxAccessDuration {
					t.Errorf("an access took %v, expected at most %v", duration, maxAccessDuration)
				}
			}
		}
		options := Options{Size: regionCount * regionSize, Logger: slog.New(slog.DiscardHandler), BeginAccess: beginAccess}
		e, err := openEngine(options, timedDevice{disk, beginAccess}, recoverExactly)
		require.NoError(t, err)
		e.startFlushers()
		s := &simulatedStore{engine: e, t: t, disk: disk}
		for region := range BlockNumber(regionCount) {
			s.appendChange(ChangeWrite, region*BlocksPerRegion, 1)
		}
		syncStore(t, s)

		var dirtyCount atomic.Int64
		disk.SetAccessHook(func(access SimulatedAccess) error {
			switch {
			case access.Kind == AccessWriteBack:
				time.Sleep(time.Duration(dirtyCount.Swap(0)) * requestDuration)
			case access.Kind == AccessWrite && strings.HasPrefix(access.FileName, "table"):
				dirtyCount.Add(1)
			case access.Kind == AccessWrite:
				time.Sleep(requestDuration)
			}
			return nil
		})
		s.destageAll()
		require.NoError(t, e.Close())
	})
}
