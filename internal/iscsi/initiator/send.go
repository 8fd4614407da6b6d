package initiator

import (
	"github.com/fencefs/fencefs/internal/eventloop"
	"github.com/fencefs/fencefs/internal/iscsi"
)

const (
	// maxBatchPDUCount and maxBatchLength bound one socket write.
	maxBatchPDUCount = 256
	maxBatchLength   = 1 << 20

	minScheduledBatchCount = 8
)

var padding [3]byte

// batch is the PDUs of one socket write. Payloads are referenced, not copied.
type batch struct {
	headers  [maxBatchPDUCount]iscsi.Header
	pduCount int
	length   int
	buffers  [][]byte
}

func (b *batch) isFull() bool { return b.pduCount == maxBatchPDUCount || b.length >= maxBatchLength }

// add appends a PDU and returns its header for the caller to fill in.
func (b *batch) add(data []byte) *iscsi.Header {
	header := &b.headers[b.pduCount]
	b.pduCount++
	b.length += len(data)
	b.buffers = append(b.buffers, header[:])
	if len(data) > 0 {
		b.buffers = append(b.buffers, data)
	}
	if length := iscsi.PaddingLength(len(data)); length > 0 {
		b.buffers = append(b.buffers, padding[:length])
	}
	return header
}

// Send writes the enqueued commands that fit the command window. It writes on
// the calling goroutine while the socket has space and leaves the rest to a
// background goroutine, so it neither blocks nor runs a completion.
func (s *Session) Send() {
	s.mutex.Lock()
	if s.isScheduled = false; s.isSending {
		s.mutex.Unlock()
		return
	}
	buffers := s.buildBatchLocked()
	s.mutex.Unlock()
	s.sender.Send(buffers)
}

// ScheduleSend defers Send to the end of the event loop's round or to a new
// goroutine, so that the commands enqueued until then share a socket
// write. It sends at once when the target would otherwise run out of work: when
// at least minScheduledBatchCount commands wait, and more than it has.
func (s *Session) ScheduleSend() {
	s.mutex.Lock()
	mustSend := s.waiting.count >= max(minScheduledBatchCount, len(s.tasks)-len(s.freeTags))
	if !mustSend && !s.isScheduled {
		s.isScheduled = true
		eventloop.Defer(s.send)
	}
	s.mutex.Unlock()
	if mustSend {
		s.Send()
	}
}

// SendInBackground is Send on another goroutine, so that the caller prepares its next commands during the socket's copy.
func (s *Session) SendInBackground() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isSending {
		s.isSending = true
		eventloop.StartGoroutine(func() { s.sender.SendBlocking(nil) })
	}
}

func (s *Session) buildBatch() [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.buildBatchLocked()
}

// buildBatchLocked returns the next buffers to write. The caller is the
// session's only sender until this returns none.
func (s *Session) buildBatchLocked() [][]byte {
	b := &s.batch
	clear(b.buffers)
	b.pduCount, b.length, b.buffers = 0, 0, b.buffers[:0]
	if s.err != nil {
		s.isSending = false
		s.senderIdle.Signal()
		return nil
	}
	for ; len(s.replies) > 0 && !b.isFull(); s.replies = s.replies[1:] {
		s.addReplyLocked(&s.replies[0])
	}
	for s.waiting.head != nil && !iscsi.IsSerialLess(s.maxCmdSN, s.cmdSN) && !b.isFull() {
		s.addCommandLocked(s.waiting.pop())
	}
	s.isSending = b.pduCount > 0
	return b.buffers
}

func (s *Session) addReplyLocked(reply *pdu) {
	header := s.batch.add(reply.data)
	*header = reply.header
	if header.Opcode() == iscsi.OpNOPOut {
		header.Set(iscsi.FieldCmdSN, s.cmdSN)
	}
	header.Set(iscsi.FieldExpStatSN, s.expStatSN)
}

func (s *Session) addCommandLocked(command *Command) {
	flags := byte(iscsi.FlagFinal | iscsi.AttributeSimple)
	if command.Ordered && s.limits.isFencefsUnit {
		flags = iscsi.FlagFinal | iscsi.AttributeOrdered
	}
	if command.isWrite() {
		flags |= iscsi.FlagWrite
	} else if len(command.Input) > 0 {
		flags |= iscsi.FlagRead
	}
	immediateData := command.Output[:min(len(command.Output), s.limits.immediateLength)]
	header := s.batch.add(immediateData)
	*header = iscsi.NewHeader(iscsi.OpCommand, flags, len(immediateData))
	header.SetLUN(s.lun)
	header.Set(iscsi.FieldTaskTag, s.assignTagLocked(command))
	header.Set(iscsi.FieldExpectedLength, uint32(len(command.Output)+len(command.Input)))
	header.Set(iscsi.FieldCmdSN, s.cmdSN)
	header.Set(iscsi.FieldExpStatSN, s.expStatSN)
	*header.CDB() = command.CDB
	if command.MustZero && !s.limits.isFencefsUnit {
		header.CDB().ClearUnmap()
	}
	s.cmdSN++
}

func (s *Session) assignTagLocked(command *Command) uint32 {
	last := len(s.freeTags) - 1
	if last < 0 {
		s.tasks = append(s.tasks, command)
		return uint32(len(s.tasks) - 1)
	}
	tag := s.freeTags[last]
	s.freeTags = s.freeTags[:last]
	s.tasks[tag] = command
	return tag
}
