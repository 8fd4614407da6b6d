package simulation

import (
	"encoding/binary"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/scsi"
)

// commandQueue is the task set of one session. SIMPLE commands run in any
// order, and an ORDERED one runs alone, between those before and after it.
type commandQueue struct {
	burst            *burst
	initiator        *initiator
	waiting          []*queuedCommand
	runningCount     int
	isOrderedRunning bool
}

type queuedCommand struct {
	*extentio.Command
	data *write // What a READ has returned.
}

// openQueue logs in if the last session has failed, which drains its commands.
func (b *burst) openQueue(id base.UnitID) error {
	err := b.useUnit(id, func(*initiator) error { return nil })
	if err == nil {
		b.queues[id] = &commandQueue{burst: b, initiator: b.initiators[id]}
	}
	return err
}

func (q *commandQueue) enqueue(next *queuedCommand) {
	q.waiting = append(q.waiting, next)
	q.startCommands()
}

func (q *commandQueue) startCommands() {
	for len(q.waiting) > 0 && (q.runningCount == 0 || !q.isOrderedRunning && !q.waiting[0].Ordered) {
		next := q.waiting[0]
		q.waiting, q.isOrderedRunning = q.waiting[1:], next.Ordered
		q.runningCount++
		q.burst.startTask(func(t *task) {
			err := q.runCommand(t, next)
			if errors.Is(err, scsi.ErrReservationConflict) {
				q.burst.mustRetireKey = true
			}
			q.runningCount--
			next.Completer.Complete(&next.Command.Command, err)
			q.startCommands()
		})
	}
}

func (q *commandQueue) runCommand(t *task, next *queuedCommand) (err error) {
	if q.initiator.session <= q.initiator.failedSession {
		return errSessionLost
	}
	// A handler may outlive the command and its record, so it gets copies.
	offset := base.LBA(binary.BigEndian.Uint64(next.CDB[2:])).Offset() // As in READ (16) and WRITE (16).
	run := func(c command) (*write, error) { return nil, c.flush() }
	if next.Output != nil {
		data := q.burst.writes[next.Output[0]]
		run = func(c command) (*write, error) {
			return nil, c.writeBlocks(base.NewRange(offset, base.BlockSize), data)
		}
	} else if next.Input != nil {
		run = func(c command) (*write, error) { return c.readBlock(offset) }
	}
	next.data, err = execute(q.initiator, t, run)
	return err
}
