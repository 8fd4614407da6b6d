// Package units is the leader's side of the storage units. For each unit it
// watches the replicas, tells them who may log in and write, runs the fence
// driver, zeroes free space, and keeps the session for mediated I/O.
//
// Every loop compares a unit with the replicated state and corrects the
// difference. Nothing is queued, so a new leader or a restarted unit needs no
// recovery path of its own, and one silent unit delays no other.
package units

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reusewriter"
)

const (
	// pollInterval is the time between status requests to a replica, and between retries.
	pollInterval = 200 * time.Millisecond
	// failureTimeout is the silence after which a replica counts as down.
	failureTimeout = 1200 * time.Millisecond
	// requestTimeout bounds a request that may wait for a unit's disk.
	requestTimeout = 5 * time.Second
)

// Config is the part of a Manager that outlasts a term.
type Config struct {
	Dial netfault.DialFunc
	// NewTLSConfig returns the configuration for the control API of the named replica.
	NewTLSConfig func(replicaName string) *tls.Config
	// Secret is shared by the servers only. All CHAP secrets derive from it.
	Secret []byte
	// GetHistory returns the history that the units must belong to. NewManager sets it. Nil stands for the zero History.
	GetHistory func() base.History
	// SuspendTimeout is the silence after which a unit that is not down is logged out of service (safety rule 4).
	SuspendTimeout time.Duration
	// DownTimeout replaces SuspendTimeout for a unit of which no replica serves. The default is failureTimeout.
	DownTimeout time.Duration
	// WitnessTime is how long the hosts take to report the flush counters that they have seen.
	WitnessTime time.Duration
	Logger      *slog.Logger
	// ConfiguredUnits are those of the server's configuration, in which a restore looks for archives.
	ConfiguredUnits []config.LogicalUnit
	// KeepsReuseLog keeps the archive from starting, for the tests of a cluster that has not been upgraded.
	KeepsReuseLog bool
	// SwapSeconds receives the time that each swap takes, with its retries.
	SwapSeconds prometheus.Observer
}

// Manager manages all units during one term.
type Manager struct {
	// Jobs is the term's queue of background work, which the coordinator shares.
	Jobs *jobs.Queue
	// ReuseLogs does nothing once the archive is active.
	ReuseLogs *reusewriter.Cluster
	// Replacer is set before Run, or nil.
	Replacer Replacer

	config Config
	leader *metastore.Leader
	// hostsVersion advances when a change of the hosts calls for a reconciliation.
	hostsVersion  atomic.Uint64
	hasStockHosts atomic.Bool
	links         workerSet[base.UnitID, *link]
	// firstContactTime is when a unit last got its first session of the term, or nil.
	firstContactTime atomic.Pointer[time.Time]
	// initialIndex is the committed index at the start of the term.
	initialIndex  uint64
	isLogVerified atomic.Bool // See maySwap.
	// witnessWaiterCount counts the replies that have waited for witnesses for over pollInterval.
	witnessWaiterCount atomic.Int32
	archive            archiveTracker
	confirmations      confirmationQueue
	// replyWitnesses serves the replies, and sessionWitnesses the leader's own I/O.
	replyWitnesses, sessionWitnesses *witnessQueue
	heartbeats                       heartbeatTimes
}

// NewManager returns the manager for the term of leader.
func NewManager(config Config, leader *metastore.Leader) *Manager {
	config.GetHistory, config.DownTimeout = leader.GetHistory, cmp.Or(config.DownTimeout, failureTimeout)
	m := &Manager{Jobs: jobs.NewQueue(config.Logger), config: config, leader: leader, initialIndex: leader.GetCommittedMark().Index}
	m.confirmations.wake = make(chan struct{}, 1)
	m.replyWitnesses, m.sessionWitnesses = newBatchQueue[[]base.UnitID](), newBatchQueue[[]base.UnitID]()
	m.ReuseLogs = reusewriter.NewCluster(leader, reuseUnits{m})
	return m
}

// Run manages the units of the replicated state until the term ends.
func (m *Manager) Run(ctx context.Context) {
	defer m.links.wait()
	defer m.Jobs.Close()
	go m.ReuseLogs.AgeBackups(ctx)
	go m.superviseArchive(ctx)
	go m.logConfirmations(ctx)
	go m.keepLogVerified(ctx)
	go m.replyWitnesses.run(ctx, witnessSwaps{Manager: m, mayStamp: true, isMarkRequired: true}.runRound)
	go m.sessionWitnesses.run(ctx, witnessSwaps{Manager: m}.runRound)
	var hosts []metadata.Host
	flushRecorder := rate.Sometimes{Interval: flushRecordInterval}
	m.leader.RunOnChange(ctx, pollInterval, func() {
		units := m.listUnits()
		ids := make([]base.UnitID, len(units))
		for index, unit := range units {
			ids[index] = unit.ID
		}
		hosts = m.updateHostsVersion(hosts)
		m.links.update(ctx, ids, m.newLink)
		flushRecorder.Do(func() {
			if err := m.recordFlushCounters(units); err != nil && ctx.Err() == nil {
				m.config.Logger.Warn("cannot record the flush counters", "error", err)
			}
		})
	})
}

func (m *Manager) countUnits() (counts metadata.UnitCounts) {
	m.leader.View(func(state *metadata.State) { counts = state.CountUnits() })
	return counts
}

func (m *Manager) listUnits() (units []metadata.Unit) {
	m.leader.View(func(state *metadata.State) { units = state.ListUnits() })
	return units
}

// getUnit returns the record of a unit, and whether this leader has put it in service.
func (m *Manager) getUnit(id base.UnitID) (unit metadata.Unit, isReady bool, err error) {
	m.leader.View(func(state *metadata.State) {
		unit, err = state.GetUnit(id)
		isReady = state.IsUnitReady(unit)
	})
	return unit, isReady, err
}

// waitForLink waits until isDone accepts the link of a unit. It fails if the unit is removed or quarantined.
func (m *Manager) waitForLink(ctx context.Context, id base.UnitID, isDone func(l *link, unit metadata.Unit) bool) (unit metadata.Unit, err error) {
	if waitErr := m.leader.ScopeToUnit(id).WaitUntil(ctx, pollInterval, func() bool {
		var isReady bool
		if unit, isReady, err = m.getUnit(id); unit.Status == metadata.UnitQuarantined {
			err = fmt.Errorf("%w: %s: %s", metadata.ErrQuarantined, unit.Name, unit.Reason)
		}
		l, found := m.links.find(id)
		return err != nil || isReady && found && isDone(l, unit)
	}); waitErr != nil {
		return unit, waitErr
	}
	return unit, err
}
