package ring

import (
	"bytes"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

// A primary waits for the annotation of its secondary, whose sweep, destager and maintenance each write checkpoints too.
func TestAnnotationWaitsForTwoCheckpointsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncDuration, syncsPerCheckpoint = 4 * time.Second, 2
		s, annotation := newSimulatedStore(t), []byte{7}
		s.disk.SetAccessHook(func(access SimulatedAccess) error {
			if access.Kind == AccessSync && strings.HasPrefix(access.FileName, "checkpoint") {
				time.Sleep(syncDuration)
			}
			return nil
		})
		var writers sync.WaitGroup
		for range 3 {
			writers.Go(func() { require.NoError(t, s.writeCheckpoint(nil)) })
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, s.SetAnnotation(annotation))
		if syncCount := time.Since(startTime) / syncDuration; syncCount != 2*syncsPerCheckpoint {
			t.Errorf("SetAnnotation took %d syncs, expected %d", syncCount, 2*syncsPerCheckpoint)
		}
		crashed := s.disk.applyCrash(dropBlock)
		writers.Wait()
		for _, store := range []*simulatedStore{s, s.reopen(crashed)} {
			if actual := store.GetAnnotation(); !bytes.Equal(actual, annotation) {
				t.Errorf("the annotation is %v, expected %v", actual, annotation)
			}
		}
	})
}
