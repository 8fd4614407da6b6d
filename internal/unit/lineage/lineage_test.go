package lineage

import (
	"reflect"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// The model shows that no changed block is missed. These cases show that no unchanged one is copied.
func TestCommonSequenceIsTheLatestSharedRecord(t *testing.T) {
	first := Lineage{}.Fork(1, 0)
	baseline := NewBaseline(9, 50)
	restarted := first
	for index := range ring.Sequence(maxBranchCount) {
		restarted = restarted.Fork(uint64(100+index), 20+index)
	}
	for name, test := range map[string]struct {
		secondary, primary         Lineage
		secondaryHead, primaryHead ring.Sequence
		expected                   ring.Sequence
	}{
		"secondary was away":           {first, first, 10, 30, 10},
		"former primary is ahead":      {first, first.Fork(2, 20), 25, 30, 20},
		"old disk":                     {first, first.Fork(2, 20).Fork(3, 25), 10, 30, 10},
		"both have forked":             {first.Fork(2, 15), first.Fork(3, 20), 40, 30, 15},
		"primary was reverted":         {first.Fork(2, 15), first.Fork(2, 15), 40, 30, 15},
		"both forked after a baseline": {baseline.Fork(2, 50), baseline.Fork(3, 50), 60, 70, 50},
		"only one has the baseline":    {first, baseline.Fork(3, 50), 40, 70, 0},
		"empty disk":                   {Lineage{}, first, 0, 30, 0},
		"too many forks":               {first, restarted, 10, 100, 0},
	} {
		followed := test.secondary.Follow(test.secondaryHead, test.primary.Branches, test.primaryHead)
		if expected := []StaleRange{{Since: test.expected}}; !slices.Equal(followed.StaleRanges, expected) {
			t.Errorf("%s: the stale ranges are %v, expected %v", name, followed.StaleRanges, expected)
		}
	}
}

func TestInterruptedCatchUpsKeepTheirProgressInBoundedSpace(t *testing.T) {
	primary, secondary := Lineage{}.Fork(1, 0), Lineage{}
	for index := range ring.Sequence(3 * maxStaleRangeCount) {
		secondary = secondary.Follow(10*index, primary.Branches, 1000).Advance(base.DeviceOffset(1000 - index))
		if last := secondary.StaleRanges[len(secondary.StaleRanges)-1]; last != (StaleRange{Start: 1000}) {
			t.Fatalf("after attempt %d the last stale range is %v, expected the progress of the first attempt", index, last)
		}
		decoded, err := Decode(secondary.Encode())
		require.NoError(t, err)
		if !reflect.DeepEqual(decoded, secondary) {
			t.Fatalf("decoded %v, expected %v", decoded, secondary)
		}
	}
}

func TestMalformedLineageIsRefused(t *testing.T) {
	encoded := NewBaseline(1, 2).Encode()
	for _, malformed := range [][]byte{encoded[:1], encoded[:len(encoded)-1], append(encoded, 0), {255, 1}} {
		if _, err := Decode(malformed); err == nil {
			t.Errorf("Decode accepted %x", malformed)
		}
	}
}
