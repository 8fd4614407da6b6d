package target

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/scsi"
)

const (
	// maxBatchInputLength ends a batch early, to bound the buffered Data-In.
	maxBatchInputLength = 256 << 10
	// maxSolicitedTaskCount bounds the tasks that receive Data-Out at one time. MaxTransferLength bounds their sum.
	maxSolicitedTaskCount = 4
	// maxWaitingDataLength bounds the immediate data that is kept for waiting tasks.
	maxWaitingDataLength = 16 << 20
)

// Task is a SCSI command with all of its output data. A Nexus may copy it to complete it later.
type Task struct {
	CDB  scsi.CDB
	LUN  uint64
	Data []byte

	tag            uint32
	flags          byte
	expectedLength int
}

// IsOrdered reports whether the task has the ORDERED attribute.
func (t *Task) IsOrdered() bool { return t.flags&iscsi.AttributeMask == iscsi.AttributeOrdered }

// GetInputLength returns the most data that the initiator accepts.
func (t *Task) GetInputLength() int {
	if t.flags&iscsi.FlagRead == 0 {
		return 0
	}
	return t.expectedLength
}

func (t *Task) getMissingLength() int {
	if t.flags&iscsi.FlagWrite == 0 {
		return -len(t.Data)
	}
	return t.expectedLength - len(t.Data)
}

// taskQueue holds received commands until they run. They start strictly in
// arrival order, so a flush always follows the writes sent before it.
type taskQueue struct {
	batch            []Task // Ready to run.
	batchInputLength int
	// waiting starts with a task that lacks data. Its tasks own their data.
	waiting         []*waitingTask
	lastTransferTag uint32
	bufferedLength  int // Of waiting, as last reported to AddBufferedLength.
}

type waitingTask struct {
	Task
	// The state of the outstanding R2T, which exists while len(Data) < burstEnd.
	burstEnd         int
	transferTag      uint32
	nextDataSN       uint32
	nextR2TSN        uint32
	hasSequenceError bool
}

func (s *Session) handleCommand(request pdu) error {
	header := request.header
	task := Task{
		CDB:            *header.CDB(),
		LUN:            header.LUN(),
		Data:           request.data,
		tag:            header.Get(iscsi.FieldTaskTag),
		flags:          header.Flags(),
		expectedLength: int(header.Get(iscsi.FieldExpectedLength)),
	}
	switch missingLength := task.getMissingLength(); {
	case len(task.Data) > s.parameters.getImmediateLength(): // §13.11, §13.14
		return fmt.Errorf("%w: %d bytes of immediate data exceed the negotiated length", errProtocol, len(task.Data))
	case missingLength == 0 && len(s.queue.waiting) == 0:
		s.addToBatch(task)
	case missingLength < 0:
		return fmt.Errorf("%w: %d bytes of immediate data exceed the expected length", errProtocol, len(task.Data))
	case missingLength > 0 && task.expectedLength > MaxTransferLength:
		s.Complete(&task, Result{Err: scsi.SenseInvalidFieldInCDB.Err()})
	default:
		if s.queue.countWaitingBytes()+len(task.Data) > maxWaitingDataLength {
			task.Data = nil // An initiator must honor an R2T for any part of a command (§4.2.5.2).
		}
		task.Data = slices.Clone(task.Data)
		s.queue.waiting = append(s.queue.waiting, &waitingTask{Task: task})
		s.advanceWaitingTasks()
	}
	return nil
}

// countWaitingBytes returns the data that is kept for the tasks that have had no R2T.
func (q *taskQueue) countWaitingBytes() (length int) {
	for _, task := range q.waiting {
		if task.nextR2TSN == 0 {
			length += len(task.Data)
		}
	}
	return length
}

func (s *Session) addToBatch(task Task) {
	s.queue.batch = append(s.queue.batch, task)
	if s.queue.batchInputLength += task.GetInputLength(); s.queue.batchInputLength >= maxBatchInputLength {
		s.executeBatch()
	}
}

func (s *Session) executeBatch() {
	// After a large read it waits for any write in progress, so that an initiator that reads nothing stops the session.
	hasPendingFlush, isLargeRead := false, s.queue.batchInputLength >= maxBatchInputLength
	if len(s.queue.batch) > 0 {
		s.isInDevice.Store(true)
		hasPendingFlush = s.nexus.Execute(s.queue.batch)
		s.isInDevice.Store(false)
		clear(s.queue.batch)
		s.queue.batch, s.queue.batchInputLength = s.queue.batch[:0], 0
	}
	s.sender.mutex.Lock()
	mustSend := isLargeRead || s.sender.isUrgent || s.sender.unsent != nil && !hasPendingFlush
	s.sender.mutex.Unlock()
	if mustSend {
		s.sendResponses()
	}
}

// advanceWaitingTasks releases the leading tasks that have their data, and solicits data for the next ones.
func (s *Session) advanceWaitingTasks() {
	queue := &s.queue
	for len(queue.waiting) > 0 && queue.waiting[0].getMissingLength() == 0 {
		s.addToBatch(queue.waiting[0].Task)
		queue.waiting[0] = nil
		queue.waiting = queue.waiting[1:]
	}
	solicitedLength := 0
	for _, task := range queue.waiting[:min(len(queue.waiting), maxSolicitedTaskCount)] {
		if task.flags&iscsi.FlagWrite == 0 {
			continue
		}
		if solicitedLength += task.expectedLength; solicitedLength > MaxTransferLength {
			break
		}
		if task.getMissingLength() > 0 && len(task.Data) >= task.burstEnd {
			s.solicitBurst(task)
		}
	}
	previousLength := queue.bufferedLength
	queue.bufferedLength = 0
	for _, task := range queue.waiting {
		queue.bufferedLength += cap(task.Data)
	}
	s.AddBufferedLength(queue.bufferedLength - previousLength)
}

// solicitBurst queues an R2T (§11.8).
func (s *Session) solicitBurst(task *waitingTask) {
	length := min(task.getMissingLength(), s.parameters.maxBurstLength)
	s.queue.lastTransferTag = (s.queue.lastTransferTag + 1) % iscsi.ReservedTag
	task.Data = slices.Grow(task.Data, task.getMissingLength())
	task.burstEnd, task.transferTag, task.nextDataSN = len(task.Data)+length, s.queue.lastTransferTag, 0

	header := iscsi.NewHeader(iscsi.OpR2T, iscsi.FlagFinal, 0)
	header.SetLUN(task.LUN)
	header.Set(iscsi.FieldTaskTag, task.tag)
	header.Set(iscsi.FieldTransferTag, task.transferTag)
	header.Set(iscsi.FieldDataSN, task.nextR2TSN)
	header.Set(iscsi.FieldBufferOffset, uint32(len(task.Data)))
	header.Set(iscsi.FieldDesiredLength, uint32(length))
	task.nextR2TSN++
	s.queuePDU(&header, nil)
}

func (s *Session) handleDataOut(request pdu) error {
	header := request.header
	index := slices.IndexFunc(s.queue.waiting, func(task *waitingTask) bool { return task.tag == header.Get(iscsi.FieldTaskTag) })
	if index < 0 {
		return nil // The task was aborted while this PDU was in flight.
	}
	task := s.queue.waiting[index]
	offset := int(header.Get(iscsi.FieldBufferOffset))
	if header.Get(iscsi.FieldTransferTag) != task.transferTag || offset != len(task.Data) || offset+len(request.data) > task.burstEnd {
		return fmt.Errorf("%w: Data-Out of %d bytes at offset %d answers no R2T", errProtocol, len(request.data), offset)
	}
	if header.Flags()&iscsi.FlagFinal != 0 && offset+len(request.data) < task.burstEnd { // §11.8
		return fmt.Errorf("%w: the final Data-Out ends at offset %d, expected %d", errProtocol, offset+len(request.data), task.burstEnd)
	}
	task.Data = append(task.Data, request.data...)
	task.hasSequenceError = task.hasSequenceError || header.Get(iscsi.FieldDataSN) != task.nextDataSN
	task.nextDataSN++
	if task.hasSequenceError && len(task.Data) == task.burstEnd { // §7.9
		s.Complete(&task.Task, Result{Err: scsi.SenseProtocolServiceCRCError.Err()})
		s.queue.waiting = slices.Delete(s.queue.waiting, index, index+1)
	}
	s.advanceWaitingTasks()
	return nil
}

// abortTasks ends the matching tasks received so far, and reports whether it aborted any.
func (s *Session) abortTasks(matches func(*Task) bool) bool {
	s.executeBatch()
	s.isInDevice.Store(true)
	hasAborted := s.nexus.AbortTasks(matches)
	s.isInDevice.Store(false)
	s.queue.waiting = slices.DeleteFunc(s.queue.waiting, func(task *waitingTask) bool {
		if !matches(&task.Task) {
			return false
		}
		s.Discard(&task.Task)
		hasAborted = true
		return true
	})
	s.advanceWaitingTasks()
	return hasAborted
}
