// Package space keeps the unallocated blocks of the units, and decides which of them an allocation takes.
// Its tables are part of metadata.State, so it is deterministic and its changes can be undone.
package space

import (
	"fmt"
	"iter"
	"math/bits"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

const (
	// MaxUnitSize is the size of the largest unit, in bytes.
	MaxUnitSize = 1 << 56
	// DefaultExtentSize is the allocation granularity of images and large files, to which their extents are aligned.
	DefaultExtentSize = 4 << 20
)

// WholeUnit returns a range that covers any unit.
func WholeUnit() base.DeviceRange { return base.DeviceRange{End: MaxUnitSize} }

// Pool is a set of unallocated blocks, as maximal runs. A second index
// segregates the runs by size, so that finding one takes logarithmic time
// however fragmented the pool is, and small requests consume small runs.
type Pool struct {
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

// ListTables returns the tables of p, in snapshot order.
func (p *Pool) ListTables() []table.Table {
	return []table.Table{table.OfGrouped(&p.runs), table.OfGrouped(&p.runsBySize), table.OfMap(&p.totals)}
}

// CountRuns returns the number of maximal runs on all units.
func (p *Pool) CountRuns() int { return p.runs.Len() }

// GetTotal returns the bytes of unit that are in the pool.
func (p *Pool) GetTotal(unit base.UnitID) uint64 {
	total, _ := p.totals.Get(unit)
	return total
}

// FindRun returns the run that contains offset.
func (p *Pool) FindRun(unit base.UnitID, offset base.DeviceOffset) (base.DeviceRange, bool) {
	row, found := p.runs.Floor(unit, offset)
	return base.DeviceRange{Start: row.Key, End: row.Value}, found && offset < row.Value
}

// Scan iterates over the parts of the non-empty bounds that are in the pool.
func (p *Pool) Scan(unit base.UnitID, bounds base.DeviceRange) iter.Seq[base.DeviceRange] {
	return func(yield func(base.DeviceRange) bool) {
		first := bounds.Start
		if run, found := p.FindRun(unit, first); found {
			first = run.Start
		}
		for start, end := range p.runs.ScanFrom(unit, first) {
			if start >= bounds.End || !yield(bounds.Intersect(base.DeviceRange{Start: start, End: end})) {
				return
			}
		}
	}
}

// ListGaps returns the parts of bounds that are not in the pool.
func (p *Pool) ListGaps(unit base.UnitID, bounds base.DeviceRange) (gaps []base.DeviceRange) {
	remaining := bounds
	for run := range p.Scan(unit, bounds) {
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

// FindFit returns, clipped to bounds, a short run of at least length bytes, or else one of the longest.
func (p *Pool) FindFit(unit base.UnitID, length uint64, bounds base.DeviceRange) (run base.DeviceRange) {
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
	if straddling, found := p.FindRun(unit, bounds.Start); found && straddling.Start < bounds.Start {
		selectIfLonger(straddling)
	}
	return run
}

// maxProbedRunCount bounds the search for an aligned run in one size class.
const maxProbedRunCount = 64

// alignRun returns the aligned default extents in run, or else those of another
// run inside bounds, or else run. seed selects where the search starts.
func (p *Pool) alignRun(unit base.UnitID, run, bounds base.DeviceRange, seed uint64) base.DeviceRange {
	if aligned := alignToExtents(run); !aligned.IsEmpty() {
		return aligned
	}
	const hashMultiplier = 0x9e3779b97f4a7c15
	pivot, _ := bits.Mul64(seed*hashMultiplier, uint64(bounds.End))
	// Only the first class has runs without an aligned extent. They gather at the lowest offsets, where FindFit looks.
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

// Add inserts r, which must not overlap the pool.
func (p *Pool) Add(unit base.UnitID, r base.DeviceRange) {
	p.totals.Set(unit, p.GetTotal(unit)+r.Length())
	if previous, found := p.FindRun(unit, r.Start-1); found {
		p.deleteRun(unit, previous)
		r.Start = previous.Start
	}
	if next, found := p.FindRun(unit, r.End); found {
		p.deleteRun(unit, next)
		r.End = next.End
	}
	p.insertRun(unit, r)
}

// Remove takes the non-empty r out of the pool. It returns false unless the pool contains all of it.
func (p *Pool) Remove(unit base.UnitID, r base.DeviceRange) bool {
	run, found := p.FindRun(unit, r.Start)
	if !found || !run.Covers(r) {
		return false
	}
	p.totals.Set(unit, p.GetTotal(unit)-r.Length())
	p.deleteRun(unit, run)
	p.insertRun(unit, base.DeviceRange{Start: run.Start, End: r.Start})
	p.insertRun(unit, base.DeviceRange{Start: r.End, End: run.End})
	return true
}

// RemoveUnit takes all blocks of unit out of the pool.
func (p *Pool) RemoveUnit(unit base.UnitID) {
	for _, start := range p.runs.Keys(unit) {
		run, _ := p.FindRun(unit, start)
		p.deleteRun(unit, run)
	}
	p.totals.Delete(unit)
}

func (p *Pool) insertRun(unit base.UnitID, run base.DeviceRange) {
	if !run.IsEmpty() {
		p.runs.Set(unit, run.Start, run.End)
		p.runsBySize.Set(getSizeClass(unit, run.Length()), run.Start, run.End)
	}
}

func (p *Pool) deleteRun(unit base.UnitID, run base.DeviceRange) {
	p.runs.Delete(unit, run.Start)
	p.runsBySize.Delete(getSizeClass(unit, run.Length()), run.Start)
}

// Check verifies the size index and the total of unit.
func (p *Pool) Check(unit base.UnitID) (problems []string) {
	var total uint64
	for start, end := range p.runs.Scan(unit) {
		total += uint64(end - start)
		if indexedEnd, _ := p.runsBySize.Get(getSizeClass(unit, uint64(end-start)), start); indexedEnd != end {
			problems = append(problems, fmt.Sprintf("free bytes %d to %d are missing from the size index", start, end))
		}
	}
	if total != p.GetTotal(unit) {
		problems = append(problems, fmt.Sprintf("it counts %d free bytes, expected %d", p.GetTotal(unit), total))
	}
	return problems
}
