package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchdogReportsOnlyLongAccesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Watchdog
		go w.Run(t.Context())
		requireStateAfter := func(duration time.Duration, isSlow, isHung bool) {
			t.Helper()
			if time.Sleep(duration); w.IsSlow() != isSlow || w.IsHung() != isHung {
				t.Fatalf("IsSlow = %t and IsHung = %t, expected %t and %t", w.IsSlow(), w.IsHung(), isSlow, isHung)
			}
		}
		access := w.BeginAccess()
		for range 100 { // The disk is never idle.
			requireStateAfter(300*time.Millisecond, false, false)
			next := w.BeginAccess()
			access.End()
			access = next
		}
		requireStateAfter(7*time.Second, false, false)
		requireStateAfter(2*time.Second, false, true)
		requireStateAfter(6*time.Second, true, true)
		access.End()
		requireStateAfter(time.Second, true, false)
		requireStateAfter(30*time.Second, false, false)
	})
}
