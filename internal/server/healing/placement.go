package healing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// placement chooses slots for a series of units. Each choice counts for the next.
type placement struct {
	clusterView
	excludedMachine string
	isTaken         map[string]bool // By slot.
	isRebuilding    map[base.UnitID]bool
	disks           map[string]*diskLoad
	sharedCounts    map[[2]string]int // The units that two disks share.
	primaryCounts   map[string]int    // By machine.
}

type diskLoad struct {
	replicaCount int
	// promisedBytes will be written by rebuilds that have begun or are planned.
	promisedBytes uint64
	isRebuilding  bool
	// releasableBytes is what the logs of the disk's slots give back as a rebuild fills it.
	releasableBytes uint64
}

// getDataBytes leaves out a busy ring's log, which can exceed the data.
func getDataBytes(status *control.Status) uint64 {
	return status.AllocatedBytes - min(status.AllocatedBytes, status.ReleasableBytes)
}

func (c clusterView) newPlacement() *placement {
	p := &placement{
		clusterView: c, isTaken: map[string]bool{}, isRebuilding: map[base.UnitID]bool{},
		disks: map[string]*diskLoad{}, sharedCounts: map[[2]string]int{}, primaryCounts: map[string]int{},
	}
	for _, slot := range c.slots {
		if slot.status != nil {
			p.getLoad(slot).releasableBytes += slot.status.ReleasableBytes
		}
	}
	for _, unit := range c.units {
		primary, _ := c.findSlot(unit.GetPrimary().Name)
		secondary, _ := c.findSlot(unit.getSecondaryName())
		p.addPair(primary, secondary)
		if !unit.Mirror.IsRedundant() && !unit.isOverdue && unit.primary != nil && secondary.status != nil && !secondary.IsDiskFailed {
			p.isRebuilding[unit.ID] = !unit.primary.Mirror.IsPeerExcluded // A slow replica keeps its claim to a slot.
			p.addRebuild(primary, secondary, getDataBytes(unit.primary)-min(getDataBytes(unit.primary), getDataBytes(secondary.status)))
		}
	}
	return p
}

func (p *placement) getLoad(slot slotView) *diskLoad {
	name := slot.GetDiskName()
	if p.disks[name] == nil {
		p.disks[name] = new(diskLoad)
	}
	return p.disks[name]
}

func getDiskPair(a, b slotView) [2]string {
	return [2]string{min(a.GetDiskName(), b.GetDiskName()), max(a.GetDiskName(), b.GetDiskName())}
}

func (p *placement) addPair(primary, secondary slotView) {
	p.isTaken[primary.Name], p.isTaken[secondary.Name] = true, true
	p.getLoad(primary).replicaCount++
	p.getLoad(secondary).replicaCount++
	p.sharedCounts[getDiskPair(primary, secondary)]++
	p.primaryCounts[primary.Machine]++
}

func (p *placement) addRebuild(source, target slotView, remainingBytes uint64) {
	p.getLoad(source).isRebuilding, p.getLoad(target).isRebuilding = true, true
	p.getLoad(target).promisedBytes += remainingBytes
}

// requirement is what a unit needs from a slot.
type requirement struct{ sizeBytes, allocatedBytes uint64 }

// listTargets returns the slots that could mirror survivor, the best first, or else the reason that there is none.
func (p *placement) listTargets(survivor slotView, needed requirement, isCandidate func(slotView) bool) (targets []slotView, waitReason string) {
	domain := p.getDomain(survivor)
	waitReason = fmt.Sprintf("no usable free slot is outside %s, which has the other copy; see 'fencefs disk list'", domain)
	for _, slot := range p.slots {
		switch {
		case p.isTaken[slot.Name] || slot.Machine == p.excludedMachine || !isCandidate(slot) || p.getDomain(slot) == domain:
		case slot.Size < needed.sizeBytes:
			waitReason = fmt.Sprintf("slot %s is smaller than the unit's %d bytes", slot.Name, needed.sizeBytes)
		case slot.status.AvailableBytes+p.getLoad(slot).releasableBytes+getDataBytes(slot.status) < needed.allocatedBytes+reserveBytes+p.getLoad(slot).promisedBytes:
			waitReason = fmt.Sprintf("the disk of slot %s lacks space for the unit's %d bytes of data", slot.Name, needed.allocatedBytes)
		default:
			targets = append(targets, slot)
		}
	}
	slices.SortStableFunc(targets, func(a, b slotView) int {
		return cmp.Or(
			cmp.Compare(p.sharedCounts[getDiskPair(survivor, a)], p.sharedCounts[getDiskPair(survivor, b)]),
			cmp.Compare(p.getLoad(a).replicaCount, p.getLoad(b).replicaCount),
			cmp.Compare(a.Size, b.Size))
	})
	return targets, waitReason
}

func getRequirement(unit unitView) requirement {
	if unit.primary == nil {
		return requirement{sizeBytes: unit.Size}
	}
	return requirement{unit.primary.SizeBytes, getDataBytes(unit.primary)}
}

// placeRebuild returns the slot that replaces old now, or why there is none. A disk takes part in one rebuild at a time.
// Where it can, it leaves a slot for each other unit that will need one.
func (p *placement) placeRebuild(unit unitView, survivor, old slotView) (target, waitReason string) {
	needed := getRequirement(unit)
	targets, waitReason := p.listTargets(survivor, needed, p.isFree)
	isKept := func(slot slotView) bool {
		slot.IsDiskMarked = true // The copy proves the mount, which `disk restore` has briefly made unknown.
		return p.isUsable(slot) && slot.IsReplacedIn(unit.ID) && p.isKeptForLostBlock(slot, unit)
	}
	if kept, _ := p.listTargets(survivor, needed, isKept); len(kept) > 0 {
		// The mirror then repairs the block from that copy. The first to be replaced is the likeliest to have it.
		targets = []slotView{slices.MinFunc(kept, func(a, b slotView) int { return cmp.Compare(a.RetirementEpoch, b.RetirementEpoch) })}
	}
	if len(targets) == 0 { // An earlier replica that is back could otherwise not be used, since it is erased only after a rebuild.
		targets, _ = p.listTargets(survivor, needed, func(slot slotView) bool {
			return p.isUsable(slot) && slot.IsReplacedIn(unit.ID) && (slot.status.IsEmpty() || holdsReplacedCopy(slot.ReplicaSlot, unit.Unit, slot.status))
		})
	}
	const busy = "another rebuild uses its disks first"
	if len(targets) == 0 {
		return "", waitReason
	} else if p.getLoad(survivor).isRebuilding {
		return "", busy
	}
	others := p.listWaitingChoices(unit.ID)
	matchCount := countMatches(others, "")
	if harmless := slices.DeleteFunc(slices.Clone(targets), func(slot slotView) bool { return countMatches(others, slot.Name) < matchCount }); len(harmless) > 0 {
		targets = harmless
	}
	if targets = slices.DeleteFunc(targets, func(slot slotView) bool { return p.getLoad(slot).isRebuilding }); len(targets) == 0 {
		return "", busy
	}
	// Another slot of the old disk may share the old replica's fault.
	chosen := targets[max(0, slices.IndexFunc(targets, func(slot slotView) bool { return slot.GetDiskName() != old.GetDiskName() }))]
	p.isTaken[chosen.Name], p.isRebuilding[unit.ID] = true, true
	p.sharedCounts[getDiskPair(survivor, chosen)]++
	p.getLoad(chosen).replicaCount++
	p.addRebuild(survivor, chosen, needed.allocatedBytes)
	return chosen.Name, ""
}

// listChoices names the free slots that could replace the replica of unit called name, now or after other rebuilds.
func (p *placement) listChoices(unit unitView, name string) (names []string) {
	old, _ := p.findSlot(name)
	survivorName := unit.GetPrimary().Name
	if name == survivorName {
		survivorName = unit.getSecondaryName()
	}
	survivor, isDeclared := p.findSlot(survivorName)
	targets, _ := p.listTargets(survivor, getRequirement(unit), func(slot slotView) bool {
		return isDeclared && p.isFree(slot) && slot.GetDiskName() != old.GetDiskName()
	})
	for _, target := range targets {
		names = append(names, target.Name)
	}
	return names
}

// listWaitingChoices returns the choices of each unit but excluded that lacks a copy, and has no working rebuild.
func (p *placement) listWaitingChoices(excluded base.UnitID) (choices [][]string) {
	for _, unit := range p.units {
		if unit.ID != excluded && unit.IsDegraded() && !p.isRebuilding[unit.ID] {
			choices = append(choices, p.listChoices(unit, unit.getSecondaryName()))
		}
	}
	return choices
}

// countMatches returns how many elements of choices can each get one of their slots, other than excluded: a maximum bipartite matching.
func countMatches(choices [][]string, excluded string) int {
	owners := map[string]int{}
	var augment func(index int, isVisited map[string]bool) bool
	augment = func(index int, isVisited map[string]bool) bool {
		for _, mayDisplace := range [...]bool{false, true} {
			for _, name := range choices[index] {
				if owner, isOwned := owners[name]; !isVisited[name] && isOwned == mayDisplace {
					if isVisited[name] = true; !isOwned || augment(owner, isVisited) {
						owners[name] = index
						return true
					}
				}
			}
		}
		return false
	}
	for index := range choices {
		augment(index, map[string]bool{excluded: true})
	}
	return len(owners)
}

// placeUnit returns the primary and the secondary of a new unit. With sizeBytes 0, any size fits.
func (p *placement) placeUnit(sizeBytes uint64) (pair [2]slotView, err error) {
	primaries := slices.DeleteFunc(slices.Clone(p.slots), func(slot slotView) bool { return !p.isFree(slot) || slot.Size < sizeBytes })
	slices.SortStableFunc(primaries, func(a, b slotView) int {
		return cmp.Or(cmp.Compare(p.getLoad(a).replicaCount, p.getLoad(b).replicaCount), cmp.Compare(p.primaryCounts[a.Machine], p.primaryCounts[b.Machine]))
	})
	for _, primary := range primaries {
		if targets, _ := p.listTargets(primary, requirement{sizeBytes: sizeBytes}, p.isFree); len(targets) > 0 {
			return [2]slotView{primary, targets[0]}, nil
		}
	}
	return pair, fmt.Errorf("%w: no two free slots that fit are in different failure domains; see 'fencefs disk list'", metadata.ErrNoSpace)
}
