package metadata

import (
	"iter"
	"math/bits"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// spacePool is a set of unallocated blocks, as maximal runs. A second index
// segregates the runs by size, so that finding one takes logarithmic time
// however fragmented the pool is, and small requests consume small runs.
type spacePool struct {
	runs       table.Grouped[base.UnitID, base.DeviceOffset, base.DeviceOffset] // Start to end.
	runsBySize table.Grouped[sizeClass, base.DeviceOffset, base.DeviceOffset]
	totals     table.Map[base.UnitID, uint64]
}

// sizeClass groups the runs of one unit whose lengths have the same highest bit.
type sizeClass uint64

const classesPerUnit = 64

func getSizeClass(unit base.UnitID, length uint64) sizeClass {
	return sizeClass(unit)*classesPerUnit + sizeClass(bits.Len64(length)-1)
}

func (p *spacePool) getTotal(unit base.UnitID) uint64 {
	total, _ := p.totals.Get(unit)
	return total
}

// findRun returns the run that contains offset.
func (p *spacePool) findRun(unit base.UnitID, offset base.DeviceOffset) (base.DeviceRange, bool) {
	row, found := p.runs.Floor(unit, offset)
	return base.DeviceRange{Start: row.Key, End: row.Value}, found && offset < row.Value
}

// scan iterates over the parts of the non-empty bounds that are in the pool.
func (p *spacePool) scan(unit base.UnitID, bounds base.DeviceRange) iter.Seq[base.DeviceRange] {
	return func(yield func(base.DeviceRange) bool) {
		first := bounds.Start
		if run, found := p.findRun(unit, first); found {
			first = run.Start
		}
		for start, end := range p.runs.ScanFrom(unit, first) {
			if start >= bounds.End || !yield(bounds.Intersect(base.DeviceRange{Start: start, End: end})) {
				return
			}
		}
	}
}

// listGaps returns the parts of bounds that are not in the pool.
func (p *spacePool) listGaps(unit base.UnitID, bounds base.DeviceRange) (gaps []base.DeviceRange) {
	remaining := bounds
	for run := range p.scan(unit, bounds) {
		if run.Start > remaining.Start {
			gaps = append(gaps, base.DeviceRange{Start: remaining.Start, End: run.Start})
		}
		remaining.Start = run.End
	}
	if !remaining.IsEmpty() {
		gaps = append(gaps, remaining)
	}
	return gaps
}

// findFit returns, clipped to bounds, a short run of at least length bytes, or else one of the longest.
func (p *spacePool) findFit(unit base.UnitID, length uint64, bounds base.DeviceRange) (run base.DeviceRange) {
	selectIfLonger := func(candidate base.DeviceRange) {
		candidate = candidate.Intersect(bounds)
		if run.Length() < min(length, candidate.Length()) {
			run = candidate
		}
	}
	selectFrom := func(class sizeClass) {
		if row, found := p.runsBySize.Ceiling(class, bounds.Start); found {
			selectIfLonger(base.DeviceRange{Start: row.Key, End: row.Value})
		}
	}
	first := getSizeClass(unit, length)
	for class := first; class <= getSizeClass(unit, MaxUnitSize) && run.Length() < length; class++ {
		selectFrom(class)
	}
	for class := first - 1; class >= getSizeClass(unit, base.BlockSize) && run.IsEmpty(); class-- {
		selectFrom(class)
	}
	if straddling, found := p.findRun(unit, bounds.Start); found && straddling.Start < bounds.Start {
		selectIfLonger(straddling)
	}
	return run
}

// maxProbedRunCount bounds the search for an aligned run in one size class.
const maxProbedRunCount = 64

// alignRun returns the aligned default extents in run, or else those of another
// run inside bounds, or else run. seed selects where the search starts.
func (p *spacePool) alignRun(unit base.UnitID, run, bounds base.DeviceRange, seed uint64) base.DeviceRange {
	if aligned := alignToExtents(run); !aligned.IsEmpty() {
		return aligned
	}
	const hashMultiplier = 0x9e3779b97f4a7c15
	pivot, _ := bits.Mul64(seed*hashMultiplier, uint64(bounds.End))
	// Only the first class has runs without an aligned extent. They gather at the lowest offsets, where findFit looks.
	for class := getSizeClass(unit, DefaultExtentSize); class <= getSizeClass(unit, MaxUnitSize); class++ {
		for _, first := range [...]base.DeviceOffset{base.DeviceOffset(pivot), 0} {
			probedCount := 0
			for start, end := range p.runsBySize.ScanFrom(class, first) {
				if aligned := alignToExtents(bounds.Intersect(base.DeviceRange{Start: start, End: end})); !aligned.IsEmpty() {
					return aligned
				}
				probedCount++
				if probedCount == maxProbedRunCount {
					break
				}
			}
		}
	}
	return run
}

// alignToExtents returns the largest part of r whose ends are multiples of DefaultExtentSize.
func alignToExtents(r base.DeviceRange) base.DeviceRange {
	start := (r.Start + DefaultExtentSize - 1) / DefaultExtentSize * DefaultExtentSize
	return base.DeviceRange{Start: start, End: max(start, r.End/DefaultExtentSize*DefaultExtentSize)}
}

// add inserts r, which must not overlap the pool.
func (p *spacePool) add(unit base.UnitID, r base.DeviceRange) {
	p.totals.Set(unit, p.getTotal(unit)+r.Length())
	if previous, found := p.findRun(unit, r.Start-1); found {
		p.deleteRun(unit, previous)
		r.Start = previous.Start
	}
	if next, found := p.findRun(unit, r.End); found {
		p.deleteRun(unit, next)
		r.End = next.End
	}
	p.insertRun(unit, r)
}

// remove takes the non-empty r out of the pool. It returns false unless the pool contains all of it.
func (p *spacePool) remove(unit base.UnitID, r base.DeviceRange) bool {
	run, found := p.findRun(unit, r.Start)
	if !found || !run.Covers(r) {
		return false
	}
	p.totals.Set(unit, p.getTotal(unit)-r.Length())
	p.deleteRun(unit, run)
	p.insertRun(unit, base.DeviceRange{Start: run.Start, End: r.Start})
	p.insertRun(unit, base.DeviceRange{Start: r.End, End: run.End})
	return true
}

func (p *spacePool) removeUnit(unit base.UnitID) {
	for _, start := range p.runs.Keys(unit) {
		run, _ := p.findRun(unit, start)
		p.deleteRun(unit, run)
	}
	p.totals.Delete(unit)
}

func (p *spacePool) insertRun(unit base.UnitID, run base.DeviceRange) {
	if !run.IsEmpty() {
		p.runs.Set(unit, run.Start, run.End)
		p.runsBySize.Set(getSizeClass(unit, run.Length()), run.Start, run.End)
	}
}

func (p *spacePool) deleteRun(unit base.UnitID, run base.DeviceRange) {
	p.runs.Delete(unit, run.Start)
	p.runsBySize.Delete(getSizeClass(unit, run.Length()), run.Start)
}
