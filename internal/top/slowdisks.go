package top

import dto "github.com/prometheus/client_model/go"

// SlowDisk is a replica whose disk the leader has found slow, with the parts of a flush of its unit.
type SlowDisk struct {
	Replica              string  `json:"replica"`
	Unit                 string  `json:"unit"`
	PrimaryDiskSeconds   float64 `json:"primary_disk_s"`
	MirrorLinkSeconds    float64 `json:"mirror_link_s"`
	SecondaryDiskSeconds float64 `json:"secondary_disk_s"`
}

// extractSlowDisks returns none unless families are the leader's.
func extractSlowDisks(families map[string]*dto.MetricFamily) (disks []SlowDisk) {
	seconds := map[[2]string]float64{}
	for _, metric := range families["fencefs_cluster_unit_flush_seconds"].GetMetric() {
		seconds[[2]string{GetLabel(metric, "unit"), GetLabel(metric, "part")}] = metric.GetGauge().GetValue()
	}
	for _, metric := range families["fencefs_cluster_replica_disk_slow"].GetMetric() {
		if unit := GetLabel(metric, "unit"); metric.GetGauge().GetValue() != 0 {
			disks = append(disks, SlowDisk{
				Replica: GetLabel(metric, "replica"), Unit: unit, PrimaryDiskSeconds: seconds[[2]string{unit, "primary_disk"}],
				MirrorLinkSeconds: seconds[[2]string{unit, "mirror_link"}], SecondaryDiskSeconds: seconds[[2]string{unit, "secondary_disk"}],
			})
		}
	}
	return disks
}
