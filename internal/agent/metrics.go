package agent

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/block"
)

var (
	bytesMetric       = prometheus.NewDesc("fencefs_agent_bytes_total", "File data transferred, straight to the units or through the server.", []string{"direction", "path"}, nil)
	recallsMetric     = prometheus.NewDesc("fencefs_agent_recalls_total", "Layout recalls received.", nil, nil)
	replaysMetric     = prometheus.NewDesc("fencefs_agent_replays_total", "Replays of unsynced writes on a new session.", nil, nil)
	rejoinsMetric     = prometheus.NewDesc("fencefs_agent_rejoins_total", "New reservation keys obtained after a fence.", nil, nil)
	attachmentsMetric = prometheus.NewDesc("fencefs_agent_attachments", "Images attached by processes on this host.", nil, nil)

	connectionsMetric = prometheus.NewDesc("fencefs_agent_connections", "Open NBD and vhost-user connections.", nil, nil)
	refusalsMetric    = prometheus.NewDesc("fencefs_agent_refused_connections_total", "Connections over a limit, or to the socket of another guest.", nil, nil)
	socketsMetric     = prometheus.NewDesc("fencefs_agent_image_sockets", "Sockets that serve one image.", nil, nil)
	memoryMetric      = prometheus.NewDesc("fencefs_agent_request_memory_bytes", "Memory of unanswered requests beyond their connections' allowances.", nil, nil)
	memoryWaitsMetric = prometheus.NewDesc("fencefs_agent_request_memory_waits_total", "Requests that found the shared memory for requests exhausted.", nil, nil)

	imageLabels         = []string{"image", "operation"}
	imageRequestsMetric = prometheus.NewDesc("fencefs_agent_image_requests_total", "Block requests answered.", imageLabels, nil)
	imageBytesMetric    = prometheus.NewDesc("fencefs_agent_image_bytes_total", "Total length of those requests.", imageLabels, nil)
	imageSecondsMetric  = prometheus.NewDesc("fencefs_agent_image_request_seconds_total", "Total latency of those requests.", imageLabels, nil)
)

var operationLabels = [...]string{
	block.Read:        "read",
	block.Write:       "write",
	block.Flush:       "sync",
	block.Discard:     "discard",
	block.WriteZeroes: "write_zeroes",
}

// requestCounters accumulates the requests of one command on one attachment.
type requestCounters struct{ requestCount, byteCount, nanoseconds atomic.Int64 }

func (c *requestCounters) addRequest(length int64, latency time.Duration) {
	c.requestCount.Add(1)
	c.byteCount.Add(length)
	c.nanoseconds.Add(int64(latency))
}

func registerMetrics(registry *prometheus.Registry, s *server, sockets *socketTable) {
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		sendCounter := func(description *prometheus.Desc, value uint64, labels ...string) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
		}
		sendGauge := func(description *prometheus.Desc, value int64) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
		}
		sendGauge(connectionsMetric, s.connectionCount.Load())
		sendCounter(refusalsMetric, s.refusalCount.Load())
		sendGauge(socketsMetric, int64(sockets.countSockets()))
		sendGauge(memoryMetric, s.memory.GetUsedSize())
		sendCounter(memoryWaitsMetric, s.memory.GetWaitCount())
		statistics := s.attachments.cluster.Statistics()
		sendCounter(bytesMetric, statistics.DirectReadBytes, "read", "direct")
		sendCounter(bytesMetric, statistics.DirectWriteBytes, "write", "direct")
		sendCounter(bytesMetric, statistics.MediatedReadBytes, "read", "mediated")
		sendCounter(bytesMetric, statistics.MediatedWriteBytes, "write", "mediated")
		sendCounter(recallsMetric, statistics.RecallCount)
		sendCounter(replaysMetric, statistics.ReplayCount)
		sendCounter(rejoinsMetric, statistics.RejoinCount)
		current := s.attachments.listAttachments()
		sendGauge(attachmentsMetric, int64(len(current)))
		collectImageMetrics(metrics, current)
	}))
}

// collectImageMetrics sums over the attachments of each image, and omits unused operations.
func collectImageMetrics(metrics chan<- prometheus.Metric, attachments []*attachment) {
	type series struct {
		description      *prometheus.Desc
		image, operation string
	}
	totals := map[series]float64{}
	for _, a := range attachments {
		for command, label := range operationLabels {
			if counters := &a.counters[command]; counters.requestCount.Load() > 0 {
				totals[series{imageRequestsMetric, a.key.Image, label}] += float64(counters.requestCount.Load())
				totals[series{imageBytesMetric, a.key.Image, label}] += float64(counters.byteCount.Load())
				totals[series{imageSecondsMetric, a.key.Image, label}] += time.Duration(counters.nanoseconds.Load()).Seconds()
			}
		}
	}
	for s, total := range totals {
		metrics <- prometheus.MustNewConstMetric(s.description, prometheus.CounterValue, total, s.image, s.operation)
	}
}
