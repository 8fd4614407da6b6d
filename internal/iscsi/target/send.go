package target

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/scsi"
)

const (
	// commandWindowSize bounds the outstanding commands of a session.
	commandWindowSize = 1024
	// maxImmediateCommandCount bounds the immediate commands that may exceed the window.
	maxImmediateCommandCount = 16
	// maxDelayedLength bounds the responses that wait for a flush, in bytes.
	maxDelayedLength = 8 << 10
)

// Result is the outcome of a task.
type Result struct {
	// Err is nil or a *scsi.StatusError. Any other error means that the outcome
	// is unknown, and closes the session.
	Err error
	// Data is the data that the command returns.
	Data []byte
	// Buffer is nil, or the result of NewDataBuffer that holds Data. Complete takes it over, which saves a copy.
	Buffer *[]byte
	// ConsumedLength is the amount of output data that the CDB calls for.
	ConsumedLength int
}

// sender numbers a session's PDUs and buffers them until Send.
type sender struct {
	socketMutex sync.Mutex // Held across socket writes; taken before mutex.
	isScheduled atomic.Bool
	hasNeighbor atomic.Bool

	mutex            sync.Mutex // Never held across I/O.
	unsent           *output    // Nil if there is nothing to send.
	isUrgent         bool       // unsent must not wait for a flush.
	statSN           uint32
	expCmdSN         uint32
	maxCmdSN         uint32
	outstandingCount uint32
}

// Complete queues the response to task. It never waits for the socket. Outside
// Nexus.Execute, the caller must call ScheduleSend afterwards.
func (s *Session) Complete(task *Task, result Result) {
	if result.Buffer != nil && (len(result.Data) < minReferencedLength || result.Err != nil) {
		defer dataBuffers.Put(result.Buffer)
		result.Buffer = nil
	}
	var outcome scsi.StatusError
	if result.Err != nil {
		statusError, ok := errors.AsType[*scsi.StatusError](result.Err)
		if !ok {
			s.Close()
			return
		}
		outcome, result = *statusError, Result{}
	}

	s.sender.mutex.Lock()
	defer s.sender.mutex.Unlock()
	s.sender.outstandingCount--
	length := len(result.Data) + result.ConsumedLength
	if data := result.Data[:min(len(result.Data), task.GetInputLength())]; len(data) > 0 {
		s.appendDataInLocked(task, data, length, result.Buffer)
		return
	}
	var sense []byte
	if outcome.Status == scsi.StatusCheckCondition {
		sense = outcome.Sense.AppendFixed([]byte{0, scsi.FixedSenseSize})
	}
	header := iscsi.NewHeader(iscsi.OpResponse, iscsi.FlagFinal|s.getNeighborFlag(), len(sense))
	header[3] = byte(outcome.Status)
	header.Set(iscsi.FieldTaskTag, task.tag)
	expectedLength := task.expectedLength
	if len(result.Data) > 0 || result.ConsumedLength > 0 && task.flags&iscsi.FlagWrite == 0 {
		expectedLength = 0 // The PDU allowed no transfer in the direction of the CDB.
	}
	if s.parameters.hasFlushReceipt && length == expectedLength {
		header.SetFlushReceipt(s.nexus.GetFlushReceipt())
	}
	setResidual(&header, length, expectedLength)
	s.appendPDULocked(&header, sense)
}

// SetHasNeighbor selects iscsi.FlagNeighbor for the later responses.
func (s *Session) SetHasNeighbor(hasNeighbor bool) { s.sender.hasNeighbor.Store(hasNeighbor) }

func (s *Session) getNeighborFlag() byte {
	if s.parameters.hasFlushReceipt && s.sender.hasNeighbor.Load() {
		return iscsi.FlagNeighbor
	}
	return 0
}

// Discard ends a task that a task management function aborted. It gets no response.
func (s *Session) Discard(*Task) {
	s.sender.mutex.Lock()
	defer s.sender.mutex.Unlock()
	s.sender.outstandingCount--
}

// appendDataInLocked queues data as Data-In PDUs, the last of which carries GOOD (§11.7). It copies data unless buffer holds it.
func (s *Session) appendDataInLocked(task *Task, data []byte, commandLength int, buffer *[]byte) {
	unsent := s.sender.openOutputLocked()
	if unsent.dataLength += len(data); !s.AddBufferedLength(len(data)) {
		return
	}
	if buffer != nil {
		unsent.buffers = append(unsent.buffers, buffer)
	}
	burstLength := s.parameters.maxBurstLength
	for offset, dataSN := 0, uint32(0); offset < len(data); dataSN++ {
		end := min(len(data), offset+s.parameters.maxSendLength, offset+burstLength-offset%burstLength)
		header := iscsi.NewHeader(iscsi.OpDataIn, 0, end-offset)
		if end == len(data) {
			header[1] = iscsi.FlagFinal | iscsi.FlagStatus | s.getNeighborFlag()
			setResidual(&header, commandLength, task.expectedLength)
		} else if end%burstLength == 0 {
			header[1] = iscsi.FlagFinal
		}
		header.Set(iscsi.FieldTaskTag, task.tag)
		header.Set(iscsi.FieldTransferTag, iscsi.ReservedTag)
		header.Set(iscsi.FieldDataSN, dataSN)
		header.Set(iscsi.FieldBufferOffset, uint32(offset))
		if buffer == nil {
			s.appendPDULocked(&header, data[offset:end])
		} else {
			s.appendPDULocked(&header, nil)
			unsent.referenceSegment(data[offset:end], s.parameters.digestSizes.data)
		}
		offset = end
	}
}

// setResidual reports the difference between the CDB's length and the PDU's (§11.4.5).
func setResidual(header *iscsi.Header, commandLength, expectedLength int) {
	if commandLength > expectedLength {
		header[1] |= iscsi.FlagOverflow
		header.Set(iscsi.FieldResidualCount, uint32(commandLength-expectedLength))
	} else if commandLength < expectedLength {
		header[1] |= iscsi.FlagUnderflow
		header.Set(iscsi.FieldResidualCount, uint32(expectedLength-commandLength))
	}
}

func (s *Session) queuePDU(header *iscsi.Header, data []byte) {
	s.sender.mutex.Lock()
	defer s.sender.mutex.Unlock()
	s.appendPDULocked(header, data)
}

func (s *Session) appendPDULocked(header *iscsi.Header, data []byte) {
	sender := &s.sender
	if limit := sender.expCmdSN + commandWindowSize - sender.outstandingCount - 1; iscsi.IsSerialLess(sender.maxCmdSN, limit) {
		sender.maxCmdSN = limit
	}
	header.Set(iscsi.FieldStatSN, sender.statSN)
	header.Set(iscsi.FieldExpCmdSN, sender.expCmdSN)
	header.Set(iscsi.FieldMaxCmdSN, sender.maxCmdSN)
	opcode := header.Opcode()
	isPing := opcode == iscsi.OpNOPIn && header.Get(iscsi.FieldTaskTag) == iscsi.ReservedTag // §11.19.2
	if opcode != iscsi.OpR2T && !isPing && (opcode != iscsi.OpDataIn || header.Flags()&iscsi.FlagStatus != 0) {
		sender.statSN++
	}

	unsent := sender.openOutputLocked()
	sender.isUrgent = sender.isUrgent || header.Opcode() != iscsi.OpResponse || len(unsent.copied) > maxDelayedLength
	unsent.appendSegment(header[:], s.parameters.digestSizes.header)
	if len(data) > 0 {
		unsent.appendSegment(data, s.parameters.digestSizes.data)
	}
}

// acceptCommandNumber reports whether to deliver request (§4.2.2.1). One
// connection delivers in order, so any CmdSN but the expected one is dropped.
func (s *Session) acceptCommandNumber(request pdu) bool {
	header, sender := request.header, &s.sender
	isCommand := header.Opcode() == iscsi.OpCommand

	sender.mutex.Lock()
	isAccepted := !isCommand || sender.outstandingCount < commandWindowSize+maxImmediateCommandCount
	if !header.IsImmediate() {
		isAccepted = header.Get(iscsi.FieldCmdSN) == sender.expCmdSN && !iscsi.IsSerialLess(sender.maxCmdSN, sender.expCmdSN)
		if isAccepted {
			sender.expCmdSN++
		}
	}
	if isAccepted && isCommand {
		sender.outstandingCount++
	}
	sender.mutex.Unlock()

	if !isAccepted && header.IsImmediate() {
		s.rejectRequest(request, rejectImmediateCommand)
	}
	return isAccepted
}

// skipUnsentCommand takes the command that an ABORT TASK names as received, if the
// initiator numbered it but it has not arrived (§11.6.1). Later ones would wait for it forever.
func (s *Session) skipUnsentCommand(request *iscsi.Header) (isSkipped bool) {
	sender, number := &s.sender, request.Get(iscsi.FieldRefCmdSN)
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	isInWindow := !iscsi.IsSerialLess(number, sender.expCmdSN) && !iscsi.IsSerialLess(sender.maxCmdSN, number)
	if isSkipped = isInWindow && iscsi.IsSerialLess(number, request.Get(iscsi.FieldCmdSN)); isSkipped {
		sender.expCmdSN = number + 1
	}
	return isSkipped
}
