// Package retention keeps the unsynced writes of one file, in order, until
// they are durable on a unit.
//
// A Log is one memory mapping: a header, a ring of descriptors, and data
// segments. It is anonymous, or backed by a file that outlives the process.
// Append copies the data, fills in a descriptor and only then advances the
// header's end; Release advances the header's start and only then reuses the
// data. Each of the two is a single atomic store, so a process killed at any
// instruction leaves exactly the records between them. Nothing is flushed: the
// log protects against the loss of a process, not of the machine.
//
// Free segments are reused last in, first out, so a file that syncs often
// keeps touching the same few cache lines however large its log may grow.
package retention

import (
	"errors"
	"iter"
	"math"
	"os"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/cpucache"
)

// MaxRecordSize is the largest Data of a Record, in bytes.
const MaxRecordSize = segmentSize

// ErrFull is returned by Append until Release makes space.
var ErrFull = errors.New("retention log is full")

// Sequence numbers the records of a Log in the order of Append.
type Sequence uint64

// Record is one write or zeroing of whole sectors.
type Record struct {
	Range base.FileRange
	// Data has the length of Range, or is nil for a zeroing.
	Data []byte
	// PaddingSize counts the bytes at the end of Data that only fill the last
	// sector. They must not extend the file.
	PaddingSize uint32
	// Writer tells the log's user whose record it is. It is at most math.MaxInt16, and 0 in a log before version 3.
	Writer uint16
	// IsFailed means that the record is a part of a request that has failed.
	IsFailed bool
}

// Clip returns the part of r inside bounds, which must overlap it.
func (r Record) Clip(bounds base.FileRange) Record {
	part := Record{Range: r.Range.Intersect(bounds), Writer: r.Writer, IsFailed: r.IsFailed}
	if r.Data != nil {
		part.Data = r.Data[part.Range.Start-r.Range.Start:][:part.Range.Length()]
	}
	if part.Range.End == r.Range.End {
		part.PaddingSize = r.PaddingSize
	}
	return part
}

// Log is a bounded queue of records. It is not safe for concurrent use.
type Log struct {
	file        *os.File // Nil for an anonymous mapping.
	path        string   // Of file, which Rewrite renames.
	mapping     []byte
	header      *header
	descriptors *[descriptorCount]descriptor
	extensions  *descriptorExtensions
	data        []byte
	hasChecks   bool // False for a recovered log of version 1.

	start, end Sequence // Equal to the header's.
	// The next record goes to data[position:limit], the unused part of a segment.
	position, limit uint32
	// recordCounts has an element for each segment that is backed by memory.
	recordCounts []uint32
	freeSegments []uint32
}

// Start returns the sequence of the oldest record.
func (l *Log) Start() Sequence { return l.start }

// End returns the sequence that the next record will get.
func (l *Log) End() Sequence { return l.end }

// IsEmpty reports whether the log has no record.
func (l *Log) IsEmpty() bool { return l.start == l.end }

// Prefetch loads what the next Append changes, which lies in five pages.
func (l *Log) Prefetch() {
	if l.header == nil {
		return
	}
	index := l.end % descriptorCount
	cpucache.PrefetchSlice(l.data[l.position:l.limit][:min(1, l.limit-l.position)])
	cpucache.PrefetchObject(&l.descriptors[index])
	cpucache.PrefetchObject(&l.extensions.writers[index])
	cpucache.PrefetchObject(&l.extensions.checksums[index])
	cpucache.PrefetchObject(&l.header.end)
	cpucache.PrefetchSlice(l.recordCounts[:min(1, len(l.recordCounts))])
}

// Append copies record to the end of the log.
func (l *Log) Append(record Record) error {
	if l.end-l.start == descriptorCount {
		return ErrFull
	}
	position := uint32(noData)
	if record.Data != nil {
		size := uint32(len(record.Data))
		if l.limit-l.position < size {
			if err := l.openSegment(); err != nil {
				return err
			}
		}
		position = l.position
		copy(l.data[position:], record.Data)
		l.position += size
		l.recordCounts[position/segmentSize]++
	}
	l.descriptors[l.end%descriptorCount] = l.newDescriptor(l.end, record, position)
	l.extensions.writers[l.end%descriptorCount] = record.Writer
	if record.IsFailed {
		l.MarkFailed(l.end)
	}
	if l.file != nil {
		l.extensions.checksums[l.end%descriptorCount] = l.computeRecordChecksum(l.end)
	}
	l.end++
	l.header.end.Store(l.encodeSequence(l.end))
	return nil
}

// MarkFailed sets IsFailed of a record that lacks it, with a single store.
func (l *Log) MarkFailed(sequence Sequence) {
	l.extensions.writers[sequence%descriptorCount] ^= math.MaxUint16
}

// openSegment points position and limit at an empty segment.
func (l *Log) openSegment() error {
	segment := uint32(len(l.recordCounts))
	if last := len(l.freeSegments) - 1; last >= 0 {
		segment, l.freeSegments = l.freeSegments[last], l.freeSegments[:last]
	} else {
		if int(segment)*segmentSize == len(l.data) {
			return ErrFull
		}
		if err := l.reserveMemory(dataOffset+int64(segment)*segmentSize, segmentSize); err != nil {
			if !l.IsEmpty() { // On a full file system the log makes progress with the segments that it has.
				return ErrFull
			}
			return err
		}
		l.recordCounts = append(l.recordCounts, 0)
	}
	l.position, l.limit = segment*segmentSize, (segment+1)*segmentSize
	return nil
}

// Get returns the record with the given sequence. Its Data is valid until it is released.
func (l *Log) Get(sequence Sequence) Record {
	entry := &l.descriptors[sequence%descriptorCount]
	record := Record{Range: entry.fileRange, PaddingSize: entry.getPaddingSize(), Writer: l.extensions.writers[sequence%descriptorCount]}
	if record.Writer > math.MaxInt16 {
		record.Writer, record.IsFailed = ^record.Writer, true
	}
	if entry.position != noData {
		record.Data = l.data[entry.position:][:entry.fileRange.Length()]
	}
	return record
}

// All yields the records, oldest first.
func (l *Log) All() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for sequence := l.start; sequence < l.end && yield(l.Get(sequence)); {
			sequence++
		}
	}
}

// FindOverlap returns the newest record from start to before end that overlaps fileRange.
func (l *Log) FindOverlap(fileRange base.FileRange, start, end Sequence) (Sequence, bool) {
	for sequence := end; sequence > start; sequence-- {
		other := &l.descriptors[(sequence-1)%descriptorCount].fileRange
		if other.Start < fileRange.End && fileRange.Start < other.End {
			return sequence - 1, true
		}
	}
	return 0, false
}

// Release drops the records before end.
func (l *Log) Release(end Sequence) {
	if end <= l.start {
		return
	}
	l.header.start.Store(l.encodeSequence(end))
	for ; l.start < end; l.start++ {
		position := l.descriptors[l.start%descriptorCount].position
		if position == noData {
			continue
		}
		segment := position / segmentSize
		if l.recordCounts[segment]--; l.recordCounts[segment] > 0 {
			continue
		}
		l.freeSegments = append(l.freeSegments, segment)
		if l.limit == (segment+1)*segmentSize {
			l.position, l.limit = 0, 0
		}
	}
}
