package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// GetLayout is LAYOUTGET (RFC 8154 §2.4). It fails with a *ConflictError if
// another layout conflicts with Required, and otherwise grants as much of
// Range as conflicts with nobody.
//
// A write layout on an image takes the image for the requester's attachment
// (safety rule 8), and a native client then holds the whole file, whichever
// extents the Grant lists. So does a native reader of an image.
type GetLayout struct {
	Requester
	File base.FileID
	Mode base.IOMode
	// Required must be granted, and is not empty. In a write layout its holes
	// are allocated, rounded out to the file's extent size.
	Required base.FileRange
	// Range is the window that the client would like. It is extended to cover Required.
	Range base.FileRange
	// MaxExtents limits the Grant; 0 means MaxExtentsPerGrant.
	MaxExtents int
	// IncludeHoles lists the holes of a write layout as NoneData, where a
	// standard layout would end. Native clients only.
	IncludeHoles bool
	// SkipAllocation grants write access without allocating. It implies
	// IncludeHoles, and lets the extents end before Required does.
	SkipAllocation bool
	// PageSize is the power of two in which a stock client transfers data, and to which
	// Required is aligned. Without it, only the restrictions of cluster version 1 apply.
	PageSize uint64 `since:"2"`
	// ExpectedLayout, if set, is the layout whose stateid a stock client has presented, or 0 for another kind of stateid.
	ExpectedLayout *StateNumber `since:"3"`
}

// Grant is a granted layout.
type Grant struct {
	StateID StateID
	Key     base.Key // The key for the device ids.
	// Extents tile Range. The first one contains the start of the required range.
	Range   base.FileRange
	Extents []base.Extent
	// Held is what this grant added to the layout: Range and the required range, or every block of an image.
	Held base.FileRange
	Size uint64 // The file's size.
}

func (c GetLayout) apply(s *State) (Grant, error) {
	a, err := s.checkGetLayout(c)
	if err != nil {
		return Grant{}, err
	}
	if err := s.assignHomeUnit(&a.file); err != nil {
		return Grant{}, err
	}
	isWrite := c.Mode == base.IOModeReadWrite
	holdsWholeFile := isWrite && a.file.IsImage && !a.client.Stock
	window := s.findGrantWindow(a, c.Range)
	if holdsWholeFile {
		window = window.Join(s.withEffectivePlacement(a.file).roundToExtents(a.blocks))
	}
	if c.PageSize != 0 {
		window = window.Intersect(s.getDirectBounds(c, a.file))
	}
	if isWrite {
		if err := s.checkTail(a.file, window.End); err != nil {
			return Grant{}, err
		}
		abandoned := s.resolveOrphans(a, window)
		defer s.releaseStorage(c.File, abandoned)
	}
	if isWrite && !c.SkipAllocation {
		err = s.allocateForGrant(a, window)
		if err != nil {
			return Grant{}, err
		}
	}
	if a.client.Stock && slices.ContainsFunc(s.ListFileUnits(a.file), s.isThirdParty) {
		return Grant{}, fmt.Errorf("%w: file %d is on a third-party unit", ErrLayoutUnavailable, c.File)
	}

	grant := Grant{Key: a.client.Key, Size: a.file.Size, Extents: s.listGrantExtents(c, a, window)}
	if c.PageSize != 0 {
		grant.Extents, err = s.trimToPages(c, grant.Extents)
		if err != nil {
			return Grant{}, err
		}
	}
	grant.Range = grant.Extents[0].Range.Join(grant.Extents[len(grant.Extents)-1].Range)
	if !grant.Range.Covers(a.blocks) && !c.SkipAllocation {
		return Grant{}, fmt.Errorf("%w of %d", ErrTooManyExtents, len(grant.Extents))
	}
	if grant.Held = grant.Range.Join(a.blocks); holdsWholeFile {
		grant.Held = allBlocks
	} else if a.file.IsImage && !a.client.Stock && s.GetClusterVersion() >= base.ClusterVersion2 {
		grant.Held = s.findGrantWindow(a, allBlocks) // Any writer would recall all of a smaller layout too.
	}
	grant.StateID, err = s.extendLayout(a, grant)
	if isWrite && !holdsWholeFile && s.GetClusterVersion() >= base.ClusterVersion2 {
		s.freeOrphans(c.File, window) // The allocation is rounded out, and c.MaxExtents can end the layout before it.
	}
	return grant, err
}

// allocateForGrant allocates the holes of a.blocks, without leaving window.
func (s *State) allocateForGrant(a access, window base.FileRange) error {
	extentCount, newCount := s.countExtents(a.file, a.blocks, true)
	switch {
	case extentCount > MaxExtentsPerGrant && !a.client.Stock:
		// The grant would fail after the allocation. A log of version 1 may hold such a request.
		return newTooManyExtentsError(a.blocks)
	case newCount > 0 && !a.file.IsImage && s.IsCoarse(a.file):
		// The client chooses the window, but a mediated write is rounded to whole extents.
		return fmt.Errorf("%w: file %d is at its limit of small extents", ErrBadLayout, a.file.ID)
	case a.client.Stock || !s.mayAddProvisionalExtents(a.client.Host): // Linux can drop a LAYOUTCOMMIT silently.
		return s.allocateHoles(&s.committed, a.file, a.blocks, window)
	default:
		return s.allocateHoles(&s.provisional, a.file, a.blocks, window)
	}
}

func (c GetLayout) getExtentLimit() int {
	if c.MaxExtents > 0 {
		return min(c.MaxExtents, MaxExtentsPerGrant)
	}
	return MaxExtentsPerGrant
}

// CheckGetLayout returns the error that command would fail with before it
// allocates, so that a recall can start without a log entry.
func (s *State) CheckGetLayout(command GetLayout) error {
	if command.Required.Length() > MaxExtentsPerGrant*base.BlockSize { // The checks below may scan all of it.
		if _, err := s.EstimateCost(command); err != nil {
			return err
		}
	}
	_, err := s.checkGetLayout(command)
	return err
}

// FetchHeldExtents answers command without a log entry if its sender already holds
// the whole window in that mode and nothing has to be allocated. Otherwise it
// returns the zero Grant. The sender is a native client, and command lists holes.
func (s *State) FetchHeldExtents(command GetLayout) Grant {
	file, _ := s.files.Get(command.File)
	layout, _ := s.FindLayout(command.Client, command.File)
	required := AlignToBlocks(command.Required)
	window := base.FileRange{Start: required.Start, End: max(required.End, AlignToBlocks(command.Range).End)}
	isWrite := command.Mode == base.IOModeReadWrite
	isHeld := layout.Read.Covers(window)
	if isWrite {
		isHeld = layout.Write.Covers(window) && (!file.IsImage || file.Image.Writer == command.Attachment)
	}
	if !isHeld {
		return Grant{}
	}
	extents := s.listGrantExtents(command, access{file: file, blocks: required}, window)
	needsAllocation := func(extent base.Extent) bool {
		return isWrite && extent.State == base.NoneData && !command.SkipAllocation && extent.Range.Overlaps(required)
	}
	if window.End = extents[len(extents)-1].Range.End; !window.Covers(required) || slices.ContainsFunc(extents, needsAllocation) {
		return Grant{}
	}
	return Grant{StateID: layout.StateID, Key: layout.Key, Range: window, Extents: extents, Held: window, Size: file.Size}
}

func (s *State) checkGetLayout(c GetLayout) (access, error) {
	if err := checkFileRange(c.Required); err != nil {
		return access{}, err
	}
	if err := s.checkStockGrant(c); err != nil {
		return access{}, err
	}
	switch c.Mode {
	case base.IOModeRead:
		return s.checkAccess(c.Requester, c.File, c.Required, accessReadLayout)
	case base.IOModeReadWrite:
		return s.checkAccess(c.Requester, c.File, c.Required, accessWriteLayout)
	default:
		return access{}, fmt.Errorf("%w: layout I/O mode %d", ErrInvalid, c.Mode)
	}
}

// findGrantWindow returns the part of desired around a.blocks that can be granted without a recall.
func (s *State) findGrantWindow(a access, desired base.FileRange) base.FileRange {
	window := a.blocks
	if !desired.IsEmpty() {
		window = window.Join(AlignToBlocks(desired))
	}
	isWrite := a.kind == accessWriteLayout
	for key, other := range s.layouts.Scan(a.file.ID) {
		if key == a.client.Key {
			continue
		}
		window = window.Intersect(other.Write.findGap(a.blocks))
		if isWrite {
			window = window.Intersect(other.Read.findGap(a.blocks))
		}
	}
	if !isWrite {
		return window
	}
	if a.client.Stock {
		window = window.Intersect(a.file.getWholeBlocks())
	}
	return s.clipToClaims(a, window)
}

// listGrantExtents returns the extents from the one that contains a.blocks.Start, in their layout states.
func (s *State) listGrantExtents(c GetLayout, a access, window base.FileRange) (extents []base.Extent) {
	isWrite := c.Mode == base.IOModeReadWrite
	// Linux keeps a cached hole even after its own mediated write has filled it.
	includeHoles := c.IncludeHoles || c.SkipAllocation || !isWrite && !a.client.Stock
	for extent := range s.scanFile(a.file, base.FileRange{Start: a.blocks.Start, End: window.End}, isWrite) {
		if len(extents) == c.getExtentLimit() || extent.State == base.NoneData && !includeHoles {
			break
		}
		if !isWrite && extent.State == base.ReadWriteData {
			extent.State = base.ReadData
		}
		extents = append(extents, extent.Clip(window))
	}
	return extents
}

// extendLayout adds grant to the requester's layout and returns the new stateid.
func (s *State) extendLayout(a access, grant Grant) (_ StateID, err error) {
	held := grant.Held
	layout, found := s.layouts.Get(a.file.ID, a.client.Key)
	if !found {
		layout = Layout{File: a.file.ID, Key: a.client.Key, Client: a.Client, Host: a.client.Host, Stock: a.client.Stock}
		if err := s.checkLayoutLimit(a); err != nil {
			return StateID{}, err
		}
		if layout.StateID, err = s.issueStateID(a.Client, a.file.ID, KindLayout); err != nil {
			return StateID{}, err
		}
		s.layoutsByKey.Set(layout.Key, layout.File, None{})
	}
	previous := layout
	if a.kind == accessWriteLayout {
		if layout.Stock && s.enforcesLimits() && !layout.Write.Covers(held) {
			layout.WritableExtentCount += int64(len(grant.Extents))
		}
		layout.Write, layout.Attachment = layout.Write.Add(held), a.Attachment
	} else {
		layout.Read = layout.Read.Add(held)
	}
	err = s.checkLayoutGrowth(previous, layout)
	stateID := s.advanceLayout(layout) // Until then, recordWriter would treat the new extents as orphans.
	if a.kind == accessWriteLayout {
		s.recordWriter(&a, held)
		if len(previous.Write) == 0 {
			s.storeChanged(&a.file) // Overwrites are never reported to the server.
		}
	}
	return stateID, err
}

// checkLayoutLimit fails if the host of a may have no further layout. A take or a
// replay cannot be mediated, so it is exempt. The host's attachments and claims bound those.
func (s *State) checkLayoutLimit(a access) error {
	isRequired := a.kind == accessWriteLayout && !a.client.Stock && (a.file.IsImage || a.Resume)
	if isRequired && s.GetClusterVersion() >= base.ClusterVersion3 {
		return nil
	}
	return s.checkHostLimit(a.client.Host, ResourceLayouts, 1)
}

// checkLayoutGrowth fails if replacing the stored previous with next exceeds a limit.
func (s *State) checkLayoutGrowth(previous, next Layout) error {
	const unlimitedRangeCount = 2 // One in each mode, which suffices for the writer of an image.
	var rangesError, extentsError error
	if addition := next.countRanges() - previous.countRanges(); addition > 0 && next.countRanges() > unlimitedRangeCount {
		rangesError = s.checkHostLimit(next.Host, ResourceRanges, int64(addition))
	}
	if addition := next.WritableExtentCount - previous.WritableExtentCount; addition > 0 {
		extentsError = s.checkHostLimit(next.Host, ResourceWritableExtents, addition)
	}
	return cmp.Or(rangesError, extentsError, checkRangeCount(next.Read, next.Write))
}
