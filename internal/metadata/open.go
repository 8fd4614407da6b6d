package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// ShareMode is a set of OPEN4_SHARE_ACCESS or OPEN4_SHARE_DENY bits (RFC 8881 §9.7).
type ShareMode uint8

// The share modes.
const (
	ShareRead ShareMode = 1 << iota
	ShareWrite
	ShareBoth = ShareRead | ShareWrite
)

// Open is the state of one open-owner on one file.
type Open struct {
	StateID      StateID
	File         base.FileID
	Client       base.ClientID
	Owner        string
	Access, Deny ShareMode
	Attachment   base.AttachmentID
	// OutdatedSize is the lowest size that a stock client may have cached, if another has grown the file during this open.
	OutdatedSize *uint64 `since:"3"`
	// IsBuffered is set by OpenFile.IsBuffered. IsMediated follows once mediateBufferedWrites has ended the client's write layout.
	IsBuffered bool `since:"3"`
	IsMediated bool `since:"3"`
	// IsDirect means that an open with IsBuffered also stands for a descriptor with O_DIRECT.
	IsDirect bool `since:"4"`
	// Appends is set once the client's own request has grown the file during this open.
	Appends *Appends `since:"4"`
	// IsRevoked means that the open only reads a file, whose data the operator has discarded since.
	IsRevoked bool `since:"8"`
}

// ListOpens returns the opens of a file, oldest first.
func (s *State) ListOpens(file base.FileID) []Open { return s.opens.Values(file) }

// CreateMode says what OpenFile does if the name is absent or present (RFC 8881 §18.16.3).
type CreateMode uint8

const (
	// NoCreate opens an existing file.
	NoCreate CreateMode = iota
	// CreateUnchecked creates the file unless it exists. It never truncates: the
	// caller follows with SetAttributes, which may have to recall layouts.
	CreateUnchecked
	// CreateGuarded fails if the file exists.
	CreateGuarded
	// CreateExclusive fails if the file exists and was created with another verifier.
	CreateExclusive
)

// OpenFile is OPEN. A second open by the same owner adds to the first. A stock
// client is attached to an image for as long as it has it open for writing, which
// fails with ErrLiveMember beside a live member.
type OpenFile struct {
	Client       base.ClientID
	Owner        string
	Access, Deny ShareMode

	// File is the file for CLAIM_FH. If it is 0, Name is looked up in Directory.
	File      base.FileID
	Directory base.FileID
	Name      string

	CreateMode CreateMode
	Verifier   Verifier
	Attributes Attributes // Of a new file.

	// Answers are needed if the command has failed with ErrMembersUnknown.
	Answers Answers `since:"2"`
	// IsByHandle means that a stock client sent CLAIM_FH, or another request with which it may recover a lost open.
	IsByHandle bool `since:"3"`
	// IsBuffered means that a stock client opens the file for writing without O_DIRECT.
	IsBuffered bool `since:"3"`
}

// OpenResult is the outcome of OpenFile.
type OpenResult struct {
	StateID   StateID
	File      File
	Created   bool
	Directory ChangeInfo
}

func (c OpenFile) apply(s *State) (OpenResult, error) {
	if c.Access == 0 || (c.Access|c.Deny)&^ShareBoth != 0 {
		return OpenResult{}, fmt.Errorf("%w: share access %d, deny %d", ErrInvalid, c.Access, c.Deny)
	}
	result, err := c.findOrCreateFile(s)
	if err != nil {
		return result, err
	}
	if err := result.File.CheckRegular(); err != nil {
		return result, err
	}
	if result.File.IsSnapshot() && c.Access&ShareWrite != 0 {
		return result, result.File.checkNotSnapshot()
	}
	if c.Access == ShareRead {
		if err := s.checkNotImported(result.File.ID, ErrInUse); err != nil {
			return result, err
		}
	}
	open, err := c.reserveShare(s, result.File.ID)
	if err != nil {
		return result, err
	}
	if client, _ := s.clients.Get(c.Client); client.Stock && c.Access&ShareWrite != 0 {
		err = s.checkStockReopen(client, open.File, c.IsByHandle)
		if err == nil && result.File.IsImage {
			open.Attachment, err = s.attachStockClient(client, open.File, c.Answers)
		}
		if err != nil {
			return result, err
		}
	}
	open.IsDirect = open.IsDirect || s.mixesCacheModes(open, c)
	open.IsBuffered = open.IsBuffered || c.IsBuffered
	result.StateID = s.advanceOpen(open)
	s.replaceLostOpen(open)
	return result, cmp.Or(checkOwnerLength(c.Owner), s.mediateBufferedWrites(c.Client, open.File))
}

func (c OpenFile) findOrCreateFile(s *State) (result OpenResult, err error) {
	if c.File != 0 {
		result.File, err = s.GetFile(c.File)
		return result, err
	}
	file, found, err := s.findEntry(c.Directory, c.Name)
	isRetry := c.CreateMode == CreateExclusive && file.wasCreatedWith(c.Verifier)
	switch {
	case err != nil:
		return result, err
	case !found && c.CreateMode == NoCreate:
		return result, fmt.Errorf("%q: %w", c.Name, ErrNotFound)
	case found && (c.CreateMode == NoCreate || c.CreateMode == CreateUnchecked || isRetry):
		change := s.getChange(c.Directory)
		return OpenResult{File: file, Created: isRetry, Directory: ChangeInfo{change, change}}, nil
	}
	created, err := Create{Directory: c.Directory, Name: c.Name, Type: TypeRegular, Attributes: c.Attributes}.apply(s)
	if err == nil && c.CreateMode == CreateExclusive {
		created.File.CreateVerifier = new(c.Verifier)
		s.files.Set(created.File.ID, created.File)
	}
	return OpenResult{File: created.File, Created: true, Directory: created.Directory}, err
}

// ConflictsWith reports whether the open of another owner refuses c (RFC 8881 §9.7).
func (c OpenFile) ConflictsWith(other Open) bool {
	return c.Access&other.Deny != 0 || c.Deny&other.Access != 0
}

// reserveShare returns the owner's open with the requested modes added.
func (c OpenFile) reserveShare(s *State, file base.FileID) (open Open, err error) {
	open = Open{File: file, Client: c.Client, Owner: c.Owner}
	for _, other := range s.opens.Scan(file) {
		if other.Client == c.Client && other.Owner == c.Owner {
			open = other
		} else if c.ConflictsWith(other) {
			return open, ErrShareDenied
		}
	}
	// A layout can outlive its open, and must not contradict a deny mode (RFC 8154 §2.4.6).
	err = s.checkConflicts(file, func(layout Layout) (base.FileRange, base.IOMode) {
		switch {
		case layout.Client == c.Client || c.Deny == 0:
			return base.FileRange{}, base.IOModeAny
		case c.Deny == ShareWrite:
			return base.WholeFile(), base.IOModeReadWrite
		default:
			return base.WholeFile(), base.IOModeAny
		}
	})
	if err == nil && open.StateID.Number == 0 {
		open.StateID, err = s.issueStateID(c.Client, file, KindOpen)
	}
	open.Access |= c.Access
	open.Deny |= c.Deny
	return open, err
}

// DowngradeOpen is OPEN_DOWNGRADE (RFC 8881 §18.18). It returns the new stateid.
type DowngradeOpen struct {
	Client       base.ClientID
	File         base.FileID
	StateID      StateID
	Access, Deny ShareMode
}

func (c DowngradeOpen) apply(s *State) (StateID, error) {
	open, err := s.getOpen(c.Client, c.File, c.StateID)
	if err != nil {
		return StateID{}, err
	}
	if c.Access == 0 || c.Access&^open.Access != 0 || c.Deny&^open.Deny != 0 {
		return StateID{}, fmt.Errorf("%w: share access %d, deny %d is not a subset of the open", ErrInvalid, c.Access, c.Deny)
	}
	previous := open
	open.Access, open.Deny = c.Access, c.Deny
	if s.hasRoles() && c.Access&ShareWrite == 0 {
		open.Attachment = 0
	}
	stateID := s.advanceOpen(open)
	s.detachIfClosed(previous)
	return stateID, nil
}

// CloseFile is CLOSE (RFC 8881 §18.2). It releases the open's byte-range locks
// and detaches its attachment, which its owner can resume. Layouts remain.
type CloseFile struct {
	Client  base.ClientID
	File    base.FileID
	StateID StateID
}

func (c CloseFile) apply(s *State) (None, error) {
	open, err := s.getOpen(c.Client, c.File, c.StateID)
	if err == nil {
		s.deleteOpen(open)
	}
	return None{}, err
}

// CheckShareAccess fails with ErrLocked if an open denies access to I/O that
// has no open of its own (RFC 8881 §9.1.2).
func (s *State) CheckShareAccess(file base.FileID, access ShareMode) error {
	if s.IsAccessDenied(file, access, 0) {
		return ErrLocked
	}
	return nil
}

// IsAccessDenied reports whether an open of file has a deny mode that includes any of
// access. It ignores the opens of exemptClient, which may be 0.
func (s *State) IsAccessDenied(file base.FileID, access ShareMode, exemptClient base.ClientID) bool {
	for _, open := range s.opens.Scan(file) {
		if open.Client != exemptClient && open.Deny&access != 0 {
			return true
		}
	}
	return false
}

// GetOpenAccess returns the union of the access modes with which client has a file open.
func (s *State) GetOpenAccess(client base.ClientID, file base.FileID) (access ShareMode) {
	for _, open := range s.opens.Scan(file) {
		if open.Client == client {
			access |= open.Access
		}
	}
	return access
}

func (s *State) getOpen(client base.ClientID, file base.FileID, id StateID) (Open, error) {
	open, found := s.opens.Get(file, id.Number)
	if !found || open.Client != client {
		return Open{}, ErrBadStateID
	}
	return open, open.StateID.checkSequence(id)
}

// advanceOpen stores open under its next stateid.
func (s *State) advanceOpen(open Open) StateID {
	open.StateID = open.StateID.next()
	s.opens.Set(open.File, open.StateID.Number, open)
	return open.StateID
}

// deleteOpenOrLock deletes one stateid of client, and nothing that depends on it.
func (s *State) deleteOpenOrLock(client base.ClientID, file base.FileID, number StateNumber) {
	s.opens.Delete(file, number)
	s.locks.Delete(file, number)
	s.deleteStateID(client, StateID{Number: number})
}

// deleteOpensAndLocks prepares the deletion of a file. It leaves the attachments.
func (s *State) deleteOpensAndLocks(file base.FileID) {
	for _, lock := range s.locks.Values(file) {
		s.deleteLockState(lock)
	}
	for _, open := range s.opens.Values(file) {
		s.deleteOpenOrLock(open.Client, file, open.StateID.Number)
	}
}

// deleteOpen scans the opens and locks of the file, so a loop over it would be quadratic.
func (s *State) deleteOpen(open Open) {
	for _, lock := range s.locks.Values(open.File) {
		if lock.Open == open.StateID.Number {
			s.deleteLockState(lock)
		}
	}
	s.opens.Delete(open.File, open.StateID.Number)
	s.deleteStateID(open.Client, open.StateID)
	s.detachIfClosed(open)
	s.deleteIfUnreferenced(open.File)
}

// detachIfClosed ends the attachment or stock claim that open had, unless an open of the same client still has it.
func (s *State) detachIfClosed(open Open) {
	if open.Access&ShareWrite != 0 {
		s.deleteClaimIfClosed(open.Client, open.File)
	}
	attachment, isAttached := s.attachments.Get(open.File, open.Attachment)
	sharesAttachment := func(other Open) bool { return other.Attachment == open.Attachment && other.Client == open.Client }
	if isAttached && attachment.Client == open.Client && !slices.ContainsFunc(s.opens.Values(open.File), sharesAttachment) {
		s.detach(attachment)
	}
}
