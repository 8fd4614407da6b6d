package units

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/archive"
)

func TestSnapshotDatesALabelWithoutAStamp(t *testing.T) {
	disk, recorded := make([]byte, 1<<20), base.ZeroingStamp{StartedIndex: 10, CompletedIndex: 10}
	unit := metadata.Unit{Archive: metadata.UnitArchive{Zeroing: recorded}}
	volume, err := Config{}.OpenVolume(unit.UnitSpec, archive.Device{
		ReadBlocks: func(blocks base.DeviceRange) ([]byte, error) { return disk[blocks.Start:blocks.End], nil },
		WriteBlocks: func(ranges []base.DeviceRange, data []byte) error {
			copy(disk[ranges[0].Start:], data)
			return nil
		},
	})
	require.NoError(t, err)
	for snapshotIndex, expected := range map[uint64]base.ZeroingStamp{0: {}, 10: {}, 11: recorded, 20: recorded, 21: {}} {
		var label archive.Label
		label.Log.Start.Position.Index = snapshotIndex
		require.NoError(t, volume.WriteLabel(GetLabelGroup(unit), label))
		label, err = ReadUnitLabel(volume, unit, metadata.Archive{Position: base.ArchivePosition{Index: 20}})
		require.NoError(t, err)
		require.Equal(t, label.Zeroing, expected)
	}
}
