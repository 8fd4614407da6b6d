package balance

import (
	"cmp"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// tolerance is how far above the mean a unit's fill and load may be without a move.
	tolerance = 0.05
	// maxDestinationFill leaves a destination room for the growth of its images.
	maxDestinationFill = 0.9
	// minGain is the least gain of a move, relative to one that makes two units equal. A move that only
	// exchanges the roles of two units has none, and would be undone after any small change.
	minGain = 0.1
)

// Usage is what a file or a unit holds and serves.
type Usage struct {
	Bytes, Load float64
}

// File is a file that may move.
type File struct {
	ID base.FileID
	Usage
}

// Unit is a unit that may give and receive files. Its Usage includes that of Files.
type Unit struct {
	ID       base.UnitID
	Capacity float64
	Usage
	Files []File
}

// Move relocates a file.
type Move struct {
	File        base.FileID
	Destination base.UnitID
}

// planner minimizes the sum of the squares of the units' fills and loads, both relative to their means.
type planner struct {
	units        []Unit
	meanCapacity float64
	mean         Usage
}

// PlanMoves returns moves, at most one for each file, that even out units. It modifies units.
func PlanMoves(units []Unit) (moves []Move) {
	p, count := planner{units: units}, float64(len(units))
	for _, unit := range units {
		p.meanCapacity += unit.Capacity / count
		p.mean = p.mean.add(unit.Usage, 1/count)
	}
	p.mean = Usage{max(p.mean.Bytes, 1), max(p.mean.Load, float64(base.NegligibleLoad))}
	for {
		move, found := p.applyNextMove()
		if !found {
			return moves
		}
		moves = append(moves, move)
	}
}

func (u Usage) add(other Usage, factor float64) Usage {
	return Usage{u.Bytes + factor*other.Bytes, u.Load + factor*other.Load}
}

// getRatios returns the fill and the load that usage is on unit, relative to the means.
func (p *planner) getRatios(unit *Unit, usage Usage) (fill, load float64) {
	return usage.Bytes / unit.Capacity * p.meanCapacity / p.mean.Bytes, usage.Load / p.mean.Load
}

func (p *planner) getExcess(unit *Unit) float64 {
	fill, load := p.getRatios(unit, unit.Usage)
	return max(fill, load) - 1
}

// getCost weights the fill by the capacity, so that the minimum has equal fills.
func (p *planner) getCost(unit *Unit, usage Usage) float64 {
	fill, load := p.getRatios(unit, usage)
	return fill*fill*unit.Capacity/p.meanCapacity + load*load
}

// applyNextMove relieves the unit with the highest excess that a move can relieve.
func (p *planner) applyNextMove() (Move, bool) {
	slices.SortStableFunc(p.units, func(a, b Unit) int { return cmp.Compare(p.getExcess(&b), p.getExcess(&a)) })
	for index := range p.units {
		source := &p.units[index]
		fileIndex, destination := p.findBestMove(source)
		if destination != nil {
			file := source.Files[fileIndex]
			source.Files = slices.Delete(source.Files, fileIndex, fileIndex+1)
			source.Usage, destination.Usage = source.add(file.Usage, -1), destination.add(file.Usage, 1)
			return Move{file.ID, destination.ID}, true
		}
	}
	return Move{}, false
}

// findBestMove returns a nil destination if no move from source gains enough. It prefers a file whose mix of
// size and load is that of the imbalance. The largest gain would select the busiest files, and leave the fill uneven.
func (p *planner) findBestMove(source *Unit) (bestIndex int, bestDestination *Unit) {
	bestScore := 0.0
	for unitIndex := range p.units {
		destination := &p.units[unitIndex]
		if destination == source || p.getExcess(source) <= tolerance && p.getExcess(destination) >= -tolerance {
			continue
		}
		cost := p.getCost(source, source.Usage) + p.getCost(destination, destination.Usage)
		for index, file := range source.Files {
			received := destination.add(file.Usage, 1)
			gain := cost - p.getCost(source, source.add(file.Usage, -1)) - p.getCost(destination, received)
			fileCost := p.getCost(source, file.Usage) + p.getCost(destination, file.Usage)
			score := gain / math.Sqrt(fileCost)
			if gain > minGain*fileCost && fileCost > 0 && score > bestScore && received.Bytes <= maxDestinationFill*destination.Capacity {
				bestScore, bestIndex, bestDestination = score, index, destination
			}
		}
	}
	return bestIndex, bestDestination
}
