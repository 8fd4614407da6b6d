package metadata

import (
	"cmp"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Requester identifies on whose behalf file data is accessed.
type Requester struct {
	Client base.ClientID
	// Attachment is required to write an image. ResolveStateID finds it.
	Attachment base.AttachmentID
	// Resume marks the replay of writes that were accepted under a key that has
	// since been fenced. The command fails with ErrOwnershipLost unless no other
	// writer has touched the range (safety rule 9). An attachment must still be the holder.
	Resume bool
	// Key, unless 0, makes the command fail with ErrFenced once the client no longer has that key.
	Key base.Key `since:"6"`
}

// IsFenced reports whether the accesses of r, whose client is client, fail with ErrFenced.
func (r Requester) IsFenced(client Client) bool {
	return !client.Stock && (client.Key == 0 || r.Key != 0 && r.Key != client.Key)
}

// Conflict is a part of a layout that prevents an access.
type Conflict struct {
	// Layout is the holder. If it is Revoked, its fence is in progress and there is nothing to recall.
	Layout Layout
	// Range and Mode are what to recall.
	Range base.FileRange
	Mode  base.IOMode
}

// ConflictError lists the layouts that must be returned or fenced before a command can succeed.
type ConflictError struct {
	Conflicts []Conflict
}

func (e *ConflictError) Error() string {
	first := e.Conflicts[0].Layout
	return fmt.Sprintf("file %d has %d conflicting layouts, the first held by host %q", first.File, len(e.Conflicts), first.Host)
}

// access is a request to use a range of a file. Every grant, mediated I/O and
// free passes through checkAccess, so the single-writer promise rests on it alone.
type access struct {
	Requester
	client Client
	file   File
	blocks base.FileRange
	kind   accessKind
	// isTake means that the access changes the ownership of an image.
	isTake bool
	// isLayoutExclusive means that a native client's write layout serves only the attachment that it was granted to.
	isLayoutExclusive bool
	// keepsClaims means that the access changes no data.
	keepsClaims bool
}

type accessKind uint8

const (
	accessReadLayout accessKind = iota
	accessWriteLayout
	accessMediatedWrite
	accessFree
)

// checkAccess returns the access to the blocks that cover r, if it may proceed now.
func (s *State) checkAccess(requester Requester, id base.FileID, r base.FileRange, kind accessKind) (a access, err error) {
	a = access{Requester: requester, blocks: AlignToBlocks(r), kind: kind, isLayoutExclusive: s.hasRoles()}
	if a.file, err = s.getRegularFile(id); err != nil {
		return a, err
	}
	if a.client, err = s.GetClient(requester.Client); err != nil {
		return a, err
	}
	if requester.IsFenced(a.client) {
		return a, ErrFenced
	}
	if kind != accessReadLayout {
		a.isTake, err = s.checkOwnership(a)
		if err != nil {
			return a, err
		}
	}
	if err := s.checkAvailable(a.file); err != nil {
		return a, err
	}
	return a, s.checkConflicts(id, a.getConflictScope)
}

// getConflictScope returns the range and mode in which layout would prevent the access.
func (a access) getConflictScope(layout Layout) (base.FileRange, base.IOMode) {
	isOwn := layout.Key == a.client.Key
	switch {
	case isOwn && a.client.Stock && a.kind == accessFree:
		// A native client drops the extents that it frees from its cache. Linux
		// forgets extents only with its last layout of the file.
		return base.WholeFile(), base.IOModeAny
	case isOwn && a.isTake && a.isLayoutExclusive && !a.client.Stock && layout.Attachment != a.Attachment:
		return base.WholeFile(), base.IOModeReadWrite
	case isOwn:
		return base.FileRange{}, base.IOModeAny
	case a.kind == accessReadLayout:
		return a.blocks, base.IOModeReadWrite
	case a.file.IsImage:
		return base.WholeFile(), base.IOModeAny
	default:
		return a.blocks, base.IOModeAny
	}
}

// checkConflicts returns a *ConflictError for the layouts of a file that hold
// some of the range and mode that getScope returns for them.
func (s *State) checkConflicts(id base.FileID, getScope func(Layout) (base.FileRange, base.IOMode)) error {
	var conflicts []Conflict
	for _, layout := range s.layouts.Scan(id) {
		if scope, mode := getScope(layout); layout.Overlaps(scope, mode) {
			conflicts = append(conflicts, Conflict{layout, scope, mode})
		}
	}
	if conflicts != nil {
		return &ConflictError{conflicts}
	}
	return nil
}

// checkNoLayouts returns a *ConflictError if any layout overlaps r.
func (s *State) checkNoLayouts(id base.FileID, r base.FileRange) error {
	return s.checkConflicts(id, func(Layout) (base.FileRange, base.IOMode) { return r, base.IOModeAny })
}

// CheckNoLayouts returns a *ConflictError if a file has any layout, even a revoked one.
func (s *State) CheckNoLayouts(id base.FileID) error { return s.checkNoLayouts(id, base.WholeFile()) }

// CheckNoLayoutsIn is CheckNoLayouts for only r.
func (s *State) CheckNoLayoutsIn(id base.FileID, r base.FileRange) error {
	return s.checkNoLayouts(id, r)
}

// checkSettled returns a *ConflictError if a key whose fence is unconfirmed may still write some of r.
func (s *State) checkSettled(id base.FileID, r base.FileRange) error {
	return s.checkConflicts(id, func(layout Layout) (base.FileRange, base.IOMode) {
		if layout.Revoked {
			return r, base.IOModeReadWrite
		}
		return base.FileRange{}, base.IOModeAny
	})
}

func (s *State) checkOwnership(a access) (isTake bool, err error) {
	if err := cmp.Or(a.file.checkNotSnapshot(), s.checkClaim(a)); err != nil || !a.file.IsImage {
		return false, err
	}
	ownership := s.GetOwnership(a.file.ID)
	if err := ownership.checkWrite(a.Requester, Answers{}); err != nil {
		return false, err
	}
	return ownership.needsTake(a.Attachment), s.checkImportHasNoReader(a.file.ID, a.Requester)
}

// checkAvailable fails while the storage of file may not be granted, written or freed.
func (s *State) checkAvailable(file File) error {
	owner := file.ID
	if file.IsSnapshot() {
		owner = s.GetLayer(file.Layering.Layer).File
	}
	if _, found := s.relocations.Get(owner); found {
		return ErrRelocating
	}
	if file.IsTruncating {
		return ErrTruncating
	}
	return cmp.Or(file.checkNotRollingBack(), s.checkUnitsReady(file))
}

func (s *State) checkUnitsReady(file File) error { return s.checkEachUnitReady(s.ListFileUnits(file)) }

// checkHandleUnitsReady precedes a change of the layers of file, which needs the table of every unit with a handle.
func (s *State) checkHandleUnitsReady(file File) error {
	return s.checkEachUnitReady(s.ListFileAndHandleUnits(file))
}

func (s *State) checkEachUnitReady(ids []base.UnitID) error {
	for _, id := range ids {
		unit, _ := s.units.Get(id)
		if err := s.checkUnitReady(unit); err != nil {
			return err
		}
	}
	return nil
}

// recordWriter makes the requester of a checked access the last writer of blocks.
func (s *State) recordWriter(a *access, blocks base.FileRange) {
	if !a.keepsClaims {
		s.breakClaims(a.file.ID, blocks, a.client.getClaimOwnerID())
	}
	if a.file.IsWatched {
		a.file.IsWatched = false
		s.storeChanged(&a.file)
	}
	if a.isTake {
		ownership := s.GetOwnership(a.file.ID)
		ownership.takeForWrite(a.Attachment)
		s.storeOwnership(a.file.ID, ownership)
		a.file, _ = s.files.Get(a.file.ID)
	}
	s.recordImageWrite(&a.file, a.Attachment)
}

func checkFileRange(r base.FileRange) error {
	if r.IsEmpty() {
		return fmt.Errorf("%w: empty range at offset %d", ErrInvalid, r.Start)
	}
	return checkFileSize(uint64(r.End))
}

func checkFileSize(size uint64) error {
	if size > MaxFileSize {
		return fmt.Errorf("%w: size %d exceeds %d", ErrFileTooLarge, size, uint64(MaxFileSize))
	}
	return nil
}
