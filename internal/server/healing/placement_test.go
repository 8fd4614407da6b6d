package healing

import (
	"cmp"
	"strings"
	"testing"
)

func TestTargetSpaceExcludesReleasableLogs(t *testing.T) {
	for name, test := range map[string]struct {
		availableBytes, primaryLogBytes, neighborLogBytes uint64
		expected                                          string // The target, or a part of the wait reason.
	}{
		"PrimaryLog":        {testSize + reserveBytes, testSize, 0, "the target is c001"},
		"NeighborLog":       {reserveBytes, 0, testSize, "the target is c001"},
		"InsufficientSpace": {reserveBytes - 1, testSize, testSize, "lacks space"},
	} {
		c := newView("c001", "a000 b000", "c000 a100")
		c.silenceSlots("b0")
		c.getSlot("c001").status.AvailableBytes = test.availableBytes
		primary, neighbor := c.units[0].primary, c.getSlot("c000").status
		primary.AllocatedBytes, primary.ReleasableBytes = testSize+test.primaryLogBytes, test.primaryLogBytes
		neighbor.AllocatedBytes, neighbor.ReleasableBytes = testSize+test.neighborLogBytes, test.neighborLogBytes
		planned := c.planReplacements()[0]
		if actual := cmp.Or(planned.waitReason, "the target is "+planned.target); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}
