package metadata

import (
	"fmt"
	"iter"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// Cookie is the position of a directory entry. Cookies ascend in creation
// order and are never reused, so one stays valid whatever happens to its directory.
type Cookie uint64

// lastReservedCookie is the highest cookie that READDIR must not return (RFC 8881 §18.23.3).
const lastReservedCookie = 2

// DirectoryEntry is one name in a directory.
type DirectoryEntry struct {
	Name   string
	Cookie Cookie
	File   base.FileID
	// Creator is the host that added the name, if any, and Weight is its share of that host's ResourceFiles.
	Creator string `since:"2"`
	Weight  int64  `since:"2"`
}

// ChangeInfo is a directory's change attribute around an atomic operation.
type ChangeInfo struct {
	Before, After uint64
}

// CheckName fails if name cannot be a directory entry.
func CheckName(name string) error {
	switch {
	case name == "":
		return fmt.Errorf("%w: empty name", ErrInvalid)
	case len(name) > MaxNameLength:
		return fmt.Errorf("%w: %d bytes exceed %d", ErrNameTooLong, len(name), MaxNameLength)
	case name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		return fmt.Errorf("%w %q", ErrBadName, name)
	default:
		return nil
	}
}

// GetDirectory is GetFile for a file that must be a directory.
func (s *State) GetDirectory(id base.FileID) (File, error) {
	file, err := s.GetFile(id)
	switch {
	case err != nil || file.Type == TypeDirectory:
		return file, err
	case file.Type == TypeSymlink:
		return file, fmt.Errorf("%w: %w", ErrNotDirectory, ErrIsSymlink)
	default:
		return file, ErrNotDirectory
	}
}

// findEntry returns the file that a valid name has in an existing directory, if any. That may be a snapshot, which has no entry.
func (s *State) findEntry(directory base.FileID, name string) (file File, found bool, err error) {
	if _, err := s.GetDirectory(directory); err != nil {
		return file, false, err
	}
	entry, _ := s.entriesByName.Get(directory, name)
	if file, found = s.files.Get(entry.File); !found {
		file, found = s.findSnapshotEntry(directory, name)
	}
	return file, found, CheckName(name)
}

// Lookup returns the file that name refers to in directory.
func (s *State) Lookup(directory base.FileID, name string) (File, error) {
	file, found, err := s.findEntry(directory, name)
	if err == nil && !found {
		return file, fmt.Errorf("%q: %w", name, ErrNotFound)
	}
	return file, err
}

// ReadDirectory iterates over the entries of directory that follow the cookie
// after, with their files. The state must not change during the iteration.
func (s *State) ReadDirectory(directory base.FileID, after Cookie) iter.Seq2[DirectoryEntry, File] {
	return func(yield func(DirectoryEntry, File) bool) {
		for cookie, name := range s.namesByCookie.ScanFrom(directory, after) {
			entry, _ := s.entriesByName.Get(directory, name)
			if file, _ := s.files.Get(entry.File); cookie != after && !yield(entry, file) {
				return
			}
		}
	}
}

// ScanNames iterates over the names of directory from first on, in the order of their bytes, with their files.
func (s *State) ScanNames(directory base.FileID, first string) iter.Seq2[string, File] {
	return func(yield func(string, File) bool) {
		for name, entry := range s.entriesByName.ScanFrom(directory, first) {
			if file, _ := s.files.Get(entry.File); !yield(name, file) {
				return
			}
		}
	}
}

// addEntry links file into directory under an unused name.
func (s *State) addEntry(directory base.FileID, name string, file File) (ChangeInfo, error) {
	if _, found, err := s.findEntry(directory, name); err != nil {
		return ChangeInfo{}, err
	} else if found {
		return ChangeInfo{}, fmt.Errorf("%q %w", name, ErrExists)
	}
	s.last.Cookie++
	entry := DirectoryEntry{Name: name, Cookie: s.last.Cookie, File: file.ID}
	if s.requestingHost != "" {
		entry.Creator, entry.Weight = s.requestingHost, getNameWeight(file)
	}
	if err := s.checkHostLimit(entry.Creator, ResourceFiles, entry.Weight); err != nil {
		return ChangeInfo{}, err
	}
	s.entriesByName.Set(directory, name, entry)
	s.namesByCookie.Set(directory, s.last.Cookie, name)
	return s.recordEntryChange(directory, file, +1), nil
}

// removeEntry removes the existing name of file from directory.
func (s *State) removeEntry(directory base.FileID, name string, file File) ChangeInfo {
	entry, _ := s.entriesByName.Get(directory, name)
	s.entriesByName.Delete(directory, name)
	s.namesByCookie.Delete(directory, entry.Cookie)
	return s.recordEntryChange(directory, file, -1)
}

func (s *State) recordEntryChange(id base.FileID, child File, entryDelta int) ChangeInfo {
	directory, _ := s.files.Get(id)
	if child.Type == TypeDirectory {
		directory.LinkCount = uint32(int(directory.LinkCount) + entryDelta)
	}
	s.storeModified(&directory)
	return ChangeInfo{directory.Change - 1, directory.Change}
}

func (s *State) getChange(id base.FileID) uint64 {
	file, _ := s.files.Get(id)
	return file.Change
}
