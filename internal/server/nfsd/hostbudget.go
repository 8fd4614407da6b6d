package nfsd

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fencefs/fencefs/internal/oncrpc"
)

// hostBudgets holds what each host may use of this server with all its
// connections. Only authenticated hosts have an entry, so none is ever removed.
type hostBudgets struct {
	peersByHost sync.Map // From string to *oncrpc.Peer.
	connections *quota
}

func (b *hostBudgets) getPeer(host string) *oncrpc.Peer {
	peer, _ := b.peersByHost.LoadOrStore(host, oncrpc.NewPeer())
	return peer.(*oncrpc.Peer)
}

var hostUsageDescription = prometheus.NewDesc("fencefs_nfs_host_usage_ratio",
	"The share of a per-host limit of this server that a host uses, if that is not 0.", []string{"host", "resource"}, nil)

// Describe implements prometheus.Collector.
func (b *hostBudgets) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- hostUsageDescription
}

// Collect implements prometheus.Collector.
func (b *hostBudgets) Collect(metrics chan<- prometheus.Metric) {
	for key, value := range b.peersByHost.Range {
		host, peer := key.(string), value.(*oncrpc.Peer)
		for resource, ratio := range map[string]float64{
			"connections":   float64(b.connections.getCount(host)) / maxConnectionsPerHost,
			"request_bytes": float64(peer.GetRequestBytes()) / oncrpc.MaxPeerRequestBytes,
			"large_replies": float64(peer.GetLargeReplyCount()) / oncrpc.MaxPeerLargeReplies,
		} {
			if ratio > 0 {
				metrics <- prometheus.MustNewConstMetric(hostUsageDescription, prometheus.GaugeValue, ratio, host, resource)
			}
		}
	}
}
