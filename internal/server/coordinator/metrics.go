package coordinator

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fencefs/fencefs/internal/metadata"
)

// Metrics counts the work that a server has done as the leader, over all its terms.
type Metrics struct {
	grants, fences, takeovers, failovers                  prometheus.Counter
	mediatedReadBytes, mediatedWriteBytes, relocatedBytes prometheus.Counter
	recallSeconds, fenceSeconds, takeoverSeconds          prometheus.Histogram
	swapSeconds                                           prometheus.Histogram
	revocations                                           *prometheus.CounterVec
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 15)})
	}
	mediatedBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fencefs_server_mediated_bytes_total", Help: "File data that passed through the server.",
	}, []string{"operation"})
	revocations := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fencefs_server_revocations_total", Help: "Attachments that were revoked or yielded their image.",
	}, []string{"cause"})
	for _, cause := range metadata.RevocationCauses {
		revocations.WithLabelValues(string(cause))
	}
	return &Metrics{
		revocations:        revocations,
		grants:             newCounter("fencefs_server_layout_grants_total", "Layouts granted."),
		fences:             newCounter("fencefs_server_fences_total", "Fences that every unit has confirmed."),
		takeovers:          newCounter("fencefs_server_takeovers_total", "Images that moved to another host."),
		failovers:          newCounter("fencefs_server_failovers_total", "Terms that this server has begun as the leader."),
		mediatedReadBytes:  mediatedBytes.WithLabelValues("read"),
		mediatedWriteBytes: mediatedBytes.WithLabelValues("write"),
		relocatedBytes:     newCounter("fencefs_server_relocated_bytes_total", "Bytes moved off draining units."),
		recallSeconds:      newHistogram("fencefs_server_recall_duration_seconds", "Time from a recall to the return or the start of a fence."),
		fenceSeconds:       newHistogram("fencefs_server_fence_duration_seconds", "Time from the start of a fence to its last confirmation."),
		swapSeconds:        newHistogram("fencefs_server_swap_duration_seconds", "Time to give a unit the leader's mark, which replies wait for while a server is down or slow."),
		takeoverSeconds:    newHistogram("fencefs_server_takeover_duration_seconds", "Time that a new writer waited for an image."),
	}
}

// reportEvents copies this term's entries of the event log to the logger and the metrics.
func (c *Coordinator) reportEvents(ctx context.Context) {
	lastSequence := c.lastInheritedEvent
	c.RunOnChange(ctx, time.Second, func() {
		var events []metadata.Event
		c.View(func(state *metadata.State) { events = state.ListEvents(lastSequence) })
		for _, event := range events {
			lastSequence = event.Sequence
			c.config.Logger.Info(string(event.Kind), "subject", event.Subject, "cause", event.Cause, "detail", event.Detail, "duration", event.Duration)
			c.config.Metrics.countEvent(event)
		}
	})
}

func (m *Metrics) countEvent(event metadata.Event) {
	switch event.Kind {
	case metadata.EventFence:
		m.fences.Inc()
		m.fenceSeconds.Observe(event.Duration.Seconds())
	case metadata.EventTakeover:
		m.takeovers.Inc()
		m.takeoverSeconds.Observe(event.Duration.Seconds())
	case metadata.EventRevocation:
		m.revocations.WithLabelValues(event.Cause).Inc()
	case metadata.EventFailover:
		m.failovers.Inc()
	}
}
