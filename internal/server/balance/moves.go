// Package balance plans the steps of `unit rebalance`. Its functions are pure. See docs/balance.md.
package balance

import (
	"cmp"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// A unit takes part from its trigger on, and until it reaches its target. The gap between the two absorbs later fluctuations.
const (
	loadTrigger, loadTarget = 0.15, 0.08
	fillTrigger, fillTarget = 0.05, 0.04
	// maxReceivedLoad is the excess up to which a move for space may raise a load. It is below loadTrigger, so no move for load undoes that one.
	maxReceivedLoad = 0.11
	// maxIdleLoad, relative to the mean, is that of an image which may raise a load further, up to loadTrigger.
	maxIdleLoad = 0.003
	// minLoadGain, relative to the mean, keeps nearly idle images from moving for their load.
	minLoadGain = 0.001
	// minFillGain, relative to the image's size, excludes a move that only exchanges the roles of two units.
	minFillGain = 0.1
	// maxDestinationFill leaves a destination space for the growth of its images.
	maxDestinationFill = 0.9
	// moveOverheadBytes is the cost of any move. It makes one large image better than several small ones.
	moveOverheadBytes = 4 << 20
)

// Usage is what an image or a unit holds, and its requests per second.
type Usage struct {
	Bytes, Load float64
}

// Add returns u + other.
func (u Usage) Add(other Usage) Usage { return Usage{u.Bytes + other.Bytes, u.Load + other.Load} }

// Subtract returns u - other.
func (u Usage) Subtract(other Usage) Usage { return Usage{u.Bytes - other.Bytes, u.Load - other.Load} }

// Image is an image that may move.
type Image struct {
	ID base.FileID
	Usage
	// IsSplit means that it has extents outside its home. They count for the home, and the plan joins them.
	IsSplit bool
}

// Unit may give and receive images.
type Unit struct {
	ID       base.UnitID
	Capacity float64
	// Fixed is the usage that cannot move.
	Fixed  Usage
	Images []Image
}

// GetUsage returns the sum of Fixed and Images.
func (u Unit) GetUsage() Usage {
	sum := u.Fixed
	for _, image := range u.Images {
		sum = sum.Add(image.Usage)
	}
	return sum
}

// Move relocates an image. Source equals Destination if it only joins a split one.
type Move struct {
	Image
	Source, Destination base.UnitID
}

// plannedUnit is a unit after the moves so far.
type plannedUnit struct {
	Unit
	usage Usage
	// loadFloor is the least load that any plan could leave on some unit: the mean, the fixed load, or that of the busiest image.
	loadFloor float64
	// peakBytes assumes that images arrive before any leaves.
	peakBytes float64
}

type planner struct {
	units              []*plannedUnit
	meanLoad, meanFill float64
	sources            map[base.FileID]base.UnitID
	// remainingMoveCount also bounds the planning time.
	remainingMoveCount int
}

// PlanMoves returns at most one move for each image, the busiest first. Load takes precedence over space.
func PlanMoves(units []Unit) (moves []Move) {
	p := planner{sources: map[base.FileID]base.UnitID{}, remainingMoveCount: metadata.MaxRebalanceStepCount}
	var total Usage
	var capacity float64
	for _, unit := range units {
		total, capacity = total.Add(unit.GetUsage()), capacity+unit.Capacity
		for _, image := range unit.Images {
			p.sources[image.ID] = unit.ID
		}
	}
	p.meanLoad, p.meanFill = total.Load/float64(len(units)), total.Bytes/capacity
	for _, unit := range units {
		planned := &plannedUnit{Unit: unit, peakBytes: unit.GetUsage().Bytes}
		p.setImages(planned, slices.Clone(unit.Images))
		p.units = append(p.units, planned)
	}
	for previousCount := 0; previousCount != p.remainingMoveCount; {
		previousCount = p.remainingMoveCount
		// A new unit that got the busiest images first could not take its share of the bytes.
		p.planMovesForGoal(fillGoal{p.meanFill})
		p.planMovesForGoal(loadGoal{p.meanLoad})
	}
	for _, unit := range p.units {
		for _, image := range unit.Images {
			if source := p.sources[image.ID]; source != unit.ID || image.IsSplit && unit.usage.Bytes <= maxDestinationFill*unit.Capacity {
				moves = append(moves, Move{image, source, unit.ID})
			}
		}
	}
	slices.SortFunc(moves, func(a, b Move) int { return cmp.Or(cmp.Compare(b.Load, a.Load), cmp.Compare(a.ID, b.ID)) })
	return moves
}

func (p *planner) setImages(unit *plannedUnit, images []Image) {
	unit.Images, unit.loadFloor = images, max(p.meanLoad, unit.Fixed.Load)
	unit.usage = unit.GetUsage()
	for _, image := range images {
		unit.loadFloor = max(unit.loadFloor, image.Load)
	}
}

// planMovesForGoal moves one image at a time for the unit that is the furthest from the goal.
func (p *planner) planMovesForGoal(g goal) {
	pending := slices.DeleteFunc(slices.Clone(p.units), func(unit *plannedUnit) bool { return g.getViolation(unit, true) == 0 })
	for len(pending) > 0 && p.remainingMoveCount > 0 {
		worst := slices.MaxFunc(pending, func(a, b *plannedUnit) int {
			return compareMagnitudes(g.getViolation(a, false), g.getViolation(b, false))
		})
		if !p.improveUnit(g, worst) {
			pending = slices.DeleteFunc(pending, func(unit *plannedUnit) bool { return unit == worst })
		}
	}
}

func compareMagnitudes(a, b float64) int { return cmp.Compare(max(a, -a), max(b, -b)) }

// improveUnit tries the other units, beginning at the opposite extreme, and reports whether it has moved an image.
func (p *planner) improveUnit(g goal, unit *plannedUnit) bool {
	violation := g.getViolation(unit, false)
	if violation == 0 {
		return false
	}
	partners := slices.DeleteFunc(slices.Clone(p.units), func(other *plannedUnit) bool { return other == unit })
	slices.SortStableFunc(partners, func(a, b *plannedUnit) int { return cmp.Compare(violation*g.getLevel(a), violation*g.getLevel(b)) })
	for _, partner := range partners {
		if violation > 0 && p.moveBestImage(g, unit, partner) || violation < 0 && p.moveBestImage(g, partner, unit) {
			return true
		}
	}
	return false
}

// moveBestImage selects the image with the highest gain per byte, and reports false if none has a gain.
func (p *planner) moveBestImage(g goal, source, destination *plannedUnit) bool {
	bestIndex, bestScore := -1, 0.0
	for index, image := range source.Images {
		score := g.getGain(source, destination, image.Usage) / (image.Bytes + moveOverheadBytes)
		if score > bestScore && destination.peakBytes+image.Bytes <= maxDestinationFill*destination.Capacity {
			bestIndex, bestScore = index, score
		}
	}
	if bestIndex < 0 {
		return false
	}
	image := source.Images[bestIndex]
	p.setImages(source, slices.Delete(source.Images, bestIndex, bestIndex+1))
	p.setImages(destination, append(destination.Images, image))
	if p.sources[image.ID] != source.ID {
		source.peakBytes -= image.Bytes
	}
	if p.sources[image.ID] != destination.ID {
		destination.peakBytes += image.Bytes
	}
	p.remainingMoveCount--
	return true
}
