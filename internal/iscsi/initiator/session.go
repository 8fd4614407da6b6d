// Package initiator is an iSCSI initiator (RFC 7143) that moves commands in
// batches: one socket write for everything enqueued, and no allocation or
// goroutine per command.
//
// A session has one connection at ErrorRecoveryLevel 0 and never reconnects.
// After ErrSessionLost the outcome of its commands is unknown until a new
// Login with the same ISID succeeds: that reinstatement ends them (§6.3.5).
package initiator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/rawsocket"
	"github.com/fencefs/fencefs/internal/scsi"
)

// ErrSessionLost is wrapped by the result of every command that got no status.
var ErrSessionLost = errors.New("iSCSI session lost")

// Completer receives the result of a command: nil, a *scsi.StatusError, or an
// error that wraps ErrSessionLost. It runs on a goroutine of the session and
// must not block. It may call Enqueue, Send and Close.
type Completer interface {
	Complete(command *Command, err error)
}

// CompleterFunc adapts a function to Completer.
type CompleterFunc func(command *Command, err error)

// Complete calls f.
func (f CompleterFunc) Complete(command *Command, err error) { f(command, err) }

// Command is one SCSI command. It and its buffers belong to the session from
// Enqueue until its completion, after which it may be reused.
type Command struct {
	CDB scsi.CDB
	// Ordered makes the command start after the writes that were enqueued before it.
	// A fencefs unit gets the ORDERED attribute; for any other target, see sequencer.
	Ordered bool
	// MustZero marks a WRITE SAME of zeros, whose UNMAP bit only a fencefs unit gets.
	// Linux LIO turns that bit into a discard, which may leave the old data.
	MustZero  bool
	Output    []byte // Data to send. At most one of Output and Input is set.
	Input     []byte // Buffer for received data.
	Completer Completer

	InputLength int // Result: the number of bytes received into Input.

	next       *Command   // Link of the one commandQueue that holds the command.
	generation generation // Assigned by the sequencer.
	result     error      // Withheld by the identityGuard.
}

func (c *Command) isWrite() bool { return len(c.Output) > 0 }

// Session is a logged-in iSCSI session. Its methods are safe for concurrent use.
type Session struct {
	// Constant after login.
	conn              *rawsocket.Conn
	sender            rawsocket.Sender
	send              func() // Send, bound once so that deferring it does not allocate.
	portal            string
	lun               uint64
	limits            limits
	silenceTimeout    time.Duration
	done              chan struct{}
	storeFlushReceipt func(base.FlushReceipt)

	guard   atomic.Pointer[identityGuard] // Set by RequireDesignator.
	stamper atomic.Pointer[flushStamper]  // Set by StampFlushes.
	batch   batch                         // Owned by the goroutine that set isSending.

	mutex        sync.Mutex
	senderIdle   sync.Cond
	isSending    bool
	isScheduled  bool         // A goroutine is about to call Send.
	waiting      commandQueue // Enqueued, without a CmdSN yet.
	sequencer    sequencer    // Used only with a third-party target.
	replies      []pdu        // Data-Out and NOP-Out PDUs to send.
	tasks        []*Command   // Sent and unanswered, indexed by task tag.
	freeTags     []uint32
	cmdSN        uint32
	maxCmdSN     uint32
	expStatSN    uint32
	flushReceipt base.FlushReceipt
	hasNeighbor  bool // From the latest status.
	isWatched    bool // A silence check is scheduled.
	silentTicks  int
	probeTicks   int                // Since the last status or probe.
	progress     rawsocket.Progress // At the last silent tick from ticksUntilPing on.
	err          error              // The first failure.
	hasEnded     bool               // The receiver has taken the remaining commands.
}

// pdu is a request other than a SCSI Command. It owns its data.
type pdu struct {
	header iscsi.Header
	data   []byte
}

// commandQueue is a FIFO linked through Command.next.
type commandQueue struct {
	head, tail *Command
	count      int
}

func (q *commandQueue) push(command *Command) {
	command.next = nil
	if q.head == nil {
		q.head = command
	} else {
		q.tail.next = command
	}
	q.tail = command
	q.count++
}

func (q *commandQueue) pop() *Command {
	command := q.head
	q.head = command.next
	q.count--
	return command
}

func (q commandQueue) completeAll(err error) {
	for q.head != nil {
		command := q.pop()
		command.Completer.Complete(command, err)
	}
}

// Enqueue adds commands to the next Send, in order. It neither blocks nor runs
// a completion, so the caller may hold a lock that its Completer takes.
func (s *Session) Enqueue(commands ...*Command) {
	s.mutex.Lock()
	for _, command := range commands {
		command.InputLength = 0
		if s.limits.isFencefsUnit || s.hasEnded {
			s.waiting.push(command)
		} else {
			s.sequencer.add(command, &s.waiting)
		}
	}
	if s.hasEnded {
		go s.waiting.completeAll(s.err)
		s.waiting = commandQueue{}
	}
	s.watchLocked()
	s.mutex.Unlock()
}

// Execute runs one command and waits for it, replacing its Completer. A command
// cannot be withdrawn, so cancelling ctx closes the session.
func (s *Session) Execute(ctx context.Context, command *Command) error {
	result := make(chan error, 1)
	command.Completer = CompleterFunc(func(_ *Command, err error) { result <- err })
	s.Enqueue(command)
	s.Send()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		s.fail(context.Cause(ctx))
		return <-result
	}
}

// Close drops the connection without waiting. Unanswered commands complete with ErrSessionLost.
func (s *Session) Close() { s.fail(net.ErrClosed) }

// Done is closed once the session is lost and the commands that it held have completed.
func (s *Session) Done() <-chan struct{} { return s.done }

// Err returns why the session was lost, or nil while it is up.
func (s *Session) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// IsThirdParty reports whether the target is anything but a fencefs unit.
func (s *Session) IsThirdParty() bool { return !s.limits.isFencefsUnit }

// Portal returns the address that accepted the login.
func (s *Session) Portal() string { return s.portal }

// HasNeighbor reports whether the latest status had iscsi.FlagNeighbor. It is updated before that command's completion.
func (s *Session) HasNeighbor() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasNeighbor
}

// FlushReceipt returns the latest flush receipt from the unit. It is
// updated before the completion of the command that carried it.
func (s *Session) FlushReceipt() base.FlushReceipt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushReceipt
}

func (s *Session) raiseFlushReceiptLocked(receipt base.FlushReceipt) {
	if receipt.Counter <= s.flushReceipt.Counter {
		return
	}
	if s.flushReceipt = receipt; s.storeFlushReceipt != nil {
		s.storeFlushReceipt(receipt)
	}
}

func (s *Session) fail(cause error) {
	s.mutex.Lock()
	if s.err == nil {
		s.err = fmt.Errorf("%w: portal %s: %w", ErrSessionLost, s.portal, cause)
	}
	s.mutex.Unlock()
	_ = s.conn.Close()
}

// end completes the remaining commands, once no sender refers to their buffers.
func (s *Session) end(cause error) {
	s.fail(cause)
	s.mutex.Lock()
	for s.isSending {
		s.senderIdle.Wait()
	}
	var sent commandQueue
	for _, command := range s.tasks {
		if command != nil {
			sent.push(command)
		}
	}
	unsent, deferred, err := s.waiting, s.sequencer.deferred, s.err
	s.tasks, s.freeTags, s.waiting, s.sequencer, s.hasEnded = nil, nil, commandQueue{}, sequencer{}, true
	s.mutex.Unlock()

	if guard := s.guard.Load(); guard != nil {
		guard.covered.completeAll(err)
		guard.uncovered.completeAll(err)
	}
	sent.completeAll(err)
	unsent.completeAll(err)
	deferred.completeAll(err)
	close(s.done)
}
