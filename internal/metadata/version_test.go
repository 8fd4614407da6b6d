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

func TestGrantThatEndsAtItsExtentLimitLeaksNoStorage(t *testing.T) {
	f := &fixture{NewVersion1State(), t}
	mustApply(f, BeginTerm{Term: 1})
	unit := f.addUnit(testUnitSize)
	for start := base.DeviceOffset(0); start < mebibyte; start += 2 * base.BlockSize { // Each extent is then one block.
		mustApply(f, MarkZeroed{Unit: unit, Ranges: []base.DeviceRange{base.NewRange(start, base.BlockSize)}})
	}
	client := f.connectNative("host0")
	grantFromFragments := func(name string) {
		file := mustApply(f, CreateImage{Directory: RootID, Name: name, Size: mebibyte, Shared: true, Placement: Placement{ExtentSize: 64 << 10}}).ID
		command := newWriteLayout(newRequester(client), file, 0, 1)
		command.Range, command.MaxExtents = base.WholeFile(), 1
		mustApply(f, command)
	}
	grantFromFragments("old")
	requireEqual(f, "version 1 has leaked extents", len(f.Check()) > 0, true)
	mustApply(f, RaiseClusterVersion{base.ClusterVersion2})
	f.requireConsistent()
	grantFromFragments("new")
	f.requireConsistent()
}
