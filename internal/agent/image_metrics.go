package agent

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/block"
)

var (
	imageLabels         = []string{"image", "operation"}
	imageRequestsMetric = prometheus.NewDesc("fencefs_agent_image_requests_total", "Block requests answered.", imageLabels, nil)
	imageBytesMetric    = prometheus.NewDesc("fencefs_agent_image_bytes_total", "Total length of those requests.", imageLabels, nil)
	imageSecondsMetric  = prometheus.NewDesc("fencefs_agent_image_request_seconds_total", "Total latency of those requests.", imageLabels, nil)
	imageLatencyMetric  = prometheus.NewDesc("fencefs_agent_image_latency_seconds", "Latency of those requests.", imageLabels, nil)

	imageThrottledMetric = prometheus.NewDesc("fencefs_agent_image_throttled_seconds_total", "Total time that requests have waited for the limits of the image.", []string{"image"}, nil)
	imageStallMetric     = prometheus.NewDesc("fencefs_agent_image_oldest_request_seconds", "Age of the oldest request that waits for the cluster.", []string{"image"}, nil)
)

var operationLabels = [...]string{
	block.Read:        "read",
	block.Write:       "write",
	block.Flush:       "sync",
	block.Discard:     "discard",
	block.WriteZeroes: "write_zeroes",
}

var latencyBounds = [...]time.Duration{
	time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond, time.Second, 10 * time.Second,
}

// requestCounters accumulates the requests of one command on one attachment.
type requestCounters struct {
	requestCount, byteCount, nanoseconds atomic.Int64
	// slowerCounts counts the requests above each of latencyBounds, so that a fast one touches none.
	slowerCounts [len(latencyBounds)]atomic.Int64
}

func (c *requestCounters) addRequest(length int64, latency time.Duration) {
	c.requestCount.Add(1)
	c.byteCount.Add(length)
	c.nanoseconds.Add(int64(latency))
	for index := 0; index < len(latencyBounds) && latency > latencyBounds[index]; index++ {
		c.slowerCounts[index].Add(1)
	}
}

// addCounters reads other in the reverse order of addRequest, so that no count exceeds the one before it.
func (c *requestCounters) addCounters(other *requestCounters) {
	for index := len(latencyBounds) - 1; index >= 0; index-- {
		c.slowerCounts[index].Add(other.slowerCounts[index].Load())
	}
	c.nanoseconds.Add(other.nanoseconds.Load())
	c.byteCount.Add(other.byteCount.Load())
	c.requestCount.Add(other.requestCount.Load())
}

func (c *requestCounters) collectMetrics(metrics chan<- prometheus.Metric, labels ...string) {
	count, seconds, buckets := c.requestCount.Load(), time.Duration(c.nanoseconds.Load()).Seconds(), map[float64]uint64{}
	for index, bound := range latencyBounds {
		buckets[bound.Seconds()] = uint64(count - c.slowerCounts[index].Load())
	}
	metrics <- prometheus.MustNewConstMetric(imageRequestsMetric, prometheus.CounterValue, float64(count), labels...)
	metrics <- prometheus.MustNewConstMetric(imageBytesMetric, prometheus.CounterValue, float64(c.byteCount.Load()), labels...)
	metrics <- prometheus.MustNewConstMetric(imageSecondsMetric, prometheus.CounterValue, seconds, labels...)
	metrics <- prometheus.MustNewConstHistogram(imageLatencyMetric, uint64(count), seconds, buckets, labels...)
}

// collectImageMetrics sums over the attachments of each image, and omits unused operations.
func collectImageMetrics(metrics chan<- prometheus.Metric, attachments []*attachment) {
	attachmentsByImage := map[string][]*attachment{}
	for _, a := range attachments {
		attachmentsByImage[a.key.Image] = append(attachmentsByImage[a.key.Image], a)
	}
	for image, attachments := range attachmentsByImage {
		var totals [len(operationLabels)]requestCounters
		var delay, oldestAge time.Duration
		for _, a := range attachments {
			delay, oldestAge = delay+a.throttle.GetTotalDelay(), max(oldestAge, a.pending.getOldestAge())
			for operation := range totals {
				totals[operation].addCounters(&a.counters[operation])
			}
		}
		for operation, label := range operationLabels {
			if totals[operation].requestCount.Load() > 0 {
				totals[operation].collectMetrics(metrics, image, label)
			}
		}
		metrics <- prometheus.MustNewConstMetric(imageStallMetric, prometheus.GaugeValue, oldestAge.Seconds(), image)
		if delay > 0 {
			metrics <- prometheus.MustNewConstMetric(imageThrottledMetric, prometheus.CounterValue, delay.Seconds(), image)
		}
	}
}
