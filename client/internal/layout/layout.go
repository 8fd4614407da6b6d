// Package layout has the rules by which a client's extent cache changes. It does no I/O.
package layout

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

// Merge adds the non-empty extents of a LAYOUTGET reply to cache, and may modify
// reply. The cache wins where it may be newer: in the ranges that became stale
// while the call ran, and in writable extents, whose writes the server may not know of.
func Merge(cache *extentio.Map, reply extentio.Map, stale []base.FileRange) {
	span := reply[0].Range.Join(reply[len(reply)-1].Range)
	for _, fileRange := range stale {
		if overlap := fileRange.Intersect(span); !overlap.IsEmpty() {
			reply.Replace(overlap, slices.Collect(cache.Clip(overlap))...)
		}
	}
	for cached := range cache.Clip(span) {
		if listed, _ := reply.Find(cached.Range.Start); extentio.IsWritable(cached) && listed != cached {
			reply.Insert(cached)
		}
	}
	cache.Replace(span, reply...)
}

// KeepReadExtents removes from cache all that a write layout has listed.
func KeepReadExtents(cache *extentio.Map) {
	*cache = slices.DeleteFunc(*cache, extentio.IsWritable)
}

// Upgrade makes the extents of a read layout writable. Its holder must have got
// a write layout of the whole file without returning the read layout.
func Upgrade(cache extentio.Map) {
	for index := range cache {
		if cache[index].State == base.ReadData {
			cache[index].State = base.ReadWriteData
		}
	}
}
