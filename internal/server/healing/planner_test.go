package healing

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	testSize    = 1 << 30
	testTimeout = time.Minute
)

// newView takes slots whose names are a letter for the rack, and a digit each for the machine, the disk and the slot. Each of pairs is "PRIMARY SECONDARY".
func newView(slotNames string, pairs ...string) *clusterView {
	c := &clusterView{settings: metadata.Healing{Timeout: testTimeout, SeparatesRacks: true}, machines: map[string]metadata.Machine{}}
	for _, name := range slices.Sorted(strings.FieldsSeq(slotNames + " " + strings.Join(pairs, " "))) {
		c.machines[name[:2]] = metadata.Machine{Name: name[:2], Rack: name[:1]}
		spec := metadata.SlotSpec{Replica: metadata.Replica{Name: name}, Disk: name[2:3], Size: testSize}
		c.slots = append(c.slots, slotView{ReplicaSlot: metadata.ReplicaSlot{SlotSpec: spec, Machine: name[:2], IsDiskMarked: true}, status: &control.Status{AvailableBytes: 8 * testSize}})
	}
	for index, pair := range pairs {
		unit := unitView{Unit: metadata.Unit{ID: base.UnitID(index + 1), Mirror: base.ReplicaSet{Epoch: 1}.AddInSync(1)}, primary: &control.Status{SizeBytes: testSize, AllocatedBytes: testSize}}
		unit.Designator = make([]byte, len(control.Designator{}))
		for name := range strings.FieldsSeq(pair) {
			slot := c.getSlot(name)
			slot.State, slot.Unit, slot.status.NewestTerm = metadata.SlotAssigned, unit.ID, 1
			unit.Replicas = append(unit.Replicas, slot.Replica)
		}
		c.units = append(c.units, unit)
	}
	return c
}

func (c *clusterView) getSlot(name string) *slotView {
	return &c.slots[slices.IndexFunc(c.slots, func(slot slotView) bool { return slot.Name == name })]
}

// silenceSlots silences the slots that start with prefix. The units of the secondaries among them become overdue.
func (c *clusterView) silenceSlots(prefix string) {
	for index := range c.slots {
		if strings.HasPrefix(c.slots[index].Name, prefix) {
			c.slots[index].status = nil
		}
	}
	for index := range c.units {
		if unit := &c.units[index]; strings.HasPrefix(unit.getSecondaryName(), prefix) {
			unit.Mirror, unit.isOverdue = unit.Mirror.BeginEpoch(0), true
		}
	}
}

func (c *clusterView) retireSlot(name string) {
	slot := c.getSlot(name)
	slot.State, slot.Unit, slot.RetirementEpoch = metadata.SlotRetired, 1, 1
	slot.status.NewestTerm = 1
}

func TestPlanReplacements(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*clusterView)
		expected string // The target, or a part of the wait reason. Empty if nothing is due.
	}{
		"DiskWithoutSharedUnits": {func(*clusterView) {}, "c110"},
		"SmallSlot":              {func(c *clusterView) { c.getSlot("c110").Size-- }, "c001"},
		"FullDisk":               {func(c *clusterView) { c.getSlot("c110").status.AvailableBytes = testSize }, "c001"},
		"UnknownData":            {func(c *clusterView) { c.getSlot("c110").status.NewestTerm = 1 }, "c001"},
		"UnmountedDisk":          {func(c *clusterView) { c.getSlot("c110").status.LacksMarker = true }, "c001"},
		"FailedDisk":             {func(c *clusterView) { c.getSlot("c110").IsDiskFailed = true }, "c001"},
		"Probation":              {func(c *clusterView) { c.getSlot("c110").isOnProbation = true }, "c001"},
		"TargetInMaintenance":    {func(c *clusterView) { c.machines["c1"] = metadata.Machine{Name: "c1", MaintenanceEnd: 1} }, "c001"},
		"OnlyTheSurvivorsRack": {func(c *clusterView) {
			for _, name := range []string{"b100", "c001", "c110"} {
				c.getSlot(name).IsDiskFailed = true
			}
		}, "outside rack a"},
		"MachineAsDomain":       {func(c *clusterView) { c.settings.SeparatesRacks = false }, "a100"},
		"FreeSlotBeforeOwnCopy": {func(c *clusterView) { c.retireSlot("c110") }, "c001"},
		"OwnCopyAsLastResort":   {func(c *clusterView) { c.retireSlot("c110"); c.getSlot("c001").status = nil }, "c110"},
		"KeptCopyJustAfterDiskRestore": {func(c *clusterView) {
			c.retireSlot("c001")
			c.getSlot("c001").IsDiskMarked, c.getSlot("a000").status.Mirror.UncopiedBlockEpoch = false, 1
		}, "c001"},
		"BusySourceDisk":         {func(c *clusterView) { c.units[1].Mirror = base.ReplicaSet{Epoch: 2} }, "another rebuild"},
		"Paused":                 {func(c *clusterView) { c.settings.IsPaused = true }, "paused"},
		"SilentPrimary":          {func(c *clusterView) { c.units[0].primary = nil }, "does not serve"},
		"Maintenance":            {func(c *clusterView) { c.machines["b0"] = metadata.Machine{Name: "b0", MaintenanceEnd: 1} }, ""},
		"SilentRack":             {func(c *clusterView) { c.silenceSlots("b1") }, ""},
		"OverAThirdSilent":       {func(c *clusterView) { c.silenceSlots("a1"); c.silenceSlots("c1") }, ""},
		"FailedDiskInSilentRack": {func(c *clusterView) { c.silenceSlots("b1"); c.getSlot("b000").IsDiskFailed = true }, "c110"},
		"RackWithReplacedMachine": {func(c *clusterView) {
			c.retireSlot("b100")
			c.silenceSlots("b1")
		}, "c110"},
		"LastCopyOutsideMaintenance": {func(c *clusterView) {
			c.units[0].Mirror, c.getSlot("b000").IsDiskFailed = c.units[1].Mirror, true
			c.machines["a0"] = metadata.Machine{Name: "a0", MaintenanceEnd: 1}
		}, "in maintenance"},
		"RepeatedStalls": {func(c *clusterView) {
			c.getSlot("b000").status = new(control.Status)
			c.retireSlot("c001")
			c.retireSlot("b100")
		}, "2 replacements have not made progress"},
	} {
		c := newView("a100 b100 c001 c110", "a000 b000", "a001 c000")
		c.getSlot("b100").Size--
		c.silenceSlots("b0")
		test.change(c)
		var actual string
		for _, r := range c.planReplacements() {
			actual += cmp.Or(r.target, r.waitReason)
		}
		if !strings.Contains(actual, test.expected) || test.expected == "" && actual != "" {
			t.Errorf("%s: the plan is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestPlannedRebuildsShareNoDiskAndSpanRacks(t *testing.T) {
	var replacementCount int
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var names, pairs []string
		for index := range 3 * 2 * 2 * 3 {
			names = append(names, fmt.Sprintf("%c%d%d%d", 'a'+index%3, index/3%2, index/6%2, index/12))
		}
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		for range 12 {
			if names[0][0] != names[1][0] && names[0][:2] != "a0" {
				pairs, names = append(pairs, names[0]+" "+names[1]), names[2:]
			} else {
				names = append(names[1:], names[0])
			}
		}
		c := newView(strings.Join(names, " "), pairs...)
		c.silenceSlots("a0")
		var disks []string
		for _, r := range c.planReplacements() {
			if survivor := r.unit.GetPrimary().Name; r.target != "" {
				if r.target[0] == survivor[0] || !c.isFree(*c.getSlot(r.target)) || slices.Contains(disks, r.target[:3]) || slices.Contains(disks, survivor[:3]) {
					t.Fatalf("seed %d: %s is rebuilt onto %s while the disks %v are busy", seed, survivor, r.target, disks)
				}
				disks, replacementCount = append(disks, r.target[:3], survivor[:3]), replacementCount+1
			}
		}
	}
	if replacementCount < 200 {
		t.Errorf("only %d replacements were planned", replacementCount)
	}
}

// The first unit would prefer the slot in rack c, which is the only one that the second can use.
func TestTargetLeavesASlotForEachOtherUnit(t *testing.T) {
	c := newView("c100 d100", "b000 a000", "d000 a010")
	if names := c.listUnprotectedMachines(); len(names) > 0 {
		t.Errorf("the unprotected machines are %v", names)
	}
	c.silenceSlots("a0")
	if plan := c.planReplacements(); plan[0].target != "d100" || plan[1].target != "c100" {
		t.Errorf("the targets are %q and %q, expected d100 and c100", plan[0].target, plan[1].target)
	}
}

func TestSlotIsReservedForTheUnitThatAlreadyWaits(t *testing.T) {
	c := newView("c000", "a000 b000", "a100 b100")
	if !c.canReplace(2, "b100") || len(c.listUnprotectedMachines()) > 0 {
		t.Errorf("the free slot does not count; the unprotected machines are %v", c.listUnprotectedMachines())
	}
	if c.silenceSlots("b0"); c.canReplace(2, "b100") || !c.canReplace(1, "b000") {
		t.Error("the only free slot is not kept for the unit that has one copy")
	}
	c = newView("c000 c100", "a000 b000", "a100 b100")
	c.getSlot("c100").Size, c.getSlot("b000").IsDiskFailed = 0, true
	if c.silenceSlots("b1"); c.planReplacements()[0].unit.ID != 2 || c.planReplacements()[0].target != "c000" {
		t.Error("a unit that still has two copies gets the only slot")
	}
	if actual := newView("c000", "a000 b000", "a010 b100").listUnprotectedMachines(); !slices.Equal(actual, []string{"a0"}) {
		t.Errorf("the unprotected machines are %v, expected a0", actual)
	}
}

func TestStallTimerSumsSilencesButNotSlowProgress(t *testing.T) {
	var timer stallTimer
	primary, secondary := new(control.Status), new(control.Status)
	for step := range 100 {
		if primary.Mirror.CopiedBytes += uint64(step % 2); timer.advance(testTimeout/3, testTimeout, primary, secondary) {
			t.Fatal("a rebuild that makes progress is overdue")
		}
	}
	for outage := 1; outage <= 4; outage++ {
		if isOverdue := timer.advance(testTimeout/4, testTimeout, primary, nil); isOverdue != (outage == 4) {
			t.Fatalf("after %d outages of a quarter of the timeout, the result is %t", outage, isOverdue)
		}
		primary.Mirror.ResyncOffset++
		timer.advance(time.Second, testTimeout, primary, secondary)
	}
}
