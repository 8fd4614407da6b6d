package mirror

import (
	"math"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// The secondary gets such a write before the deallocation of the hole, so only a later copy restores it.
func TestWalkVisitsAWriteThatFillsAHoleMeanwhile(t *testing.T) {
	opened, err := store.Open(store.Options{Directory: t.TempDir(), Size: 8 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	volume, written := NewVolume(Options{Store: opened}), base.NewRange[base.DeviceOffset](3<<20, base.BlockSize)
	var chunks []base.DeviceRange
	walk := chunkWalk{
		volume: volume, bytesPerSecond: math.MaxUint64,
		visitHole: func(hole base.DeviceRange) {
			if hole.Intersect(written) == written {
				require.NoError(t, volume.Write(make([]byte, written.Length()), written.Start))
			}
		},
		visitChunk: func(chunk base.DeviceRange, _ []byte) error {
			chunks = append(chunks, chunk)
			return nil
		},
	}
	require.NoError(t, walk.run(t.Context(), volume.getBounds()))
	if expected := []base.DeviceRange{base.NewRange(written.Start, chunkSize)}; !slices.Equal(chunks, expected) {
		t.Errorf("visited chunks %v, expected %v", chunks, expected)
	}
}
