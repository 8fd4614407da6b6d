package simulation

import (
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

// sessionID numbers the iSCSI sessions of a run in the order of their logins.
type sessionID int

// initiator is the nexus of one key on one unit.
type initiator struct {
	unit  *unit
	nexus reservation.Nexus
	key   base.Key

	target        *replica
	session       sessionID
	failedSession sessionID // The newest session with a command of unknown outcome.
}

func newInitiator(u *unit, name string, key base.Key) *initiator {
	return &initiator{unit: u, key: key, nexus: reservation.Nexus{InitiatorName: name, ISID: iscsi.NewISID(key)}}
}

// login replaces a failed session, which settles its commands.
func (i *initiator) login(t *task) error {
	if i.session > i.failedSession {
		return nil
	}
	for _, index := range t.random.Perm(len(i.unit.replicas)) {
		target := i.unit.replicas[index]
		session, err := callTask(t, target.process, func(handler *task) (sessionID, error) { return target.acceptLogin(handler, i.nexus) })
		if err == nil && session > i.session {
			i.target, i.session = target, session
			return nil
		}
	}
	return errSessionLost
}

// execute runs one command on the current session.
func execute[T any](i *initiator, t *task, run func(command) (T, error)) (T, error) {
	target, session := i.target, i.session
	result, err := callTask(t, target.process, func(handler *task) (result T, err error) {
		if target.sessions[i.nexus] != session {
			return result, errSessionLost
		}
		return run(command{handler, t.node, target, i.nexus, session})
	})
	if err != nil && !errors.Is(err, scsi.ErrReservationConflict) {
		i.failedSession = max(i.failedSession, session)
	}
	return result, err
}

func loginAndExecute[T any](i *initiator, t *task, run func(command) (T, error)) (result T, err error) {
	if err := i.login(t); err != nil {
		return result, err
	}
	return execute(i, t, run)
}

func (i *initiator) register(t *task) error {
	return i.sendReserveOut(t, scsi.RegisterAndIgnoreExistingKey, i.key)
}

func (i *initiator) newReserveOut(action scsi.ReserveOutAction, actionKey base.Key) reservation.Command {
	return reservation.Command{
		Nexus: i.nexus, Action: action, Type: scsi.ExclusiveAccessRegistrantsOnly, Key: i.key, ActionKey: actionKey, APTPL: true,
	}
}

func (i *initiator) sendReserveOut(t *task, action scsi.ReserveOutAction, actionKey base.Key) error {
	request := i.newReserveOut(action, actionKey)
	_, err := loginAndExecute(i, t, func(c command) (struct{}, error) { return struct{}{}, c.applyReserveOut(request) })
	return err
}

func (i *initiator) readKeys(t *task) ([]base.Key, error) {
	return loginAndExecute(i, t, command.readKeys)
}

func (i *initiator) readBlock(t *task, offset base.DeviceOffset) (*write, error) {
	return loginAndExecute(i, t, func(c command) (*write, error) { return c.readBlock(offset) })
}

// writeAndFlush durably fills blocks with data. A flush covers only writes of its own session (safety rule 10).
func (i *initiator) writeAndFlush(t *task, blocks base.DeviceRange, data *write) error {
	session, err := loginAndExecute(i, t, func(c command) (sessionID, error) { return c.session, c.writeBlocks(blocks, data) })
	if err != nil {
		return err
	}
	if session != i.session {
		return errSessionLost
	}
	_, err = execute(i, t, func(c command) (struct{}, error) { return struct{}{}, c.flush() })
	return err
}
