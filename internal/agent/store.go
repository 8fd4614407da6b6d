package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

// recordFormatVersion is that of every record. Version 1 had only attachment records, without a checksum.
const recordFormatVersion = 2

// keyedRecord is a value that a store can hold.
type keyedRecord interface{ getStoreKey() string }

// store is a directory with one checksummed file for each record, so that damage to a file affects only its record.
type store[Record keyedRecord] struct{ directory string }

func (s store[Record]) getPath(key string) string {
	return filepath.Join(s.directory, fmt.Sprintf("%x.json", sha256.Sum256([]byte(key))))
}

func (s store[Record]) save(record Record) error {
	err := atomicfile.CreateDirectory(s.directory)
	if err != nil {
		return err
	}
	return atomicfile.WriteJSON(s.getPath(record.getStoreKey()), recordFormatVersion, record, 0o600)
}

func (s store[Record]) remove(key string) error { return os.RemoveAll(s.getPath(key)) }

// load returns the record for key. Its error matches fs.ErrNotExist or atomicfile.ErrCorrupt where they apply.
func (s store[Record]) load(key string) (Record, error) { return s.readFile(s.getPath(key)) }

func (s store[Record]) readFile(path string) (record Record, err error) {
	_, err = atomicfile.ReadJSON(path, recordFormatVersion, &record)
	if err == nil && s.getPath(record.getStoreKey()) != path {
		err = fmt.Errorf("%s: %w: the content does not match the file name", path, atomicfile.ErrCorrupt)
	}
	return record, err
}

// list returns the intact records, and an error for each corrupt one.
func (s store[Record]) list() (records []Record, corruptions []error, err error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		record, err := s.readFile(filepath.Join(s.directory, entry.Name()))
		switch {
		case errors.Is(err, atomicfile.ErrCorrupt):
			corruptions = append(corruptions, err)
		case err != nil:
			return nil, nil, err
		default:
			records = append(records, record)
		}
	}
	return records, corruptions, nil
}

// checkWritable fails if s cannot take a new record.
func (s store[Record]) checkWritable() error {
	probe, err := atomicfile.Create(filepath.Join(s.directory, "probe"), 0o600)
	if err == nil {
		defer probe.Discard()
		_, err = probe.Write([]byte{0})
	}
	if err != nil {
		return fmt.Errorf("new guests are refused, because data_directory is not writable: %w", err)
	}
	return nil
}
