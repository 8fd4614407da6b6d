package scsi

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func TestLayerCommandsSurviveEncoding(t *testing.T) {
	const unitSize = base.MaxLayeredUnitSize
	ranges := []base.DeviceRange{base.NewRange[base.DeviceOffset](unitSize-1<<30, 1<<30)}
	rows := []base.LayerRow{{Handle: base.MaxLayerHandle, Parent: 2, File: 3, Generation: 4, State: base.LayerHidden, PageCount: 5, BlockCount: 6}}
	for _, expected := range []LayerCommand{
		{Action: ActionGetLayers, Handle: 7},
		{Action: ActionCompareLayers, Handle: base.MaxLayerHandle, OtherHandle: base.MaxLayerHandle - 1, Ranges: ranges},
		{Action: ActionFindZeros, Ranges: ranges},
		{Action: ActionCheckLayers},
		{Action: ActionSetLayers, Rows: rows},
		{Action: ActionRemoveLayer, Handle: 1, Ranges: ranges},
		{Action: ActionCopyHome, Handle: 1, Ranges: ranges},
	} {
		cdb, parameters := expected.Encode()
		actual, err := DecodeLayerCommand(&cdb, parameters, unitSize)
		require.NoError(t, err)
		require.Equal(t, actual, expected)
	}
	usage, actualRows, err := ParseLayerTable(EncodeLayerTable(base.PoolUsage{UsedBytes: 1, CapacityBytes: 2}, rows))
	require.NoError(t, err)
	require.Equal(t, usage, base.PoolUsage{UsedBytes: 1, CapacityBytes: 2})
	require.Equal(t, actualRows, rows)
	runs := []base.DeviceRange{base.NewRange(ranges[0].Start, 9*base.BlockSize), base.NewRange(ranges[0].End-base.BlockSize, base.BlockSize)}
	require.Equal(t, ParseBlockBitmap(ranges[0], EncodeBlockBitmap(ranges[0], runs)), runs)
}

func TestInvalidLayerRangesAreRefused(t *testing.T) {
	for extent, expected := range map[base.DeviceRange]Sense{
		{Start: 0, End: 4<<30 + base.BlockSize}: SenseLBAOutOfRange,
		{Start: 0, End: 1<<30 + base.BlockSize}: SenseInvalidFieldInParameterList,
		{Start: 0, End: base.SectorSize}:        SenseInvalidFieldInParameterList,
		{Start: base.BlockSize, End: 0}:         SenseInvalidFieldInParameterList,
	} {
		cdb, parameters := LayerCommand{Action: ActionCopyHome, Handle: 1, Ranges: []base.DeviceRange{extent}}.Encode()
		_, err := DecodeLayerCommand(&cdb, parameters, 4<<30)
		require.Equal(t, GetSense(err), expected)
	}
}

func TestBatchesOfLayerRangesAreValidAndComplete(t *testing.T) {
	ranges := []base.DeviceRange{{Start: base.BlockSize, End: 3 << 20}, {Start: 5 << 20, End: 3<<30 + base.BlockSize}}
	var parts []base.DeviceRange
	for _, batch := range BatchLayerRanges(ranges) {
		require.NoError(t, checkLayerRanges(batch, 4<<30))
		parts = append(parts, batch...)
	}
	require.Equal(t, base.MergeRanges(parts), ranges)
}
