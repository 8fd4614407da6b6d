package daemon

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
)

// packageVersion is set by packaging/build-deb.
var packageVersion string

// GetVersion returns the version of the package, or else the module version that the Go toolchain recorded.
func GetVersion() string {
	if packageVersion != "" {
		return packageVersion
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

func (n *Node) startMonitoring(role pki.Role) error {
	n.registerMetrics(role)
	n.registerHandlers()
	if n.MetricsAddress == "" {
		return nil
	}
	listener, err := Listen("metrics_address", n.MetricsAddress)
	if err != nil {
		return err
	}
	n.MetricsAddress = listener.Addr().String()
	server := n.newHTTPServer(n.Mux)
	n.resources = append(n.resources, server)
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.Logger.Error("metrics listener failed", "error", err)
		}
	}()
	return nil
}

func (n *Node) registerMetrics(role pki.Role) {
	n.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(n.Registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name:        "fencefs_node_info",
		Help:        "Constant 1, labelled with the node's name, role and version.",
		ConstLabels: prometheus.Labels{"node": n.Name, "role": string(role), "version": GetVersion()},
	}).Set(1)
	if n.Credentials != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fencefs_certificate_expiry_timestamp_seconds",
			Help: "Unix time at which the node's certificate expires.",
		}, func() float64 { return float64(n.Credentials.ExpiryTime().Unix()) })
	}
}

func (n *Node) registerHandlers() {
	n.Mux.Handle("GET /metrics", promhttp.HandlerFor(n.Registry, promhttp.HandlerOpts{}))
	n.Mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(response, "ok")
	})
	n.Mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, request *http.Request) {
		if err := (*n.checkReadiness.Load())(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	if n.FaultInjection {
		n.Logger.Warn("fault_injection is on: any peer of metrics_address can destroy this node's data")
		n.Mux.Handle(netfault.PacketLossPath, new(netfault.PacketLoss))
		n.Mux.HandleFunc("/debug/pprof/", pprof.Index)
		n.Mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		n.Mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
}
