package healing

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestCopyIsKeptUntilACompleteRebuildHasReadEveryBlock(t *testing.T) {
	const uncopiedEpoch = 3
	for name, test := range map[string]struct {
		firstRetirementEpoch, retirementEpoch, rebuildEpoch base.Epoch
		isKept                                              bool
	}{
		"replaced before the failure":      {3, 3, 3, true},
		"replaced again after its return":  {3, 7, 3, true},
		"removed by the operator":          {2, 0, 3, true},
		"first replaced after the failure": {5, 5, 0, false},
		"followed by a complete rebuild":   {3, 7, 7, false},
	} {
		c := newView("c000", "a000 b000")
		c.retireSlot("c000")
		retired := c.getSlot("c000")
		retired.FirstRetirementEpoch, retired.RetirementEpoch = test.firstRetirementEpoch, test.retirementEpoch
		c.getSlot("a000").status.Mirror.UncopiedBlockEpoch, c.getSlot("b000").RebuildEpoch = uncopiedEpoch, test.rebuildEpoch
		if isKept := c.isKeptForLostBlock(*retired, c.units[0]); isKept != test.isKept {
			t.Errorf("%s: isKept is %t, expected %t", name, isKept, test.isKept)
		}
	}
}

func TestOutdatedCopiesAreListedNewestFirst(t *testing.T) {
	c := newView("c000 d000 e000", "a000 b000")
	for name, epoch := range map[string]base.Epoch{"c000": 9, "d000": 2, "e000": 4} {
		c.retireSlot(name)
		c.getSlot(name).status.Mirror.Epoch = epoch
	}
	c.silenceSlots("c")
	if names, expected := c.listOutdatedCopies(c.units[0].Unit), []string{"e000", "d000", "c000"}; !slices.Equal(names, expected) {
		t.Fatalf("the copies are %q, expected %q", names, expected)
	}
}

func TestEvictedSecondaryIsOverdueWithoutFlushes(t *testing.T) {
	for flushesPerSecond, expected := range map[uint64]bool{0: true, 10: false} {
		primary, secondary := &control.Status{Mirror: control.MirrorStatus{IsPeerExcluded: true}}, new(control.Status)
		var timer stallTimer
		var isOverdue bool
		for range testTimeout / time.Second {
			secondary.Mirror.DiskFlushes.Count += flushesPerSecond
			isOverdue = timer.advance(time.Second, testTimeout, primary, secondary)
		}
		if isOverdue != expected {
			t.Errorf("at %d flushes a second isOverdue is %t, expected %t", flushesPerSecond, isOverdue, expected)
		}
	}
}
