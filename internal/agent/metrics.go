package agent

import (
	"github.com/prometheus/client_golang/prometheus"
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
)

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
