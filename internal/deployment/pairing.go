package deployment

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/fencefs/fencefs/internal/config"
)

func (d *Description) getFailureDomain() string {
	return cmp.Or(d.Healing.FailureDomain, config.FailureDomainMachine)
}

// location is where a slot is, from the largest part to the smallest. Each value is unique in the cluster.
type location struct{ domain, machine, disk string }

// slotPair has the indexes of two locations, the primary's first.
type slotPair [2]int

// deriveUnits pairs slots of equal size across failure domains.
func (d *Description) deriveUnits(slots []Slot) (units []Unit) {
	var sizes []config.Size
	for _, slot := range slots {
		sizes = append(sizes, slot.Size)
	}
	slices.Sort(sizes)
	number := 0
	drawName := func() string {
		for ; ; number++ {
			name := fmt.Sprint("unit", number)
			if !slices.ContainsFunc(slices.Concat(d.Units, units), func(unit Unit) bool { return unit.Name == name }) {
				return name
			}
		}
	}
	for _, size := range slices.Compact(sizes) {
		candidates := slices.DeleteFunc(slices.Clone(slots), func(slot Slot) bool { return slot.Size != size })
		var locations []location
		for _, slot := range candidates {
			locations = append(locations, d.locateSlot(slot))
		}
		pairs := pairSlots(locations)
		if d.Healing.GetTimeout() > 0 {
			pairs = leaveSpareSlots(locations, pairs)
		}
		for _, pair := range pairs {
			units = append(units, Unit{Name: drawName(), Size: size, Replicas: []Node{candidates[pair[0]].Node, candidates[pair[1]].Node}})
		}
	}
	return units
}

func (d *Description) locateSlot(slot Slot) location {
	machine, _ := d.findMachine(slot.Node)
	result := location{"domain " + machine.Name, machine.Name, machine.Name + slot.Disk}
	if d.getFailureDomain() == config.FailureDomainRack {
		result.domain = "domain " + machine.Rack
	}
	return result
}

// pairSlots returns as many pairs across domains as possible. Each takes the domains, machines and disks with the
// most free slots, so every prefix leaves the free slots spread evenly. Ties go to the machines and disks that share the fewest pairs.
func pairSlots(locations []location) (pairs []slotPair) {
	isPaired := make([]bool, len(locations))
	freeCounts, primaryCounts, sharedCounts := map[string]int{}, map[string]int{}, map[[2]string]int{}
	addFree := func(l location, count int) {
		freeCounts[l.domain] += count
		freeCounts[l.machine] += count
		freeCounts[l.disk] += count
	}
	for _, l := range locations {
		addFree(l, 1)
	}
	// takeSlot returns -1 if every free slot is in the domain of peer.
	takeSlot := func(peer location) int {
		best, bestScore := -1, [5]int{}
		for index, l := range locations {
			if isPaired[index] || l.domain == peer.domain {
				continue
			}
			score := [...]int{
				freeCounts[l.domain], freeCounts[l.machine], -sharedCounts[[2]string{peer.machine, l.machine}],
				freeCounts[l.disk], -sharedCounts[[2]string{peer.disk, l.disk}],
			}
			if slices.Compare(score[:], bestScore[:]) > 0 {
				best, bestScore = index, score
			}
		}
		if best >= 0 {
			isPaired[best] = true
			addFree(locations[best], -1)
		}
		return best
	}
	for first := takeSlot(location{}); first >= 0; first = takeSlot(location{}) {
		second := takeSlot(locations[first])
		if second < 0 {
			break
		}
		a, b := locations[first], locations[second]
		for _, shared := range [][2]string{{a.machine, b.machine}, {b.machine, a.machine}, {a.disk, b.disk}, {b.disk, a.disk}} {
			sharedCounts[shared]++
		}
		pair := slotPair{first, second}
		if primaryCounts[b.machine] < primaryCounts[a.machine] {
			pair = slotPair{second, first}
		}
		primaryCounts[locations[pair[0]].machine]++ // It counts primaries less secondaries.
		primaryCounts[locations[pair[1]].machine]--
		pairs = append(pairs, pair)
	}
	return pairs
}

// leaveSpareSlots shortens pairs until the free slots can replace any one machine. If that leaves none, it returns all.
func leaveSpareSlots(locations []location, pairs []slotPair) []slotPair {
	count := sort.Search(len(pairs), func(index int) bool { return !canReplaceAnyMachine(locations, pairs[:index+1]) })
	if count == 0 {
		return pairs
	}
	return pairs[:count]
}

// canReplaceAnyMachine applies Hall's theorem: a lost replica accepts every free slot outside of its machine and its peer's domain.
func canReplaceAnyMachine(locations []location, pairs []slotPair) bool {
	freeCounts := map[string]int{}
	for _, l := range locations {
		freeCounts[l.domain]++
		freeCounts[l.machine]++
	}
	replicaCounts, peerCounts := map[string]int{}, map[location]int{}
	for _, pair := range pairs {
		for side, index := range pair {
			l := locations[index]
			freeCounts[l.domain]--
			freeCounts[l.machine]--
			replicaCounts[l.machine]++
			peerCounts[location{machine: l.machine, domain: locations[pair[1-side]].domain}]++
		}
	}
	for key, peerCount := range peerCounts {
		availableCount := len(locations) - 2*len(pairs) - freeCounts[key.machine]
		if replicaCounts[key.machine] > availableCount || peerCount > availableCount-freeCounts[key.domain] {
			return false
		}
	}
	return true
}
