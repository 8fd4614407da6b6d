package cli_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestGuestAtItsLimitOfFragmentsSeesNoErrorAndKeepsItsData(t *testing.T) {
	t.Parallel()
	const size, fragmentedSize = 32 * mebibyte, metadata.MaxFragmentsPerFile * base.BlockSize
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1})
	cluster.RunCLI("image", "create", "vm1", "--size", "1GiB", "--striped", "--extent-size", "4KiB")
	file := attachImage(t, cluster, "alpha", "vm1")
	require.NoError(t, file.Allocate(newTimeoutContext(t), size, fragmentedSize))

	random, expected := rand.New(rand.NewPCG(1, 1)), make([]byte, size)
	for step := range 100 {
		offset := random.IntN(size/base.SectorSize) * base.SectorSize
		if step%2 == 0 {
			data := generateData(byte(step), min(mebibyte, size-offset))
			copy(expected[offset:], data)
			require.NoError(t, saveData(newTimeoutContext(t), file, data, int64(offset)))
		} else {
			length := min((1+random.IntN(9))*mebibyte, size-offset)
			clear(expected[offset : offset+length])
			require.NoError(t, file.Discard(newTimeoutContext(t), int64(offset), int64(length)))
		}
	}
	require.NoError(t, file.Sync(newTimeoutContext(t)))
	actual := make([]byte, size)
	_, err := file.ReadAt(actual, 0)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Error("the image differs from what was written and discarded")
	}
	regions, err := file.ListRegions(newTimeoutContext(t), 0, size)
	require.NoError(t, err)
	for _, region := range regions {
		if region.Offset%metadata.DefaultExtentSize != 0 {
			t.Errorf("region %+v starts inside a whole extent", region)
		}
	}
}
