package units

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/wait"
)

// The extents of a unit and the pool of its layers share the unit's size. The leader allocates extents and the
// primary allocates the pool, and each stops where the last known size of the other leaves no space. So their
// sum exceeds the unit's size by at most what the pool grows while those sizes are exchanged.

const (
	// A size is exchanged at once if its error exceeds one part in toleranceDivisor of the free space.
	toleranceDivisor = 16
	// poolRecordInterval bounds how long a smaller error in the pool's size lasts.
	poolRecordInterval = 10 * time.Second
	// poolQueryTimeout bounds GET LAYERS, which can wait for the recovery of the layers.
	poolQueryTimeout = 20 * time.Second
)

// computeTolerance returns the error in either size that cannot exhaust the free space.
func computeTolerance(limitBytes, poolBytes uint64) uint64 {
	return (limitBytes - min(limitBytes, poolBytes)) / toleranceDivisor
}

// findPoolLimit returns nil while a unit may run a release that has no such limit.
func findPoolLimit(state *metadata.State, id base.UnitID) *uint64 {
	if state.GetClusterVersion() < base.ClusterVersion8 {
		return nil
	}
	return new(state.GetUnitSpace(id).GetPoolLimit())
}

// findPoolLimitReceiver returns the serving primary and its present limit, or nil if it cannot get one.
func (l *link) findPoolLimitReceiver(unit metadata.Unit) (primary *replica, status *control.Status, limitBytes uint64) {
	var limit *uint64
	l.leader.View(func(state *metadata.State) { limit = findPoolLimit(state, l.id) })
	if primary = l.findServingPrimary(unit); limit == nil || primary == nil {
		return nil, nil, 0
	}
	if status = primary.getStatus(); status == nil || status.SupportedVersion < base.ClusterVersion8 {
		return nil, nil, 0
	}
	return primary, status, *limit
}

// keepPoolLimit tells the primary how much space the extents leave. It tolerates no limit that is too low.
func (l *link) keepPoolLimit(ctx context.Context) {
	l.runSteps(ctx, func(unit metadata.Unit, _ bool) {
		primary, status, limit := l.findPoolLimitReceiver(unit)
		if primary == nil {
			return
		}
		if known := status.PoolLimit; known == nil || *known < limit || *known > limit+computeTolerance(limit, status.PoolBytes) {
			l.logFailure(ctx, "cannot set the limit of the layer pool", l.sendPoolLimit(ctx))
			wait.Sleep(ctx, pollInterval) // The next status shows the result.
		}
	})
}

// SendPoolLimits gives the primaries of ids their present limits, without waiting for a status.
func (m *Manager) SendPoolLimits(ids []base.UnitID) error {
	return m.runOnLinks(ids, func(l *link) error { return l.sendPoolLimit(l.leader.Context()) })
}

// sendPoolLimit computes the limit under poolLimitLock, so that an older one does not replace a newer one.
func (l *link) sendPoolLimit(ctx context.Context) error {
	if err := l.poolLimitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.poolLimitLock.Release(1)
	unit, _, err := l.getUnit(l.id)
	if err != nil {
		return err
	}
	if primary, _, limit := l.findPoolLimitReceiver(unit); primary != nil {
		return primary.client.SetPoolLimit(ctx, limit)
	}
	return nil
}

// keepPoolSize makes the allocator count the pool, with at most one command in each pollInterval.
func (l *link) keepPoolSize(ctx context.Context) {
	for recordTime := time.Now(); wait.Sleep(ctx, pollInterval); {
		unit, isReady, _ := l.getUnit(l.id)
		var hasLayers bool
		var limit, recorded uint64
		l.leader.View(func(state *metadata.State) {
			hasLayers, limit, recorded = state.HasLayers(l.id), state.GetUnitSpace(l.id).GetPoolLimit(), state.GetLayerBytes(l.id)
		})
		if !isReady || !hasLayers {
			continue
		}
		isDue := time.Since(recordTime) >= poolRecordInterval
		if status := l.GetReplicaStatus(l.id, unit.GetPrimary().Name); status != nil && status.SupportedVersion >= base.ClusterVersion8 {
			isDue = isDue || max(recorded, status.PoolBytes)-min(recorded, status.PoolBytes) > computeTolerance(limit, status.PoolBytes)
		}
		if isDue {
			l.logFailure(ctx, "cannot record the size of the layer pool", l.recordPoolSize())
			recordTime = time.Now()
		}
	}
}

// RecordPoolSizes makes the allocator count the present size of the pool on each of ids.
func (m *Manager) RecordPoolSizes(ids []base.UnitID) error {
	return m.runOnLinks(ids, (*link).recordPoolSize)
}

// runOnLinks calls run concurrently for those of ids that have a link.
func (m *Manager) runOnLinks(ids []base.UnitID, run func(*link) error) error {
	var group errgroup.Group
	for _, id := range ids {
		if l, found := m.links.find(id); found {
			group.Go(func() error { return run(l) })
		}
	}
	return group.Wait()
}

// recordPoolSize measures under poolLock, so that an older size never replaces a newer one.
func (l *link) recordPoolSize() error {
	ctx, cancel := context.WithTimeoutCause(l.leader.Context(), poolQueryTimeout, fmt.Errorf("GET LAYERS took longer than %v", poolQueryTimeout))
	defer cancel()
	if err := l.poolLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.poolLock.Release(1)
	var pool base.PoolUsage
	err := l.RunUnsettled(ctx, func(ctx context.Context, sessions extentio.Sessions) error {
		session, err := sessions(ctx, l.id)
		if err == nil {
			pool, _, err = session.GetLayersFrom(ctx, base.MaxLayerHandle)
		}
		return err
	})
	var recorded uint64
	if l.leader.View(func(state *metadata.State) { recorded = state.GetLayerBytes(l.id) }); err == nil && pool.UsedBytes != recorded {
		_, err = metastore.Propose(l.leader, metadata.RecordLayerBytes{Unit: l.id, ByteCount: pool.UsedBytes})
	}
	return err
}
