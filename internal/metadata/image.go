package metadata

import (
	"cmp"
	"fmt"
	"math/bits"

	"github.com/fencefs/fencefs/internal/base"
)

// Image is the ownership record of a file with one writing attachment at a time (safety rule 8).
type Image struct {
	Name string // The name that it was last given, for messages.
	// Writer is the holder, or 0. At cluster version 1 it may since have been revoked or deleted.
	Writer base.AttachmentID
	// Host is the host of Writer, or the destination of the last move.
	Host string
	// Pinned restricts writing to Host, or to the first host that writes if Host is empty.
	Pinned bool
	// Source yielded to Successor, its destination, and nobody else has taken the image since. Both may be 0.
	Source    base.AttachmentID `since:"2"`
	Successor base.AttachmentID `since:"2"`
	// HasHandoff means that the last holder was the guest HandoffGuestID, and ended ready for a handoff.
	HasHandoff     bool   `since:"2"`
	HandoffGuestID string `since:"2"`
	// HandoffFingerprint is that of the last RecordHandoff. It outlasts HasHandoff, for the guest that has taken the image.
	HandoffFingerprint uint64 `since:"3"`
	// LastGuestID is the GuestID of the last attachment that took the image. OutdatedGuestID is
	// that of the last guest from which another user took it, until that guest boots again.
	LastGuestID     string `since:"3"`
	OutdatedGuestID string `since:"3"`
	// HasHadGuest means that a guest has taken the image, and HasFormerGuest that another attachment has taken it since.
	HasHadGuest    bool `since:"4"`
	HasFormerGuest bool `since:"4"`
	// LastWriter is the last attachment that has written after a former guest. It began
	// at FirstWriteTime, so memory that was saved earlier has an outdated view. Both may be 0.
	LastWriter     base.AttachmentID `since:"4"`
	FirstWriteTime Timestamp         `since:"4"`
	// NamingTime is when the image was created, or last renamed before its first guest. No earlier save has a view of it.
	NamingTime Timestamp `since:"4"`
	// RunWriter is the last attachment that has written since the first guest. LastRun covers
	// its run, if it has reported one, and those of the guests that have not written since.
	RunWriter base.AttachmentID `since:"5"`
	LastRun   GuestRun          `since:"5"`
	// HasReportedRuns means that all those guests report their runs, so LastRun replaces FirstWriteTime and NamingTime.
	HasReportedRuns bool `since:"5"`
	// GuestSize and PreviousGuestSize are read only by servers of release 0.3.0, whose logs must replay to the same state.
	GuestSize         uint64 `since:"6"`
	PreviousGuestSize uint64 `since:"6"`
	// IsSourceCurrent means that nobody has written since Source yielded.
	IsSourceCurrent bool `since:"7"`
	// HasPartialImport means that an import has taken the image, which has a snapshot, and has not completed.
	HasPartialImport bool `since:"8"`
}

// inheritSettings gives f what the operator has chosen for replaced.
func (f *File) inheritSettings(replaced File) {
	f.Placement, f.HasHashedSerial = replaced.Placement, replaced.HasHashedSerial
	f.SectorSize, f.Limits = cmp.Or(f.SectorSize, replaced.SectorSize), replaced.Limits
	if f.IsImage && replaced.Image.Pinned {
		f.Image.Pinned, f.Image.Host = true, replaced.Image.Host
	}
}

// checkWholeSectors fails if size would give f a partial sector of its SectorSize, which no guest can read.
func (f *File) checkWholeSectors(size uint64) error {
	if f.SectorSize != 0 && size%uint64(f.SectorSize) != 0 {
		return fmt.Errorf("%w: size %d is not a multiple of the image's sector size %d", ErrInvalid, size, f.SectorSize)
	}
	return nil
}

// checkImagePath fails unless the operator's commands can address an image by name in directory.
func (s *State) checkImagePath(directory base.FileID, name string) error {
	switch err := base.CheckImageName(name); {
	case s.GetClusterVersion() < base.ClusterVersion3:
		return nil
	case directory != RootID:
		return fmt.Errorf("%w: image %q must stay in the root directory", ErrInvalid, name)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	default:
		return nil
	}
}

const imageMode = 0o660

// CreateImage creates a thin image, or an ordinary sparse file if Shared.
type CreateImage struct {
	Directory base.FileID
	Name      string
	Size      uint64
	Shared    bool
	Pinned    bool
	Placement Placement
	// Verifier, if set, makes a repeated command return the image that it created.
	Verifier *Verifier
	// SectorSize is that of File.
	SectorSize uint32 `since:"8"`
}

func (c CreateImage) apply(s *State) (File, error) {
	if file, err := s.Lookup(c.Directory, c.Name); err == nil && c.Verifier != nil && file.wasCreatedWith(*c.Verifier) {
		return file, nil
	}
	if size := c.Placement.ExtentSize; size != 0 && (bits.OnesCount64(size) != 1 || size < base.BlockSize || size > MaxExtentSize) {
		return File{}, fmt.Errorf("%w: extent size %d is not a power of two from %d to %d", ErrInvalid, size, base.BlockSize, MaxExtentSize)
	}
	if c.SectorSize != 0 && c.SectorSize != base.SectorSize && c.SectorSize != base.BlockSize {
		return File{}, fmt.Errorf("%w: sector size %d is neither %d nor %d", ErrInvalid, c.SectorSize, base.SectorSize, base.BlockSize)
	}
	if c.Shared && c.Pinned {
		return File{}, fmt.Errorf("%w: a shared image cannot be pinned", ErrInvalid)
	}
	attributes := Attributes{Size: &c.Size, Mode: new(uint32(imageMode))}
	created, err := Create{Directory: c.Directory, Name: c.Name, Type: TypeRegular, Attributes: attributes}.apply(s)
	if err != nil {
		return File{}, err
	}
	file := created.File
	file.Placement, file.CreateVerifier, file.SectorSize = c.Placement, c.Verifier, c.SectorSize
	if !c.Shared {
		file.IsImage, file.Image = true, Image{Name: c.Name, Pinned: c.Pinned}
		s.recordNaming(&file.Image)
	}
	// Without a usable unit, the first layout or write assigns the home unit.
	if unit, err := s.selectHomeUnit(); err == nil {
		s.setHomeUnit(&file, unit.ID)
	}
	s.files.Set(file.ID, file)
	return file, file.checkWholeSectors(c.Size)
}

// ResizeImage changes the size of an image or ordinary file for the operator.
// Shrinking is refused while the file is in use, needs a block-aligned Size,
// and revokes the detached attachments, whose retained writes are then obsolete.
// It frees a bounded number of extents: repeat it until the result has Size.
type ResizeImage struct {
	File        base.FileID
	Size        uint64
	AllowShrink bool
	// Force shrinks the file although it is in use.
	Force bool `since:"2"`
}

func (c ResizeImage) apply(s *State) (File, error) {
	file, err := s.getRegularFile(c.File)
	if err = cmp.Or(err, file.checkNotSnapshot(), file.checkWholeSectors(c.Size)); err != nil {
		return file, err
	}
	if c.Size < file.Size {
		if err := checkUnlayered(file, "shrunk"); err != nil {
			return file, err
		}
		if c.Size%base.BlockSize != 0 {
			return file, fmt.Errorf("%w: reduced size %d is not a multiple of %d", ErrInvalid, c.Size, base.BlockSize)
		}
		if err := s.checkDataUnused(file); err != nil && !c.Force {
			return file, err
		}
		if !c.AllowShrink {
			return file, fmt.Errorf("%w: the size is %d bytes, more than %d", ErrShrinkRefused, file.Size, c.Size)
		}
		if err := s.checkAvailable(file); err != nil {
			return file, err
		}
		if err := s.checkNoLayouts(c.File, base.WholeFile()); err != nil {
			return file, err
		}
		if c.Force && s.hasGenerations(file) { // A writer whose client has expired has no open.
			s.startGeneration(file)
		}
		s.revokeAllAttachments(c.File, CauseShrink)
		file, _ = s.files.Get(c.File)
		s.invalidateSaves(&file, file)
		s.setNaming(&file, Naming{Time: s.now})
		tail := s.findFreeStep(c.File, GetWholeBlocks(rangeFrom(base.FileOffset(c.Size))))
		s.breakClaims(c.File, tail, "")
		s.discardExtents(c.File, tail)
		c.Size = min(file.Size, uint64(tail.Start))
		s.truncatePendingWrites(c.File, c.Size)
	} else if err := s.checkTail(file, base.FileOffset(c.Size)); err != nil {
		return file, err
	}
	file.Size = c.Size
	s.storeModified(&file)
	return file, checkFileSize(c.Size)
}

// checkImageGrowth refuses a SETATTR that grows an image for a client that may not write it.
func (s *State) checkImageGrowth(file File, c SetAttributes) error {
	isGrowth := c.Attributes.Size != nil && *c.Attributes.Size > file.Size
	if !isGrowth || !file.IsImage || c.Client == 0 || s.GetClusterVersion() < base.ClusterVersion3 {
		return nil
	}
	ownership := s.GetOwnership(file.ID)
	if c.Attachment != 0 {
		return ownership.checkWrite(c.Requester, Answers{})
	}
	for _, member := range ownership.ListAttachments(Role.MayRunGuest) { // truncate(2) has no open.
		if member.Client != c.Client {
			return ownership.newLiveMemberError(member)
		}
	}
	return ownership.CheckPin(s.getClientHost(c.Client))
}

// PinImage pins an image to its current host, or unpins it. Pinning fails with ErrInUse while a member is elsewhere.
type PinImage struct {
	File   base.FileID
	Pinned bool
}

func (c PinImage) apply(s *State) (File, error) {
	file, err := s.getImage(c.File)
	if err != nil {
		return file, err
	}
	if c.Pinned && s.hasRoles() {
		ownership := s.GetOwnership(c.File)
		if err := ownership.checkMembersAreLocal(); err != nil {
			return file, err
		}
	}
	file.Image.Pinned = c.Pinned
	s.files.Set(file.ID, file)
	return file, nil
}

// MoveImage assigns an image, and its pin, to Host. The layouts of other hosts
// conflict; once they are gone, those hosts' attachments are revoked. A source on
// Host whose destination has ended without a write becomes the holder again. An empty Host leaves
// the image with no host, like a new one.
type MoveImage struct {
	File base.FileID
	Host string
	// Force gives the image back to a source although its destination has written, or has not ended.
	Force bool `since:"2"`
	// CompletesImport admits the readers again.
	CompletesImport bool `since:"8"`
}

func (c MoveImage) apply(s *State) (File, error) {
	file, err := s.getImage(c.File)
	if err != nil {
		return file, err
	}
	if err := s.checkHostActive(c.Host); err != nil && c.Host != "" {
		return file, err
	}
	ownership := s.GetOwnership(c.File)
	isGivenBack, err := ownership.move(c.Host, c.Force)
	if err != nil {
		return file, err
	}
	ownership.HasPartialImport = ownership.HasPartialImport && !c.CompletesImport
	s.storeOwnership(c.File, ownership)
	file, _ = s.files.Get(c.File)
	return file, s.checkConflicts(c.File, func(layout Layout) (base.FileRange, base.IOMode) {
		switch {
		case layout.Host == c.Host && !isGivenBack:
			return base.FileRange{}, base.IOModeAny
		case s.hasRoles():
			return base.WholeFile(), base.IOModeAny
		default:
			return base.WholeFile(), base.IOModeReadWrite
		}
	})
}

// transferImage records a change of the holder or of the host.
func (s *State) transferImage(file *File, writer base.AttachmentID, host, cause string) {
	if previous := file.Image.Host; previous != "" && host != "" && previous != host {
		s.logEvent(Event{Kind: EventTakeover, Subject: file.Image.Name, Cause: cause, Detail: fmt.Sprintf("from %s to %s", previous, host)})
	}
	if writer != file.Image.Writer {
		s.freeOrphans(file.ID, allBlocks)
	}
	file.Image.Writer, file.Image.Host = writer, host
	s.files.Set(file.ID, *file)
}

func (s *State) getImage(id base.FileID) (File, error) {
	file, err := s.getRegularFile(id)
	if err == nil && !file.IsImage {
		return file, fmt.Errorf("%w: file %d is shared, not an image with a single writer", ErrWrongType, id)
	}
	return file, cmp.Or(err, file.checkNotSnapshot())
}
