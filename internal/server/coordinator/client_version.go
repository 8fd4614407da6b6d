package coordinator

import "github.com/fencefs/fencefs/internal/base"

// ReportOldClient logs the refusal of a client on host whose release precedes base.MinRelease.
func (c *Coordinator) ReportOldClient(host string) {
	c.config.Logger.Error("refused an agent or client of an unsupported release; upgrade it", "host", host, "min_release", base.MinRelease)
}
