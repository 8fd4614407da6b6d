package load

import (
	"math"
	"math/bits"
	"time"
)

const (
	timelineLength      = 1200
	minTimelineInterval = 100 * time.Millisecond

	// A Histogram splits each power of two into 2^precisionBitCount buckets.
	precisionBitCount = 6
	bucketCount       = (64 - precisionBitCount) << precisionBitCount
)

// Statistics are the measurements of one host. They contain no pointer, so that
// they can live in shared memory and outlast a killed process.
//
// A count covers the requests that completed in the measured period. A latency
// covers those that were outstanding at any time in it, so that a stall which
// lasts beyond its end is not missed.
type Statistics struct {
	OperationCount, SavedWriteCount, AllocationCount uint64
	// PayloadBytes is the number of bytes read and written.
	PayloadBytes uint64
	// SavedBytes is the data of the writes in SavedWriteCount.
	SavedBytes        uint64
	Write, Read, Save Histogram
	// InvolvedSync takes the syncs for which Attachment.IsInvolved holds, and Sync the others.
	Sync, InvolvedSync Histogram
	// Timeline splits SavedWriteCount into periods of GetTimelineInterval.
	Timeline [timelineLength]uint64
}

// GetTimelineInterval returns the resolution of the timeline of a run that lasts duration.
func GetTimelineInterval(duration time.Duration) time.Duration {
	return (duration / timelineLength).Truncate(minTimelineInterval) + minTimelineInterval
}

// Add adds other to s.
func (s *Statistics) Add(other *Statistics) {
	s.OperationCount += other.OperationCount
	s.SavedWriteCount += other.SavedWriteCount
	s.AllocationCount += other.AllocationCount
	s.PayloadBytes += other.PayloadBytes
	s.SavedBytes += other.SavedBytes
	s.Write.Add(&other.Write)
	s.Read.Add(&other.Read)
	s.Sync.Add(&other.Sync)
	s.InvolvedSync.Add(&other.InvolvedSync)
	s.Save.Add(&other.Save)
	addCounts(s.Timeline[:], other.Timeline[:])
}

func addCounts(sums, counts []uint64) {
	for index, count := range counts {
		sums[index] += count
	}
}

// Histogram is a log-linear histogram that holds any duration.
type Histogram struct {
	Count   uint64
	Max     time.Duration
	Buckets [bucketCount]uint64
}

// Record adds one sample.
func (h *Histogram) Record(latency time.Duration) {
	latency = max(latency, 0)
	shift := max(0, bits.Len64(uint64(latency))-precisionBitCount-1)
	h.Buckets[shift<<precisionBitCount+int(latency>>shift)]++
	h.Count++
	h.Max = max(h.Max, latency)
}

// GetQuantile returns the latency that fraction of the samples do not exceed,
// rounded up by at most 1.6%.
func (h *Histogram) GetQuantile(fraction float64) time.Duration {
	remainingCount := uint64(math.Ceil(fraction * float64(h.Count)))
	for index, count := range h.Buckets {
		if count >= remainingCount {
			shift := max(0, index>>precisionBitCount-1)
			return min(h.Max, time.Duration(index-shift<<precisionBitCount+1)<<shift-1)
		}
		remainingCount -= count
	}
	return h.Max
}

// Add adds the samples of other to h.
func (h *Histogram) Add(other *Histogram) {
	h.Count += other.Count
	h.Max = max(h.Max, other.Max)
	addCounts(h.Buckets[:], other.Buckets[:])
}
