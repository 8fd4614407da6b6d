package diskhealth

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestMonitorFollowsTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &Monitor{Directory: t.TempDir(), Fault: new(Fault)}
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() { monitor.Run(ctx) })
		defer group.Wait()
		defer cancel()
		for index, step := range []struct {
			latency, duration time.Duration
			expected          Condition
		}{
			{0, 1100 * time.Millisecond, Healthy},
			{time.Second, 1150 * time.Millisecond, Healthy}, // One outlier.
			{0, 2 * time.Second, Healthy},
			{50 * time.Millisecond, 5 * time.Second, Healthy},
			{300 * time.Millisecond, time.Second, Slow},
			{0, 2 * time.Second, Healthy},
			{Forever, 2 * time.Second, Hung},
			{0, time.Second, Healthy},
		} {
			monitor.Fault.SetLatency(step.latency)
			time.Sleep(step.duration)
			if report := monitor.GetReport(); report.GetCondition() != step.expected {
				t.Errorf("step %d: the report is %+v, expected condition %q", index, report, step.expected)
			}
		}
		report := monitor.GetReport()
		if report.AvailableBytes == 0 || report.AvailableBytes > report.SizeBytes {
			t.Errorf("the report is %+v, expected the free space of the file system", report)
		}
	})
}
