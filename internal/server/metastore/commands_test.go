package metastore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

func applyToStore[R any](t *testing.T, store *Store, command metadata.Command[R]) R {
	t.Helper()
	applied := store.Apply(metadata.Encode(metadata.Header{}, command))[0].(outcome)
	require.NoError(t, applied.err)
	return applied.result.(R)
}

func TestRequiredIndexIsPerFileUntilItsCommandIsDropped(t *testing.T) {
	store := NewStore(metadata.NewState())
	applyToStore(t, store, metadata.StartArchive{})
	applyToStore(t, store, metadata.AddUnit{UnitSpec: metadata.UnitSpec{Name: "unit0", Size: 1 << 30}, Replicas: []metadata.Replica{{}}})
	var files []base.FileID
	var positions []base.ArchivePosition
	for index := range 2 {
		files = append(files, applyToStore(t, store, metadata.CreateImage{Directory: metadata.RootID, Name: fmt.Sprint("vm", index), Size: base.BlockSize}).ID)
		positions = append(positions, store.GetArchive().Position)
	}
	requireIndex := func(id base.FileID, expected base.ArchivePosition) {
		t.Helper()
		if index := store.GetRequiredIndex([]base.FileID{id}); index != expected.Index {
			t.Errorf("file %d waits for command %d, expected %d", id, index, expected.Index)
		}
	}
	requireIndex(files[0], positions[0])
	requireIndex(metadata.RootID, positions[1])
	_, err := store.FindCommand(positions[0])
	require.NoError(t, err)
	_, err = store.FindCommand(base.ArchivePosition{Index: positions[0].Index, Hash: positions[1].Hash})
	require.ErrorIs(t, err, ErrCommandUnknown)
	_, err = store.FindCommand(positions[1].Advance(nil))
	require.ErrorIs(t, err, ErrCommandUnknown)

	for range retainedCommandBytes>>20 + 1 {
		applyToStore(t, store, metadata.SuspendUnit{Unit: 1, Reason: strings.Repeat("x", 1<<20)})
	}
	requireIndex(files[0], positions[1])
	_, err = store.FindCommand(positions[0])
	require.ErrorIs(t, err, ErrCommandDropped)
	if count := len(store.commands.requiredIndexes); count != 0 {
		t.Errorf("%d files are still listed, expected none", count)
	}
}
