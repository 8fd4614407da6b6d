package throttle

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/block"
)

const (
	// minTolerance is the unused time that an image may make up for. Without it, each late timer would lower the rate.
	minTolerance = 20 * time.Millisecond
	// maxTolerance keeps the largest burst within a time.Duration.
	maxTolerance = 10 * 365 * 24 * time.Hour
)

// direction selects a queue. Requests of one direction start in order.
type direction int

const (
	directionRead direction = iota
	directionWrite
	directionCount
)

// bucket enforces one rate by the generic cell rate algorithm: each request postpones dueTime by the time
// that it takes at that rate, and the next may start at dueTime. So no request is too large to start.
type bucket struct {
	appliesTo [directionCount]bool
	// measure returns the amount of a request, in the unit of rate.
	measure func(*block.Request) float64
	rate    float64
	// tolerance is how far dueTime may lag behind the present.
	tolerance time.Duration
	dueTime   time.Time
}

func countRequest(*block.Request) float64 { return 1 }

// countBytes returns 0 for a discard or a zeroing, which transfers nothing.
func countBytes(request *block.Request) float64 {
	if request.Operation == block.Read || request.Operation == block.Write {
		return float64(request.Length)
	}
	return 0
}

// newBuckets returns a bucket for each rate and each burst rate of limits.
func newBuckets(limits base.Limits) (buckets []bucket) {
	addLimit := func(limit base.Limit, measure func(*block.Request) float64, appliesToReads, appliesToWrites bool) {
		b := bucket{appliesTo: [...]bool{appliesToReads, appliesToWrites}, measure: measure, rate: float64(limit.BurstRate), tolerance: minTolerance}
		if limit.BurstRate > limit.Rate {
			buckets = append(buckets, b)
			burstSeconds := float64(limit.BurstRate-limit.Rate) / float64(limit.Rate) * float64(max(1, limit.BurstSeconds))
			b.tolerance += time.Duration(min(burstSeconds, maxTolerance.Seconds()) * float64(time.Second))
		}
		if b.rate = float64(limit.Rate); limit.Rate > 0 {
			buckets = append(buckets, b)
		}
	}
	addLimit(limits.TotalIOPS, countRequest, true, true)
	addLimit(limits.ReadIOPS, countRequest, true, false)
	addLimit(limits.WriteIOPS, countRequest, false, true)
	addLimit(limits.TotalBytes, countBytes, true, true)
	addLimit(limits.ReadBytes, countBytes, true, false)
	addLimit(limits.WriteBytes, countBytes, false, true)
	return buckets
}

func (b *bucket) chargeRequest(request *block.Request, now time.Time) {
	if earliest := now.Add(-b.tolerance); b.dueTime.Before(earliest) {
		b.dueTime = earliest
	}
	b.dueTime = b.dueTime.Add(time.Duration(b.measure(request) / b.rate * float64(time.Second)))
}
