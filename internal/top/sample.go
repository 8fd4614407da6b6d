// Package top derives live request rates and latencies from the nodes' metrics.
package top

import (
	"context"
	"fmt"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
)

const (
	maxConcurrentScrapes = 64

	imageMetricPrefix = "fencefs_agent_image_"
	unitMetricPrefix  = "fencefs_unit_"
)

// Sample holds the counters of every node, in the order of the addresses.
type Sample []nodeSample

type nodeSample struct {
	name      string
	time      time.Time
	counters  map[series]counters
	slowDisks []SlowDisk
	err       error
}

// series identifies counters within a node. A unit's have no image.
type series struct{ image, operation string }

type counters struct{ requests, bytes, seconds float64 }

// CollectSample scrapes the metrics of the nodes at addresses, waiting at most timeout for each.
func CollectSample(ctx context.Context, addresses []string, timeout time.Duration) Sample {
	sample := make(Sample, len(addresses))
	var group errgroup.Group
	group.SetLimit(maxConcurrentScrapes)
	for index, address := range addresses {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			families, err := ScrapeMetrics(ctx, address)
			sample[index] = extractCounters(families)
			sample[index].time, sample[index].err = time.Now(), err
			return nil
		})
	}
	_ = group.Wait() // Each error is part of the sample.
	return sample
}

// ScrapeMetrics returns the metric families, by name, of the node at address.
func ScrapeMetrics(ctx context.Context, address string) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

func extractCounters(families map[string]*dto.MetricFamily) nodeSample {
	node := nodeSample{counters: map[series]counters{}, slowDisks: extractSlowDisks(families)}
	for _, metric := range families["fencefs_node_info"].GetMetric() {
		node.name = GetLabel(metric, "node")
	}
	for _, prefix := range []string{imageMetricPrefix, unitMetricPrefix} {
		for suffix, field := range map[string]counters{
			"requests_total": {requests: 1}, "bytes_total": {bytes: 1}, "request_seconds_total": {seconds: 1},
		} {
			for _, metric := range families[prefix+suffix].GetMetric() {
				key := series{GetLabel(metric, "image"), GetLabel(metric, "operation")}
				node.counters[key] = node.counters[key].addScaled(field, metric.GetCounter().GetValue())
			}
		}
	}
	return node
}

// addScaled returns c + factor*other.
func (c counters) addScaled(other counters, factor float64) counters {
	return counters{c.requests + factor*other.requests, c.bytes + factor*other.bytes, c.seconds + factor*other.seconds}
}

// GetLabel returns the value of a label of metric, or "".
func GetLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}
