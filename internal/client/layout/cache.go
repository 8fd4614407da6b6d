// Package layout is a client's cache of one file's extents, and the plans that it permits. It does no I/O.
package layout

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

// Cache has the extents of the layouts that one key holds on a file. The zero value is empty.
type Cache struct {
	extents extentio.Map
	calls   []*Call
}

// Call is a server round trip that runs while the cache is in use.
type Call struct {
	// Mutated is the range whose extents it changes in the server.
	Mutated base.FileRange
	// stale lists the ranges in which the extents of its reply may be out of date.
	stale []base.FileRange
}

// Extents returns a view that is valid until the cache changes. The caller must not modify it.
func (c *Cache) Extents() extentio.Map { return c.extents }

// BeginCall precedes the sending of call, and invalidates what it mutates.
func (c *Cache) BeginCall(call *Call) {
	if !call.Mutated.IsEmpty() {
		c.Invalidate(call.Mutated)
	}
	for _, other := range c.calls {
		if !other.Mutated.IsEmpty() {
			call.stale = append(call.stale, other.Mutated)
		}
	}
	c.calls = append(c.calls, call)
}

// EndCall follows the reply to call, or its failure.
func (c *Cache) EndCall(call *Call) {
	c.calls = slices.DeleteFunc(c.calls, func(other *Call) bool { return other == call })
}

// Merge adds the non-empty extents of the LAYOUTGET reply to call, and may modify
// reply. The cache wins where it may be newer: in the ranges that became stale
// while the call ran, and in writable extents, whose writes the server may not know of.
func (c *Cache) Merge(call *Call, reply extentio.Map) {
	span := reply[0].Range.Join(reply[len(reply)-1].Range)
	for _, fileRange := range call.stale {
		if overlap := fileRange.Intersect(span); !overlap.IsEmpty() {
			reply.Replace(overlap, slices.Collect(c.extents.Clip(overlap))...)
		}
	}
	for cached := range c.extents.Clip(span) {
		if listed, _ := reply.Find(cached.Range.Start); extentio.IsWritable(cached) && listed != cached {
			reply.Insert(cached)
		}
	}
	c.extents.Replace(span, reply...)
}

// Invalidate removes fileRange from the cache, and from the replies that are on their way.
func (c *Cache) Invalidate(fileRange base.FileRange) {
	c.extents.Remove(fileRange)
	for _, call := range c.calls {
		call.stale = append(call.stale, fileRange)
	}
}

// MarkDeallocated turns the cached parts of blocks into holes.
func (c *Cache) MarkDeallocated(blocks base.FileRange) {
	cached := slices.Collect(c.extents.Clip(blocks))
	c.Invalidate(blocks)
	for _, extent := range cached {
		c.extents.Insert(base.Extent{Range: extent.Range, Unit: extent.Unit, State: base.NoneData})
	}
}

// MarkWritten follows the write of plan. It returns the extent that must now be committed, if any.
func (c *Cache) MarkWritten(plan Plan) (extent base.Extent, mustCommit bool) {
	if plan.extent.State != base.InvalidData {
		return base.Extent{}, false
	}
	// The extent was zeroed before its grant, so all of it is valid from its first write.
	plan.extent.State = base.ReadWriteData
	c.extents.Insert(plan.extent)
	return plan.extent, true
}

// KeepReadExtents removes all that a write layout has listed.
func (c *Cache) KeepReadExtents() {
	c.extents = slices.DeleteFunc(c.extents, extentio.IsWritable)
}

// Upgrade makes the extents of a read layout writable. Its holder must have got
// a write layout of the whole file without returning the read layout.
func (c *Cache) Upgrade() {
	for index := range c.extents {
		if c.extents[index].State == base.ReadData {
			c.extents[index].State = base.ReadWriteData
		}
	}
}

// IsHole reports whether fileRange is known to have no storage.
func (c *Cache) IsHole(fileRange base.FileRange) bool {
	extent, isCached := c.extents.Find(fileRange.Start)
	return isCached && extent.State == base.NoneData && extent.Range.Covers(fileRange)
}

// IsWritten reports whether all of fileRange is known to be writable storage that has data.
func (c *Cache) IsWritten(fileRange base.FileRange) bool {
	return c.trimPrefix(fileRange, func(extent base.Extent) bool { return extent.State == base.ReadWriteData }).IsEmpty()
}

// trimPrefix removes from the start of fileRange the adjacent extents that match.
func (c *Cache) trimPrefix(fileRange base.FileRange, matches func(base.Extent) bool) base.FileRange {
	for extent := range c.extents.Clip(fileRange) {
		if extent.Range.Start != fileRange.Start || !matches(extent) {
			break
		}
		fileRange.Start = extent.Range.End
	}
	return fileRange
}
