package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// snapshotFrameSize is that of each frame of a snapshot but the last.
	snapshotFrameSize = 1 << 20
	// lookaheadSize exceeds every frame, since a command has at most 16 MiB.
	lookaheadSize = 20 << 20
)

// ErrFull means that an area has no space for a frame.
var ErrFull = errors.New("the archive's area is full")

// LogID is drawn at random for each snapshot, so that no frame of an earlier log in the same blocks is taken for a later one.
type LogID uint64

// Cursor is a boundary between the frames of a log.
type Cursor struct {
	Offset   uint64
	Position base.ArchivePosition
}

// Log is a snapshot of the metadata, from offset IndexSize of Area to Start, and the frames of commands from Start to End.
type Log struct {
	ID      LogID
	History base.HistoryID
	// Area has only its labeled ranges from ReadLabel until FindEnd.
	Area       Area
	Start, End Cursor
	// IndexSize is 0 if a label lists all of Area. Releases up to 0.4.0 refuse a label with any other value.
	IndexSize uint64
}

// commandFrameHeader precedes the commands of a frame, each of which follows its length as a varint.
type commandFrameHeader struct{ Start, End base.ArchivePosition }

// CreateLog writes snapshot, which is at position in history, to area. No label may point to that.
// The result of ErrFull has the size that the snapshot needs as its Start.Offset.
func (v Volume) CreateLog(area Area, history base.HistoryID, position base.ArchivePosition, snapshot func(io.Writer) error) (Log, error) {
	w := snapshotWriter{Volume: v, log: Log{ID: LogID(rand.Uint64() | 1), History: history, Area: area}}
	err := v.writeIndex(&w.log)
	if err == nil {
		err = snapshot(&w)
	}
	if err == nil {
		err = w.flushFrame()
	}
	if w.log.Start.Position = position; err == nil && w.log.Start.Offset > area.GetSize() {
		err = fmt.Errorf("%w: the snapshot has %d bytes, and the area %d", ErrFull, w.log.Start.Offset, area.GetSize())
	}
	w.log.End = w.log.Start
	return w.log, err
}

// snapshotWriter only counts the frames beyond its area.
type snapshotWriter struct {
	Volume
	log     Log
	payload []byte
}

func (w *snapshotWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		length := min(len(remaining), snapshotFrameSize-frameOverhead-len(w.payload))
		w.payload, remaining = append(w.payload, remaining[:length]...), remaining[length:]
		if len(remaining) > 0 {
			if err := w.flushFrame(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (w *snapshotWriter) flushFrame() error {
	offset, payload := w.log.Start.Offset, w.payload
	w.log.Start.Offset, w.payload = offset+getFrameSize(len(payload)), payload[:0]
	if w.log.Start.Offset > w.log.Area.GetSize() {
		return nil
	}
	return w.writeBlocks(w.log.Area, offset, w.encodeFrame(w.log.ID, offset, payload))
}

// AppendCommands durably adds one frame at log.End, and advances that. After any error but ErrFull, the frame may exist.
func (v Volume) AppendCommands(log *Log, commands [][]byte) error {
	header := commandFrameHeader{log.End.Position, log.End.Position}
	for _, command := range commands {
		header.End = header.End.Advance(command)
	}
	payload, _ := binary.Append(nil, binary.BigEndian, header) // Its size is fixed.
	for _, command := range commands {
		payload = append(binary.AppendUvarint(payload, uint64(len(command))), command...)
	}
	end := Cursor{log.End.Offset + getFrameSize(len(payload)), header.End}
	if end.Offset > log.Area.GetSize() {
		return fmt.Errorf("%w: a frame would end at %d of its %d bytes", ErrFull, end.Offset, log.Area.GetSize())
	}
	err := v.writeBlocks(log.Area, log.End.Offset, v.encodeFrame(log.ID, log.End.Offset, payload))
	if err == nil {
		log.End = end
	}
	return err
}

// commandFrame is a decoded frame of commands.
type commandFrame struct {
	commandFrameHeader
	commands [][]byte
	size     uint64
}

func (r *frameReader) readCommandFrame(offset uint64) (frame commandFrame, err error) {
	payload, err := r.readFrame(offset)
	if err != nil {
		return frame, err
	}
	frame.size = getFrameSize(len(payload))
	headerSize, err := binary.Decode(payload, binary.BigEndian, &frame.commandFrameHeader)
	for payload = payload[headerSize:]; err == nil && len(payload) > 0; {
		length, lengthSize := binary.Uvarint(payload)
		if lengthSize <= 0 || length > uint64(len(payload)-lengthSize) {
			return frame, fmt.Errorf("%w: the frame at offset %d is malformed", ErrDamaged, offset)
		}
		frame.commands, payload = append(frame.commands, payload[lengthSize:][:length]), payload[lengthSize+int(length):]
	}
	return frame, err
}

// scanCommands passes each command after start to visit, until that fails or the frames end, and returns that end.
func (r *frameReader) scanCommands(start Cursor, visit func(command []byte) error) (Cursor, error) {
	for cursor := start; ; {
		frame, err := r.readCommandFrame(cursor.Offset)
		if errors.Is(err, errNoFrame) || err == nil && frame.Start != cursor.Position {
			return cursor, nil
		}
		for index := 0; err == nil && index < len(frame.commands); index++ {
			err = visit(frame.commands[index])
		}
		if err != nil {
			return cursor, err
		}
		cursor = Cursor{cursor.Offset + frame.size, frame.End}
	}
}

func (v Volume) newFrameReader(log Log) *frameReader {
	return &frameReader{Volume: v, id: log.ID, area: log.Area}
}

// FindEnd completes log.Area, and advances log.End over the frames that were appended since its label was written.
func (v Volume) FindEnd(log *Log) (err error) {
	if err := v.readIndex(log); err != nil {
		return err
	}
	log.End, err = v.newFrameReader(*log).scanCommands(log.End, func([]byte) error { return nil })
	return err
}

// FindLastIndex returns the highest index that log is known to have had. It exceeds that of log.End,
// a result of FindEnd, if a frame was damaged without a read error.
func (v Volume) FindLastIndex(log Log) uint64 {
	reader, lastIndex := v.newFrameReader(log), log.End.Position.Index
	for offset, end := log.End.Offset, min(log.End.Offset+lookaheadSize, log.Area.GetSize()); offset < end; offset += base.BlockSize {
		frame, err := reader.readCommandFrame(offset)
		if err == nil {
			lastIndex, end = max(lastIndex, frame.End.Index), min(offset+lookaheadSize, log.Area.GetSize())
		} else if !errors.Is(err, errNoFrame) {
			break
		}
	}
	return lastIndex
}

// OpenSnapshot returns the snapshot of log.
func (v Volume) OpenSnapshot(log Log) io.Reader {
	return &snapshotReader{frameReader: v.newFrameReader(log), offset: log.IndexSize, end: log.Start.Offset}
}

type snapshotReader struct {
	*frameReader
	offset, end uint64
	payload     []byte
}

func (r *snapshotReader) Read(buffer []byte) (length int, err error) {
	for len(r.payload) == 0 {
		if r.offset == r.end {
			return 0, io.EOF
		}
		r.payload, err = r.readFrame(r.offset)
		if errors.Is(err, errNoFrame) {
			err = fmt.Errorf("%w at offset %d of its snapshot", ErrDamaged, r.offset)
		}
		if err != nil {
			return 0, err
		}
		r.offset += getFrameSize(len(r.payload))
	}
	length = copy(buffer, r.payload)
	r.payload = r.payload[length:]
	return length, nil
}

// ReplayCommands passes the commands that follow the snapshot of log to apply, in order. It fails unless they reach log.End.
func (v Volume) ReplayCommands(log Log, apply func(command []byte) error) error {
	end, err := v.newFrameReader(log).scanCommands(log.Start, apply)
	if err == nil && end.Offset < log.End.Offset {
		err = fmt.Errorf("%w at offset %d, after %v", ErrDamaged, end.Offset, end.Position)
	}
	return err
}
