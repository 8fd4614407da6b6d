package metadata

import (
	"testing"
	"time"
)

func TestRunIncludesOnlySavesBetweenItsLastWriteAndItsEnd(t *testing.T) {
	const millisecond = Timestamp(time.Millisecond)
	run := GuestRun{StartTime: 10_500 * millisecond, LastWriteTime: 20_500 * millisecond, EndTime: 30_500 * millisecond}
	for name, testCase := range map[string]struct {
		fileTime, clockTime Timestamp
		isCurrent           bool
	}{
		"current":                               {25_100, 25_600, true},
		"current without a clock":               {25_100, 0, true},
		"stamped by the coarse clock":           {20_495, 0, true},
		"truncated to seconds":                  {20_000, 0, true},
		"copied after the end":                  {40_100, 25_600, true},
		"on a file server with a slow clock":    {5_100, 25_600, true},
		"with a write after the guest's stop":   {20_600, 20_400, true},
		"continued":                             {20_400, 21_000, false},
		"continued without a clock":             {20_400, 0, false},
		"continued and copied":                  {40_100, 15_000, false},
		"of an earlier run":                     {5_100, 5_600, false},
		"of an earlier run, copied in this one": {25_100, 5_600, false},
		"copied without a clock":                {40_100, 0, false},
		"of a host with a fast clock":           {40_100, 40_600, false},
	} {
		save := GuestSave{testCase.fileTime * millisecond, testCase.clockTime * millisecond}
		if run.Includes(save) != testCase.isCurrent || (GuestRun{}).Includes(save) {
			t.Errorf("save %q: Includes returns %t, and %t for the zero run", name, run.Includes(save), GuestRun{}.Includes(save))
		}
	}
}
