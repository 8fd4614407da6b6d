package eventloop

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

func isWaitingDirectly() bool {
	stacks := make([]byte, 1<<20)
	return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*loop).waitDirectly"))
}

// hasLeftDirectWait sleeps first, because each stack dump interrupts the direct wait, which counts as a round.
func hasLeftDirectWait() bool {
	time.Sleep(rateInterval / 4)
	return !isWaitingDirectly()
}

func TestLoopWaitsDirectlyOnlyWhileEventsAreFrequent(t *testing.T) {
	handled := make(chan struct{}, 1)
	_, raiseEvent := watchEventFile(t, func() { handled <- struct{}{} })
	waitUntil(t, "the loop waits directly", func() bool {
		for range minDirectRoundCount {
			raiseEvent()
			<-handled
		}
		return isWaitingDirectly()
	})
	waitUntil(t, "the idle loop waits in Go's poller", hasLeftDirectWait)
}

// A round without an event is a timeout, during which the loop has kept the processor from the woken goroutine.
func TestSoleProcessorRunsWokenGoroutinesBeforeItWaits(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	waitUntil(t, "the loop has seen the new processor count", hasLeftDirectWait)
	time.Sleep(2 * loadInterval) // The next round ends the parallel calls of an earlier test.
	channel := make(chan struct{}, 1)
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	polledFile := os.NewFile(uintptr(descriptor), "eventfd")
	defer func() { require.NoError(t, polledFile.Close()) }()
	for _, c := range []struct {
		name               string
		wake, wait         func()
		expectedRoundCount float64
	}{
		{"channel", func() { channel <- struct{}{} }, func() { <-channel }, 1},
		{"poller", func() { Signal(descriptor) }, func() { _, _ = polledFile.Read(make([]byte, 8)) }, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			var exchangeCount, timeoutCount int
			var lastRoundCount float64
			w, _ := watchEventFile(t, func() {
				l := processLoop.Load()
				if l.isFrequent {
					exchangeCount++
					if l.roundCount-lastRoundCount > c.expectedRoundCount {
						timeoutCount++
					}
				}
				lastRoundCount = l.roundCount
				c.wake()
			})
			const minExchangeCount = 6100
			waitUntil(t, "the loop has waited directly", func() bool {
				for range minExchangeCount {
					Signal(w.descriptor)
					c.wait()
				}
				w.handlerMutex.Lock()
				defer w.handlerMutex.Unlock()
				return exchangeCount >= minExchangeCount
			})
			if w.Close(); timeoutCount > exchangeCount/200 {
				t.Errorf("%d of %d exchanges have waited for a timeout, expected at most 1 in 200", timeoutCount, exchangeCount)
			}
		})
	}
}
