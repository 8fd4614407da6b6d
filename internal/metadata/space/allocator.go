package space

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// Allocator holds the blocks that nothing owns. Each is in one of its pools, and leaves only from Zeroed (safety rule 11).
type Allocator struct {
	// Zeroed blocks durably read as zeros. The contents of Dirty ones are unknown.
	Zeroed, Dirty Pool
}

// ListTables returns the tables of a, in snapshot order.
func (a *Allocator) ListTables() []table.Table {
	return slices.Concat(a.Zeroed.ListTables(), a.Dirty.ListTables())
}

// Request describes one allocation.
type Request struct {
	Unit base.UnitID
	// Length is the most that is taken, from inside Bounds.
	Length uint64
	Bounds base.DeviceRange
	// Continuation, unless 0, is the end of the preceding extent. Starting there lets the two merge.
	Continuation base.DeviceOffset
	// MustAlign prefers a multiple of DefaultExtentSize. Otherwise each cut would shift the extents
	// that are allocated behind it, and in time all free space would be remainders between them.
	MustAlign bool
	// Seed selects where the search for an aligned run starts.
	Seed uint64
}

// Allocate takes one range of zeroed blocks. request.Bounds must contain some.
func (a *Allocator) Allocate(request Request) base.DeviceRange {
	storage := a.findStorage(request)
	a.Zeroed.Remove(request.Unit, storage)
	return storage
}

func (a *Allocator) findStorage(r Request) base.DeviceRange {
	if r.Continuation != 0 && (!r.MustAlign || r.Continuation%DefaultExtentSize == 0) {
		following := base.NewRange(r.Continuation, r.Length)
		if run, found := a.Zeroed.FindRun(r.Unit, following.Start); found && run.Intersect(r.Bounds).Covers(following) {
			return following
		}
	}
	run := a.Zeroed.FindFit(r.Unit, r.Length, r.Bounds)
	if r.MustAlign {
		run = a.Zeroed.alignRun(r.Unit, run, r.Bounds, r.Seed)
	}
	return base.NewRange(run.Start, min(r.Length, run.Length()))
}

// MarkUnitDirty makes all zeroed blocks of unit dirty, and returns the end of the last one, or 0.
func (a *Allocator) MarkUnitDirty(unit base.UnitID) (end base.DeviceOffset) {
	for run := range a.Zeroed.Scan(unit, WholeUnit()) {
		a.Dirty.Add(unit, run)
		end = run.End
	}
	a.Zeroed.RemoveUnit(unit)
	return end
}

// RemoveUnit drops all blocks of unit.
func (a *Allocator) RemoveUnit(unit base.UnitID) {
	a.Zeroed.RemoveUnit(unit)
	a.Dirty.RemoveUnit(unit)
}
