package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

// Source is a regular file or a block device to import.
type Source struct {
	*os.File
	Size    int64
	initial fs.FileInfo
}

// OpenSource opens path. It does not wait for the writer of a FIFO.
func OpenSource(path string) (*Source, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	source := &Source{File: file}
	source.initial, err = file.Stat()
	if err == nil && !source.initial.Mode().IsRegular() && !source.isBlockDevice() {
		err = fmt.Errorf("%q is neither a regular file nor a block device", path)
	}
	if err == nil {
		source.Size, err = file.Seek(0, io.SeekEnd)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return source, nil
}

func (s *Source) isBlockDevice() bool { return s.initial.Mode().Type() == fs.ModeDevice }

// copyConsistently gives destination contents that s had at one moment, or fails. A write through a
// mapping or another device node changes no timestamp, so it reads s again and compares.
func (s *Source) copyConsistently(ctx context.Context, destination io.WriterAt, reportProgress ProgressFunc) error {
	if s.isBlockDevice() { // Its page cache misses writes through a partition or to the storage below.
		_, err := unix.FcntlInt(s.Fd(), unix.F_SETFL, unix.O_DIRECT)
		if err != nil {
			return fmt.Errorf("enable direct I/O on %q: %w", s.Name(), err)
		}
	}
	seed := maphash.MakeSeed()
	copied, reread := &digestWriter{seed: seed, next: destination}, &digestWriter{seed: seed}
	err := s.copyData(ctx, copied, reportProgress)
	if err == nil {
		err = s.copyData(ctx, reread, func(int64, int64) {})
	}
	current, statErr := s.Stat()
	isModified := statErr == nil && (current.Size() != s.initial.Size() || !current.ModTime().Equal(s.initial.ModTime()))
	if isModified || err == nil && copied.sum.Load() != reread.sum.Load() {
		return fmt.Errorf("%q was written during the import; stop its writer, or import a copy", s.Name())
	}
	return errors.Join(err, statErr)
}

func (s *Source) copyData(ctx context.Context, destination io.WriterAt, reportProgress ProgressFunc) error {
	ranges, err := listFileData(s.File, s.Size)
	if err != nil {
		return err
	}
	return copyRanges(ctx, destination, s.File, ranges, reportProgress)
}

// digestWriter sums a hash of the offset and content of each non-zero sector. The sum
// depends neither on the order of the writes nor on which zeros a file system calls holes.
type digestWriter struct {
	seed maphash.Seed
	sum  atomic.Uint64
	next io.WriterAt // Optional.
}

func (w *digestWriter) WriteAt(data []byte, offset int64) (int, error) {
	sum, sectorOffset := uint64(0), uint64(offset)
	for sector := range slices.Chunk(data, base.SectorSize) {
		if !bytes.Equal(sector, zeroBlock[:len(sector)]) {
			sum += maphash.Comparable(w.seed, [2]uint64{sectorOffset, maphash.Bytes(w.seed, sector)})
		}
		sectorOffset += base.SectorSize
	}
	w.sum.Add(sum)
	if w.next == nil {
		return len(data), nil
	}
	return w.next.WriteAt(data, offset)
}
