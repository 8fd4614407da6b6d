package replication

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

type gatedHistogram struct {
	prometheus.Histogram
	gate *sync.RWMutex
}

func (h gatedHistogram) Observe(float64) {
	h.gate.RLock()
	defer h.gate.RUnlock()
}

// SetSyncGate makes each sync of the log hang while gate is locked. It precedes Run.
func (n *Node) SetSyncGate(gate *sync.RWMutex) {
	n.metrics.syncSeconds = gatedHistogram{n.metrics.syncSeconds, gate}
}
