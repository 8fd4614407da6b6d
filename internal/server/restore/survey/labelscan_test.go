package survey

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/archive"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
)

// The logical unit was added at two sizes, and has grown again. It reports no holes, and has an unreadable block.
func TestScanFindsTheLabelOfTheLastAddition(t *testing.T) {
	data, unreadable := make([]byte, 33<<20), base.NewRange(base.DeviceOffset(30<<20), base.BlockSize)
	access := Config{Config: units.Config{Logger: slog.New(slog.DiscardHandler)}}
	var group base.DeviceRange
	for index, size := range []uint64{3 << 20, 16<<20 - 14*base.BlockSize} {
		unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Incarnation: uint64(index + 1)}}
		copy(data[size:], reuselog.EncodeStamp(unit, metadata.UnitStamp{}))
		volume, err := access.OpenVolume(unit.UnitSpec, archive.Device{WriteBlocks: func(ranges []base.DeviceRange, blocks []byte) error {
			copy(data[ranges[0].Start:], blocks)
			return nil
		}})
		group = archive.GetLabelGroups(size)[index]
		require.NoError(t, errors.Join(err, volume.WriteLabel(group, archive.Label{})))
	}
	disk := Disk{
		Spec: metadata.UnitSpec{ThirdParty: true}, deviceSize: uint64(len(data)),
		isHole: func(context.Context, base.DeviceRange) bool { return false },
		ReadBlocks: func(_ context.Context, blocks base.DeviceRange) ([]byte, error) {
			if blocks.Overlaps(unreadable) {
				return nil, errors.New("medium error")
			}
			return data[blocks.Start:blocks.End], nil
		},
	}
	groups, err := access.ScanForLabel(t.Context(), &disk)
	require.NoError(t, err)
	require.Equal(t, groups, []base.DeviceRange{group})
	require.Equal(t, disk.Spec.Incarnation, 2)
}
