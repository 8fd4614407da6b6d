// Package layout has what a client knows of one file's extents: the cache, the rules by which
// it changes, and the plans for the calls that fill and free it. It does no I/O.
package layout

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// Cache is the layouts of one file under one key. Its zero value is empty. It is not safe for concurrent use.
type Cache struct {
	Extents extentio.Map
	// StateID is zero until a reply has named the layout, and after its return.
	StateID nfsclient.StateID

	invalidationCount uint64
	grant             grantPolicy
}

// GetVersion returns a number that changes whenever extents are removed under one key.
func (c *Cache) GetVersion() uint64 { return c.invalidationCount }

// Reset follows the end of the key.
func (c *Cache) Reset() { c.Extents, c.StateID = nil, nfsclient.StateID{} }

// Invalidate removes fileRange.
func (c *Cache) Invalidate(fileRange base.FileRange) {
	c.Extents.Remove(fileRange)
	c.invalidationCount++
}

// Merge adds the non-empty extents of a LAYOUTGET reply, and may modify reply.
// The cache wins where it may be newer: in the ranges that became stale
// while the call ran, and in writable extents, whose writes the server may not know of.
func (c *Cache) Merge(reply extentio.Map, stale []base.FileRange) {
	span := reply[0].Range.Join(reply[len(reply)-1].Range)
	for _, fileRange := range stale {
		if overlap := fileRange.Intersect(span); !overlap.IsEmpty() {
			reply.Replace(overlap, slices.Collect(c.Extents.Clip(overlap))...)
		}
	}
	for cached := range c.Extents.Clip(span) {
		if listed, _ := reply.Find(cached.Range.Start); extentio.IsWritable(cached) && listed != cached {
			reply.Insert(cached)
		}
	}
	c.Extents.Replace(span, reply...)
}

// PrepareTake removes all that a write layout has listed, and the rest too unless keepsReadExtents is set.
func (c *Cache) PrepareTake(keepsReadExtents bool) {
	if keepsReadExtents {
		c.Extents = slices.DeleteFunc(c.Extents, extentio.IsWritable)
	} else {
		c.Extents = nil
	}
	c.invalidationCount++
}

// Upgrade makes the extents of a read layout writable. Its holder must have got
// a write layout of the whole file without returning the read layout.
func (c *Cache) Upgrade() {
	for index := range c.Extents {
		if c.Extents[index].State == base.ReadData {
			c.Extents[index].State = base.ReadWriteData
		}
	}
}

// InsertHole caches blocks, which are being freed, as a hole. A hole's unit is the one that proves the key live, so it
// must be the home unit, under which the server lists holes: fences and drains omit a unit that the file has left.
// If no cached hole names the home unit, it does nothing, and the next request for blocks asks the server.
func (c *Cache) InsertHole(blocks base.FileRange) {
	if index := slices.IndexFunc(c.Extents, func(extent base.Extent) bool { return extent.State == base.NoneData }); index >= 0 {
		c.Extents.Insert(base.Extent{Range: blocks, Unit: c.Extents[index].Unit, State: base.NoneData})
	}
}

// Covers reports whether every byte of fileRange has a cached extent.
func (c *Cache) Covers(fileRange base.FileRange) bool {
	_, hasGap := c.Extents.FindGap(fileRange)
	return !hasGap
}

// IsWritten reports whether every byte of fileRange lies in a cached, writable extent with data.
func (c *Cache) IsWritten(fileRange base.FileRange) bool {
	for extent := range c.Extents.Clip(fileRange) {
		if extent.State != base.ReadWriteData {
			return false
		}
	}
	return c.Covers(fileRange)
}

// SelectUnit returns the unit of a cached extent that is a hole if isHole is set, and otherwise has storage.
// It returns true with a preferred unit if it can, and 0 if there is no such extent.
func (c *Cache) SelectUnit(isHole bool, isPreferred func(base.UnitID) bool) (unit base.UnitID, _ bool) {
	for _, extent := range c.Extents {
		if (extent.State == base.NoneData) != isHole {
			continue
		}
		if unit = extent.Unit; isPreferred(unit) {
			return unit, true
		}
	}
	return unit, false
}
