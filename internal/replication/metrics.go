package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "fencefs_raft_"

type metrics struct {
	syncSeconds     prometheus.Histogram
	snapshotSeconds prometheus.Gauge
	snapshotBytes   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer, getStatus func() Status) *metrics {
	factory := promauto.With(registerer)
	newOptions := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}
	}
	factory.NewGaugeFunc(newOptions("term", "Current Raft term."),
		func() float64 { return float64(getStatus().Term) })
	factory.NewGaugeFunc(newOptions("applied_index", "Index of the last applied log entry."),
		func() float64 { return float64(getStatus().AppliedIndex) })
	for _, role := range []Role{RoleRecovering, RoleLearner, RoleFollower, RoleLeader} {
		options := newOptions("role", "1 for the current role of this server.")
		options.ConstLabels = prometheus.Labels{"role": string(role)}
		factory.NewGaugeFunc(options, func() float64 {
			if getStatus().Role == role {
				return 1
			}
			return 0
		})
	}
	return &metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "log_sync_seconds", Help: "Time to make a batch of log writes durable.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		}),
		snapshotSeconds: factory.NewGauge(newOptions("snapshot_seconds", "Time taken to save the last snapshot.")),
		snapshotBytes:   factory.NewGauge(newOptions("snapshot_bytes", "Size of the last saved snapshot.")),
	}
}
