package units

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// CheckUnits compares the reservation, keys and size of every unit with the metadata, and describes each difference.
func (m *Manager) CheckUnits(ctx context.Context) []string {
	// Cancelling a command closes its session, which the caller's timeout must not cause.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	units := m.listUnits()
	problems := make([][]string, len(units))
	var group sync.WaitGroup
	for index, unit := range units {
		group.Go(func() {
			report := func(format string, arguments ...any) {
				problems[index] = append(problems[index], fmt.Sprintf("unit %s: ", unit.Name)+fmt.Sprintf(format, arguments...))
			}
			err := m.checkUnit(ctx, unit, report)
			if errors.Is(err, initiator.ErrSessionLost) { // An idle session learns of the unit's reboot only from a command.
				problems[index] = nil
				err = m.checkUnit(ctx, unit, report)
			}
			if err != nil {
				report("cannot be checked: %v", err)
			}
		})
	}
	group.Wait()
	return slices.Concat(problems...)
}

func (m *Manager) checkUnit(ctx context.Context, unit metadata.Unit, report func(format string, arguments ...any)) error {
	if _, err := m.waitForLink(ctx, unit.ID, func(*link, metadata.Unit) bool {
		_, err := m.getDataSession(unit.ID)
		return err == nil
	}); err != nil {
		return err
	}
	session, err := m.getDataSession(unit.ID)
	if err != nil {
		return err
	}
	leaderKey := base.LeaderKey(m.leader.Term())
	holder, reservationType, err := session.ReadReservation(ctx)
	if err != nil {
		return err
	}
	if holder != leaderKey || reservationType != scsi.ExclusiveAccessRegistrantsOnly {
		report("reservation has type %d and holder %v, expected type 6 and %v", reservationType, holder, leaderKey)
	}
	size, err := session.ReadCapacity(ctx)
	if err != nil {
		return err
	}
	if reuselog.GetAllocatableSize(size) < unit.Size {
		report("device has %d allocatable bytes, expected %d", reuselog.GetAllocatableSize(size), unit.Size)
	}
	before := m.leader.Clone()
	keys, err := session.ReadKeys(ctx)
	for _, key := range listStrayKeys(before, m.leader.Clone(), keys) {
		report("stray key %v is registered", key)
	}
	return err
}

// listStrayKeys returns those of keys, which were read between two states, that no unit should have.
func listStrayKeys(before, after *metadata.State, keys []base.Key) []base.Key {
	return slices.DeleteFunc(keys, func(key base.Key) bool {
		_, isLive := before.FindKeyHolder(key)
		_, isBeingFenced := before.FindFence(key)
		return isLive || isBeingFenced || key == base.LeaderKey(before.Term()) || before.HighestKey() < key && key <= after.HighestKey()
	})
}
