package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/rangelock"
	"github.com/fencefs/fencefs/internal/wait"
)

// The operations on layers share three rules:
//
//   - A unit's layer table changes only after the archive has the command that permits it, so a restore knows every row.
//   - Every command to a unit is idempotent, and counts only after a flush on its own session.
//   - Snapshots, rollbacks and cleanup steps of one image exclude each other, by lockLayers. Clones need no lock.

// layerCommandTimeout bounds how long a unit whose disk hangs keeps an image locked or paused.
const layerCommandTimeout = 20 * time.Second

// retryDuringFailover repeats attempt, for up to Config.MaxWait, while it fails for a unit of files that is in service:
// that is getting a new primary or a new leader. A unit that is down is soon out of service, and then nothing waits for it.
func (c *Coordinator) retryDuringFailover(ctx context.Context, files []base.FileID, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.MaxWait)
	defer cancel()
	for {
		err := attempt()
		if !errors.Is(err, metadata.ErrUnitUnavailable) || !c.areUnitsInService(files) || !wait.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

func (c *Coordinator) areUnitsInService(files []base.FileID) bool {
	return !slices.ContainsFunc(c.listUnitsWith((*metadata.State).ListFileAndHandleUnits, files), func(id base.UnitID) bool {
		unit, _ := Query(c, func(state *metadata.State) (metadata.Unit, error) { return state.GetUnit(id) })
		return unit.Status != metadata.UnitInService
	})
}

func (c *Coordinator) checkSnapshotsEnabled() (err error) {
	c.View(func(state *metadata.State) {
		if err = state.CheckEnabled(metadata.PrepareSnapshots{}); err == nil && !state.IsArchiveActive() {
			err = fmt.Errorf("%w: snapshots need the metadata archive, which has no member yet", metadata.ErrUnitUnavailable)
		}
	})
	return err
}

// lockLayers takes the layer locks of images, in the order of their ids.
func (c *Coordinator) lockLayers(ctx context.Context, images ...base.FileID) (unlock func(), err error) {
	return lockFiles(ctx, &c.layerLocks, images)
}

// LockSnapshots waits for the snapshots of images that are being taken, and delays later ones until unlock.
func (c *Coordinator) LockSnapshots(ctx context.Context, images ...base.FileID) (unlock func(), err error) {
	return lockFiles(ctx, &c.snapshotLocks, images)
}

func lockFiles(ctx context.Context, table *rangelock.Table[string], images []base.FileID) (unlock func(), err error) {
	var locks []*rangelock.Lock[string]
	unlock = func() {
		for _, lock := range locks {
			table.Release(lock)
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(images))) {
		lock := &rangelock.Lock[string]{File: id, Range: base.WholeFile(), IsExclusive: true}
		if err := table.Acquire(ctx, lock); err != nil {
			unlock()
			return nil, err
		}
		locks = append(locks, lock)
	}
	return unlock, nil
}

// layerOperation sends commands to one unit.
type layerOperation func(ctx context.Context, unit base.UnitID, session *initiator.Session) error

// runOnUnits runs operation on all units at once. It fails at once for a unit that is not ready. A command may
// land after a failure, but not after the next login, which precedes every later command of the leader.
func (c *Coordinator) runOnUnits(units []base.UnitID, operation layerOperation) error {
	return c.runOnUnitsWithin(layerCommandTimeout, units, operation)
}

func (c *Coordinator) runOnUnitsWithin(timeout time.Duration, units []base.UnitID, operation layerOperation) error {
	// The caller's context would close a shared session when an operator interrupts a command.
	ctx, cancel := context.WithTimeoutCause(c.Context(), timeout, fmt.Errorf("a layer command took longer than %v", timeout))
	defer cancel()
	var group errgroup.Group
	for _, id := range units {
		group.Go(func() error {
			err := metadata.ErrUnitUnavailable
			if !c.isUnitUnavailable(id) {
				err = c.Units.RunUnsettled(ctx, func(ctx context.Context, sessions extentio.Sessions) error {
					session, err := sessions(ctx, id)
					if err != nil {
						return err
					}
					return operation(ctx, id, session)
				})
			}
			if err != nil {
				unit, _ := Query(c, func(state *metadata.State) (metadata.Unit, error) { return state.GetUnit(id) })
				return fmt.Errorf("unit %s: %w", unit.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// runDurably is runOnUnits that flushes each unit after operation, which may be nil.
func (c *Coordinator) runDurably(units []base.UnitID, operation layerOperation) error {
	return c.runOnUnits(units, func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		if operation != nil {
			if err := operation(ctx, unit, session); err != nil {
				return err
			}
		}
		return c.Units.WithLoggedFlushes(func(ctx context.Context, sessions extentio.Sessions) error {
			var list extentio.CommandList
			return sessions.Execute(ctx, list.AddFlush(unit))
		})(ctx, getOnlySession(session))
	})
}

func getOnlySession(session *initiator.Session) extentio.Sessions {
	return func(context.Context, base.UnitID) (*initiator.Session, error) { return session, nil }
}

// addLayersToUnits durably adds new layers to the tables of their units.
func (c *Coordinator) addLayersToUnits(ctx context.Context, start metastore.ReadMark, layers ...metadata.LayerID) error {
	var rows metadata.LayerRows
	var files []base.FileID
	c.View(func(state *metadata.State) {
		rows = state.ListNewLayerRows(layers...)
		for _, id := range layers {
			files = append(files, state.GetLayer(id).File)
		}
	})
	if err := c.confirmLayers(ctx, start, files...); err != nil {
		return err
	}
	return c.runDurably(slices.Collect(maps.Keys(rows)), func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		if err := c.checkReplicasSupportLayers(unit); err != nil {
			return err
		}
		return session.SetLayers(ctx, rows[unit])
	})
}

// checkReplicasSupportLayers fails if a replica of an earlier release has joined the unit, since its store has no space for layers.
func (c *Coordinator) checkReplicasSupportLayers(id base.UnitID) error {
	unit, err := Query(c, func(state *metadata.State) (metadata.Unit, error) { return state.GetUnit(id) })
	for _, replica := range unit.Replicas {
		if status := c.Units.GetReplicaStatus(id, replica.Name); status != nil && status.SupportedVersion < base.ClusterVersion7 {
			return fmt.Errorf("%w: replica %s runs an earlier release; upgrade it first", metadata.ErrLayered, replica.Name)
		}
	}
	return err
}

// confirmLayers is ConfirmFiles within Config.MaxWait.
func (c *Coordinator) confirmLayers(ctx context.Context, start metastore.ReadMark, files ...base.FileID) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.config.MaxWait, errNoArchive)
	defer cancel()
	return c.ConfirmFiles(ctx, start, files...)
}

// abandonLayers follows the failure of an operation. If the term ends first, the next one abandons them.
func (c *Coordinator) abandonLayers(layers []metadata.LayerID) {
	_ = c.WaitUntil(c.Context(), retryInterval, func() bool {
		_, err := metastore.Propose(c.Leader, metadata.AbandonLayers{Layers: layers})
		return err == nil
	})
}

// runWithoutLayouts recalls the layouts of all files at once, and calls run while it holds them all. It waits only
// for layouts and fences, so run is called at most once. The caller has the layer locks, which keeps two calls from deadlocking.
func (c *Coordinator) runWithoutLayouts(ctx context.Context, operation string, files []base.FileID, run func() error) error {
	return c.runWithoutLayoutsIn(ctx, operation, files, base.WholeFile(), run)
}

// runWithoutLayoutsIn is runWithoutLayouts for only bounds of each file.
func (c *Coordinator) runWithoutLayoutsIn(ctx context.Context, operation string, files []base.FileID, bounds base.FileRange, run func() error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	held, released := make(chan struct{}, len(files)), make(chan struct{})
	var group sync.WaitGroup
	defer group.Wait()
	defer close(released)
	for _, id := range files {
		a := c.newAccess(Requester{}, accessModify, operation, id, bounds)
		a.attempt = func() (err error) {
			if c.View(func(state *metadata.State) { err = state.CheckNoLayoutsIn(id, bounds) }); err == nil {
				held <- struct{}{}
				<-released
			}
			return err
		}
		group.Go(func() {
			if err := c.queueAccess(ctx, a); err != nil {
				cancel(fmt.Errorf("file %d: %w", id, err))
			}
		})
	}
	for range files {
		select {
		case <-held:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return run()
}
