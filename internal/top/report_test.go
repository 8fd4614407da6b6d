package top

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

// collectSampleAt scrapes one node for each exposition, and an unreachable node for an empty one.
func collectSampleAt(t *testing.T, seconds int64, expositions ...string) Sample {
	var addresses []string
	for _, exposition := range expositions {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			if exposition == "" {
				response.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(response, exposition)
		}))
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	sample := CollectSample(t.Context(), addresses, time.Minute)
	for index := range sample {
		sample[index].time = time.Unix(seconds, 0)
	}
	return sample
}

func formatAgentMetrics(host, image string, writeCount int) string {
	return fmt.Sprintf(`fencefs_node_info{node=%q} 1
# TYPE fencefs_agent_image_requests_total counter
fencefs_agent_image_requests_total{image=%[2]q,operation="write"} %[3]d
# TYPE fencefs_agent_image_bytes_total counter
fencefs_agent_image_bytes_total{image=%[2]q,operation="write"} %[4]d
# TYPE fencefs_agent_image_request_seconds_total counter
fencefs_agent_image_request_seconds_total{image=%[2]q,operation="write"} %[5]d
`, host, image, writeCount, writeCount*512, writeCount/4)
}

func TestCompareSamples(t *testing.T) {
	const unitMetrics = "fencefs_node_info{node=\"unit0\"} 1\n# TYPE fencefs_unit_requests_total counter\nfencefs_unit_requests_total{operation=\"sync\"} "
	const leaderMetrics = `
# TYPE fencefs_cluster_replica_disk_slow gauge
fencefs_cluster_replica_disk_slow{replica="unit0a",unit="unit0"} 0
fencefs_cluster_replica_disk_slow{replica="unit0b",unit="unit0"} 1
# TYPE fencefs_cluster_unit_flush_seconds gauge
fencefs_cluster_unit_flush_seconds{part="primary_disk",unit="unit0"} 0.001
fencefs_cluster_unit_flush_seconds{part="mirror_link",unit="unit0"} 0.002
fencefs_cluster_unit_flush_seconds{part="secondary_disk",unit="unit0"} 0.3
`
	earlier := collectSampleAt(t, 10, formatAgentMetrics("host0", "vm0", 100), formatAgentMetrics("restarted", "vm1", 900), unitMetrics+"1\n", "")
	later := collectSampleAt(t, 12, formatAgentMetrics("host0", "vm0", 120), formatAgentMetrics("restarted", "vm1", 40), unitMetrics+"7"+leaderMetrics, "")

	report := CompareSamples(earlier, later)
	slow, fast := Rate{10, 5120, 0.25}, Rate{20, 10240, 0.25}
	expected := Report{
		Images:    []Activity{{Name: "vm1", Write: fast}, {Name: "vm0", Write: slow}},
		Hosts:     []Activity{{Name: "restarted", Write: fast}, {Name: "host0", Write: slow}},
		Units:     []Activity{{Name: "unit0", Sync: Rate{RequestsPerSecond: 3}}},
		SlowDisks: []SlowDisk{{"unit0b", "unit0", 0.001, 0.002, 0.3}},
		Errors:    []string{later[3].err.Error()},
	}
	if difference := cmp.Diff(expected, report); difference != "" {
		t.Error(difference)
	}
}
