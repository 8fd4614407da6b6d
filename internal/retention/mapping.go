package retention

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bootid"
)

// The format is in the byte order of the machine, which a log never leaves.
const (
	formatMagic     = 0x4e544552 // "RETN"
	formatVersion   = 4
	headerSize      = 8 << 10
	descriptorCount = 4096
	segmentSize     = 256 << 10
	dataOffset      = 128 << 10 // After the header, the descriptors and their extensions.
	maxSegmentCount = 4096
	noData          = 1<<32 - 1
	filePattern     = "*.retained"

	// MaxLabelSize is the largest label of a Log, in bytes.
	MaxLabelSize = headerSize - 64
	// MaxRecordCount is the largest number of records in a Log.
	MaxRecordCount = descriptorCount
)

type header struct {
	magic      atomic.Uint32 // Stored last, so 0 marks an unfinished file.
	version    uint32
	start, end atomic.Uint64
	labelSize  uint32
	label      [MaxLabelSize]byte
	checksum   uint32
	boot       bootDigest // Since version 3.
}

// bootDigest identifies the boot in which a log was written. Nothing flushes a log, so on a disk
// one of an earlier boot may hold records that were saved and overwritten since.
type bootDigest [16]byte

var getBootDigest = sync.OnceValues(func() (bootDigest, error) {
	id, err := bootid.Read()
	digest := sha256.Sum256(id[:])
	return bootDigest(digest[:]), err
})

// descriptorExtensions follows the descriptors since version 3, and has the same indexes.
type descriptorExtensions struct {
	checksums [descriptorCount]uint32
	// Since version 4, that of a failed record is complemented. Its checksum then still holds, and detects a flipped bit.
	writers [descriptorCount]uint16
}

type descriptor struct {
	fileRange        base.FileRange
	position         uint32 // Offset in the data segments, or noData.
	paddingAndParity uint32
}

// Create returns an empty log for capacity bytes of file's data. With a directory it
// is a new file there, which Recover returns with its label; without, it is anonymous.
func Create(directory string, file base.FileID, capacity int, label []byte) (Log, error) {
	if len(label) > MaxLabelSize {
		return Log{}, fmt.Errorf("retention log label has %d bytes, limit is %d", len(label), MaxLabelSize)
	}
	log := Log{hasChecks: true}
	boot, err := getBootDigest()
	if err == nil {
		err = log.createMapping(directory, getNamePattern(file), dataOffset+capacity/segmentSize*segmentSize)
	}
	if err != nil {
		return Log{}, errors.Join(fmt.Errorf("create retention log: %w", err), log.Close())
	}
	log.header.version, log.header.boot = formatVersion, boot
	log.header.labelSize = uint32(copy(log.header.label[:], label))
	log.header.checksum = log.header.computeChecksum()
	log.header.magic.Store(formatMagic)
	return log, nil
}

func (l *Log) createMapping(directory, namePattern string, size int) (err error) {
	if directory == "" {
		return l.mapMemory(-1, size, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	}
	l.file, err = os.CreateTemp(directory, namePattern)
	if err != nil {
		return err
	}
	l.path = l.file.Name()
	if err := errors.Join(l.file.Truncate(int64(size)), l.reserveMemory(0, dataOffset)); err != nil {
		return err
	}
	return l.mapMemory(int(l.file.Fd()), size, unix.MAP_SHARED)
}

func (l *Log) mapMemory(fileDescriptor, size, flags int) (err error) {
	if l.mapping, err = unix.Mmap(fileDescriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, flags); err != nil {
		return os.NewSyscallError("mmap", err)
	}
	l.header = (*header)(unsafe.Pointer(&l.mapping[0]))
	l.descriptors = (*[descriptorCount]descriptor)(unsafe.Pointer(&l.mapping[headerSize]))
	l.extensions = (*descriptorExtensions)(unsafe.Pointer(&l.mapping[headerSize+unsafe.Sizeof(*l.descriptors)]))
	l.data = l.mapping[dataOffset:]
	return nil
}

// reserveMemory allocates part of the file, so that a full file system gives
// an error here and not SIGBUS at the first store.
func (l *Log) reserveMemory(offset, size int64) error {
	if l.file == nil {
		return nil
	}
	for {
		if err := unix.Fallocate(int(l.file.Fd()), 0, offset, size); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fallocate "+l.path, err)
		}
	}
}

// Recover opens the logs in directory, and removes those that are unfinished or from an earlier boot.
func Recover(directory string) ([]Log, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var logs []Log
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != filepath.Ext(filePattern) {
			continue
		}
		var log Log
		path := filepath.Join(directory, entry.Name())
		if err := log.openFile(path); err != nil {
			err = fmt.Errorf("recover retention log %s: %w", path, err)
			for _, opened := range append(logs, log) {
				err = errors.Join(err, opened.unmap())
			}
			return nil, err
		}
		if log.header != nil {
			logs = append(logs, log)
		} else if err := log.Close(); err != nil {
			return nil, err
		}
	}
	return logs, nil
}

// openFile leaves l without a header if the log is unfinished or from an earlier boot.
func (l *Log) openFile(path string) (err error) {
	if l.file, err = os.OpenFile(path, os.O_RDWR, 0); err != nil {
		return err
	}
	l.path = path
	err = os.RemoveAll(path + rewriteSuffix)
	if err != nil {
		return err
	}
	info, err := l.file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	if dataSize := info.Size() - dataOffset; dataSize <= 0 || dataSize%segmentSize != 0 || dataSize > maxSegmentCount*segmentSize {
		return fmt.Errorf("%w: file size %d", errDamaged, info.Size())
	}
	if err := l.mapMemory(int(l.file.Fd()), int(info.Size()), unix.MAP_SHARED); err != nil {
		return err
	}
	magic, version := l.header.magic.Load(), l.header.version
	l.hasChecks = version > 1
	start, isStartValid := l.decodeSequence(l.header.start.Load())
	end, isEndValid := l.decodeSequence(l.header.end.Load())
	switch {
	case magic == 0:
		l.header = nil
		return nil
	case magic != formatMagic || version < 1:
		return fmt.Errorf("%w: magic %#x, version %d", errDamaged, magic, version)
	case version > formatVersion:
		return fmt.Errorf("format version is %d, but this release reads up to %d", version, formatVersion)
	case !isStartValid || !isEndValid || start > end || end-start > descriptorCount || l.header.labelSize > MaxLabelSize:
		return fmt.Errorf("%w: start %d, end %d, label size %d", errDamaged, start, end, l.header.labelSize)
	case l.hasChecks && l.header.checksum != l.header.computeChecksum():
		return fmt.Errorf("%w: the header does not match its checksum", errDamaged)
	}
	if boot, err := getBootDigest(); err != nil || l.header.hasExtensions() && l.header.boot != boot {
		l.header = nil
		return err
	}
	l.start, l.end = start, end
	if err := l.rebuildSegments(); err != nil {
		return err
	}
	return l.verifyRecords()
}

// rebuildSegments derives the record counts and the free list from the descriptors.
func (l *Log) rebuildSegments() error {
	for sequence := l.start; sequence < l.end; sequence++ {
		entry := l.descriptors[sequence%descriptorCount]
		record := Record{Range: entry.fileRange, PaddingSize: entry.getPaddingSize()}
		if entry != l.newDescriptor(sequence, record, entry.position) || record.Range.IsEmpty() || record.PaddingSize >= base.SectorSize {
			return fmt.Errorf("%w: descriptor of record %d, of range %v", errDamaged, sequence, entry.fileRange)
		}
		if entry.position == noData {
			continue
		}
		if int(entry.position) >= len(l.data) || entry.fileRange.Length() > uint64(segmentSize-entry.position%segmentSize) {
			return fmt.Errorf("%w: record %d has position %d for range %v", errDamaged, sequence, entry.position, entry.fileRange)
		}
		segment := int(entry.position / segmentSize)
		for len(l.recordCounts) <= segment {
			l.recordCounts = append(l.recordCounts, 0)
		}
		l.recordCounts[segment]++
	}
	for segment, recordCount := range l.recordCounts {
		if recordCount == 0 {
			l.freeSegments = append(l.freeSegments, uint32(segment))
		}
	}
	return nil
}

// Label returns the label given to Create. It is valid until Close.
func (l *Log) Label() []byte { return l.header.label[:l.header.labelSize] }

// Shrink returns all segments but one to the system, if the log is empty.
func (l *Log) Shrink() error {
	if !l.IsEmpty() || len(l.recordCounts) <= 1 {
		return nil
	}
	advice := unix.MADV_DONTNEED
	if l.file != nil {
		advice = unix.MADV_REMOVE
	}
	l.recordCounts, l.freeSegments = l.recordCounts[:1], append(l.freeSegments[:0], 0)
	return os.NewSyscallError("madvise", unix.Madvise(l.data[segmentSize:], advice))
}

// Close unmaps the log. Its file is removed if it is empty, and otherwise left for Recover.
func (l *Log) Close() (err error) {
	if l.file != nil && l.IsEmpty() {
		err = os.RemoveAll(l.path)
	}
	return errors.Join(err, l.unmap())
}

func (l *Log) unmap() (err error) {
	if l.mapping != nil {
		err = os.NewSyscallError("munmap", unix.Munmap(l.mapping))
	}
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	*l = Log{}
	return err
}
