package adminapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/replication"
)

// bootstrap founds the cluster if this server is the one that may. With a single
// candidate, two concurrent requests cannot found two clusters.
func (c Config) bootstrap(ctx context.Context, _ admin.Empty) (admin.Empty, error) {
	status := c.Raft.Status()
	switch {
	case status.HasCommitted():
		return admin.Empty{}, newError(admin.StatusClusterExists, "%v: %s belongs to history %v", replication.ErrClusterExists, c.Name, status.History.ID)
	case c.Name != c.FounderName:
		return admin.Empty{}, newError(http.StatusServiceUnavailable, "%s leaves the founding to %s", c.Name, c.FounderName)
	case status.Recovery != nil && len(status.Recovery.SilentNames) > 0:
		return admin.Empty{}, newError(http.StatusServiceUnavailable, "%s waits: %s", c.Name, status.Recovery.Reason)
	}
	err := c.CheckUnitsUnused(ctx)
	if err == nil {
		err = c.Raft.Bootstrap(ctx)
	}
	switch {
	case errors.Is(err, replication.ErrPeersSilent):
		err = newError(http.StatusServiceUnavailable, "%v", err)
	case errors.Is(err, replication.ErrClusterExists):
		err = newError(admin.StatusClusterExists, "%v", err)
	}
	return admin.Empty{}, err
}

// describeRole says what a server that knows no leader is doing.
func describeRole(status replication.Status) string {
	description := string(status.Role)
	if status.Recovery != nil {
		description += ": " + status.Recovery.Reason
	}
	if status.Conflict != nil {
		description += ": " + status.Conflict.Reason
	}
	for _, foreignPeer := range status.ForeignPeers {
		description += "; " + describeForeignPeer(foreignPeer, status)
	}
	return description
}
