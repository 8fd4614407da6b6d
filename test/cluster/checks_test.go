package cluster

import (
	"testing"
	"testing/synctest"
)

func TestCompareDigestsFailsOnlyForPersistentDifference(t *testing.T) {
	for name, test := range map[string]struct {
		readings     [][]uint32
		expectsError bool
	}{
		"equal":                        {[][]uint32{{1, 1}}, false},
		"write between the reads":      {[][]uint32{{1, 2}, {2, 2}}, false},
		"write during each comparison": {[][]uint32{{1, 2}, {2, 3}, {4, 4}}, false},
		"persistent difference":        {[][]uint32{{1, 2}, {1, 2}}, true},
		"difference after a write":     {[][]uint32{{1, 2}, {3, 4}, {3, 4}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				readCount := 0
				err := compareDigests(func() []uint32 {
					readCount++
					return test.readings[readCount-1]
				})
				if (err != nil) != test.expectsError || readCount != len(test.readings) {
					t.Errorf("error %v after %d readings; expected an error: %t, after %d", err, readCount, test.expectsError, len(test.readings))
				}
			})
		})
	}
}
