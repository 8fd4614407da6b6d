package transfer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// A difference stream has the format "rbd diff v1" of Ceph RBD: a banner, the records of DiffHeader,
// write and zero records, and an end record. Each record begins with its tag. Integers are little-endian.
//
// The format has no record for the ids of the contents, or for the sector size. They are the name of a further 't' record,
// which precedes the real one. RBD uses only the last, and no snapshot has such a name.
const (
	diffBanner = "rbd diff v1\n"

	contentIDsPrefix = "fencefs@" // The two ids and the sector size follow, with "@" between them.

	tagFromSnapshot = 'f' // A length of 4 bytes, and the name.
	tagToSnapshot   = 't' // The same.
	tagSize         = 's' // 8 bytes.
	tagWrite        = 'w' // An offset and a length of 8 bytes each, and the data.
	tagZero         = 'z' // An offset and a length.
	tagEnd          = 'e'

	maxSnapshotNameBytes = 4096
	maxDiffSize          = 1 << 60
	streamBufferBytes    = 128 << 10
)

var littleEndian = binary.LittleEndian

// DiffHeader describes a difference stream.
type DiffHeader struct {
	// FromSnapshot is the state that the stream applies to. Empty means an image of zeros.
	FromSnapshot string
	// ToSnapshot names the resulting state, unless it is empty.
	ToSnapshot string
	// FromID and ToID identify the contents of the two snapshots. They are 0 in a stream of RBD.
	FromID, ToID base.ContentID
	// SectorSize is the logical block size of the image, or 0 for the default.
	SectorSize uint32
	// Size is that of the resulting image, in bytes.
	Size int64
}

// diffWriter encodes a difference stream. Its buffer keeps the first error, which every later call returns.
type diffWriter struct{ output *bufio.Writer }

func newDiffWriter(output io.Writer, header DiffHeader) diffWriter {
	encoded := []byte(diffBanner)
	if header.FromSnapshot != "" {
		encoded = appendName(encoded, tagFromSnapshot, header.FromSnapshot)
	}
	if header.FromID != 0 || header.ToID != 0 || header.SectorSize != 0 {
		encoded = appendName(encoded, tagToSnapshot, fmt.Sprintf("%s%s@%s@%d", contentIDsPrefix, header.FromID, header.ToID, header.SectorSize))
		encoded = appendName(encoded, tagToSnapshot, header.ToSnapshot) // An empty name creates no snapshot.
	} else if header.ToSnapshot != "" {
		encoded = appendName(encoded, tagToSnapshot, header.ToSnapshot)
	}
	w := diffWriter{bufio.NewWriterSize(output, streamBufferBytes)}
	_, _ = w.output.Write(littleEndian.AppendUint64(append(encoded, tagSize), uint64(header.Size)))
	return w
}

func appendName(buffer []byte, tag byte, name string) []byte {
	return append(littleEndian.AppendUint32(append(buffer, tag), uint32(len(name))), name...)
}

// writeRecord writes a zero record if data is nil.
func (w diffWriter) writeRecord(offset, length int64, data []byte) error {
	header := append(w.output.AvailableBuffer(), tagWrite)
	if data == nil {
		header[0] = tagZero
	}
	_, _ = w.output.Write(littleEndian.AppendUint64(littleEndian.AppendUint64(header, uint64(offset)), uint64(length)))
	_, err := w.output.Write(data)
	return err
}

// FinishDiff writes the end record, without which every reader refuses the stream.
func FinishDiff(output io.Writer) error {
	_, err := output.Write([]byte{tagEnd})
	return err
}

// DiffReader decodes a difference stream. Its memory does not depend on the stream.
type DiffReader struct {
	DiffHeader
	input    *bufio.Reader
	position int64 // In the stream.
	nextTag  byte  // It has been read.
}

// NewDiffReader reads the header of a stream.
func NewDiffReader(input io.Reader) (*DiffReader, error) {
	r := &DiffReader{input: bufio.NewReaderSize(input, streamBufferBytes), DiffHeader: DiffHeader{Size: -1}}
	switch banner, err := r.input.Peek(len(diffBanner)); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case len(banner) == 0:
		return nil, errors.New("the difference stream is empty")
	case string(banner) == "rbd diff v2\n":
		return nil, errors.New("the stream has format 'rbd diff v2'; only 'rbd diff v1' is supported, which 'rbd export-diff' writes")
	case string(banner) != diffBanner[:len(banner)]:
		return nil, fmt.Errorf("the input is no difference stream: it begins with %q, expected %q", banner, diffBanner)
	}
	if err := r.readFull(make([]byte, len(diffBanner))); err != nil {
		return nil, err
	}
	return r, r.readHeader()
}

func (r *DiffReader) readHeader() error {
	for {
		switch err := r.readTag(); {
		case err != nil:
			return err
		case r.nextTag == tagFromSnapshot && r.FromSnapshot == "":
			if r.FromSnapshot, err = r.readName(); err != nil {
				return err
			}
		case r.nextTag == tagToSnapshot && r.ToSnapshot == "":
			if err := r.readToSnapshot(); err != nil {
				return err
			}
		case r.nextTag == tagSize && r.Size < 0:
			if r.Size, err = r.readInteger(8, "the image size", maxDiffSize); err != nil {
				return err
			}
		case r.nextTag != tagWrite && r.nextTag != tagZero && r.nextTag != tagEnd:
			return r.newTagError()
		case r.Size < 0:
			return r.newFormatError("it has no size record")
		default:
			return nil
		}
	}
}

func (r *DiffReader) readToSnapshot() error {
	name, err := r.readName()
	ids, hasIDs := strings.CutPrefix(name, contentIDsPrefix)
	if err != nil || !hasIDs {
		r.ToSnapshot = name
		return err
	}
	if _, err := fmt.Sscanf(ids, "%x@%x@%d", &r.FromID, &r.ToID, &r.SectorSize); err != nil {
		return r.newFormatError("%q are not two content ids and a sector size", ids)
	}
	return nil
}

func (r *DiffReader) newFormatError(format string, arguments ...any) error {
	return fmt.Errorf("the difference stream is malformed at byte %d: %s", r.position, fmt.Sprintf(format, arguments...))
}

func (r *DiffReader) newTagError() error {
	return r.newFormatError("a record has the unexpected tag %q", r.nextTag)
}

func (r *DiffReader) readFull(buffer []byte) error {
	count, err := io.ReadFull(r.input, buffer)
	if r.position += int64(count); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the difference stream is truncated: it has no end record in its %d bytes", r.position)
	}
	return err
}

func (r *DiffReader) readInteger(size int, subject string, limit int64) (int64, error) {
	var encoded [8]byte
	err := r.readFull(encoded[:size])
	value := littleEndian.Uint64(encoded[:])
	if err == nil && value > uint64(limit) {
		err = r.newFormatError("%s is %d, and the limit is %d", subject, value, limit)
	}
	return int64(value), err
}

func (r *DiffReader) readTag() error {
	tag, err := r.readInteger(1, "a tag", math.MaxUint8)
	r.nextTag = byte(tag)
	return err
}

func (r *DiffReader) readName() (string, error) {
	length, err := r.readInteger(4, "the length of a snapshot name", maxSnapshotNameBytes)
	if err != nil {
		return "", err
	}
	name := make([]byte, length)
	err = r.readFull(name)
	return string(name), err
}

// readRecords calls apply for each record, with nil for zeros, and with a long write in pieces. The stream must end at its end record.
func (r *DiffReader) readRecords(apply func(offset, length int64, data []byte) error) error {
	buffer := chunkBuffers.Get().(*[chunkBytes]byte)
	defer chunkBuffers.Put(buffer)
	for r.nextTag != tagEnd {
		if err := r.readRecord(buffer[:], apply); err != nil {
			return err
		}
		if err := r.readTag(); err != nil {
			return err
		}
	}
	switch _, err := r.input.ReadByte(); {
	case err == nil:
		return r.newFormatError("data follows the end record; import one stream at a time")
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}

func (r *DiffReader) readRecord(buffer []byte, apply func(offset, length int64, data []byte) error) error {
	if r.nextTag != tagWrite && r.nextTag != tagZero {
		return r.newTagError()
	}
	offset, err := r.readInteger(8, "the offset of a record", r.Size)
	if err != nil {
		return err
	}
	length, err := r.readInteger(8, "the length of a record", r.Size-offset)
	if err != nil {
		return err
	}
	if r.nextTag == tagZero {
		return apply(offset, length, nil)
	}
	for end := offset + length; offset < end && err == nil; offset += chunkBytes {
		data := buffer[:min(chunkBytes, end-offset)]
		if err = r.readFull(data); err == nil {
			err = apply(offset, int64(len(data)), data)
		}
	}
	return err
}
