package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/pki"
)

// The counters that a result is computed from.
const (
	cpuMetric             = "process_cpu_seconds_total"
	writtenBytesMetric    = "fencefs_unit_bytes_total" // With operation="write".
	abortedCommandsMetric = "fencefs_unit_aborted_commands_total"
	mediatedBytesMetric   = "fencefs_server_mediated_bytes_total"
	fencesMetric          = "fencefs_server_fences_total"

	scrapeTimeout = 3 * time.Second
)

type counterID struct{ role, metric string }

// meter sums the nodes' own counters by role, across restarts.
type meter struct {
	mutex sync.Mutex
	// samples holds the latest values of each process, by metrics URL and start time.
	samples map[string]map[counterID]float64
	// atStart and atEnd are the sums at the edges of the measured period.
	atStart, atEnd map[counterID]float64
}

// sampleNode reads a node's counters. A node that is down keeps its previous sample.
func (m *meter) sampleNode(ctx context.Context, metricsURL string) {
	text, err := fetchURL(ctx, metricsURL, scrapeTimeout)
	if err != nil {
		return
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(bytes.NewReader(text))
	role, process := "", metricsURL
	for _, metric := range families["fencefs_node_info"].GetMetric() {
		role = getLabel(metric, "role")
	}
	for _, metric := range families["process_start_time_seconds"].GetMetric() {
		process = fmt.Sprint(metricsURL, metric.GetGauge().GetValue())
	}
	sample := map[counterID]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if name != writtenBytesMetric || getLabel(metric, "operation") == "write" {
				sample[counterID{role, name}] += metric.GetCounter().GetValue()
			}
		}
	}
	m.setSample(process, sample)
}

func getLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}

func (m *meter) setSample(process string, sample map[counterID]float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.samples == nil {
		m.samples = map[string]map[counterID]float64{}
	}
	m.samples[process] = sample
}

func (m *meter) sumSamples() map[counterID]float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sums := map[counterID]float64{}
	for _, sample := range m.samples {
		for id, value := range sample {
			sums[id] += value
		}
	}
	return sums
}

// getIncrease returns by how much a counter grew in the measured period.
func (m *meter) getIncrease(role pki.Role, metric string) float64 {
	id := counterID{string(role), metric}
	return max(0, m.atEnd[id]-m.atStart[id])
}

// readCounters samples every node, host process and foreign server.
func (r *runner) readCounters(ctx context.Context) (map[counterID]float64, error) {
	var scrapes sync.WaitGroup
	for _, address := range r.adminConfig.MetricsTargets {
		scrapes.Go(func() { r.meter.sampleNode(ctx, "http://"+address+"/metrics") })
	}
	err := r.forEachMachine(func(index int, machine host.Remote) error {
		seconds, err := machine.GetCPUSeconds(ctx)
		r.meter.setSample(fmt.Sprint("machine ", index), map[counterID]float64{{string(pki.RoleHost), cpuMetric}: seconds})
		return err
	})
	for _, pid := range r.ServerPIDs {
		seconds, readError := host.ReadCPUSeconds(pid)
		r.meter.setSample(fmt.Sprint("pid ", pid), map[counterID]float64{{string(pki.RoleUnit), cpuMetric}: seconds})
		err = errors.Join(err, readError)
	}
	scrapes.Wait()
	return r.meter.sumSamples(), err
}

func (r *runner) measureUsage(ctx context.Context) (err error) {
	if err = wait.UntilTime(ctx, r.origin); err != nil {
		return err
	}
	if r.meter.atStart, err = r.readCounters(ctx); err != nil {
		return err
	}
	if err = wait.UntilTime(ctx, r.endTime); err == nil {
		r.meter.atEnd, err = r.readCounters(ctx)
	}
	return err
}

// writeProfiles profiles every process during the measured period. A node that a fault interrupts has no profile.
func (r *runner) writeProfiles(ctx context.Context) error {
	if err := wait.UntilTime(ctx, r.origin); err != nil {
		return err
	}
	duration := r.Workload.Duration.Duration()
	var nodes sync.WaitGroup
	defer nodes.Wait()
	if r.cluster != nil && r.Machine.ProfileDirectory != "" {
		nodes.Go(func() {
			r.saveFromNodes(ctx, fmt.Sprint("profile?seconds=", max(1, int(duration.Seconds()))), duration+scrapeTimeout, func(name string) string {
				return host.GetProfilePath(r.Machine.ProfileDirectory, name)
			})
		})
	}
	return r.forEachMachine(func(_ int, machine host.Remote) error { return machine.WriteProfiles(ctx, duration) })
}

// saveGoroutineDumps adds to the logs of a failed run what each node was waiting for.
func (r *runner) saveGoroutineDumps(ctx context.Context) {
	r.saveFromNodes(ctx, "goroutine?debug=1", scrapeTimeout, func(name string) string {
		return filepath.Join(r.Machine.Directory, name+".goroutines")
	})
}

// saveFromNodes saves a pprof endpoint of each node that answers.
func (r *runner) saveFromNodes(ctx context.Context, endpoint string, timeout time.Duration, getPath func(nodeName string) string) {
	if err := forEachConcurrently(r.cluster.Nodes(), func(_ int, node *localcluster.Node) error {
		if data, err := fetchURL(ctx, node.BaseURL+"/debug/pprof/"+endpoint, timeout); err == nil {
			return os.WriteFile(getPath(node.Name), data, 0o644)
		}
		return nil
	}); err != nil {
		r.logger.Print(err)
	}
}

func fetchURL(ctx context.Context, url string, timeout time.Duration) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
