package units

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// newCandidate takes a failure domain, and any of: member, holder, stalled, unreachable, draining and external.
func newCandidate(id base.UnitID, description string) archiveCandidate {
	words := strings.Fields(description)
	has := func(word string) bool { return slices.Contains(words, word) }
	unit := metadata.Unit{ID: id, Draining: has("draining")}
	if unit.ThirdParty, unit.Archive.IsMember = has("external"), has("member"); has("member") || has("holder") {
		unit.Archive.Areas[0] = []base.DeviceRange{{End: base.BlockSize}}
	}
	return archiveCandidate{Unit: unit, isReachable: !has("unreachable"), isStalled: has("stalled"), domains: words[:1]}
}

func TestSelectArchiveUnits(t *testing.T) {
	for name, test := range map[string]struct {
		units    string
		expected []base.UnitID
	}{
		"OtherMachinesFirst":            {"a, a, a, b, c", []base.UnitID{1, 4, 5}},
		"OwnUnitsFirst":                 {"a external, b, c, d", []base.UnitID{2, 3, 4}},
		"MembersStay":                   {"a, b member, c member, d member", []base.UnitID{2, 3, 4}},
		"UnreachableUnitIsNotAdded":     {"a unreachable, b", []base.UnitID{2}},
		"StalledMemberStaysUntilItsEnd": {"a member stalled, b member, c member, d", []base.UnitID{1, 2, 3, 4}},
		"StalledMemberIsReplaced":       {"a member stalled, b member, c member, d member", []base.UnitID{2, 3, 4}},
		"DrainedUnitStaysWithoutAThird": {"a member draining, b member", []base.UnitID{1, 2}},
		"DrainedUnitIsReplaced":         {"a member draining, b member, c member, d member", []base.UnitID{2, 3, 4}},
		"FailedJoinersMakeRoom": {
			"a member stalled, b member stalled, c member stalled, d holder stalled, e holder stalled, f holder stalled, g", []base.UnitID{1, 2, 3},
		},
	} {
		var candidates []archiveCandidate
		for index, description := range strings.Split(test.units, ",") {
			candidates = append(candidates, newCandidate(base.UnitID(index+1), description))
		}
		if actual := slices.Sorted(slices.Values(selectArchiveUnits(candidates))); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: selected %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLabelSparesTheSlotsThatAClosedReuseLogNeeds(t *testing.T) {
	for _, size := range []uint64{1 << 20, 17 << 20, 64 << 20} {
		unit, capacity := metadata.Unit{UnitSpec: metadata.UnitSpec{Size: size}}, reuselog.GetRecordCapacity(size)
		for unit.ZeroingCount = 2; unit.ZeroingCount < 3*capacity; unit.ZeroingCount++ {
			group, end := GetLabelGroup(unit), unit.ZeroingCount
			for _, sequence := range []uint64{0, 1, 2, end - 2, end - 1, end, end + 1, end + 2} {
				if reuselog.GetSlotRange(unit, sequence).Overlaps(group) || group.End > reuselog.GetSlotRange(unit, capacity-1).End {
					t.Fatalf("with %d records in a ring of %d, the label at %v overlaps slot %d or the end", end, capacity, group, sequence)
				}
			}
		}
	}
}

// A new unit lacks space until its first zeroing, and another can get its areas first.
func TestLackOfAnAreaStartsAStallOnlyWhileTheUnitIsSelected(t *testing.T) {
	for _, isSelected := range []bool{false, true} {
		var status archiveStatus
		status.isSelected.Store(&isSelected)
		status.recordFailure(errNoArea)
		status.updateWaitTime(false, false, 0)
		if isWaiting := status.waitTime.Load() != nil; isWaiting != isSelected {
			t.Errorf("the wait continues: %t, expected %t", isWaiting, isSelected)
		}
	}
}

func TestReleasedUnitIsPassedOverOnlyIfItHadStalled(t *testing.T) {
	for holdDuration, isStalled := range map[time.Duration]bool{archiveStallTimeout / 2: false, 2 * archiveStallTimeout: true} {
		synctest.Test(t, func(t *testing.T) {
			var status archiveStatus
			status.updateWaitTime(true, false, 1)
			time.Sleep(holdDuration)
			status.updateWaitTime(false, false, 1)
			if time.Sleep(archiveStallTimeout); status.isStalled() != isStalled {
				t.Errorf("after %v with areas, isStalled is %t", holdDuration, !isStalled)
			}
			time.Sleep(archiveRetryInterval)
			if status.updateWaitTime(false, false, 1); status.isStalled() {
				t.Errorf("after %v with areas, the unit is passed over for longer than %v", holdDuration, archiveRetryInterval)
			}
		})
	}
}
