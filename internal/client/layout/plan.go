package layout

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/retention"
)

// maxZeroingSize bounds the commands that one plan turns into.
const maxZeroingSize = 64 << 20

// Access is what a request does to the extents of its range.
type Access uint8

const (
	// AccessRead needs any cached extent.
	AccessRead Access = iota
	// AccessWrite needs writable storage.
	AccessWrite
	// AccessZero needs writable storage too, because a cached hole may belong to a read layout.
	AccessZero
	// AccessZeroExclusive is a zeroing by the holder of a write layout of the whole file. It needs any cached extent.
	AccessZeroExclusive
)

func (a Access) isPermittedBy(extent base.Extent) bool {
	return a == AccessRead || a == AccessZeroExclusive || extentio.IsWritable(extent)
}

// Plan is the next part of a mutation, inside one extent that permits it. Only a Cache
// makes one, so a write can name only writable storage. It is valid until the cache changes.
type Plan struct {
	extent  base.Extent
	sectors base.FileRange
}

// Sectors returns the whole sectors that the plan covers. They fit one record of the write-back log.
func (p Plan) Sectors() base.FileRange { return p.sectors }

// Unit returns the unit of the storage, or for a hole the unit at which the key can be checked.
func (p Plan) Unit() base.UnitID { return p.extent.Unit }

// IsWritable reports whether the plan names storage that data may be written to.
func (p Plan) IsWritable() bool { return extentio.IsWritable(p.extent) }

// PlanMutation plans the start of a write or a zeroing of fileRange. If that is a partial
// sector, the plan covers that one sector, and so reaches outside fileRange.
func (c *Cache) PlanMutation(fileRange base.FileRange, access Access) (plan Plan, isPermitted bool) {
	extent, isCached := c.extents.Find(fileRange.Start)
	if !isCached || !access.isPermittedBy(extent) {
		return Plan{}, false
	}
	length := uint64(min(fileRange.End, extent.Range.End)-fileRange.Start) / base.SectorSize * base.SectorSize
	switch {
	case length == 0 || fileRange.Start%base.SectorSize != 0:
		length = base.SectorSize
	case access == AccessWrite:
		length = min(length, retention.MaxRecordSize)
	case extent.State != base.NoneData:
		length = min(length, maxZeroingSize)
	}
	return Plan{extent, base.NewRange(fileRange.Start/base.SectorSize*base.SectorSize, length)}, true
}

// FindMissing returns fileRange from the first byte on for which the cache does not permit access.
func (c *Cache) FindMissing(fileRange base.FileRange, access Access) (missing base.FileRange, isMissing bool) {
	missing = c.trimPrefix(fileRange, access.isPermittedBy)
	return missing, !missing.IsEmpty()
}
