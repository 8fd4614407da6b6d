package nodefault

import (
	"testing"
	"time"
)

func TestFaultCountsOnlyForItsVictimAndPeriod(t *testing.T) {
	var timeline Timeline
	endFault := timeline.BeginFault("host0")
	lateTime := time.Now().Add(time.Hour)
	if !timeline.HasFaultSince(lateTime, "host1", "host0") || timeline.HasFaultSince(time.Time{}, "host1") {
		t.Error("a current fault must count for host0, and only for it")
	}
	faultTime := time.Now()
	endFault()
	if !timeline.HasFaultSince(faultTime, "host0") || timeline.HasFaultSince(lateTime, "host0") {
		t.Error("an ended fault must count only within recoveryPeriod")
	}
}
