package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
)

type fileOnUnit struct {
	file base.FileID
	unit base.UnitID
}

// checkStorage verifies that extents, archive areas and free space tile every unit exactly,
// and that the usage counters agree with the extents.
func (c *checker) checkStorage() {
	rangesByUnit := make(map[base.UnitID][]base.DeviceRange)
	usage := make(map[fileOnUnit]uint64)
	addExtent := func(file base.FileID, extent base.Extent) {
		rangesByUnit[extent.Unit] = append(rangesByUnit[extent.Unit], extent.StorageRange())
		usage[fileOnUnit{file, extent.Unit}] += extent.Range.Length()
	}
	c.checkExtentMap(&c.committed, addExtent)
	c.checkExtentMap(&c.provisional, func(file base.FileID, extent base.Extent) {
		addExtent(file, extent)
		for range c.committed.scan(file, extent.Range) {
			c.report("offset %d of file %d is both provisional and committed", extent.Range.Start, file)
		}
	})
	for file, relocation := range c.relocations.All() {
		for _, move := range relocation.Moves {
			addExtent(file, move.Target)
		}
	}
	c.checkUsage(usage)
	for id, unit := range c.units.All() {
		c.checkTiling(unit, slices.Concat(rangesByUnit[id], slices.Concat(unit.Archive.Areas[:]...), c.checkPool(&c.free.Zeroed, unit), c.checkPool(&c.free.Dirty, unit)))
		delete(rangesByUnit, id)
	}
	if len(rangesByUnit) > 0 {
		c.report("extents refer to %d missing units", len(rangesByUnit))
	}
}

func (c *checker) checkExtentMap(extents *extentMap, visit func(base.FileID, base.Extent)) {
	var previousFile base.FileID
	var previousEnd base.FileOffset
	for row := range extents.rows.All() {
		extent := row.Value.toExtent(row.Key)
		if extent.Range.IsEmpty() || row.Group == previousFile && row.Key < previousEnd {
			c.report("extent at offset %d of file %d is empty or overlaps its predecessor", row.Key, row.Group)
		}
		previousFile, previousEnd = row.Group, extent.Range.End
		visit(row.Group, extent)
	}
}

func (c *checker) checkUsage(expected map[fileOnUnit]uint64) {
	if len(expected) != c.usage.Len() {
		c.report("there are %d usage counters, expected %d", c.usage.Len(), len(expected))
	}
	for row := range c.usage.All() {
		if byteCount := expected[fileOnUnit{row.Group, row.Key}]; byteCount != row.Value {
			c.report("file %d counts %d bytes on unit %d, expected %d", row.Group, row.Value, row.Key, byteCount)
		}
		if _, found := c.findFileOrDeleted(row.Group); !found {
			c.report("%d bytes of unit %d are leaked: file %d is missing", row.Value, row.Key, row.Group)
		}
	}
}

// checkPool verifies pool, and returns its runs on unit.
func (c *checker) checkPool(pool *space.Pool, unit Unit) []base.DeviceRange {
	for _, problem := range pool.Check(unit.ID) {
		c.report("unit %q: %s", unit.Name, problem)
	}
	return slices.Collect(pool.Scan(unit.ID, space.WholeUnit()))
}

func (c *checker) checkTiling(unit Unit, ranges []base.DeviceRange) {
	slices.SortFunc(ranges, compareStarts)
	var end base.DeviceOffset
	for _, r := range append(ranges, base.NewRange(base.DeviceOffset(unit.Size), 0)) {
		if r.Start > end {
			c.report("bytes %d to %d of unit %q are leaked", end, r.Start, unit.Name)
		} else if r.Start < end {
			c.report("bytes %d to %d of unit %q are owned twice", r.Start, min(end, r.End), unit.Name)
		}
		end = max(end, r.End)
	}
}
