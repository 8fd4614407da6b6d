package archive

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
	"github.com/fencefs/fencefs/internal/require"
)

func TestAreaOfManyRangesIsFoundThroughItsLabel(t *testing.T) {
	for _, rangeCount := range []int{rangesPerBlock, rangesPerBlock + 1, 2 * rangesPerBlock, 700} {
		var area Area
		for index := rangeCount; index > 0; index-- {
			area = append(area, base.NewRange(base.DeviceOffset(2*index*base.BlockSize), base.BlockSize))
		}
		disk, group := newMemoryDisk(), GetLabelGroups(allocatableSize)[0]
		volume, snapshot := disk.newVolume(t, 1), generateBytes(rand.New(rand.NewPCG(1, 0)), (rangeCount-10)*base.BlockSize)
		log, err := volume.CreateLog(area, 5, startPosition, func(output io.Writer) error {
			_, err := output.Write(snapshot)
			return err
		})
		require.NoError(t, errors.Join(err, volume.WriteLabel(group, Label{Log: log})))
		require.NoError(t, volume.AppendCommands(&log, [][]byte{[]byte("command")}))
		require.Equal(t, log.IndexSize == 0, rangeCount == rangesPerBlock)

		label, err := volume.ReadLabel(group)
		found := label.Log
		require.NoError(t, errors.Join(err, volume.FindEnd(&found)))
		require.Equal(t, found, log)
		actual, commands, err := readLog(volume, found)
		if err != nil || !bytes.Equal(actual, snapshot) || len(commands) != 1 {
			t.Errorf("%d ranges gave %d bytes, %d commands and error %v, expected the snapshot and one command", rangeCount, len(actual), len(commands), err)
		}

		if log.IndexSize > 0 {
			disk.data[area[log.IndexSize/base.BlockSize-1].Start+base.DeviceOffset(frameHeaderSize)]++
			require.ErrorIs(t, volume.FindEnd(&label.Log), ErrDamaged)
		}
	}
}

func TestIndexFrameFitsInABlock(t *testing.T) {
	ranges := make(Area, rangesPerBlock)
	for index := range ranges {
		ranges[index] = base.DeviceRange{Start: 1 << 62, End: 1 << 63}
	}
	require.Equal(t, getFrameSize(len(codec.Append(nil, &ranges))), base.BlockSize)
}
