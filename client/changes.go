package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

const (
	// maxComparedSize bounds the data that one ListChanges compares. Holes do not count.
	maxComparedSize = 256 << 20
	// minClassifiedSize is the shortest change for which a unit is asked whether it is zeros. Reading a shorter one is as fast.
	minClassifiedSize = 1 << 20
)

// errLayoutChanged makes ListChanges compare again.
var errLayoutChanged = errors.New("layout changed during the comparison")

// listing is the result of ListRegions.
type listing struct {
	regions []Region
	// extents map the regions, unless the server has listed them. They stay valid as long as version does.
	extents extentio.Map
	version layoutVersion
}

// layoutVersion is equal in two listings only if the client has held every extent of the first until the second.
type layoutVersion struct {
	epoch             *session.Epoch
	invalidationCount uint64
}

// ListChanges returns the regions from offset to end in which f may differ from older, or from zeros if older is nil.
// They are ascending, and IsHole marks some of those that are zeros in f. end exceeds offset unless f ends there.
//
// Between the snapshots of one image, and of its clones, they are exactly the 4 KiB blocks that were written or
// discarded. Otherwise, and while a unit is unreachable, they can include more. Both Files must be of one Client,
// have no unsynced writes, and not change during the call.
func (f *File) ListChanges(ctx context.Context, older *File, offset, length int64) (changes []Region, end int64, err error) {
	for delay := retry.Backoff(0); ; delay.Wait(ctx) {
		c := comparison{ctx: ctx}
		end, err = c.compareFiles(f, older, offset, length)
		if !errors.Is(err, errLayoutChanged) {
			return c.changes, end, err
		}
	}
}

func (n *inode) getLayoutVersion() layoutVersion {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return layoutVersion{n.epoch, n.cache.GetVersion()}
}

// listExtents describes a prefix of the range. Beyond the end of f, and if f is nil, that is one hole.
func (f *File) listExtents(ctx context.Context, offset, length int64) (result listing, err error) {
	if f != nil {
		result.version = f.inode.getLayoutVersion()
		result.regions, err = f.ListRegions(ctx, offset, length)
	}
	if len(result.regions) == 0 {
		return listing{regions: []Region{{offset, length, true}}}, err
	}
	last := result.regions[len(result.regions)-1]
	listed := base.FileRange{Start: base.FileOffset(offset), End: base.FileOffset(last.Offset + last.Length)}
	n := f.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.cache.Covers(listed) {
		result.extents = slices.Collect(n.cache.Extents.Clip(listed))
	}
	return result, nil
}

// findExtent returns the rest of the extent at offset. Its Unit is 0 if its storage is unknown.
func (l listing) findExtent(offset base.FileOffset) (extent base.Extent, isFound bool) {
	if l.extents != nil {
		extent, isFound = l.extents.Find(offset)
	} else if region := l.regions[0]; int64(offset) < region.Offset+region.Length {
		extent, isFound = base.Extent{Range: base.NewRange(base.FileOffset(region.Offset), uint64(region.Length)), State: base.ReadData}, true
		if region.IsHole {
			extent.State = base.NoneData
		}
	}
	if isFound {
		extent = extent.Clip(base.FileRange{Start: offset, End: extent.Range.End})
	}
	return extent, isFound
}

// comparison is one attempt of ListChanges. It asks the units outside the order of the Files' requests,
// and then checks that the layouts were held throughout, which keeps their layers and extents in place.
type comparison struct {
	ctx     context.Context
	epoch   *session.Epoch
	changes []Region
}

func (c *comparison) compareFiles(newer, older *File, offset, length int64) (end int64, err error) {
	if length = min(length, newer.Size()-offset); length <= 0 {
		return offset, nil
	}
	files := [2]*File{newer, older}
	var listings [2]listing
	for index, file := range files {
		if listings[index], err = file.listExtents(c.ctx, offset, length); err != nil {
			return offset, err
		}
		if listings[index].extents == nil {
			continue
		}
		if c.epoch = cmp.Or(c.epoch, listings[index].version.epoch); c.epoch != listings[index].version.epoch {
			return offset, errLayoutChanged
		}
	}
	end = c.compareListings(listings[0], listings[1], base.FileOffset(offset))
	for index, file := range files {
		if listings[index].extents == nil {
			continue
		}
		if _, err := file.ListRegions(c.ctx, offset, 1); err != nil { // It proves the key live (safety rule 12).
			return offset, err
		} else if file.inode.getLayoutVersion() != listings[index].version {
			return offset, errLayoutChanged
		}
	}
	return end, nil
}

func (c *comparison) compareListings(newerListing, olderListing listing, offset base.FileOffset) (end int64) {
	for remainingSize := uint64(maxComparedSize); remainingSize > 0; {
		newer, hasNewer := newerListing.findExtent(offset)
		older, hasOlder := olderListing.findExtent(offset)
		if !hasNewer || !hasOlder {
			break
		}
		common := newer.Range.Intersect(older.Range)
		if extentio.HasData(newer) || extentio.HasData(older) {
			common = common.Intersect(base.NewRange(offset, remainingSize))
			remainingSize -= common.Length()
			c.compareExtents(newer.Clip(common), older.Clip(common))
		}
		offset = common.End
	}
	return int64(offset)
}

// compareExtents adds the changes between two extents of one range, of which at least one has data.
func (c *comparison) compareExtents(newer, older base.Extent) {
	switch {
	case !extentio.HasData(newer):
		c.visitAllocation(older, func(run base.FileRange, isAllocated bool) {
			if isAllocated {
				c.addChange(run, true)
			}
		})
	case !extentio.HasData(older):
		c.visitAllocation(newer, func(run base.FileRange, isAllocated bool) {
			if isAllocated {
				c.addChange(run, false)
			}
		})
	default:
		for _, run := range c.compareStorage(newer, older) {
			if run.Length() < minClassifiedSize {
				c.addChange(run, false)
			} else {
				c.visitAllocation(newer.Clip(run), func(run base.FileRange, isAllocated bool) { c.addChange(run, !isAllocated) })
			}
		}
	}
}

func (c *comparison) addChange(run base.FileRange, isHole bool) {
	if last := len(c.changes) - 1; last >= 0 && c.changes[last].IsHole == isHole && c.changes[last].Offset+c.changes[last].Length == int64(run.Start) {
		c.changes[last].Length += int64(run.Length())
	} else {
		c.changes = append(c.changes, Region{int64(run.Start), int64(run.Length()), isHole})
	}
}

// getBlockStorage returns the whole blocks of an extent's storage, and the file offset of the first.
func getBlockStorage(extent base.Extent) (base.DeviceRange, base.FileOffset) {
	blocks := extentio.AlignOutward(extent.Range, base.BlockSize)
	return base.NewRange(extent.Storage-base.DeviceOffset(extent.Range.Start-blocks.Start), blocks.Length()), blocks.Start
}

// compareStorage returns the whole range, unless one unit has both extents in layers of the same blocks, and answers.
func (c *comparison) compareStorage(newer, older base.Extent) (runs []base.FileRange) {
	addresses, fileOffset := getBlockStorage(newer)
	newerHandle, blocks := base.SplitRange(addresses)
	olderHandle, olderStorage := base.SplitAddress(older.Storage)
	if newer.Unit == 0 || newer.Unit != older.Unit || newerHandle.GetAddress(olderStorage) != newer.Storage {
		return []base.FileRange{newer.Range}
	}
	var changed []base.DeviceRange
	session, err := c.epoch.GetUnitSession(newer.Unit)
	if err == nil {
		changed, err = session.CompareLayers(c.ctx, olderHandle, newerHandle, blocks)
	}
	if err != nil {
		return []base.FileRange{newer.Range}
	}
	for _, run := range changed {
		runs = append(runs, base.NewRange(fileOffset+base.FileOffset(run.Start-blocks.Start), run.Length()).Intersect(newer.Range))
	}
	return runs
}

// visitAllocation divides extent into runs. What no fencefs unit reports as deallocated counts as allocated.
func (c *comparison) visitAllocation(extent base.Extent, visit func(run base.FileRange, isAllocated bool)) {
	if extent.Unit == 0 || c.epoch.IsThirdParty(extent.Unit) {
		visit(extent.Range, true)
		return
	}
	session, err := c.epoch.GetUnitSession(extent.Unit)
	if err != nil {
		visit(extent.Range, true)
		return
	}
	for blocks, fileOffset := getBlockStorage(extent); !blocks.IsEmpty(); {
		end, isDeallocated := session.ReadProvisioningRun(c.ctx, blocks)
		run := base.NewRange(fileOffset, uint64(end-blocks.Start))
		if clipped := run.Intersect(extent.Range); !clipped.IsEmpty() {
			visit(clipped, !isDeallocated)
		}
		blocks.Start, fileOffset = end, run.End
	}
}
