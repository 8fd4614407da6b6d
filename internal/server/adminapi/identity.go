package adminapi

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
)

func describeForeignPeer(foreignPeer replication.ForeignPeer, status replication.Status) string {
	if foreignPeer.IsOutdated {
		return fmt.Sprintf("server %s is refused: it runs a release before %s, so upgrade it", foreignPeer.Name, base.MinRelease)
	}
	return fmt.Sprintf("server %s is refused: its disk belongs to history %v, not %v, so mount its own disk or empty its data directory",
		foreignPeer.Name, foreignPeer.History, status.History.ID)
}

// listIdentityWarnings names the foreign nodes, and the nodes whose new disks no operator has acknowledged.
func (l leader) listIdentityWarnings() (warnings []string) {
	status := l.raft.Status()
	for _, foreignPeer := range status.ForeignPeers {
		warnings = append(warnings, describeForeignPeer(foreignPeer, status))
	}
	warnings = append(warnings, l.Units.ListRefusals()...)
	histories := l.foreignHosts.List()
	for _, host := range slices.Sorted(maps.Keys(histories)) {
		warnings = append(warnings, fmt.Sprintf("host %s waits for history %v, not %v; start the servers on its disks, or end the host's guests and reboot it",
			host, histories[host], status.History.ID))
	}
	for _, disk := range l.listReplacedDisks() {
		warnings = append(warnings, fmt.Sprintf("%[1]s joined with an empty or replaced data directory at %[2]s; check that its disk is mounted, then run 'fencefs acknowledge %[1]s'",
			disk.Node, disk.ReplacementTime.Time().UTC().Format(time.RFC3339)))
	}
	return warnings
}

func (l leader) listReplacedDisks() []metadata.DiskRecord {
	return slices.DeleteFunc(l.state.ListDisks(), func(disk metadata.DiskRecord) bool { return disk.ReplacementTime == 0 })
}

func (l leader) acknowledgeDisk(_ context.Context, request admin.NameRequest) error {
	err := propose(l, metadata.AcknowledgeDisk{Node: request.Name})
	if _, unitError := l.state.LookupUnit(request.Name); unitError == nil && errors.Is(err, metadata.ErrNotFound) {
		return nil // The unit has no warning, as after an earlier request.
	}
	return err
}
