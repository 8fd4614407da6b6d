package yield

import (
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestReaderRunsWhileTheOnlyProcessorIsBusy(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, writer.Close()) }()
	var readCount atomic.Int32
	go func() {
		defer func() { _ = reader.Close() }()
		for count := 1; count > 0; readCount.Add(1) {
			count, _ = reader.Read(make([]byte, 1))
		}
	}()
	// Another thread can take the pipe's event, and then be descheduled. Without the poll, every byte waits for a preemption.
	var callCounts [100]int
	for index := range callCounts {
		_, err = writer.Write([]byte{0})
		require.NoError(t, err)
		for ; int(readCount.Load()) <= index; callCounts[index]++ {
			PollNetwork()
		}
	}
	slices.Sort(callCounts[:])
	if callCount := callCounts[len(callCounts)*9/10]; callCount > 10 {
		t.Fatalf("a tenth of the bytes were unread for %d calls, expected at most 10", callCount)
	}
}
