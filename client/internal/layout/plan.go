package layout

import (
	"cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

const (
	initialGrantSize = 1 << 20
	maxGrantSize     = 64 << 20
	// unlimitedGrantSize is the range asked for where that conflicts with no other
	// host. The size limit of the reply usually ends it sooner.
	unlimitedGrantSize = 1 << 40
	// prefetchExtentCount is the size of a reply that fills the cache: 176 KiB.
	prefetchExtentCount = 4096
)

// grantPolicy sizes the layouts of a file that other hosts may write. Large
// grants save calls and small ones avoid conflicts, so the size doubles while
// access is sequential and drops to one block at a recall. Grants are aligned
// to their size, which keeps them inside a power-of-two partition of the file.
type grantPolicy struct {
	size    base.FileOffset // 0 stands for initialGrantSize.
	lastEnd base.FileOffset
}

func (p *grantPolicy) getSize() base.FileOffset { return cmp.Or(p.size, initialGrantSize) }

func (p *grantPolicy) chooseEnd(blocks base.FileRange) base.FileOffset {
	if blocks.Start == p.lastEnd && blocks.Start > 0 {
		p.size = min(2*p.getSize(), maxGrantSize)
	}
	p.lastEnd = extentio.AlignOutward(blocks, p.getSize()).End
	return p.lastEnd
}

// RecordRecall makes the next grants small.
func (c *Cache) RecordRecall() { c.grant.size = base.BlockSize }

// Purpose is what a request does with its extents.
type Purpose uint8

const (
	PurposeRead Purpose = iota
	PurposeListing
	PurposeWrite
	PurposeZeroing
)

// Access describes a request to a Cache.
type Access struct {
	Purpose Purpose
	IsImage bool
	IsTaken bool // The client holds the image, so it has a read-write layout of all of it.
}

// IsPermitted reports whether the layout of a cached extent permits a. A cached hole
// is known to be under a read-write layout only in an image that has been taken.
func (a Access) IsPermitted(extent base.Extent) bool {
	return a.Purpose == PurposeRead || a.Purpose == PurposeListing || extentio.IsWritable(extent) || a.Purpose == PurposeZeroing && a.IsTaken
}

// PlanFetch plans the LAYOUTGET for the first part of required in which the cached extents do not permit access.
func (c *Cache) PlanFetch(access Access, required base.FileRange) (plan nfsclient.LayoutRequest, isMissing bool) {
	blocks := extentio.AlignOutward(required, base.BlockSize)
	for extent := range c.Extents.Clip(blocks) {
		if extent.Range.Start != blocks.Start || !access.IsPermitted(extent) {
			break
		}
		blocks.Start = extent.Range.End
	}
	if blocks.IsEmpty() {
		return plan, false
	}

	plan = nfsclient.LayoutRequest{Mode: base.IOModeReadWrite, Range: blocks}
	if access.Purpose == PurposeListing {
		plan.MaxExtentCount = prefetchExtentCount
	}
	if access.Purpose == PurposeWrite {
		plan.MinLength = blocks.Length()
	} else if !access.IsTaken {
		plan.Mode = base.IOModeRead
	}
	switch _, isCached := c.Extents.Find(blocks.Start); {
	case access.IsTaken && isCached:
		plan.Range.End += maxGrantSize // Enough for the new extent; the rest is known.
	case access.IsTaken || plan.Mode == base.IOModeRead && (access.IsImage || c.grant.getSize() >= initialGrantSize):
		plan.Range.End += unlimitedGrantSize
	default:
		plan.Range.End = c.grant.chooseEnd(blocks)
	}
	return plan, true
}

// AddPreallocation returns the plan of a write that also allocates size bytes ahead, inside an image of imageSize bytes.
func AddPreallocation(plan nfsclient.LayoutRequest, size, imageSize base.FileOffset) nfsclient.LayoutRequest {
	allocated := base.NewRange(plan.Range.Start, plan.MinLength+uint64(size)).Intersect(base.FileRange{End: imageSize})
	plan.MinLength = extentio.AlignOutward(allocated, base.BlockSize).Length()
	plan.Range.End += size
	return plan
}

// PlanListing plans a LAYOUTGET of an image's extents from offset on, which allocates nothing.
func PlanListing(offset base.FileOffset, isTaken bool) nfsclient.LayoutRequest {
	plan := nfsclient.LayoutRequest{Mode: base.IOModeRead, Range: base.NewRange(offset, unlimitedGrantSize)}
	if isTaken {
		plan.Mode = base.IOModeReadWrite
	}
	return plan
}

// PlanPrefetch is PlanListing with a large reply.
func PlanPrefetch(offset base.FileOffset, isTaken bool) nfsclient.LayoutRequest {
	plan := PlanListing(offset, isTaken)
	plan.MaxExtentCount = prefetchExtentCount
	return plan
}
