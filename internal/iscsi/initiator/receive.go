package initiator

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/scsi"
)

// maxReplyCount bounds the PDUs that a target can solicit without reading them.
const maxReplyCount = 1 << 14

// receiver is the state of a session's reading goroutine.
type receiver struct {
	*Session
	reader *bufio.Reader
	header iscsi.Header
	data   []byte // Data segment of the current PDU, unless it is a Data-In.
	// mustSend is set when a PDU solicited a reply or opened the command window.
	mustSend bool
	// hasWritten is set once a command with output data has returned GOOD.
	hasWritten bool
}

func (r *receiver) run() {
	var err error
	receiveOnLoop := r.conn.NewLoopReceiver(r.reader, func() (canContinue bool) {
		canContinue, err = r.receiveBufferedPDUs()
		return canContinue
	})
	for err == nil {
		if r.reader.Buffered() < iscsi.HeaderSize {
			r.sendSolicited()
			receiveOnLoop()
		}
		if err == nil {
			err = r.receivePDU()
		}
	}
	r.end(err)
}

// receiveBufferedPDUs runs on the event loop. It cannot continue at a PDU that is larger than the buffer.
func (r *receiver) receiveBufferedPDUs() (canContinue bool, err error) {
	size := 0
	for r.reader.Buffered() >= iscsi.HeaderSize {
		buffered, _ := r.reader.Peek(iscsi.HeaderSize)
		header := (*iscsi.Header)(buffered)
		size = iscsi.HeaderSize + header.AdditionalLength() + header.DataLength() + iscsi.PaddingLength(header.DataLength())
		if size > r.reader.Buffered() {
			break
		}
		err = r.receivePDU()
		if err != nil {
			return false, err
		}
	}
	r.sendSolicited()
	return size <= r.reader.Size(), nil
}

func (r *receiver) sendSolicited() {
	if r.mustSend {
		r.mustSend = false
		r.Send()
	}
}

func (r *receiver) readHeader() error {
	if _, err := io.ReadFull(r.reader, r.header[:]); err != nil {
		return err
	}
	if length := r.header.DataLength(); length > maxSegmentLength {
		return fmt.Errorf("data segment of %d bytes exceeds MaxRecvDataSegmentLength %d", length, maxSegmentLength)
	}
	_, err := r.reader.Discard(r.header.AdditionalLength())
	return err
}

func (r *receiver) readDataInto(buffer []byte) error {
	if _, err := io.ReadFull(r.reader, buffer); err != nil {
		return err
	}
	_, err := r.reader.Discard(iscsi.PaddingLength(len(buffer)))
	return err
}

func (r *receiver) readData() error {
	length := r.header.DataLength()
	r.data = slices.Grow(r.data[:0], length)[:length]
	return r.readDataInto(r.data)
}

func (r *receiver) receivePDU() error {
	if err := r.readHeader(); err != nil {
		return err
	}
	opcode := r.header.Opcode()
	if opcode == iscsi.OpDataIn {
		return r.receiveDataIn()
	}
	if err := r.readData(); err != nil {
		return err
	}
	switch opcode {
	case iscsi.OpResponse:
		return r.handleResponse()
	case iscsi.OpR2T:
		return r.handleR2T()
	case iscsi.OpNOPIn:
		return r.handleNOPIn()
	}
	// At ErrorRecoveryLevel 0, a new session is a valid answer to a Reject or
	// to any Asynchronous Message (§7.1.4.4).
	return fmt.Errorf("unexpected PDU with opcode %02Xh, reason %02Xh", byte(opcode), r.header[2])
}

// updateWindowLocked applies the sequence numbers of the current PDU (§4.2.2).
func (r *receiver) updateWindowLocked(hasStatus bool) {
	r.silentTicks = 0
	if hasStatus {
		r.expStatSN = r.header.Get(iscsi.FieldStatSN) + 1
	}
	maxCmdSN := r.header.Get(iscsi.FieldMaxCmdSN)
	if isValid := !iscsi.IsSerialLess(maxCmdSN+1, r.header.Get(iscsi.FieldExpCmdSN)); isValid && iscsi.IsSerialLess(r.maxCmdSN, maxCmdSN) {
		r.mustSend = r.mustSend || iscsi.IsSerialLess(r.maxCmdSN, r.cmdSN)
		r.maxCmdSN = maxCmdSN
	}
}

// findTask returns the command that the current PDU names. With hasStatus, it
// also releases the task tag, and the caller must complete the command.
func (r *receiver) findTask(hasStatus bool) (*Command, error) {
	tag := r.header.Get(iscsi.FieldTaskTag)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if tag >= uint32(len(r.tasks)) || r.tasks[tag] == nil {
		return nil, fmt.Errorf("PDU with opcode %02Xh names unknown task tag %#x", byte(r.header.Opcode()), tag)
	}
	r.updateWindowLocked(hasStatus)
	if r.limits.isFencefsUnit && r.header.Opcode() == iscsi.OpResponse {
		r.raiseFlushReceiptLocked(r.header.FlushReceipt())
	}
	command := r.tasks[tag]
	if hasStatus {
		r.tasks[tag] = nil
		r.freeTags = append(r.freeTags, tag)
		r.hasNeighbor = r.header.Flags()&iscsi.FlagNeighbor != 0
		if !r.limits.isFencefsUnit {
			r.probeTicks = 0
			r.sequencer.complete(command, &r.waiting)
			r.mustSend = r.mustSend || r.waiting.head != nil
		}
	}
	return command, nil
}

func (r *receiver) handleResponse() error {
	if response := r.header[2]; response != 0 {
		return fmt.Errorf("target failure, iSCSI response %02Xh", response)
	}
	const senseLengthSize = 2 // §11.4.7
	senseData := r.data[min(senseLengthSize, len(r.data)):]
	sense := scsi.ParseSense(senseData)
	// Only one command gets this report, but every user of the session has to replay its unsynced writes (safety rule 10).
	if scsi.IsDeferredError(senseData) || sense.IsReset() && r.hasWritten {
		return fmt.Errorf("the target may have lost writes that returned GOOD: %v", sense)
	}
	// Its users verify the logical unit after each login.
	if sense == scsi.SenseReportedLUNsChanged && r.hasWritten {
		return fmt.Errorf("the LUN may lead to another logical unit now: %v", sense)
	}
	if sense.ReportsAbortedCommands() && !r.limits.isFencefsUnit && r.countSentCommands() > 1 {
		return fmt.Errorf("the target may have aborted other commands without a status: %v", sense)
	}
	return r.completeTask(sense)
}

func (s *Session) countSentCommands() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.tasks) - len(s.freeTags)
}

func (r *receiver) completeTask(sense scsi.Sense) error {
	command, err := r.findTask(true)
	if err != nil {
		return err
	}
	var result error
	if status := r.header.Status(); status != scsi.StatusGood {
		result = &scsi.StatusError{Status: status, Sense: sense}
		if command.CDB.Opcode() == scsi.OpSynchronizeCache10 && scsi.IsRejection(result) {
			// The target may have dropped cached writes, and need not report that to the next flush.
			err = errors.New("a flush failed, so the target may have lost writes that returned GOOD")
			r.fail(err)
		}
	} else if r.isTruncated(command) {
		err = fmt.Errorf("command %02Xh returned GOOD without transferring all its data", byte(command.CDB.Opcode()))
		r.fail(err)
		result = r.Err()
	} else if command.isWrite() {
		r.hasWritten = true
	}
	r.completeCommand(command, result)
	return err
}

// isTruncated reports a short transfer of sectors. Other commands may
// legitimately return less than their allocation length.
func (r *receiver) isTruncated(command *Command) bool {
	switch command.CDB.Opcode() {
	case scsi.OpRead16:
		return command.InputLength < len(command.Input)
	case scsi.OpWrite16:
		return r.header.Flags()&(iscsi.FlagUnderflow|iscsi.FlagOverflow) != 0
	}
	return false
}

func (r *receiver) receiveDataIn() error {
	command, err := r.findTask(false)
	if err != nil {
		return err
	}
	offset, length := int(r.header.Get(iscsi.FieldBufferOffset)), r.header.DataLength()
	if offset != command.InputLength || length > len(command.Input)-offset {
		return fmt.Errorf("received Data-In of %d bytes at offset %d, expected offset %d of %d bytes",
			length, offset, command.InputLength, len(command.Input))
	}
	if err := r.readDataInto(command.Input[offset : offset+length]); err != nil {
		return err
	}
	command.InputLength += length
	if r.header.Flags()&iscsi.FlagStatus == 0 {
		return nil
	}
	return r.completeTask(scsi.Sense{})
}

// handleR2T queues the solicited data (§11.8). It copies the data, because the
// target may complete the command before the Data-Out PDUs are written.
func (r *receiver) handleR2T() error {
	command, err := r.findTask(false)
	if err != nil {
		return err
	}
	offset := int(r.header.Get(iscsi.FieldBufferOffset))
	end := offset + int(r.header.Get(iscsi.FieldDesiredLength))
	if end == offset || end > len(command.Output) {
		return fmt.Errorf("R2T for bytes %d to %d of a command with %d", offset, end, len(command.Output))
	}
	var burst []pdu
	for data := range slices.Chunk(slices.Clone(command.Output[offset:end]), r.limits.segmentLength) {
		var flags byte
		if offset+len(data) == end {
			flags = iscsi.FlagFinal
		}
		header := iscsi.NewHeader(iscsi.OpDataOut, flags, len(data))
		header.SetLUN(r.lun)
		header.Set(iscsi.FieldTaskTag, r.header.Get(iscsi.FieldTaskTag))
		header.Set(iscsi.FieldTransferTag, r.header.Get(iscsi.FieldTransferTag))
		header.Set(iscsi.FieldDataSN, uint32(len(burst)))
		header.Set(iscsi.FieldBufferOffset, uint32(offset))
		burst = append(burst, pdu{header, data})
		offset += len(data)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.queueRepliesLocked(burst...)
}

func (r *receiver) handleNOPIn() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateWindowLocked(r.header.Get(iscsi.FieldTaskTag) != iscsi.ReservedTag)
	if transferTag := r.header.Get(iscsi.FieldTransferTag); transferTag != iscsi.ReservedTag {
		return r.queueRepliesLocked(newNOPOut(r.header.LUN(), iscsi.ReservedTag, transferTag))
	}
	return nil
}

func (r *receiver) queueRepliesLocked(replies ...pdu) error {
	if len(r.replies) > maxReplyCount {
		return fmt.Errorf("target solicited more than %d PDUs without reading them", maxReplyCount)
	}
	r.replies = append(r.replies, replies...)
	r.mustSend = true
	return nil
}
