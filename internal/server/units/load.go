package units

import (
	"context"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/balance"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// loadMeter measures the load of a process from its statuses.
type loadMeter struct {
	first, last         control.Status
	firstTime, lastTime time.Time
	// roundTripTime sums the status requests after the first, which wait in the same network queues as I/O.
	roundTripTime time.Duration
	requestCount  int
}

func (m *loadMeter) recordStatus(status control.Status, requestTime, answerTime time.Time) {
	if m.firstTime.IsZero() || status.ProcessID != m.first.ProcessID {
		*m = loadMeter{first: status, firstTime: answerTime}
		return
	}
	m.last, m.lastTime = status, answerTime
	m.roundTripTime += answerTime.Sub(requestTime)
	m.requestCount++
}

// takeSample describes the time since its previous call. The latency is a round trip and a mean command.
func (m *loadMeter) takeSample() (sample balance.Sample, isKnown bool) {
	if m.requestCount == 0 {
		return sample, false
	}
	first, last := m.first.Counters, m.last.Counters
	byteCount := last.ReadBytes - first.ReadBytes + last.WrittenBytes - first.WrittenBytes
	commandCount := last.ReadCount - first.ReadCount + last.FlushCount - first.FlushCount
	sample.BytesPerSecond = float64(byteCount) / m.lastTime.Sub(m.firstTime).Seconds()
	sample.Latency = m.roundTripTime/time.Duration(m.requestCount) + time.Duration((last.WaitNanoseconds-first.WaitNanoseconds)/max(1, commandCount))
	*m = loadMeter{first: m.last, firstTime: m.lastTime}
	// Release 0.1.0 reports no wait, and would appear to be the fastest unit.
	return sample, last.WaitNanoseconds > 0 || last.ReadCount+last.FlushCount == 0
}

// TakeLoadSamples describes, since its previous call, each unit that may give up or receive an image.
// That excludes a unit that is draining, third-party, without its mirror, or of release 0.1.0.
func (m *Manager) TakeLoadSamples() map[base.UnitID]balance.Sample {
	samples := map[base.UnitID]balance.Sample{}
	for _, unit := range m.listUnits() {
		primary := m.findServingPrimary(unit)
		if primary == nil {
			continue
		}
		primary.mutex.Lock()
		sample, isKnown := primary.load.takeSample()
		primary.mutex.Unlock()
		if isKnown && unit.Status == metadata.UnitInService && !unit.Draining && (len(unit.Replicas) == 1 || unit.Mirror.IsSecondaryInSync) {
			samples[unit.ID] = sample
		}
	}
	return samples
}

// FetchAccessSamples returns the offsets of a sample of the bytes that a unit has recently read and written.
func (m *Manager) FetchAccessSamples(ctx context.Context, id base.UnitID) ([]base.DeviceOffset, error) {
	unit, _, _ := m.getUnit(id)
	primary := m.findServingPrimary(unit)
	if primary == nil {
		return nil, fmt.Errorf("%w: unit %d has no serving primary", metadata.ErrUnitUnavailable, id)
	}
	return primary.client.GetAccessSamples(ctx)
}

func (m *Manager) findServingPrimary(unit metadata.Unit) *replica {
	if l, found := m.links.find(unit.ID); found && !unit.ThirdParty {
		return l.findServingPrimary(unit)
	}
	return nil
}
