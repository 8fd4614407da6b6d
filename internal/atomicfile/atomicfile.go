// Package atomicfile replaces files atomically and durably: after a crash a
// path holds either its old contents or all of its new contents.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// File is a temporary file that replaces its destination on Commit.
type File struct {
	*os.File
	destination string
	mode        fs.FileMode
}

// Create starts a replacement of path. The caller must call Commit or Discard.
func Create(path string, mode fs.FileMode) (*File, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.tmp")
	if err != nil {
		return nil, &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	return &File{File: file, destination: path, mode: mode}, nil
}

// Commit closes f and renames it to its destination. The contents and the
// directory entry are durable when it returns nil.
func (f *File) Commit() error {
	err := errors.Join(f.Chmod(f.mode), f.Sync(), f.Close())
	if err == nil {
		err = os.Rename(f.Name(), f.destination)
	}
	if err != nil {
		f.Discard()
		return err
	}
	return SyncDirectory(filepath.Dir(f.destination))
}

// Discard removes the temporary file. It has no effect after Commit.
func (f *File) Discard() {
	_ = f.Close()
	_ = os.Remove(f.Name())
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
