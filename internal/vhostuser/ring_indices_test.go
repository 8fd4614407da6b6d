package vhostuser

import (
	"slices"
	"testing"
	"time"
)

func TestRingIndicesShowALostKick(t *testing.T) {
	g := startGuest(t)
	g.submitWrites(0, 1)[0].Completer.Complete(0)
	g.waitForUsedIndex(1)
	requireIndices := func(expected RingIndices) {
		t.Helper()
		for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
			expected.UsedEvent = g.ring.UsedEvent.Load()
			if rings := g.session.ListRingIndices(); slices.Equal(rings, []RingIndices{expected}) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("the rings have indices %+v, expected %+v", rings, expected)
			}
		}
	}
	requireIndices(RingIndices{Available: 2, Taken: 2, Used: 1, AvailableEvent: 2})
	g.session.rings[0].queue.watch.Close()
	g.publishHeads(2)
	requireIndices(RingIndices{Available: 3, Taken: 2, Used: 1, AvailableEvent: 2})
}
