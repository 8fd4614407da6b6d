package session

import (
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/fairness"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/scsi"
)

// A session, a unit's log and its mirror stream are each first in, first out, and a flush covers all that precedes it.
// So a neighbor's sync waits for every byte that other files have queued, and only their senders can shorten that.
// While a file has a neighbor, a window limits the bytes of its large transfers that are sent and not yet read or durable.
// The rest waits here, where no other file is behind it.
//
// The file's commands keep their order, except that a small read without the ORDERED attribute may pass, as it may in any
// target. An added flush releases no retained write (safety rule 10), and a waiting command counts as in flight (rule 6).

// minBulkSize is the size, in bytes, from which a transfer is large. A flush of less is small.
const minBulkSize = 256 << 10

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

	mutex        sync.Mutex
	waiting      []pacedCommand // Empty unless a round is in flight.
	state        pacerState
	transferTime time.Time // Of the latest large transfer.
	window       window
	// roundsSize counts the bytes of the rounds in flight, and unflushedSize the paced writes that are in no round yet.
	roundsSize, unflushedSize int
}

type pacerState uint8

const (
	// stateUnpaced passes every command on.
	stateUnpaced pacerState = iota
	// stateProbeDue and stateProbing precede and follow a command whose response tells whether the unit has a neighbor.
	stateProbeDue
	stateProbing
	statePaced
)

type pacedCommand struct {
	*initiator.Command
	// size is that of its data if it belongs to a large transfer, and otherwise 0.
	size int
}

// round is the bytes that one command takes out of the window: its own for a read, and those of the earlier writes for a flush.
type round struct {
	pacer     *pacer
	completer initiator.Completer // That of the command, or nil for an added flush.
	size      int                 // It is 0 for the probe.
	startTime time.Time
	isBase    bool // It is the only one in flight, and has at most one command's bytes.
}

func isFlush(command *initiator.Command) bool {
	return command.CDB.Opcode() == scsi.OpSynchronizeCache10
}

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

// checkNeighborLocked starts or ends the pacing.
func (p *pacer) checkNeighborLocked(now time.Time) {
	if !p.session.HasNeighbor() && !p.flow.HasNeighbor(now) {
		p.state = stateUnpaced
	} else if p.state != statePaced {
		p.state, p.window = statePaced, window{}
	}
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
		now := time.Now()
		switch {
		case p.state == stateProbing || p.roundsSize > 0: // Its completion checks.
		case now.Sub(p.transferTime) >= fairness.NeighborTimeout: // The session's latest response may be as old.
			p.state = stateProbeDue
		default:
			p.checkNeighborLocked(now)
		}
		next.size, p.transferTime = len(command.Output)+len(command.Input), now
	}
	if len(p.waiting) > 0 || !p.tryPassLocked(next) {
		p.waiting = append(p.waiting, next)
	}
}

// tryPassLocked enqueues next at the session, unless it has to wait for the end of a round.
func (p *pacer) tryPassLocked(next pacedCommand) bool {
	switch {
	case isFlush(next.Command) && p.unflushedSize > 0:
		p.startWriteRoundLocked(next.Command)
	case next.size == 0 || p.state == stateUnpaced:
	case p.state == stateProbeDue:
		p.state = stateProbing
		p.startRoundLocked(next.Command, 0)
	case p.state == stateProbing || !p.makeRoomLocked(next.size):
		return false
	case len(next.Output) > 0:
		p.unflushedSize += next.size
	default:
		p.startRoundLocked(next.Command, next.size)
	}
	p.session.Enqueue(next.Command)
	return true
}

// makeRoomLocked reports whether size more bytes fit the window. If not, a round is in flight afterwards.
// A window has at least two rounds, so that the unit receives one while it commits another. Larger ones than minBulkSize would queue as bursts.
func (p *pacer) makeRoomLocked(size int) (hasRoom bool) {
	windowSize, sentSize := p.window.getSize(time.Now()), p.roundsSize+p.unflushedSize
	hasRoom = sentSize == 0 || sentSize+size <= windowSize
	if p.unflushedSize > 0 && (!hasRoom || p.unflushedSize+size/2 > min(windowSize/2, minBulkSize)) {
		flush := &initiator.Command{CDB: scsi.NewSynchronizeCache(), Ordered: true}
		p.startWriteRoundLocked(flush)
		p.session.Enqueue(flush)
	}
	return hasRoom
}

func (p *pacer) startWriteRoundLocked(flush *initiator.Command) {
	p.startRoundLocked(flush, p.unflushedSize)
	p.unflushedSize = 0
}

func (p *pacer) startRoundLocked(command *initiator.Command, size int) {
	now := time.Now()
	isBase := p.roundsSize == 0 && size <= minBulkSize && p.window.getSize(now) < 2*pacedTransferSize
	command.Completer = &round{pacer: p, completer: command.Completer, size: size, startTime: now, isBase: isBase}
	p.roundsSize += size
}

// Complete implements initiator.Completer. A lost session fails every later command, so the queue empties in that case too.
func (r *round) Complete(command *initiator.Command, err error) {
	if r.completer == nil && err != nil {
		r.pacer.session.Close() // The unit may have dropped cached writes. Each file then replays its own.
	}
	if r.pacer.endRound(r, time.Now()) {
		r.pacer.session.SendInBackground()
	}
	if r.completer != nil {
		command.Completer = r.completer
		r.completer.Complete(command, err)
	}
}

// endRound passes the commands that now fit the window, and reports whether any have waited.
func (p *pacer) endRound(r *round, now time.Time) (hasWaiting bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasWaiting = len(p.waiting) > 0
	if p.roundsSize -= r.size; r.size > 0 {
		if p.window.recordLatency(now, now.Sub(r.startTime), r.isBase); hasWaiting {
			p.window.adjustSize(r.size)
		}
	}
	p.checkNeighborLocked(now)
	for len(p.waiting) > 0 && p.tryPassLocked(p.waiting[0]) {
		p.waiting = p.waiting[1:]
	}
	return hasWaiting
}
