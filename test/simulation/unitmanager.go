package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/fence"
	"github.com/fencefs/fencefs/internal/unit/admission"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	unitPollInterval    = 100 * time.Millisecond
	serverInitiatorName = "server"
)

// unitManager is a leader's work on one unit. It gives the shipped fence driver its Device and Log.
type unitManager struct {
	*task
	leader    *leader
	unit      *unit
	initiator *initiator
	// admittedKey is the highest host key that the primary has been told of.
	admittedKey base.Key
	isAppending bool // To the reuse log.
}

func startUnitManager(l *leader, u *unit) *unitManager {
	m := &unitManager{leader: l, unit: u, initiator: newInitiator(u, serverInitiatorName, base.LeaderKey(l.term))}
	driver := fence.NewDriver(l.term, u.id, m, m)
	l.startTask(func(t *task) {
		for m.task = t; ; t.sleep(unitPollInterval) {
			switch err := m.runRound(driver); {
			case errors.Is(err, fence.ErrKeyLost):
				if l.readIndex(t) == nil {
					l.reportFailure("the current leader has lost its key on %s", u.name)
				}
			case errors.Is(err, errTimeout) && l.drawChance(0.1):
				_ = submit(l, t, metadata.SuspendUnit{Unit: u.id, Reason: "silent"})
			}
		}
	})
	l.startTask(m.runZeroing)
	return m
}

func (m *unitManager) runRound(driver *fence.Driver) error {
	if deferral, found := fence.PlanDeferral(m.leader.state, m.unit.id); found {
		if err := submit(m.leader, m.task, deferral); err != nil {
			return err
		}
	}
	if m.unit.kind != thirdPartyUnit {
		if err := m.reconcile(); err != nil {
			return err
		}
	}
	if task, found := driver.Plan(m.leader.state); found {
		m.injectFaultSoon(0.02)
		return driver.Execute(context.Background(), task)
	}
	return nil
}

func (m *unitManager) runZeroing(t *task) {
	for state := m.leader.state; ; t.sleep(unitPollInterval) {
		unit, _ := state.GetUnit(m.unit.id)
		dirty := state.ListDirtyRanges(unit.ID, 1, unit.Size)
		if state.IsUnitReady(unit) && len(dirty) > 0 {
			_ = m.appendRecord(t, metadata.ReuseRecord{Ranges: dirty}) // The next round tries again.
		}
	}
}

// reconcile polls the replicas, lets the shipped planner choose their roles, and sends them their configuration.
func (m *unitManager) reconcile() error {
	record, members := getReplicaSet(m.leader.state, m.unit.id), m.unit.listMembers(m.leader.state)
	var statuses [2]*control.Status
	for offset := range members {
		index := (record.PrimaryIndex + offset) % 2
		statuses[index], _ = members[index].fetchStatus(m.task)
		if statuses[record.PrimaryIndex] == nil {
			m.unit.suspectedEpoch = max(m.unit.suspectedEpoch, record.Epoch)
		}
	}
	if next := control.PlanReplicaSet(record, control.Identity{}, statuses); next != record {
		command := metadata.SetMirrorState{Unit: m.unit.id, Expected: record, Next: next}
		if err := submit(m.leader, m.task, command); err != nil {
			return err
		}
		if next.PrimaryIndex != record.PrimaryIndex {
			m.record("secondary promoted", m.unit.name)
		}
		record = next
	}
	for index, status := range statuses {
		hasNewKeys := index == record.PrimaryIndex && m.admittedKey < m.leader.state.HighestKey()
		if status != nil && (hasNewKeys || status.NeedsReconcile(m.leader.term, record.Epoch)) {
			if err := m.configureReplica(members[index], index, record); err != nil {
				return err
			}
		}
	}
	if statuses[record.PrimaryIndex] == nil {
		return errTimeout
	}
	return nil
}

func (m *unitManager) configureReplica(target *replica, index int, record base.ReplicaSet) error {
	request := configuration{
		term: m.leader.term, highestKey: m.leader.state.HighestKey(),
		epoch: record.Epoch, isPrimary: index == record.PrimaryIndex,
	}
	for _, holder := range m.leader.state.ListKeyHolders() {
		request.grants = append(request.grants, admission.Grant{Key: holder.Key, InitiatorName: holder.Host})
	}
	_, err := call(m.task, target.process, func(reply func(struct{}, error)) { reply(struct{}{}, target.configure(request)) })
	if err == nil && request.isPrimary {
		m.admittedKey = request.highestKey
	}
	return err
}

func getReplicaSet(state *metadata.State, id base.UnitID) base.ReplicaSet {
	unit, _ := state.GetUnit(id)
	return unit.Mirror
}

// writeAndSettle returns only once the write can no longer land (safety rule 6).
func (m *unitManager) writeAndSettle(t *task, blocks base.DeviceRange, data *write) error {
	err := m.initiator.writeAndFlush(t, blocks, data)
	t.retry(func() error { return m.initiator.login(t) })
	return err
}

func (m *unitManager) Register(context.Context) error { return m.initiator.register(m.task) }

func (m *unitManager) Reserve(context.Context) error {
	return m.initiator.sendReserveOut(m.task, scsi.Reserve, 0)
}

func (m *unitManager) PreemptAndAbort(_ context.Context, victim base.Key) error {
	return m.initiator.sendReserveOut(m.task, scsi.PreemptAndAbort, victim)
}

func (m *unitManager) ReadKeys(context.Context) ([]base.Key, error) {
	return m.initiator.readKeys(m.task)
}

func (m *unitManager) Flush(context.Context) error {
	_, err := loginAndExecute(m.initiator, m.task, func(c command) (struct{}, error) { return struct{}{}, c.flush() })
	return err
}

// Confirm waits for no other unit, because safety must not depend on the length of a lease.
func (m *unitManager) Confirm(_ context.Context, command metadata.ConfirmFence) error {
	return submit(m.leader, m.task, command)
}

func (m *unitManager) ReadIndex(context.Context) error { return m.leader.readIndex(m.task) }

func (m *unitManager) Activate(_ context.Context, command metadata.ActivateUnit) error {
	return submit(m.leader, m.task, command)
}
