package adminapi

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/admin"
)

// NewStatusCollector exports what 'fencefs status' shows, as fencefs_cluster_*
// gauges. Only the leader has them.
func NewStatusCollector(config Config) prometheus.Collector { return statusCollector{config} }

const clusterMetricPrefix = "fencefs_cluster_"

type statusCollector struct{ Config }

// Describe implements prometheus.Collector. The set of metrics varies, so it describes none.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	current := c.GetCoordinator()
	if current == nil {
		return
	}
	l := c.newLeader(current)
	l.collectUsage(metrics)
	status := l.summarizeCluster()
	var labels prometheus.Labels
	emitGauge := func(name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(clusterMetricPrefix+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	emitGauge("healthy", "1 if every server and unit replica is up and caught up.", convertBool(status.IsHealthy))
	emitGauge("capacity_bytes", "Capacity of the pool.", float64(status.CapacityBytes))
	emitGauge("allocated_bytes", "Space that files own.", float64(status.AllocatedBytes))
	emitGauge("pending_fences", "Fences that some unit has not confirmed.", float64(status.PendingFenceCount))
	emitGauge("replaced_disks", "Nodes that joined with an empty or replaced disk, until that is acknowledged.", float64(len(l.listReplacedDisks())))
	collectHealingMetrics(status.Healing, emitGauge)
	for _, server := range status.Servers {
		labels = prometheus.Labels{"server": server.Name}
		emitGauge("server_caught_up", "1 if the server votes and follows the end of the log.", convertBool(server.IsCaughtUp))
	}
	for _, unit := range status.Units {
		labels = prometheus.Labels{"unit": unit.Name}
		emitGauge("unit_in_service", "1 if the unit serves I/O.", convertBool(unit.State == admin.UnitInService))
		emitGauge("unit_capacity_bytes", "Capacity of the unit.", float64(unit.CapacityBytes))
		emitGauge("unit_allocated_bytes", "Space that files own on the unit.", float64(unit.AllocatedBytes))
		emitGauge("unit_missing_copies", "Declared copies of the unit that are removed, down or not in sync.", countMissingCopies(unit))
		for _, part := range splitFlushTime(unit) {
			labels = prometheus.Labels{"unit": unit.Name, "part": part.label}
			emitGauge("unit_flush_seconds", "Recent time of a flush on the primary's disk, the mirror link or the secondary's disk.", part.seconds)
		}
		for _, replica := range unit.Replicas {
			labels = prometheus.Labels{"unit": unit.Name, "replica": replica.Name}
			emitGauge("replica_disk_slow", "1 if the replica's disk is slow or hangs.", convertBool(replica.IsDiskSlow || replica.IsDiskHung))
			emitGauge("replica_in_sync", "1 if the replica is up and has every saved write.", convertBool(replica.IsUp && replica.IsInSync))
		}
	}
}

func countMissingCopies(unit admin.Unit) float64 {
	count := convertBool(unit.IsMissingReplica)
	for _, replica := range unit.Replicas {
		count += convertBool(!replica.IsUp || !replica.IsInSync)
	}
	return count
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
