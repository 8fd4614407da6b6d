package metadata

import (
	"fmt"
	"io"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// A snapshot is a line that ends with the format version, and a codec stream of
// the counters and the tables. In version 2, each table that has rows follows its
// tableNumber, and endOfTables follows the last. Version 1 has the first
// version1TableCount tables without numbers; a cluster of that version still writes it.
const (
	snapshotMagic1     = "fencefs-metadata-1\n"
	snapshotMagic2     = "fencefs-metadata-2\n"
	version1TableCount = 33
)

// tableNumber is 1 more than a table's index in listTables.
type tableNumber uint32

const endOfTables tableNumber = 0

// WriteSnapshot writes the whole state to output. Equal states give equal bytes.
func (s *State) WriteSnapshot(output io.Writer) error {
	magic, saveTables := snapshotMagic2, saveNumberedTables
	if s.GetClusterVersion() == base.ClusterVersion1 {
		magic, saveTables = snapshotMagic1, saveVersion1Tables
	}
	_, err := io.WriteString(output, magic)
	if err != nil {
		return err
	}
	writer := codec.NewWriter(output)
	err = writer.Write(&s.last)
	if err != nil {
		return err
	}
	err = saveTables(writer, s.listTables())
	if err != nil {
		return err
	}
	return writer.Flush()
}

func saveNumberedTables(writer *codec.Writer, tables []table.Table) error {
	for index, t := range tables {
		if t.Len() == 0 {
			continue
		}
		err := writer.Write(new(tableNumber(index + 1)))
		if err == nil {
			err = t.Save(writer)
		}
		if err != nil {
			return err
		}
	}
	return writer.Write(new(endOfTables))
}

func saveVersion1Tables(writer *codec.Writer, tables []table.Table) (err error) {
	for index, t := range tables {
		if index < version1TableCount {
			err = t.Save(writer)
		} else if t.Len() > 0 {
			err = fmt.Errorf("%w: table %d has %d rows at version 1", ErrClusterVersion, index+1, t.Len())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadSnapshot returns the state that WriteSnapshot wrote. It refuses any data after it.
func ReadSnapshot(input io.Reader) (*State, error) {
	magic := make([]byte, len(snapshotMagic2))
	_, err := io.ReadFull(input, magic)
	if err != nil {
		return nil, fmt.Errorf("read metadata snapshot header: %w", err)
	}
	loadTables := loadNumberedTables
	if string(magic) == snapshotMagic1 {
		loadTables = loadVersion1Tables
	} else if string(magic) != snapshotMagic2 {
		return nil, fmt.Errorf("%w: snapshot starts with %q, expected %q", ErrUnknownFormat, magic, snapshotMagic2)
	}
	s, reader := newEmptyState(), codec.NewReader(input)
	err = reader.Read(&s.last)
	if err != nil {
		return nil, fmt.Errorf("read metadata snapshot counters: %w", err)
	}
	if s.GetClusterVersion() > base.NewestClusterVersion {
		return nil, fmt.Errorf("%w: snapshot has cluster version %d, but this release supports %d", ErrUnknownFormat, s.GetClusterVersion(), base.NewestClusterVersion)
	}
	err = loadTables(reader, s.listTables())
	if err != nil {
		return nil, fmt.Errorf("read metadata snapshot: %w", err)
	}
	err = reader.ExpectEnd()
	if err != nil {
		return nil, fmt.Errorf("%w: after the last table of the snapshot: %w", ErrUnknownFormat, err)
	}
	s.recountTallies()
	return s, nil
}

func loadNumberedTables(reader *codec.Reader, tables []table.Table) error {
	var number tableNumber
	for {
		previous := number
		err := reader.Read(&number)
		switch {
		case err != nil || number == endOfTables:
			return err
		case number <= previous || int(number) > len(tables):
			return fmt.Errorf("%w: table %d follows table %d, and this release has %d", ErrUnknownFormat, number, previous, len(tables))
		}
		err = tables[number-1].Load(reader)
		if err != nil {
			return fmt.Errorf("table %d: %w", number, err)
		}
	}
}

func loadVersion1Tables(reader *codec.Reader, tables []table.Table) error {
	for index, t := range tables[:version1TableCount] {
		err := t.Load(reader)
		if err != nil {
			return fmt.Errorf("table %d: %w", index+1, err)
		}
	}
	return nil
}
