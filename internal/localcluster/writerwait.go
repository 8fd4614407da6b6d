package localcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/writerwait"
)

// endWriterWaits starts each agent for whose flush receipts a unit waits, since Start otherwise starts it only after that unit.
// With Options.OnTrustedDisk, it ends the wait for agents without a runtime directory. All hosts share
// this machine, so its reboot has left no witness, and the wait could only end with the same assertion.
func (c *Cluster) endWriterWaits(ctx context.Context) error {
	findings, err := admin.ListFindings.Call(ctx, c.Admin, admin.Empty{})
	var rebootedHosts []string
	for _, agent := range c.Agents {
		if !slices.ContainsFunc(findings, func(finding admin.Finding) bool { return slices.Contains(finding.AwaitedHosts, agent.Name) }) {
			continue
		}
		if _, statError := os.Stat(agent.RuntimeDirectory); errors.Is(statError, fs.ErrNotExist) {
			rebootedHosts = append(rebootedHosts, agent.Name)
		} else {
			err = errors.Join(err, agent.Start())
		}
	}
	if err != nil || len(rebootedHosts) == 0 || c.options.OnTrustedDisk == nil {
		return err
	}
	units, err := writerwait.TrustDisks(ctx, c.Admin, func(host string) bool { return slices.Contains(rebootedHosts, host) })
	for _, unit := range units {
		c.options.OnTrustedDisk(unit)
	}
	return err
}
