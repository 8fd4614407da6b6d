package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// newPanicObserver returns a metastore.Store.ObservePanic. Only the leader's proposer sees the error otherwise.
func (s *server) newPanicObserver() func(error) {
	panicCount := promauto.With(s.node.Registry).NewCounter(prometheus.CounterOpts{
		Name: "fencefs_server_command_panics_total", Help: "Log entries whose command panicked on this server, and had no effect.",
	})
	return func(err error) {
		panicCount.Inc()
		s.node.Logger.Error("a command panicked; if the other servers do not log this too, restart this one with an empty data directory", "error", err)
	}
}
