package server

import (
	"math"
	"testing"
)

func TestDiskSpaceWarningFollowsTheThreshold(t *testing.T) {
	for minBytes, expectedCount := range map[uint64]int{1: 0, math.MaxUint64: 1} {
		if warnings := listDiskSpaceWarnings(t.TempDir(), minBytes); len(warnings) != expectedCount {
			t.Errorf("minBytes %d gave warnings %q, expected %d", minBytes, warnings, expectedCount)
		}
	}
}
