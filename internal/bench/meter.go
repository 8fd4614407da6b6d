package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/top"
)

// The counters that a result is computed from.
const (
	cpuMetric               = "process_cpu_seconds_total"
	writtenBytesMetric      = "fencefs_unit_bytes_total" // With operation="write".
	abortedCommandsMetric   = "fencefs_unit_aborted_commands_total"
	mediatedBytesMetric     = "fencefs_server_mediated_bytes_total"
	fencesMetric            = "fencefs_server_fences_total"
	storeWrittenBytesMetric = "fencefs_unit_store_written_bytes_total"
	// kernelWrittenBytesMetric is not scraped; see readWrittenBytes.
	kernelWrittenBytesMetric = "write_bytes"

	// roleGenerator stands for the host processes. Agents have pki.RoleHost.
	roleGenerator pki.Role = "generator"

	scrapeTimeout = 3 * time.Second
)

type counterID struct{ role, metric string }

// meter sums the nodes' own counters by role, across restarts.
type meter struct {
	mutex sync.Mutex
	// samples holds the latest values of each process, by address and start time.
	samples map[string]map[counterID]float64
	// atStart and atEnd are the sums at the edges of the measured period.
	atStart, atEnd map[counterID]float64
}

// sampleNode reads a node's counters. A node that is down keeps its previous sample.
func (m *meter) sampleNode(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	families, err := top.ScrapeMetrics(ctx, address)
	if err != nil {
		return
	}
	role, process := "", address
	for _, metric := range families["fencefs_node_info"].GetMetric() {
		role = top.GetLabel(metric, "role")
	}
	for _, metric := range families["process_start_time_seconds"].GetMetric() {
		process = fmt.Sprint(address, metric.GetGauge().GetValue())
	}
	sample := map[counterID]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			if name != writtenBytesMetric || top.GetLabel(metric, "operation") == "write" {
				sample[counterID{role, name}] += metric.GetCounter().GetValue()
			}
		}
	}
	m.setSample(process, sample)
}

// sampleLocalNode scrapes no agent. Only its processor time is needed, and hundreds of scrapes at once delay the requests that are being measured.
func (m *meter) sampleLocalNode(ctx context.Context, node *localcluster.Node) {
	if node.Role == localcluster.RoleAgent {
		_ = m.sampleProcess(pki.RoleHost, node.PID()) // A node that is down keeps its previous sample.
	} else {
		m.sampleNode(ctx, strings.TrimPrefix(node.BaseURL, "http://"))
	}
	if pid := node.PID(); node.Role == localcluster.RoleUnit {
		if byteCount, err := readWrittenBytes(pid); err == nil {
			m.setSample(fmt.Sprint("io ", pid), map[counterID]float64{{string(pki.RoleUnit), kernelWrittenBytesMetric}: float64(byteCount)})
		}
	}
}

func (m *meter) sampleProcess(role pki.Role, pid int) error {
	seconds, err := host.ReadCPUSeconds(pid)
	if err == nil {
		m.setSample(fmt.Sprint("pid ", pid), map[counterID]float64{{string(role), cpuMetric}: seconds})
	}
	return err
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
	if r.cluster != nil {
		for _, node := range r.cluster.Nodes() {
			scrapes.Go(func() { r.meter.sampleLocalNode(ctx, node) })
		}
	} else {
		for _, address := range r.adminConfig.MetricsTargets {
			scrapes.Go(func() { r.meter.sampleNode(ctx, address) })
		}
	}
	err := r.forEachMachine(func(index int, machine host.Remote) error {
		seconds, err := machine.GetCPUSeconds(ctx)
		r.meter.setSample(fmt.Sprint("machine ", index), map[counterID]float64{{string(roleGenerator), cpuMetric}: seconds})
		return err
	})
	for _, pid := range r.PeerPIDs {
		err = errors.Join(err, r.meter.sampleProcess(pki.RoleUnit, pid))
	}
	scrapes.Wait()
	return r.meter.sumSamples(), err
}

func (r *runner) measureUsage(ctx context.Context) (err error) {
	endTime := r.origin.Add(r.period.End)
	err = wait.UntilTime(ctx, r.origin.Add(r.period.Start))
	if err != nil {
		return err
	}
	if r.meter.atStart, err = r.readCounters(ctx); err != nil {
		return err
	}
	// The nodes of a running cluster can restart without notice, which resets their counters.
	for r.cluster == nil && time.Until(endTime) > 2*scrapeTimeout {
		if _, err = r.readCounters(ctx); errors.Join(err, wait.UntilTime(ctx, time.Now().Add(scrapeTimeout))) != nil {
			break // The last sample reports the error.
		}
	}
	err = wait.UntilTime(ctx, endTime)
	if err == nil {
		r.meter.atEnd, err = r.readCounters(ctx)
	}
	return err
}
