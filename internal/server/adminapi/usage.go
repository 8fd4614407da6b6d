package adminapi

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/metadata"
)

const (
	limitWarningPercent = 90
	maxJobWarnings      = 5
)

// listUsageWarnings names the limits that a host or the cluster is near, and the background jobs that fail.
func (l leader) listUsageWarnings() (warnings []string) {
	for resource := range metadata.ResourceCount {
		if usage := l.state.GetClusterUsage(resource); usage >= resource.GetClusterLimit()/100*limitWarningPercent {
			warnings = append(warnings, fmt.Sprintf("all hosts together have %d %v, and from %d each may have only %d", usage, resource, resource.GetClusterLimit(), resource.GetReducedLimit()))
		}
		for host, usage := range l.state.ScanHostUsage(resource) {
			if usage*100 >= resource.Limit()*limitWarningPercent {
				warnings = append(warnings, fmt.Sprintf("host %s has %d %v, and its limit is %d", host, usage, resource, resource.Limit()))
			}
		}
	}
	failures := l.Units.Jobs.ListFailures()
	for _, failure := range failures[:min(len(failures), maxJobWarnings)] {
		warnings = append(warnings, fmt.Sprintf("the %s of %s is being retried after failure %d: %v", failure.Kind, failure.Subject, failure.Count, failure.LastError))
	}
	if len(failures) > maxJobWarnings {
		warnings = append(warnings, fmt.Sprintf("%d more background jobs fail; see the leader's log", len(failures)-maxJobWarnings))
	}
	return warnings
}

func newClusterDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(clusterMetricPrefix+name, help, labels, nil)
}

var (
	hostUsageDescription   = newClusterDescription("host_usage_ratio", "The share of a per-host limit on metadata that a host uses, if that is not 0.", "host", "resource")
	extentsDescription     = newClusterDescription("extents", "Extents of all files.")
	fragmentsDescription   = newClusterDescription("fragments", "Extents below 1 MiB.")
	coarseFilesDescription = newClusterDescription("coarse_files", "Files at their limit of extents below 1 MiB.")
	jobsDescription        = newClusterDescription("jobs", "Unfinished background jobs.", "kind")
	failingJobsDescription = newClusterDescription("failing_jobs", "Background jobs whose last step failed.", "kind")
)

// collectUsage exports the use of the limits, and the background jobs.
func (l leader) collectUsage(metrics chan<- prometheus.Metric) {
	emitGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	for resource := range metadata.ResourceCount {
		for host, usage := range l.state.ScanHostUsage(resource) {
			emitGauge(hostUsageDescription, float64(usage)/float64(resource.Limit()), host, resource.String())
		}
	}
	var fragmentCount, coarseFileCount float64
	for id, count := range l.state.ScanFragmentCounts() {
		fragmentCount += float64(count)
		if file, err := l.state.GetFile(id); err == nil && l.state.IsCoarse(file) {
			coarseFileCount++
		}
	}
	statistics := l.state.GetStatistics()
	emitGauge(extentsDescription, float64(statistics.ExtentCount+statistics.ProvisionalExtentCount))
	emitGauge(fragmentsDescription, fragmentCount)
	emitGauge(coarseFilesDescription, coarseFileCount)
	for kind, counts := range l.Units.Jobs.GetStatistics() {
		emitGauge(jobsDescription, float64(counts.JobCount), kind)
		emitGauge(failingJobsDescription, float64(counts.FailingCount), kind)
	}
}
