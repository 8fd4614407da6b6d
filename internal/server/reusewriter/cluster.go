// Package reusewriter writes the units' reuse logs, from which package inference restores a backup. Only a cluster
// that has not finished its upgrade needs it: it writes nothing once the metadata archive is active.
package reusewriter

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	pollInterval   = 200 * time.Millisecond
	requestTimeout = 5 * time.Second
)

type (
	// Operation is I/O under the leader's key.
	Operation = func(ctx context.Context, sessions extentio.Sessions) error
	runner    = func(Operation) error
)

// Units is the leader's side of all units. See units.Manager.
type Units interface {
	RunWrite(operation Operation) error
	RunUnsettled(ctx context.Context, operation Operation) error
	IsReachable(id base.UnitID) bool
	FindWriter(id base.UnitID) (*Writer, bool)
	// WaitForWriter returns once the unit has a data session.
	WaitForWriter(ctx context.Context, id base.UnitID) (*Writer, error)
}

// Cluster writes the records that concern several units, during one term.
type Cluster struct {
	leader *metastore.Leader
	units  Units
}

// NewCluster returns the Cluster for the term of leader.
func NewCluster(leader *metastore.Leader, units Units) *Cluster { return &Cluster{leader, units} }

func (c *Cluster) isClosed() bool { return c.leader.GetArchive().Phase == metadata.ArchiveActive }

func (c *Cluster) listUnits() (units []metadata.Unit) {
	c.leader.View(func(state *metadata.State) { units = state.ListUnits() })
	return units
}

func (c *Cluster) getUnit(id base.UnitID) (unit metadata.Unit, isReady bool, err error) {
	c.leader.View(func(state *metadata.State) {
		unit, err = state.GetUnit(id)
		isReady = state.IsUnitReady(unit)
	})
	return unit, isReady, err
}

// AgeBackups counts the time for which the backups have been protected, until ctx ends.
func (c *Cluster) AgeBackups(ctx context.Context) {
	for wait.Sleep(ctx, metadata.BackupAgingInterval) {
		if slices.ContainsFunc(c.leader.Clone().ListProtectedBackups(time.Now()), func(backup metadata.Backup) bool { return backup.AgeLimit != 0 }) {
			_, _ = metastore.Propose(c.leader, metadata.AgeBackups{Elapsed: metadata.BackupAgingInterval}) // A failure only extends the protection.
		}
	}
}

// IsZeroingPaced reports whether freed space of unit waits in order to keep a backup restorable.
func IsZeroingPaced(state *metadata.State, unit metadata.Unit) bool {
	return state.GetUnitSpace(unit.ID).Dirty > 0 && !reuselog.HasRecordBudget(state, unit, reuselog.OpenRecordShare, time.Now())
}
