package metadata

import (
	"cmp"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// RootID is the root directory.
const RootID base.FileID = 1

// FileType has the values of nfs_ftype4 (RFC 8881 §3.2).
type FileType uint8

// The file types.
const (
	TypeRegular FileType = iota + 1
	TypeDirectory
	TypeBlockDevice
	TypeCharacterDevice
	TypeSymlink
	TypeSocket
	TypeFIFO
)

// Verifier is verifier4 (RFC 8881 §3.2).
type Verifier [8]byte

// DeviceNumber is the rawdev attribute of a special file.
type DeviceNumber struct {
	Major, Minor uint32
}

// File is an inode.
type File struct {
	ID        base.FileID
	Type      FileType
	Mode      uint32 // Permission bits.
	UID, GID  uint32
	LinkCount uint32
	Size      uint64
	// Change advances with every change of data or attributes.
	Change                                         uint64
	AccessTime, ModifyTime, ChangeTime, CreateTime Timestamp

	Parent         base.FileID // Of a directory. The root is its own parent.
	SymlinkTarget  string
	Device         DeviceNumber
	CreateVerifier *Verifier // Set by an exclusive create.

	HomeUnit  base.UnitID // 0 until the file needs storage.
	Placement Placement
	IsImage   bool
	Image     Image
	// IsWatched makes the next write advance Change, even an overwrite; see WatchFile.
	IsWatched bool
	Tail      Tail `since:"3"`
	// IsTruncating means that the bytes beyond Size await FinishTruncation.
	IsTruncating bool `since:"3"`
	// Generation counts the revocations of an ordinary file's writers.
	Generation uint64 `since:"4"`
	Naming     Naming `since:"5"`
	// HasHashedSerial selects the serial number of the file as a disk. Files of earlier versions keep the one that their guests know.
	HasHashedSerial bool     `since:"7"`
	Content         Content  `since:"7"`
	Layering        Layering `since:"7"`
	// InheritedFrom is the offset up to which a clone has been flattened. Its holes below that read as zeros.
	InheritedFrom base.FileOffset `since:"7"`
	// SectorSize is the logical block size of the file as a vhost-user disk, or 0 if the operator has not chosen one.
	SectorSize uint32 `since:"8"`
	// Limits is nil if there are none. It is replaced, never changed.
	Limits *base.Limits `since:"8"`
	// ReaderGeneration counts the revocations of the file's readers.
	ReaderGeneration uint64 `since:"8"`
}

// getWholeBlocks returns the blocks that lie entirely below the file's size.
func (f File) getWholeBlocks() base.FileRange {
	return GetWholeBlocks(base.FileRange{End: base.FileOffset(f.Size)})
}

func (f File) wasCreatedWith(verifier Verifier) bool {
	return f.CreateVerifier != nil && *f.CreateVerifier == verifier
}

// GetFile returns the file with the given id.
func (s *State) GetFile(id base.FileID) (File, error) {
	file, found := s.files.Get(id)
	if !found {
		return file, fmt.Errorf("%w: id %d", ErrStaleFile, id)
	}
	return file, nil
}

func (s *State) getRegularFile(id base.FileID) (File, error) {
	file, err := s.GetFile(id)
	if err != nil {
		return file, err
	}
	return file, file.CheckRegular()
}

// CheckRegular returns the error for opening, reading or writing f if it is not a regular file.
func (f File) CheckRegular() error {
	switch f.Type {
	case TypeRegular:
		return nil
	case TypeDirectory:
		return ErrIsDirectory
	case TypeSymlink:
		return ErrIsSymlink
	default:
		return ErrWrongType
	}
}

// storeChanged stores file after a change of its attributes.
func (s *State) storeChanged(file *File) {
	s.trackCachedSizes(*file, s.requestingClient)
	file.Change++
	file.ChangeTime = s.now
	s.files.Set(file.ID, *file)
}

// storeModified stores file after a change of its contents.
func (s *State) storeModified(file *File) {
	file.ModifyTime = s.now
	s.storeChanged(file)
}

// Attributes are the settable attributes. A nil field is left unchanged.
type Attributes struct {
	Mode, UID, GID         *uint32
	Size                   *uint64
	AccessTime, ModifyTime *Timestamp
}

func (a Attributes) applyTo(file *File) error {
	if a.Size != nil {
		if err := cmp.Or(file.CheckRegular(), file.checkWholeSectors(*a.Size)); err != nil {
			return err
		}
	}
	assignIfSet(&file.Mode, a.Mode)
	assignIfSet(&file.UID, a.UID)
	assignIfSet(&file.GID, a.GID)
	assignIfSet(&file.Size, a.Size)
	assignIfSet(&file.AccessTime, a.AccessTime)
	assignIfSet(&file.ModifyTime, a.ModifyTime)
	file.Mode &= 0o7777
	return checkFileSize(file.Size)
}

func assignIfSet[T any](destination, source *T) {
	if source != nil {
		*destination = *source
	}
}

// SetAttributes is SETATTR. Reducing the size truncates the file on behalf of Requester.
type SetAttributes struct {
	Requester
	File       base.FileID
	Attributes Attributes
	// HasNoOpen means that a stock client sets the size with a special stateid, as for truncate(2).
	// That names no superblock, so none of its opens is known to learn the size.
	HasNoOpen bool `since:"4"`
	// PageSize is that of a stock client that sets the size.
	PageSize uint64 `since:"4"`
}

func (c SetAttributes) apply(s *State) (File, error) {
	file, err := s.GetFile(c.File)
	if err != nil {
		return file, err
	}
	if err := cmp.Or(file.checkNotSnapshot(), s.checkImageGrowth(file, c), s.checkAttributeChange(file, c.Attributes)); err != nil {
		return file, err
	}
	if err := s.checkNoUncommittedAppend(file, c); err != nil {
		return file, err
	}
	if size := c.Attributes.Size; size != nil && *size != file.Size {
		if *size < file.Size {
			if err := cmp.Or(checkUnlayered(file, "shrunk"), s.checkNoOtherReader(file, c.Client), s.checkNoOtherGuest(file, c.Attachment),
				s.checkNoOtherNamedUser(file, c.Client)); err != nil {
				return file, err
			}
			if err := s.truncate(c.Requester, c.File, *size); err != nil {
				return file, err
			}
			file, _ = s.files.Get(c.File)
		} else if err := s.checkTail(file, base.FileOffset(*size)); err != nil {
			return file, err
		}
		s.trackAppends(file, *size, c.PageSize)
		file.ModifyTime = s.now
	}
	err = c.Attributes.applyTo(&file)
	if c.HasNoOpen && s.hasLinuxOpen(c.Client, c.File) {
		s.trackCachedSizes(file, 0)
	}
	s.storeChanged(&file)
	if c.Attributes.Size != nil {
		s.clearOutdatedSize(c.Client, c.File)
	}
	return file, err
}
