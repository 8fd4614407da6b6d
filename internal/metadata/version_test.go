package metadata

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

func TestClusterVersionEnablesNewCommandsAndTheNewSnapshotFormat(t *testing.T) {
	code := getOpcode(PutHost{})
	original := commandTypes[code]
	t.Cleanup(func() { commandTypes[code] = original })
	commandTypes[code] = original.since(base.ClusterVersion2)

	f := &fixture{NewVersion1State(), t}
	requireError(f, PutHost{Name: "host0"}, ErrClusterVersion)
	requireEqual(f, "version 1 format", strings.HasPrefix(string(f.encodeSnapshot()), snapshotMagic1), true)
	requireError(f, RaiseClusterVersion{base.NewestClusterVersion + 1}, ErrUnknownFormat)
	mustApply(f, RaiseClusterVersion{base.ClusterVersion2})
	mustApply(f, RaiseClusterVersion{base.ClusterVersion1})
	mustApply(f, PutHost{Name: "host0"})
	requireEqual(f, "version 2 format", strings.HasPrefix(string(f.encodeSnapshot()), snapshotMagic2), true)
}

func TestSnapshotOfALaterReleaseIsRefused(t *testing.T) {
	var rows table.Map[uint64, string]
	laterTable := table.OfMap(&rows)
	laterTable.Init(new(table.UndoLog))
	rows.Set(1, "row")
	encode := func(prefix []byte, write func(*codec.Writer) error) []byte {
		output := bytes.NewBuffer(prefix)
		writer := codec.NewWriter(output)
		requireEqual(&fixture{nil, t}, "write error", errors.Join(write(writer), writer.Flush()), nil)
		return output.Bytes()
	}
	current, later := &fixture{NewState(), t}, &fixture{NewState(), t}
	later.last.ClusterVersion++
	for name, snapshot := range map[string][]byte{
		"table after version 1": encode((&fixture{NewVersion1State(), t}).encodeSnapshot(), laterTable.Save),
		"table after the end":   encode(current.encodeSnapshot(), laterTable.Save),
		"cluster version":       later.encodeSnapshot(),
		"table number": encode([]byte(snapshotMagic2), func(writer *codec.Writer) error {
			return errors.Join(writer.Write(&current.last), saveNumberedTables(writer, append(current.listTables(), laterTable)))
		}),
	} {
		_, err := ReadSnapshot(bytes.NewReader(snapshot))
		if !errors.Is(err, ErrUnknownFormat) {
			t.Errorf("%s: ReadSnapshot returned %v, expected ErrUnknownFormat", name, err)
		}
	}
}
