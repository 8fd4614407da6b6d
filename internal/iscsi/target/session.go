package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

// errProtocol ends a session whose initiator broke the protocol. At
// ErrorRecoveryLevel 0, closing the connection answers any error (§7.1.4.4).
var errProtocol = errors.New("iSCSI protocol error")

// Reject reasons (§11.17.1).
const (
	rejectNotSupported     = 0x05
	rejectImmediateCommand = 0x06
)

// Session is one iSCSI session and its connection.
type Session struct {
	// Constant after login, except for parameters.maxSendLength, which sender.mutex then guards.
	InitiatorPort
	// WitnessedReceipt is the initiator's value of iscsi.KeyFlushReceipt, if any.
	WitnessedReceipt base.FlushReceipt
	// LeaderReceipt is its value of iscsi.KeyLeaderReceipt, if any.
	LeaderReceipt base.FlushReceipt
	server        *Server
	conn          *rawsocket.Conn
	parameters    parameters
	nexus         Nexus // Nil in a discovery session.
	cancel        context.CancelFunc
	closed        <-chan struct{}
	ended         chan struct{} // Closed after the Nexus.

	// Owned by the session's goroutine.
	receiver      receiver
	queue         taskQueue
	continuedText []byte

	sender         sender
	pings          pings
	bufferedLength atomic.Int64
	isInDevice     atomic.Bool // During Nexus.Execute and Nexus.AbortTasks.
	wasInDevice    bool        // At the previous tick of runKeepalives, which owns it.
}

func newSession(ctx context.Context, server *Server, conn net.Conn) *Session {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	s := &Session{server: server, conn: rawsocket.New(conn), cancel: cancel, closed: ctx.Done(), ended: make(chan struct{})}
	s.receiver.maxDataLength = iscsi.MaxLoginDataLength
	s.receiver.read = s.conn.NewBorrowingReader(&s.receiver)
	return s
}

// Close ends the session without waiting. No task completed later is answered.
func (s *Session) Close() { s.cancel() }

// Done is closed once the session is.
func (s *Session) Done() <-chan struct{} { return s.closed }

// waitForNetwork blocks during an injected partition, and fails once the session is closed.
func (s *Session) waitForNetwork() error {
	s.server.Gate.Wait(s.closed)
	return s.Err()
}

// Err returns net.ErrClosed once the session is closed.
func (s *Session) Err() error {
	select {
	case <-s.closed:
		return net.ErrClosed
	default:
		return nil
	}
}

// receivePDU returns the next PDU. Before it reads from the socket, it runs and
// answers the commands received so far: that boundary defines a batch.
func (s *Session) receivePDU() (pdu, error) {
	for {
		if request, err := s.receiver.parsePDU(); request.header != nil || err != nil {
			return request, err
		}
		s.executeBatch()
		if err := s.receiver.fillBuffer(); err != nil {
			return pdu{}, err
		}
		if err := s.waitForNetwork(); err != nil {
			return pdu{}, err
		}
	}
}

// serveRequests runs the full feature phase. It returns io.EOF after an orderly end.
func (s *Session) serveRequests() error {
	for {
		request, err := s.receivePDU()
		if err == nil {
			err = s.handleRequest(request)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Session) handleRequest(request pdu) error {
	opcode := request.header.Opcode()
	switch {
	case opcode == iscsi.OpDataOut:
		return s.handleDataOut(request)
	case opcode > iscsi.OpLogoutRequest || opcode == iscsi.OpLoginRequest:
		s.rejectRequest(request, rejectNotSupported)
	case !s.acceptCommandNumber(request):
	case opcode == iscsi.OpTextRequest:
		return s.handleText(request)
	case opcode == iscsi.OpLogoutRequest:
		return s.handleLogout(request)
	case s.nexus == nil: // §4.3
		return fmt.Errorf("%w: opcode %02Xh in a discovery session", errProtocol, byte(opcode))
	case opcode == iscsi.OpCommand:
		return s.handleCommand(request)
	case opcode == iscsi.OpNOPOut:
		s.handleNOPOut(request)
	default:
		s.handleTaskRequest(request)
	}
	return nil
}

func (s *Session) rejectRequest(request pdu, reason byte) {
	header := iscsi.NewHeader(iscsi.OpReject, iscsi.FlagFinal, iscsi.HeaderSize)
	header[2] = reason
	header.Set(iscsi.FieldTaskTag, iscsi.ReservedTag)
	s.queuePDU(&header, request.header[:])
}

// answerRequest queues the response to a task management request or a logout.
func (s *Session) answerRequest(request pdu, opcode iscsi.Opcode, responseCode byte) {
	header := iscsi.NewHeader(opcode, iscsi.FlagFinal, 0)
	header[2] = responseCode
	header.Set(iscsi.FieldTaskTag, request.header.Get(iscsi.FieldTaskTag))
	s.queuePDU(&header, nil)
}

// answerWithData queues a NOP-In or a Text Response. One that is not final needs a transfer tag (§11.11.1).
func (s *Session) answerWithData(request pdu, opcode iscsi.Opcode, flags byte, data []byte) {
	header := iscsi.NewHeader(opcode, flags, len(data))
	header.Set(iscsi.FieldTaskTag, request.header.Get(iscsi.FieldTaskTag))
	if flags&iscsi.FlagFinal != 0 {
		header.Set(iscsi.FieldTransferTag, iscsi.ReservedTag)
	}
	s.queuePDU(&header, data)
}

func (s *Session) handleNOPOut(request pdu) {
	if request.header.Get(iscsi.FieldTaskTag) != iscsi.ReservedTag {
		s.answerWithData(request, iscsi.OpNOPIn, iscsi.FlagFinal, request.data[:min(len(request.data), s.parameters.maxSendLength)])
		return
	}
	s.finishPing(request.header.Get(iscsi.FieldTransferTag))
}

func (s *Session) handleLogout(request pdu) error {
	const reasonRecovery, responseRecoveryNotSupported = 2, 2 // §11.14.1, §11.15.1
	if request.header.Flags()&^iscsi.FlagFinal == reasonRecovery {
		s.answerRequest(request, iscsi.OpLogoutResponse, responseRecoveryNotSupported)
		return nil
	}
	if s.nexus != nil {
		s.abortTasks(matchAllTasks)
	}
	s.answerRequest(request, iscsi.OpLogoutResponse, 0)
	s.sendResponses()
	return io.EOF
}

// Task management functions and responses (§11.5.1, §11.6.1).
const (
	functionAbortTask        = 1
	functionAbortTaskSet     = 2
	functionClearTaskSet     = 4 // Each nexus has its own task set.
	functionLogicalUnitReset = 5
	functionTargetWarmReset  = 6
	functionTaskReassign     = 8

	responseFunctionComplete     = 0
	responseTaskDoesNotExist     = 1
	responseLUNDoesNotExist      = 2
	responseReassignNotSupported = 4
	responseFunctionNotSupported = 5
)

func (s *Session) handleTaskRequest(request pdu) {
	var response byte = responseFunctionComplete
	function := request.header.Flags() &^ iscsi.FlagFinal
	if function <= functionLogicalUnitReset && request.header.LUN() != 0 {
		s.answerRequest(request, iscsi.OpTaskResponse, responseLUNDoesNotExist)
		return
	}
	switch function {
	case functionAbortTask:
		tag := request.header.Get(iscsi.FieldReferencedTaskTag)
		if !s.abortTasks(func(task *Task) bool { return task.tag == tag }) && !s.skipUnsentCommand(request.header) {
			response = responseTaskDoesNotExist
		}
	case functionAbortTaskSet, functionClearTaskSet:
		s.abortTasks(matchAllTasks)
	case functionLogicalUnitReset, functionTargetWarmReset:
		s.abortTasks(matchAllTasks)
		s.nexus.ResetLogicalUnit()
	case functionTaskReassign:
		response = responseReassignNotSupported
	default:
		response = responseFunctionNotSupported
	}
	s.answerRequest(request, iscsi.OpTaskResponse, response)
}

func matchAllTasks(*Task) bool { return true }
