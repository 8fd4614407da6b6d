package ring

import "time"

// Each of the serial requests of a sync queues in the disk behind a step of the sweep or of destaging, and a sync of 8 s counts as hung.
// So a step has only as many requests as the disk, at the rate of the previous step, completes in targetStepDuration.
const (
	targetStepDuration = 200 * time.Millisecond
	minStepSize        = 2
	// initialStepSize applies after a pause of measurementLifetime, during which the disk may have become slower.
	initialStepSize, measurementLifetime = 8, time.Second
)

// stepLimit is the latest measurement of one background task. Its zero value has none.
type stepLimit struct {
	size    int
	endTime time.Time
}

// limitStepSize returns at most size. A store whose accesses nobody times has no limit, and so does not depend on the clock.
func (e *engine) limitStepSize(limit *stepLimit, size int) int {
	switch {
	case e.options.BeginAccess == nil || e.device.isMapped():
		return size
	case time.Since(limit.endTime) > measurementLifetime:
		return min(size, initialStepSize)
	default:
		return min(size, limit.size)
	}
}

// recordStep follows a step of size that began at startTime.
func (l *stepLimit) recordStep(size int, startTime time.Time) {
	l.endTime = time.Now()
	duration := max(l.endTime.Sub(startTime), time.Microsecond)
	l.size = max(minStepSize, int(time.Duration(size)*targetStepDuration/duration))
}
