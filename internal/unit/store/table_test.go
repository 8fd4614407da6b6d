package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// corruptedBlock is not in the first page of any table.
const corruptedBlock blockNumber = 70*blocksPerRegion + 67

var tableCorruptions = map[string]func(table file) error{
	"zeroed entry": func(table file) error {
		return table.writeAt(zeroBlock[:tableEntrySize], computeEntryOffset(corruptedBlock))
	},
	"deallocated page": func(table file) error {
		return table.punchHole(computeEntryOffset(corruptedBlock-corruptedBlock%blocksPerRegion), blockSize)
	},
	"entry of another block": func(table file) error {
		entry := make([]byte, tableEntrySize)
		return errors.Join(table.readAt(entry, computeEntryOffset(0)), table.writeAt(entry, computeEntryOffset(corruptedBlock)))
	},
}

func TestCorruptTableEntryGivesChecksumError(t *testing.T) {
	runOnEachEngine(t, 80*regionSize, func(t *testing.T, options Options) {
		tableName, hasTable := tableFileNames[options.Engine]
		if !hasTable {
			t.Skip("the ring rebuilds such entries; package ring tests that")
		}
		for name, corruptTable := range tableCorruptions {
			t.Run(name, func(t *testing.T) {
				require.NoError(t, os.RemoveAll(options.Directory))
				offset := corruptedBlock.offset()
				expected, actual := fillSectors(make([]byte, blockSize), offset, 1), make([]byte, blockSize)
				withStore(t, options, func(store Store) {
					require.NoError(t, errors.Join(store.Write(zeroBlock[:], 0), store.Write(expected, offset)))
				})
				withStore(t, options, func(store Store) {
					eraseCopies(t, options)
					table, err := openFile(filepath.Join(options.Directory, tableName), 0)
					require.NoError(t, errors.Join(err, corruptTable(table), table.close()))
					checkBlockIsCorrupt(t, store, offset)
				})
				withStore(t, options, func(store Store) {
					checkBlockIsCorrupt(t, store, offset)
					require.NoError(t, store.Read(actual, offset+blockSize)) // A hole in the same page.
					require.NoError(t, store.Write(expected, offset))
					syncStore(t, store)
					if require.NoError(t, store.Read(actual, offset)); !bytes.Equal(actual, expected) {
						t.Errorf("the block at offset %d differs from its overwrite", offset)
					}
				})
			})
		}
	})
}

// The old entry would name intact data, which may be that of a deleted file.
func TestLostWriteOfAnIndexPageGivesChecksumError(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{"index", "tags"} {
		options, block := createLogStore(t, regionSize), make([]byte, blockSize)
		path := filepath.Join(options.Directory, fileName)
		withStore(t, options, func(store Store) { require.NoError(t, store.Write(fillSectors(make([]byte, 3*blockSize), 0, 1), 0)) })
		oldContent, err := os.ReadFile(path)
		require.NoError(t, err)
		withStore(t, options, func(store Store) {
			require.NoError(t, errors.Join(store.Write(fillSectors(block, 0, 2), 0), store.Deallocate(base.NewRange[base.DeviceOffset](blockSize, blockSize))))
		})
		require.NoError(t, os.WriteFile(path, oldContent, 0o600))
		eraseCopies(t, options)
		withStore(t, options, func(store Store) {
			checkBlockIsCorrupt(t, store, 0)
			checkBlockIsCorrupt(t, store, blockSize)
			require.NoError(t, store.Read(block, 2*blockSize)) // Its entry did not change.
		})
	}
}

// checkBlockIsCorrupt also requires the block to be allocated, because scrub and resynchronization do not read holes.
func checkBlockIsCorrupt(t *testing.T, store Store, offset base.DeviceOffset) {
	t.Helper()
	err := store.Read(make([]byte, blockSize), offset)
	if corruption, isCorrupt := errors.AsType[*ChecksumError](err); !isCorrupt || corruption.Offset != offset {
		t.Errorf("Read returned %v, expected a ChecksumError at offset %d", err, offset)
	}
	if allocation, err := store.AllocationStatus(base.NewRange(offset, blockSize)); !allocation.IsAllocated {
		t.Errorf("AllocationStatus at offset %d returned %+v and %v, expected an allocated run", offset, allocation, err)
	}
}
