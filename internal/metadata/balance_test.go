package metadata

import (
	"fmt"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

func (f *fixture) countNewHomes(prefix string, imageCount int) map[base.UnitID]int {
	counts := map[base.UnitID]int{}
	for index := range imageCount {
		counts[mustApply(f, CreateImage{Directory: RootID, Name: fmt.Sprint(prefix, index), Size: 40 << 30}).HomeUnit]++
	}
	return counts
}

func TestNewUnitGetsTwiceTheShareOfNewImages(t *testing.T) {
	f := newFixture(t, 4)
	requireEqual(f, "homes", f.countNewHomes("old", 80), map[base.UnitID]int{1: 20, 2: 20, 3: 20, 4: 20})
	f.addUnit(testUnitSize)
	requireEqual(f, "homes", f.countNewHomes("new", 24), map[base.UnitID]int{1: 4, 2: 4, 3: 4, 4: 4, 5: 8})
}

func TestBusyUnitGetsFewerImages(t *testing.T) {
	f := newFixture(t, 2)
	mustApply(f, RecordUnitLoad{Unit: 1, Load: 90_000})
	mustApply(f, RecordUnitLoad{Unit: 2, Load: 10_000})
	if counts := f.countNewHomes("vm", 60); counts[1] < 15 || counts[1] > 24 {
		t.Fatalf("homes are %v, expected about a third on unit 1", counts)
	}
}

func TestPlannedRelocationEndsWithItsFile(t *testing.T) {
	f := newFixture(t, 2)
	image := f.createImage("vm")
	requireError(f, PlanRelocation{File: image, Destination: 3}, ErrNotFound)
	mustApply(f, PlanRelocation{File: image, Destination: 2})
	requireEqual(f, "planned count", len(f.ListPlannedRelocations()), 1)
	mustApply(f, Remove{Directory: RootID, Name: "vm"})
	requireEqual(f, "planned count", len(f.ListPlannedRelocations()), 0)
}
