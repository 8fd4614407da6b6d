package store

import "sync/atomic"

// A fault on a page of the index would hold the store's mutex, so an index that does not
// fit in memory would be read one page at a time. Pages are therefore requested first.

// recentRegions holds regions whose pages were requested since the last reset, and so are
// assumed to be in memory. It is only a hint: regions may share an entry.
type recentRegions [65521]atomic.Uint32

func (r *recentRegions) getEntry(region uint32) *atomic.Uint32 { return &r[region%uint32(len(r))] }

func (r *recentRegions) contains(region uint32) bool { return r.getEntry(region).Load() == region+1 }

func (r *recentRegions) add(region uint32) { r.getEntry(region).Store(region + 1) }

func (r *recentRegions) reset() {
	for index := range r {
		if r[index].Load() != 0 {
			r[index].Store(0)
		}
	}
}

// isResident reports whether the pages of a region are assumed to be in memory.
func (x *logIndex) isResident(region uint32) bool {
	return x.isMemoryBacked || x.recent.contains(region)
}

// prefetchEntry starts to read the pages of a block's entry, unless it assumes that they are in memory.
func (x *logIndex) prefetchEntry(number blockNumber) (hasStarted bool) {
	region := number.region()
	if x.isResident(region) {
		return false
	}
	x.locations.prefetchRegions([]uint32{region})
	x.tagTable.prefetchRegions([]uint32{region / tagsPerWord})
	x.copies.Load().prefetchRegions([]uint32{region})
	x.recent.add(region)
	return true
}

// loadEntries reads the pages of the entries of numbers in parallel, and waits
// for them. An error recurs when the entry is accessed.
func (x *logIndex) loadEntries(numbers ...blockNumber) {
	var requested []blockNumber
	for _, number := range numbers {
		if x.prefetchEntry(number) {
			requested = append(requested, number)
		}
	}
	for _, number := range requested {
		_ = x.locations.readEntries(make([]location, 1), number)
		_ = x.tagTable.readEntries(make([]uint64, 1), number/tagsPerWord)
		if copies := x.copies.Load(); copies != nil {
			_ = copies.readEntries(make([]locationCopy, 1), number)
		}
	}
}
