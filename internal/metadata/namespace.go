package metadata

import (
	"cmp"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Create makes a file of any type. The caller has checked permissions, and
// supplies the owner and mode in Attributes.
type Create struct {
	Directory     base.FileID
	Name          string
	Type          FileType
	Attributes    Attributes
	SymlinkTarget string
	Device        DeviceNumber
}

// CreateResult is a new file and the change of its directory.
type CreateResult struct {
	File      File
	Directory ChangeInfo
}

func (c Create) apply(s *State) (CreateResult, error) {
	s.last.File++
	file := File{
		ID: s.last.File, Type: c.Type, Mode: 0o644, LinkCount: 1,
		AccessTime: s.now, ModifyTime: s.now, CreateTime: s.now,
	}
	switch c.Type {
	case TypeRegular:
		file.HasHashedSerial = s.GetClusterVersion() >= base.ClusterVersion7
	case TypeSocket, TypeFIFO:
	case TypeDirectory:
		file.Mode, file.LinkCount, file.Parent = 0o755, 2, c.Directory
	case TypeBlockDevice, TypeCharacterDevice:
		file.Device = c.Device
	case TypeSymlink:
		if c.SymlinkTarget == "" {
			return CreateResult{}, fmt.Errorf("%w: empty symbolic link target", ErrInvalid)
		}
		if len(c.SymlinkTarget) > MaxSymlinkLength {
			return CreateResult{}, fmt.Errorf("%w: symbolic link target exceeds %d bytes", ErrNameTooLong, MaxSymlinkLength)
		}
		file.Mode, file.SymlinkTarget, file.Size = 0o777, c.SymlinkTarget, uint64(len(c.SymlinkTarget))
	default:
		return CreateResult{}, fmt.Errorf("%w: file type %d", ErrInvalid, c.Type)
	}
	change, err := s.addEntry(c.Directory, c.Name, file)
	if err != nil {
		return CreateResult{}, err
	}
	err = c.Attributes.applyTo(&file)
	s.storeChanged(&file)
	return CreateResult{file, change}, err
}

// Link adds a hard link to File.
type Link struct {
	File      base.FileID
	Directory base.FileID
	Name      string
}

func (c Link) apply(s *State) (ChangeInfo, error) {
	file, err := s.GetFile(c.File)
	switch {
	case err != nil:
		return ChangeInfo{}, err
	case file.Type == TypeDirectory:
		return ChangeInfo{}, ErrIsDirectory
	case file.IsSnapshot():
		return ChangeInfo{}, file.checkNotSnapshot()
	case file.LinkCount == 0:
		return ChangeInfo{}, fmt.Errorf("%w: file %d has been unlinked", ErrNotFound, c.File)
	case file.LinkCount >= MaxLinkCount:
		return ChangeInfo{}, ErrTooManyLinks
	case file.IsImage:
		if err := s.checkImagePath(c.Directory, c.Name); err != nil {
			return ChangeInfo{}, err
		}
	}
	file.LinkCount++
	s.storeChanged(&file)
	return s.addEntry(c.Directory, c.Name, file)
}

// Remove removes a name. Storage is freed later, by ReclaimFile. Removing
// a name of an attached image is refused.
type Remove struct {
	Directory base.FileID
	Name      string
	// Force deletes the file with its last name even if it is attached or open.
	Force bool
}

func (c Remove) apply(s *State) (ChangeInfo, error) {
	file, err := s.Lookup(c.Directory, c.Name)
	if err = cmp.Or(err, file.checkNotSnapshot(), s.checkNoSnapshots(file)); err != nil {
		return ChangeInfo{}, err
	}
	if s.entriesByName.HasGroup(file.ID) {
		return ChangeInfo{}, fmt.Errorf("%q: %w", c.Name, ErrNotEmpty)
	}
	if file.LinkCount--; file.Type == TypeDirectory {
		file.LinkCount = 0
	}
	if (file.LinkCount == 0 || s.recordsLostOpens()) && !c.Force { // A user reconnects by whichever name it has opened.
		if err := s.checkNameUnused(c.Directory, file); err != nil {
			return ChangeInfo{}, err
		}
	}
	s.storeChanged(&file)
	// The remaining opens of an image are barred or read-only, and must not pin its storage.
	if file.LinkCount == 0 && (c.Force || file.IsImage) {
		s.deleteOpensAndLocks(file.ID)
	}
	s.deleteIfUnreferenced(file.ID)
	return s.removeEntry(c.Directory, c.Name, file), nil
}

// Rename moves a name, replacing a compatible target (RFC 8881 §18.26).
type Rename struct {
	SourceDirectory base.FileID
	SourceName      string
	TargetDirectory base.FileID
	TargetName      string
	// NoReplace fails with ErrExists if the target exists.
	NoReplace bool
	// Force renames and replaces images that are in use.
	Force bool `since:"3"`
	// InheritsSettings gives the file the placement and the pin of the one that it replaces.
	InheritsSettings bool `since:"3"`
}

// RenameResult is the change of both directories.
type RenameResult struct {
	Source, Target ChangeInfo
}

func (c Rename) apply(s *State) (RenameResult, error) {
	sourceBefore, targetBefore := s.getChange(c.SourceDirectory), s.getChange(c.TargetDirectory)
	err := c.moveEntry(s)
	return RenameResult{
		Source: ChangeInfo{sourceBefore, s.getChange(c.SourceDirectory)},
		Target: ChangeInfo{targetBefore, s.getChange(c.TargetDirectory)},
	}, err
}

func (c Rename) moveEntry(s *State) error {
	target, targetExists, err := s.findEntry(c.TargetDirectory, c.TargetName)
	if err != nil {
		return err
	}
	file, err := s.Lookup(c.SourceDirectory, c.SourceName)
	if err = cmp.Or(err, file.checkNotSnapshot()); err != nil || file.ID == target.ID {
		return err
	}
	if file.Type == TypeDirectory && c.SourceDirectory != c.TargetDirectory && s.isAncestor(file.ID, c.TargetDirectory) {
		return fmt.Errorf("%w: directory %q cannot be moved into itself", ErrInvalid, c.SourceName)
	}
	targetHash := s.hashEntry(c.TargetDirectory, c.TargetName)
	if targetExists {
		if c.NoReplace || (file.Type == TypeDirectory) != (target.Type == TypeDirectory) {
			return fmt.Errorf("%q %w", c.TargetName, ErrExists)
		}
		if _, err := (Remove{Directory: c.TargetDirectory, Name: c.TargetName, Force: c.Force}).apply(s); err != nil {
			return err
		}
		if c.InheritsSettings {
			file.inheritSettings(target)
			if err := file.checkWholeSectors(file.Size); err != nil {
				return err
			}
		}
	}
	s.invalidateSaves(&file, target)
	if file.Type == TypeDirectory {
		file.Parent = c.TargetDirectory
	}
	// A guest reconnects by name, and could otherwise reach another image.
	if err := s.checkNameUnused(c.SourceDirectory, file); err != nil && !c.Force {
		return err
	}
	if file.IsImage {
		if err := s.checkImagePath(c.TargetDirectory, c.TargetName); err != nil {
			return err
		}
		file.Image.Name = c.TargetName
		if err := s.renameSnapshots(file, c.Force); err != nil {
			return err
		}
	}
	s.storeChanged(&file)
	s.removeEntry(c.SourceDirectory, c.SourceName, file)
	_, err = s.addEntry(c.TargetDirectory, c.TargetName, file)
	s.recordRename(file.ID, c, targetHash)
	return err
}

// isAncestor reports whether directory is ancestor or lies below it. ancestor is not the root.
func (s *State) isAncestor(ancestor, directory base.FileID) bool {
	for directory != ancestor && directory != RootID {
		file, _ := s.files.Get(directory)
		directory = file.Parent
	}
	return directory == ancestor
}
