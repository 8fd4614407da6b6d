package metadata

import (
	"fmt"
	"io"

	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// A snapshot is snapshotMagic, which ends with the format version, and a codec
// stream of the counters and the tables in the order of listTables.
const snapshotMagic = "fencefs-metadata-1\n"

// WriteSnapshot writes the whole state to output. Equal states give equal bytes.
func (s *State) WriteSnapshot(output io.Writer) error {
	if _, err := io.WriteString(output, snapshotMagic); err != nil {
		return err
	}
	writer := codec.NewWriter(output)
	if err := writer.Write(&s.last); err != nil {
		return err
	}
	for _, t := range s.listTables() {
		if err := t.Save(writer); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// ReadSnapshot returns the state that WriteSnapshot wrote.
func ReadSnapshot(input io.Reader) (*State, error) {
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(input, magic); err != nil {
		return nil, fmt.Errorf("read metadata snapshot header: %w", err)
	}
	if string(magic) != snapshotMagic {
		return nil, fmt.Errorf("%w: snapshot starts with %q, expected %q", ErrUnknownFormat, magic, snapshotMagic)
	}
	s, reader := newEmptyState(), codec.NewReader(input)
	if err := reader.Read(&s.last); err != nil {
		return nil, fmt.Errorf("read metadata snapshot counters: %w", err)
	}
	for index, t := range s.listTables() {
		if err := t.Load(reader); err != nil {
			return nil, fmt.Errorf("read metadata snapshot table %d: %w", index, err)
		}
	}
	return s, nil
}
