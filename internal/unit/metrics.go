package unit

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/unit/control"
)

// metricSink emits the metrics of one scrape.
type metricSink struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

// emit reports a counter if name ends with _total, and a gauge otherwise.
func (s metricSink) emit(name, help string, value float64) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("fencefs_unit_"+name, help, nil, s.labels), valueType, value)
}

func (s metricSink) emitCount(name, help string, count uint64) { s.emit(name, help, float64(count)) }

func (s metricSink) emitFlag(name, help string, isSet bool) {
	if isSet {
		s.emit(name, help, 1)
	} else {
		s.emit(name, help, 0)
	}
}

func (s metricSink) withLabel(name, value string) metricSink {
	return metricSink{s.metrics, prometheus.Labels{name: value}}
}

func (u *unit) newCollector() prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		sink := metricSink{metrics: metrics}
		u.collectCommandMetrics(sink)
		u.collectStateMetrics(sink)
		u.collectStorageMetrics(sink)
		u.collectLayerMetrics(sink)
	})
}

func (u *unit) collectCommandMetrics(sink metricSink) {
	emitOperation := func(operation string, count, nanoseconds statistic, byteCount uint64) {
		sink := sink.withLabel("operation", operation)
		sink.emitCount("requests_total", "Commands run.", u.statistics[count].Load())
		sink.emitCount("bytes_total", "Data that commands moved.", byteCount)
		sink.emit("request_seconds_total", "Time that commands took.", time.Duration(u.statistics[nanoseconds].Load()).Seconds())
	}
	counters := u.statistics.getCounters()
	emitOperation("read", readCount, readNanoseconds, counters.ReadBytes)
	emitOperation("write", writeCount, writeNanoseconds, counters.WrittenBytes)
	emitOperation("sync", flushCount, flushNanoseconds, 0)
	sink.emitCount("reservation_conflicts_total", "Commands refused by the reservation.", counters.ConflictCount)
	sink.emitCount("aborted_commands_total", "Queued commands aborted by a preempt.", counters.AbortedCommandCount)
	sink.emitCount("medium_errors_total", "Commands that the store failed.", counters.MediumErrorCount)
}

func (u *unit) collectStateMetrics(sink metricSink) {
	u.mutex.Lock()
	sessionCount, registrationCount := len(u.nexuses), len(u.state.Shared.Keys.Reservations.Registrations)
	hasPeer := u.assignment.Peer != control.Replica{}
	u.mutex.Unlock()
	sink.emit("sessions", "Open iSCSI sessions.", float64(sessionCount))
	sink.emit("registrations", "Registered nexuses.", float64(registrationCount))

	status := u.getStatus()
	sink.emitFlag("serving", "Whether this process accepts logins.", status.IsServing)
	sink.emitFlag("quarantined", "Whether the data is old or another unit's.", status.QuarantineReason != "")
	sink.emitFlag("mirror_degraded", "Whether this is a primary whose secondary is not in sync.",
		status.IsServing && hasPeer && status.Mirror.State != control.MirrorSynchronized)
	sink.withLabel("state", string(status.Mirror.State)).emit("mirror_state", "The mirror state of this replica.", 1)
	sink.emitFlag("mirror_sends_records", "Whether this is a primary whose stream uses record replication.", status.Mirror.SendsRecords)
	sink.emitCount("mirror_epoch", "The mirror epoch of this replica.", uint64(status.Mirror.Epoch))
	sink.emitCount("resync_offset_bytes", "How far the secondary has been resynchronized.", uint64(status.Mirror.ResyncOffset))
	sink.emitCount("resync_copied_bytes_total", "Data copied to the secondary by resynchronization and scrub.", status.Mirror.CopiedBytes)
}

func (u *unit) collectStorageMetrics(sink metricSink) {
	space, integrity := u.store.Statistics(), &u.volume.Statistics
	sink.emitCount("size_bytes", "Capacity of the logical unit.", u.getSize())
	sink.emitCount("used_bytes", "Space that the store occupies.", space.UsedBytes)
	sink.emitCount("available_bytes", "Free space of the store's file system, with what its log can give back.", space.AvailableBytes+space.ReleasableBytes)
	sink.emitCount("disk_syncs_total", "Group flushes that reached the disk.", space.SyncCount)
	sink.emitCount("store_written_bytes_total", "Data that the store wrote to its file system.", space.WrittenBytes)
	sink.emitCount("relocated_bytes_total", "Data copied by log cleaning.", space.RelocatedBytes)
	sink.emitCount("scrubbed_bytes_total", "Data verified by scrubs.", integrity.ScrubbedBytes.Load())
	sink.emitCount("corrupt_blocks_total", "Checksum failures.", integrity.CorruptBlockCount.Load())
	sink.emitCount("repaired_blocks_total", "Corrupt blocks repaired from the secondary.", integrity.RepairedBlockCount.Load())
}

func (u *unit) collectLayerMetrics(sink metricSink) {
	layers := u.getLayerStatistics()
	sink.emitCount("layers", "Rows of the layer table.", layers.LayerCount)
	sink.emitCount("layer_pool_used_bytes", "Data and map pages of layers.", layers.Pool.UsedBytes)
	sink.emitCount("layer_pool_capacity_bytes", "Capacity of the pool of layers.", layers.Pool.CapacityBytes)
	sink.emitCount("layer_cache_bytes", "Cached metadata of layers.", layers.CachedBytes)
	sink.emitCount("layer_cache_misses_total", "Metadata blocks of layers that were read from the store.", layers.CacheMissCount)
	sink.emitCount("layer_redirected_blocks_total", "First overwrites of a block in a layer.", layers.RedirectedBlockCount)
	sink.emitCount("layer_checkpoints_total", "Checkpoints of the journal of layers.", layers.CheckpointCount)
}
