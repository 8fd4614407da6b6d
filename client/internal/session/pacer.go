package session

import (
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/fairness"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/scsi"
)

// A session, a unit's log and its mirror stream are each first in, first out, and a flush covers all that precedes it.
// So a neighbor's sync waits for every byte that other files have sent and not yet saved, and only their senders can
// shorten that. While a file has a neighbor, it sends its large transfers in rounds: one window of data, which must be
// read or durable before the next starts. The rest waits here, where no other file is behind it.
//
// The file's commands keep their order, except that a small read without the ORDERED attribute may pass, as it may in any
// target. An added flush releases no retained write (safety rule 10), and a waiting command counts as in flight (rule 6).

const (
	// minBulkSize is the size, in bytes, from which a transfer is large. A flush of less is small.
	minBulkSize = 256 << 10
	// pacedTransferSize bytes take a unit less time than a small sync. A window is a multiple of it.
	pacedTransferSize = 128 << 10
	// pacedBytesPerSecond widens the window where rounds take long. It bounds the time in which a file saves its retained writes.
	pacedBytesPerSecond = 128 << 20
)

// pacedSession is the part of initiator.Session that a pacer uses.
type pacedSession interface {
	Enqueue(commands ...*initiator.Command)
	SendInBackground()
	HasNeighbor() bool
	Close()
}

// pacer is the queue between one file and one session. It is safe for concurrent use.
type pacer struct {
	session pacedSession
	flow    fairness.Flow

	mutex   sync.Mutex
	waiting []pacedCommand // Empty unless the state is stateProbing or stateEndingRound.
	state   pacerState
	// transferTime is that of the latest large transfer, and roundTime when the round got its last command.
	transferTime, roundTime time.Time
	windowSize, roundSize   int
	hasWrites               bool // In this round.
	// completer is that of the command which ends the round, or nil for addedFlush.
	completer  initiator.Completer
	addedFlush initiator.Command
}

type pacerState uint8

const (
	// stateUnpaced passes every command on.
	stateUnpaced pacerState = iota
	// stateProbeDue and stateProbing precede and follow a command whose response tells whether the unit has a neighbor.
	stateProbeDue
	stateProbing
	// stateFillingRound and stateEndingRound precede and follow the last command of a round.
	stateFillingRound
	stateEndingRound
)

type pacedCommand struct {
	*initiator.Command
	// size is that of its data if it belongs to a large transfer, and otherwise 0.
	size int
}

func isFlush(command *initiator.Command) bool {
	return command.CDB.Opcode() == scsi.OpSynchronizeCache10
}

func (p *pacer) hasNeighbor(now time.Time) bool {
	return p.session.HasNeighbor() || p.flow.HasNeighbor(now)
}

func (p *pacer) isBlockedLocked() bool { return p.state == stateProbing || p.state == stateEndingRound }

func (p *pacer) isPacing() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state != stateUnpaced
}

func (p *pacer) hasWaitingCommands() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.waiting) > 0
}

// updateStateLocked precedes each command of a large transfer.
func (p *pacer) updateStateLocked(now time.Time) {
	switch {
	case p.isBlockedLocked():
	case now.Sub(p.transferTime) >= fairness.NeighborTimeout: // The session's latest response may be as old.
		p.state = stateProbeDue
	case p.state == stateUnpaced:
		p.startRoundLocked(now, 0)
	}
	p.transferTime = now
}

// enqueue passes command to the session now or later. isBulk says that it belongs to a large transfer.
func (p *pacer) enqueue(command *initiator.Command, isBulk bool) {
	if !isBulk && command.CDB.Opcode() == scsi.OpRead16 && !command.Ordered {
		p.session.Enqueue(command)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := pacedCommand{Command: command}
	if isBulk {
		next.size = len(command.Output) + len(command.Input)
		p.updateStateLocked(time.Now())
	}
	if len(p.waiting) > 0 || !p.tryPassLocked(next) {
		p.waiting = append(p.waiting, next)
	}
}

// tryPassLocked enqueues next at the session, unless it has to wait for the next round.
func (p *pacer) tryPassLocked(next pacedCommand) bool {
	switch {
	case p.isBlockedLocked() && next.size > 0:
		return false
	case p.state == stateProbeDue && next.size > 0:
		p.blockOnLocked(next.Command, stateProbing)
	case p.state != stateFillingRound:
	case p.roundSize >= p.windowSize && next.size > 0:
		p.addedFlush = initiator.Command{CDB: scsi.NewSynchronizeCache(), Ordered: true}
		p.blockOnLocked(&p.addedFlush, stateEndingRound)
		p.session.Enqueue(&p.addedFlush)
		return false
	default:
		p.roundSize += next.size
		p.hasWrites = p.hasWrites || next.size > 0 && len(next.Output) > 0
		if p.roundSize >= p.windowSize && (isFlush(next.Command) || !p.hasWrites) {
			p.blockOnLocked(next.Command, stateEndingRound)
		}
	}
	p.session.Enqueue(next.Command)
	return true
}

func (p *pacer) blockOnLocked(command *initiator.Command, state pacerState) {
	p.state, p.roundTime = state, time.Now()
	p.completer, command.Completer = command.Completer, p
}

// startRoundLocked follows a round of lastDuration, or 0 if there was none.
func (p *pacer) startRoundLocked(now time.Time, lastDuration time.Duration) {
	p.state, p.roundSize, p.hasWrites = stateUnpaced, 0, false
	if p.hasNeighbor(now) {
		transferCount := max(1, int(lastDuration.Seconds()*pacedBytesPerSecond/pacedTransferSize))
		p.state, p.windowSize = stateFillingRound, transferCount*pacedTransferSize
	}
}

// Complete implements initiator.Completer for the command that ends a round or a probe. A lost
// session fails every later command, so the queue empties in that case too.
func (p *pacer) Complete(command *initiator.Command, err error) {
	now := time.Now()
	p.mutex.Lock()
	completer := p.completer
	if completer == nil && err != nil {
		p.session.Close() // The unit may have dropped cached writes. Each file then replays its own.
	}
	p.startRoundLocked(now, now.Sub(p.roundTime))
	hasWaiting := len(p.waiting) > 0
	for len(p.waiting) > 0 && p.tryPassLocked(p.waiting[0]) {
		p.waiting = p.waiting[1:]
	}
	p.mutex.Unlock()
	if hasWaiting {
		p.session.SendInBackground()
	}
	if completer != nil {
		command.Completer = completer
		completer.Complete(command, err)
	}
}
