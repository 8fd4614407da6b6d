// Package atomicfile replaces files atomically and durably: after a crash a
// path holds either its old contents or all of its new contents.
package atomicfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const temporarySuffix = ".tmp"

// maxPrefixNameLength leaves space in a name of 255 bytes for two dots, a 32-bit number and temporarySuffix.
const maxPrefixNameLength = 255 - 2 - 10 - len(temporarySuffix)

// getTemporaryPrefix hashes a long name. Truncated names could be equal, and RemoveAbandoned would then remove another path's file.
func getTemporaryPrefix(path string) string {
	name := filepath.Base(path)
	if len(name) > maxPrefixNameLength {
		name = fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
	}
	return "." + name + "."
}

// File is a temporary file that replaces its destination on Commit.
type File struct {
	*os.File
	destination string
	mode        fs.FileMode
}

// Create starts a replacement of path. The caller must call Commit or Discard.
func Create(path string, mode fs.FileMode) (*File, error) {
	file, err := os.CreateTemp(filepath.Dir(path), getTemporaryPrefix(path)+"*"+temporarySuffix)
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	return &File{File: file, destination: path, mode: mode}, nil
}

// Commit closes f and renames it to its destination. The contents and the
// directory entry are durable when it returns nil.
func (f *File) Commit() error { return f.commitWith(os.Rename) }

// CommitNew is Commit for a destination that must not exist; otherwise its error matches fs.ErrExist.
// It needs a file system with hard links. RENAME_NOREPLACE would not work on NFS.
func (f *File) CommitNew() error { return f.commitWith(os.Link) }

// CheckLinkSupport fails with an *os.LinkError if CommitNew would, because the file system has no hard links.
func (f *File) CheckLinkSupport() error {
	probePath := filepath.Join(filepath.Dir(f.destination), getTemporaryPrefix(f.destination)+temporarySuffix) // RemoveAbandoned matches it.
	if err := os.Link(f.Name(), probePath); err != nil {
		return err
	}
	return os.Remove(probePath)
}

func (f *File) commitWith(createEntry func(source, destination string) error) error {
	err := errors.Join(f.Chmod(f.mode), f.Sync(), f.Close())
	if err == nil {
		err = createEntry(f.Name(), f.destination)
	}
	f.Discard()
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(f.destination))
}

// Discard removes the temporary file. It has no effect after Commit.
func (f *File) Discard() {
	_ = f.Close()
	_ = os.Remove(f.Name())
}

// RemoveAbandoned removes the temporary files that killed writers of path have
// left. A writer that is still running then fails at Commit.
func RemoveAbandoned(path string) {
	entries, _ := os.ReadDir(filepath.Dir(path)) // Create reports an unusable directory.
	for _, entry := range entries {
		rest, hasPrefix := strings.CutPrefix(entry.Name(), getTemporaryPrefix(path))
		if hasPrefix && strings.TrimLeft(rest, "0123456789") == temporarySuffix {
			_ = os.Remove(filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
}

// Write replaces path with data.
func Write(path string, data []byte, mode fs.FileMode) error {
	file, err := Create(path, mode)
	if err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		file.Discard()
		return err
	}
	return file.Commit()
}

// SyncDirectory makes earlier creations, renames and removals in path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory creates path and its missing ancestors, and makes their entries durable.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(parent)
}
