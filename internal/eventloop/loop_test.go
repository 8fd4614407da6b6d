package eventloop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

const testTimeout = 30 * time.Second

// watchEventFile returns a watch of a new eventfd, and the function that raises an event on it.
func watchEventFile(t *testing.T, handler func()) (w *Watch, raiseEvent func()) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	w, err = NewWatch(descriptor, handler, nil)
	require.NoError(t, err)
	t.Cleanup(func() { w.Close(); _ = unix.Close(descriptor) })
	return w, func() { _, _ = unix.Write(descriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func TestNoEventIsLostAndCallsNeverOverlap(t *testing.T) {
	var published, observed, callCount atomic.Int64
	w, raiseEvent := watchEventFile(t, func() {
		if callCount.Add(1) > 1 {
			t.Error("two calls of one handler overlap")
		}
		observed.Store(published.Load())
		runtime.Gosched()
		callCount.Add(-1)
	})
	for range 200 {
		for index := range 20 {
			published.Add(1)
			if index%3 == 0 {
				w.Trigger()
			} else {
				raiseEvent()
			}
		}
		waitUntil(t, "the handler has seen the last event", func() bool { return observed.Load() == published.Load() })
	}
}

func TestRoundsContinueBeyondOneEventArray(t *testing.T) {
	const watchCount = 3 * maxEventCount
	var callCount atomic.Int64
	var raisers []func()
	for range watchCount {
		_, raiseEvent := watchEventFile(t, func() { callCount.Add(1) })
		raisers = append(raisers, raiseEvent)
	}
	_, raiseAll := watchEventFile(t, func() {
		for _, raiseEvent := range raisers {
			raiseEvent()
		}
	})
	raiseAll()
	waitUntil(t, "every handler has run", func() bool { return callCount.Load() >= watchCount })
}

func TestCloseWaitsForTheHandler(t *testing.T) {
	var hasStarted, hasEnded atomic.Bool
	w, raiseEvent := watchEventFile(t, func() {
		if hasStarted.Swap(true) {
			t.Error("the handler ran after Close")
		}
		time.Sleep(50 * time.Millisecond)
		hasEnded.Store(true)
	})
	raiseEvent()
	waitUntil(t, "the handler runs", hasStarted.Load)
	w.Close()
	if !hasEnded.Load() {
		t.Error("Close returned during a call of the handler")
	}
	w.Trigger()
	waitUntil(t, "the trigger has been handled", func() bool { return w.requestCount.Load() == 0 })
}

func TestDeferredFunctionsRunInsideAndOutsideRounds(t *testing.T) {
	var callCount atomic.Int64
	countCall := func() { callCount.Add(1) }
	Defer(countCall)
	_, raiseEvent := watchEventFile(t, func() { Defer(func() { countCall(); Defer(countCall) }) })
	raiseEvent()
	waitUntil(t, "all three functions have run", func() bool { return callCount.Load() == 3 })
}

func TestBusyHandlersRunInParallel(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var runningCount atomic.Int64
	var hasOverlap atomic.Bool
	handler := func() {
		if runningCount.Add(1) > 1 {
			hasOverlap.Store(true)
		}
		time.Sleep(2 * loadInterval)
		runningCount.Add(-1)
	}
	_, raiseFirst := watchEventFile(t, handler)
	_, raiseSecond := watchEventFile(t, handler)
	waitUntil(t, "two handlers overlap", func() bool {
		raiseFirst()
		raiseSecond()
		return hasOverlap.Load()
	})
}

func TestHandlerThatTriggersItselfStarvesNoOther(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isServed, hasEnded atomic.Bool
	var greedy atomic.Pointer[Watch]
	_, raiseOther := watchEventFile(t, func() { isServed.Store(true) })
	w, raiseGreedy := watchEventFile(t, func() {
		if isServed.Load() {
			hasEnded.Store(true)
			return
		}
		raiseOther()
		greedy.Load().Trigger()
	})
	greedy.Store(w)
	raiseGreedy()
	waitUntil(t, "both handlers have finished", hasEnded.Load)
}
