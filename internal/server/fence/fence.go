// Package fence takes a unit over for a new leader and preempts fenced keys on
// it (safety rules 3 to 5).
//
// It has no I/O, clock or goroutine of its own. It acts through Device and Log,
// which the server implements with iSCSI and Raft, and the simulator with
// models. The caller runs one Driver per unit and term, all units in parallel:
//
//	for {
//		if task, found := driver.Plan(state); found {
//			err := driver.Execute(ctx, task) // On failure, back off and plan again.
//		}
//		// Wait for the state to change.
//	}
package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
)

// Device sends persistent reservation commands to one unit, on the leader's
// nexus, under its key, with reservation type 6h. After an error other than
// RESERVATION CONFLICT the outcome is unknown.
type Device interface {
	// Register is REGISTER AND IGNORE EXISTING KEY, with APTPL.
	Register(ctx context.Context) error
	Reserve(ctx context.Context) error
	PreemptAndAbort(ctx context.Context, victim base.Key) error
	ReadKeys(ctx context.Context) ([]base.Key, error)
	// Flush is SYNCHRONIZE CACHE.
	Flush(ctx context.Context) error
}

// Log is the Raft log as the leader of one term sees it.
type Log interface {
	// ReadIndex succeeds only if the term was still current after the call began.
	ReadIndex(ctx context.Context) error
	// Confirm announces that the unit has preempted the keys of command. It logs command once every
	// other unit in service has preempted those that had layouts, or after a lease (safety rule 4).
	Confirm(ctx context.Context, command metadata.ConfirmFence) error
	// Activate returns once command has been applied.
	Activate(ctx context.Context, command metadata.ActivateUnit) error
}

// ErrKeyLost means that the leader's key has been removed from the unit or
// superseded. The leader cannot use the unit again in this term.
var ErrKeyLost = errors.New("the leader's key is no longer valid on the unit")

// maxIdleKeysPerTask bounds how long the keys of departed clients, which block
// nothing, can delay a fence that has waiters.
const maxIdleKeysPerTask = 16

// Driver performs the reservation work of one leader term on one unit, through one
// session. It is not safe for concurrent use.
type Driver struct {
	// RunPreempts calls preempt for each of victims, possibly concurrently, and returns the first error. The default is sequential.
	RunPreempts func(victims []base.Key, preempt func(base.Key) error) error

	key    base.Key
	unit   base.UnitID
	device Device
	log    Log
	// isRegistered is set once key may have been used. Registering after that
	// could revive commands that were sent before a newer leader's preempt.
	isRegistered bool
	// hasReserved is set once device has taken the reservation.
	hasReserved bool
}

// NewDriver returns the driver of unit for the leader of term, which has applied metadata.BeginTerm.
func NewDriver(term base.Term, unit base.UnitID, device Device, log Log) *Driver {
	return &Driver{RunPreempts: runSequentially, key: base.LeaderKey(term), unit: unit, device: device, log: log}
}

func runSequentially(victims []base.Key, preempt func(base.Key) error) error {
	for _, victim := range victims {
		if err := preempt(victim); err != nil {
			return err
		}
	}
	return nil
}

// Task is the work that a unit needs next.
type Task struct {
	// IsTakeover means that the unit is not yet in service under this leader. The
	// caller checks the identity of a cluster unit and reconciles it before Execute.
	IsTakeover bool
	// Keys are host keys whose fence is pending on the unit.
	Keys []base.Key

	// needsFlush is set for a third-party unit, whose preempt leaves the victim's writes in
	// a volatile cache. Nobody replays them, so the next owner could read one that then disappears.
	needsFlush bool
	// A takeover also removes every host key up to highestKey that is not in the sorted liveKeys.
	highestKey base.Key
	liveKeys   []base.Key
}

// isObsolete reports whether a takeover by leaderKey must remove key.
func (t Task) isObsolete(key, leaderKey base.Key) bool {
	if _, isLeader := key.LeaderTerm(); isLeader {
		return key != leaderKey
	}
	_, isLive := slices.BinarySearch(t.liveKeys, key)
	return key <= t.highestKey && !isLive
}

// Plan returns the next task for the unit, if it needs one.
func (d *Driver) Plan(state *metadata.State) (Task, bool) {
	unit, err := state.GetUnit(d.unit)
	if err != nil || unit.Status == metadata.UnitQuarantined {
		return Task{}, false
	}
	var blockingKeys, idleKeys []base.Key
	for _, pending := range state.ListFences() {
		switch {
		case !slices.Contains(pending.PendingUnits, d.unit):
		case pending.LayoutCount > 0:
			blockingKeys = append(blockingKeys, pending.Key)
		default:
			idleKeys = append(idleKeys, pending.Key)
		}
	}
	// A third-party target may have restarted without its reservation, and then a preempt excludes nobody.
	isTakeover := !state.IsUnitReady(unit) || unit.ThirdParty && !d.hasReserved
	task := Task{IsTakeover: isTakeover, Keys: blockingKeys, needsFlush: unit.ThirdParty}
	switch {
	case task.IsTakeover:
		// A takeover waits for no other unit, so the next task confirms blockingKeys.
		task.Keys, task.highestKey, task.liveKeys = idleKeys, state.HighestKey(), state.ListLiveKeys()
	case len(blockingKeys) == 0:
		task.Keys = idleKeys[:min(len(idleKeys), maxIdleKeysPerTask)]
	}
	return task, task.IsTakeover || len(task.Keys) > 0
}

// PlanDeferral returns a command that leaves to the next takeover the fences that are
// pending on a unit out of service and block no file. Otherwise they would accumulate
// for as long as the unit is away. A takeover removes every key that was dead when it
// was planned, so the caller must not have a Task of the unit in progress.
func PlanDeferral(state *metadata.State, id base.UnitID) (command metadata.ConfirmFence, found bool) {
	if unit, err := state.GetUnit(id); err != nil || unit.Status == metadata.UnitInService {
		return command, false
	}
	command.Unit = id
	for _, pending := range state.ListFences() {
		if slices.Contains(pending.PendingUnits, id) && len(state.ListKeyLayouts(pending.Key)) == 0 {
			command.Keys = append(command.Keys, pending.Key)
		}
	}
	return command, len(command.Keys) > 0
}

// Execute performs task on the unit, verifies it by reading the keys back, and
// logs it as done. It may be interrupted at any point and repeated.
func (d *Driver) Execute(ctx context.Context, task Task) error {
	if task.IsTakeover {
		if err := d.takeOver(ctx, task); err != nil {
			return fmt.Errorf("take over unit %d: %w", d.unit, err)
		}
	}
	// A key is named even if it is not registered, which makes a cluster unit ban it.
	if err := d.preemptKeys(ctx, task.Keys); err != nil {
		return fmt.Errorf("fence on unit %d: %w", d.unit, err)
	}
	if task.needsFlush {
		if err := d.device.Flush(ctx); err != nil {
			return fmt.Errorf("flush unit %d: %w", d.unit, err)
		}
	}
	if task.IsTakeover {
		d.hasReserved = true
		return d.log.Activate(ctx, metadata.ActivateUnit{Unit: d.unit, FencedKeys: task.Keys})
	}
	return d.log.Confirm(ctx, metadata.ConfirmFence{Unit: d.unit, Keys: task.Keys})
}

// takeOver makes the leader the reservation holder and removes all older leaders and dead host keys.
func (d *Driver) takeOver(ctx context.Context, task Task) error {
	if err := d.register(ctx); err != nil {
		return err
	}
	keys, err := d.readKeys(ctx)
	if err != nil {
		return err
	}
	// Preempting the holder transfers the reservation in one step, so the unit
	// is never open to all. An older leader that registers after readKeys fails
	// its own ReadIndex, and never uses the registration.
	obsoleteKeys := slices.DeleteFunc(keys, func(key base.Key) bool { return !task.isObsolete(key, d.key) })
	if err := d.preemptKeys(ctx, obsoleteKeys); err != nil {
		return err
	}
	// RESERVE succeeds only if the leader holds the reservation afterwards (SPC-4 §5.13.9).
	if err := d.device.Reserve(ctx); err != nil {
		return fmt.Errorf("reserve: %w", err)
	}
	return nil
}

// register registers the leader's key once, then confirms that the key is still live.
func (d *Driver) register(ctx context.Context) error {
	if d.isRegistered {
		return nil
	}
	if err := d.device.Register(ctx); err != nil {
		return fmt.Errorf("register key %s: %w", d.key, err)
	}
	if err := d.log.ReadIndex(ctx); err != nil {
		return err
	}
	d.isRegistered = true
	return nil
}

// preemptKeys returns nil only if none of victims is registered afterwards.
func (d *Driver) preemptKeys(ctx context.Context, victims []base.Key) error {
	if len(victims) == 0 {
		return nil
	}
	err := d.RunPreempts(victims, func(victim base.Key) error {
		// A conflict means that the victim is not registered, or that the leader
		// is not (SPC-4 §5.13.11.2.5). Only the read-back tells which.
		if err := d.device.PreemptAndAbort(ctx, victim); err != nil && !scsi.HasStatus(err, scsi.StatusReservationConflict) {
			return fmt.Errorf("preempt key %s: %w", victim, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	keys, err := d.readKeys(ctx)
	if err != nil {
		return err
	}
	for _, victim := range victims {
		if slices.Contains(keys, victim) {
			return fmt.Errorf("key %s is still registered after its preempt", victim)
		}
	}
	return nil
}

// readKeys returns the registered keys, provided that the leader's is among them and is the newest.
func (d *Driver) readKeys(ctx context.Context) ([]base.Key, error) {
	keys, err := d.device.ReadKeys(ctx)
	if err != nil {
		return nil, fmt.Errorf("read keys: %w", err)
	}
	if len(keys) == 0 || slices.Max(keys) != d.key {
		return nil, ErrKeyLost
	}
	return keys, nil
}
