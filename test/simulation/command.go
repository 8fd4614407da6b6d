package simulation

import (
	"cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

// command is a SCSI command that a replica is executing.
type command struct {
	*task
	sender  *node
	replica *replica
	nexus   reservation.Nexus
	session sessionID
}

// waitInQueue checks the reservation once, when the command starts (SPC-4
// §5.13.1). Only an abort or the end of its session stops it after that.
func (c command) waitInQueue() error {
	keys := &c.replica.disk.keys
	access := keys.GetAccess(c.nexus)
	if c.replica.unit.kind == thirdPartyUnit {
		access = keys.Reservations.GetAccess(c.nexus)
	}
	if access != reservation.AccessWrite {
		c.record("I/O refused", c.replica.name, c.nexus)
		return scsi.ErrReservationConflict
	}
	abortCount, delay := c.replica.abortCounts[c.nexus], c.drawLatency()
	if c.drawChance(15 * c.faults.stepFaultProbability) {
		delay = c.drawDuration(maxFaultDuration)
		c.sender.injectFaultSoon(0.7)
	}
	c.sleep(delay)
	switch {
	case c.replica.sessions[c.nexus] != c.session:
		return errSessionLost
	case c.replica.abortCounts[c.nexus] != abortCount:
		c.record("queued command aborted", c.replica.name, c.nexus)
		return scsi.ErrReservationConflict
	default:
		return nil
	}
}

func (r *replica) abortCommands(effects reservation.Effects) {
	if r.DisabledProtection == mutation.AbortOnPreempt {
		return
	}
	for _, removed := range effects.Removed {
		r.abortCounts[removed.Nexus]++
	}
}

func (c command) readBlock(offset base.DeviceOffset) (*write, error) {
	if err := c.waitInQueue(); err != nil {
		return nil, err
	}
	data := c.replica.cache[offset/base.BlockSize]
	return data, c.replica.passBarrier(c.task)
}

func (c command) writeBlocks(blocks base.DeviceRange, data *write) error {
	key := c.replica.disk.keys.Reservations.GetKey(c.nexus)
	if err := c.waitInQueue(); err != nil {
		return err
	}
	for offset := blocks.Start; offset < blocks.End; offset += base.BlockSize {
		c.replica.cache[offset/base.BlockSize] = data
	}
	c.checker.checkLanding(c.replica, key, blocks, data)
	return nil
}

func (c command) flush() error {
	if err := c.waitInQueue(); err != nil {
		return err
	}
	c.replica.disk.blocks = c.replica.cache
	c.replica.disk.flushCounter++
	return c.replica.passBarrier(c.task)
}

func (c command) applyReserveOut(request reservation.Command) (err error) {
	var effects reservation.Effects
	if keys := &c.replica.disk.keys; c.replica.unit.kind == thirdPartyUnit {
		effects, err = keys.Reservations.Apply(request)
	} else {
		effects, err = keys.Apply(request, c.nexus.InitiatorName == serverInitiatorName)
	}
	c.record("PERSISTENT RESERVE OUT", c.replica.name, request, err)
	c.replica.abortCommands(effects)
	return cmp.Or(c.replica.passBarrier(c.task), err)
}

func (c command) readKeys() ([]base.Key, error) {
	keys := c.replica.disk.keys.Reservations.ListKeys()
	return keys, c.replica.passBarrier(c.task)
}
