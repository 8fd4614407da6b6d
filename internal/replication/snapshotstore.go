package replication

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
)

const (
	// A snapshot file is snapshotMagic, the state, and the CRC-32C of both.
	snapshotMagic      = "fencefs snapshot 1\n"
	snapshotSuffix     = ".snapshot"
	snapshotBufferSize = 1 << 20
	// snapshotSyncBytes bounds the dirty pages of a snapshot, whose writeback would stall log syncs.
	snapshotSyncBytes = 16 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// snapshotStore keeps the states of snapshots, one file for each index and chain hash. After a revert,
// two logs can have a snapshot at one index, and a received file must not replace the one that this log refers to.
type snapshotStore struct{ directory string }

func openSnapshotStore(directory string) (snapshotStore, error) {
	s := snapshotStore{directory}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return s, err
	}
	isTemporary := func(name string) bool { return !strings.HasSuffix(name, snapshotSuffix) }
	return s, errors.Join(s.removeFiles(isTemporary), atomicfile.SyncDirectory(filepath.Dir(directory)))
}

// formatSnapshotName returns a name that sorts by index. A log without a chain keeps the names of release 0.2.0.
func formatSnapshotName(mark base.Mark) string {
	if mark.Hash == 0 {
		return fmt.Sprintf("%020d%s", mark.Index, snapshotSuffix)
	}
	return fmt.Sprintf("%020d_%016x%s", mark.Index, uint64(mark.Hash), snapshotSuffix)
}

func (s snapshotStore) removeBefore(index uint64) error {
	return s.removeFiles(func(name string) bool {
		return strings.HasSuffix(name, snapshotSuffix) && name < formatSnapshotName(base.Mark{Index: index})
	})
}

func (s snapshotStore) removeFiles(isObsolete func(name string) bool) error {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if isObsolete(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.directory, entry.Name())))
		}
	}
	return err
}

// syncingWriter syncs its file after every snapshotSyncBytes.
type syncingWriter struct {
	file          *os.File
	unsyncedBytes int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if w.unsyncedBytes += count; err == nil && w.unsyncedBytes >= snapshotSyncBytes {
		w.unsyncedBytes, err = 0, w.file.Sync()
	}
	return count, err
}

func (s snapshotStore) createFile(mark base.Mark, write func(io.Writer) error) error {
	file, err := atomicfile.Create(filepath.Join(s.directory, formatSnapshotName(mark)), 0o600)
	if err != nil {
		return err
	}
	defer file.Discard()
	if err := write(&syncingWriter{file: file.File}); err != nil {
		return err
	}
	return file.Commit()
}

func (s snapshotStore) openVerifiedFile(mark base.Mark) (file *os.File, size int64, err error) {
	file, err = os.Open(filepath.Join(s.directory, formatSnapshotName(mark)))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil {
		err = verifySnapshot(file, info.Size())
	}
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("verify %s: %w", file.Name(), err), file.Close())
	}
	return file, info.Size(), nil
}

func (s snapshotStore) saveState(mark base.Mark, state io.WriterTo) (size int64, err error) {
	err = s.createFile(mark, func(file io.Writer) error {
		checksum := crc32.New(castagnoliTable)
		writer := bufio.NewWriterSize(io.MultiWriter(file, checksum), snapshotBufferSize)
		_, _ = writer.WriteString(snapshotMagic) // Flush reports the error.
		size, err = state.WriteTo(writer)
		if err := errors.Join(err, writer.Flush()); err != nil {
			return err
		}
		_, err := file.Write(checksum.Sum(nil))
		return err
	})
	return size, err
}

// receiveFile stores size bytes of source as a snapshot file, if they are a valid one.
func (s snapshotStore) receiveFile(mark base.Mark, source io.Reader, size int64) error {
	return s.createFile(mark, func(file io.Writer) error {
		writer := bufio.NewWriterSize(file, snapshotBufferSize)
		return errors.Join(verifySnapshot(io.TeeReader(source, writer), size), writer.Flush())
	})
}

// openState verifies the whole file first, so that a state machine never decodes corrupt input.
func (s snapshotStore) openState(mark base.Mark) (io.ReadCloser, error) {
	file, size, err := s.openVerifiedFile(mark)
	if err != nil {
		return nil, err
	}
	state := io.NewSectionReader(file, int64(len(snapshotMagic)), computeStateSize(size))
	return struct {
		*bufio.Reader
		io.Closer
	}{bufio.NewReaderSize(state, snapshotBufferSize), file}, nil
}

func computeStateSize(fileSize int64) int64 { return fileSize - int64(len(snapshotMagic)) - crc32.Size }

func verifySnapshot(file io.Reader, size int64) error {
	checksum := crc32.New(castagnoliTable)
	magic, expected := make([]byte, len(snapshotMagic)), make([]byte, crc32.Size)
	if _, err := io.ReadFull(io.TeeReader(file, checksum), magic); err != nil {
		return err
	}
	if string(magic) != snapshotMagic {
		return fmt.Errorf("snapshot starts with %q, but this release reads %q", magic, snapshotMagic)
	}
	if _, err := io.CopyN(checksum, file, computeStateSize(size)); err != nil {
		return err
	}
	if _, err := io.ReadFull(file, expected); err != nil {
		return err
	}
	if !bytes.Equal(checksum.Sum(nil), expected) {
		return errors.New("snapshot checksum mismatch")
	}
	return nil
}
