package cluster

import (
	"context"
	"slices"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
)

// Host is a hypervisor. Its process is a client that is configured as an agent's is:
// its guests and their unsynced writes survive Kill, but not CutPower.
type Host struct {
	*Node
	// ConfigureClient, unless it is nil, adjusts the client of each later process.
	ConfigureClient func(*client.Config)

	guests []*Guest // Those that have not ended.
	// hasLostReceipts is set from a power loss until every unit has confirmed the fence of the earlier key.
	hasLostReceipts bool
}

func (c *Cluster) newHost(name string) *Host {
	h := &Host{Node: c.NewNode(name)}
	h.run = h.runClient
	h.beforeExit = func(isPowerLoss bool) {
		h.hasLostReceipts = h.hasLostReceipts || isPowerLoss
		for _, guest := range slices.Clone(h.guests) {
			if isPowerLoss {
				guest.markEnded()
			}
		}
	}
	return h
}

func (h *Host) runClient(p *Process) error {
	agent := config.NewAgent()
	if err := config.Load(h.cluster.deployment.ConfigPath(h.Name), &agent); err != nil {
		return err
	}
	tlsConfig, err := client.LoadTLSConfig(agent.CredentialsFile)
	if err != nil {
		return err
	}
	settings := client.Config{
		Servers: agent.Servers, TLS: tlsConfig, Instance: "agent", RetentionDirectory: p.Disk.GetRuntimeDirectory(),
		DialServer: p.Network.DialContext, DialUnit: p.Network.DialContext, Logger: p.Logger,
		IsOwnerLive: func(_ context.Context, _ uint64, owner string) bool {
			return slices.ContainsFunc(h.guests, func(guest *Guest) bool { return guest.owner == owner })
		},
	}
	if h.ConfigureClient != nil {
		h.ConfigureClient(&settings)
	}
	connected, err := client.Dial(p.Context, settings)
	if err != nil {
		return err
	}
	p.service = connected
	<-p.Context.Done()
	return connected.Close(p.Context)
}

// WaitForClient returns the client of h once that has joined the cluster, and a context that ends with its process.
// It fails only if ctx ends first.
func (h *Host) WaitForClient(ctx context.Context) (*client.Client, context.Context, error) {
	if !WaitUntil(ctx, func() bool { return h.process != nil && h.process.service != nil && h.process.Context.Err() == nil }) {
		return nil, nil, ctx.Err()
	}
	return h.process.service.(*client.Client), h.process.Context, nil
}
