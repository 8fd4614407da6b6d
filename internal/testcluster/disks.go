package testcluster

import (
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
)

// RestartWithDisks kills nodes at once, applies changeDisk to each, and starts them again.
func (c *Cluster) RestartWithDisks(changeDisk func(*localcluster.Node) error, nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		_ = node.Pause() // Otherwise a primary could outlive its secondary, and continue alone. It fails for a node that has exited.
	}
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(c.t, changeDisk(node))
		require.NoError(c.t, node.Start())
	}
}

// FoundOnEmptyDisks hides the disks of the servers and units, and founds a second cluster on the same nodes.
func (c *Cluster) FoundOnEmptyDisks() {
	c.t.Helper()
	c.RestartWithDisks((*localcluster.Node).HideDisk, slices.Concat(c.Servers, c.Units)...)
	c.RunCLI("bootstrap")
	c.RequireHealthy()
}

// WaitForWarning waits until a warning of the status contains text.
func (c *Cluster) WaitForWarning(text string) {
	c.t.Helper()
	WaitUntil(c.t, "the status warns: "+text, func() bool {
		return strings.Contains(strings.Join(CallAdmin(c, admin.GetStatus, admin.Empty{}).Warnings, "\n"), text)
	})
}
