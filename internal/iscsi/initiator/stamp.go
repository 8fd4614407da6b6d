package initiator

import (
	"context"
	"encoding/binary"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// A third-party target has no flush counter, so each host keeps one in a block of its own there (safety rule 13).
// It is written after a flush, and flushed in turn, so a copy of the disk that has it has every earlier saved write.

const flushStampMagic = "fencefs-flush-1\n"

// flushStamper withholds the GOOD status of each flush until a later stamp is durable. It belongs to the receiver.
type flushStamper struct {
	session      *Session
	receipt      base.FlushReceipt // Of the latest stamp that was sent.
	storeReceipt func(base.FlushReceipt)
	write, flush Command
	// covered completed before the running stamp was sent, and uncovered after that. No stamp runs while covered is empty.
	covered, uncovered commandQueue
}

// ReadFlushStamp returns the counter in the block at offset, or 0 if that has none.
func (s *Session) ReadFlushStamp(ctx context.Context, offset base.DeviceOffset) (base.FlushCounter, error) {
	block, err := s.Query(ctx, scsi.NewRead(offset.LBA(), base.BlockSize/base.SectorSize), base.BlockSize, base.BlockSize)
	if err != nil || string(block[:len(flushStampMagic)]) != flushStampMagic {
		return 0, err
	}
	return base.FlushCounter(binary.BigEndian.Uint64(block[len(flushStampMagic):])), nil
}

// StampFlushes makes every later flush succeed only once the block at offset has a new counter, above that of last, and storeReceipt
// has received it. A rejection of that write fails the flush. Concurrent flushes share a stamp. Call it at most once.
func (s *Session) StampFlushes(offset base.DeviceOffset, last base.FlushReceipt, storeReceipt func(base.FlushReceipt)) {
	stamper := &flushStamper{session: s, receipt: last, storeReceipt: storeReceipt}
	block := make([]byte, base.BlockSize) // A target cannot write part of an unreadable block.
	copy(block, flushStampMagic)
	stamper.write = Command{CDB: scsi.NewWrite(offset.LBA(), base.BlockSize/base.SectorSize), Output: block, Completer: stamper}
	stamper.flush = Command{CDB: scsi.NewSynchronizeCache(), Completer: stamper}
	s.stamper.Store(stamper)
}

// withholdsStatus takes command, which has returned GOOD, if it is a flush that needs a stamp.
func (f *flushStamper) withholdsStatus(command *Command) bool {
	if f == nil || command == &f.flush || command.CDB.Opcode() != scsi.OpSynchronizeCache10 {
		return false
	}
	if f.uncovered.push(command); f.covered.head == nil {
		f.startStamp()
	}
	return true
}

func (f *flushStamper) startStamp() {
	f.covered, f.uncovered = f.uncovered, commandQueue{}
	f.receipt.Counter++
	binary.BigEndian.PutUint64(f.write.Output[len(flushStampMagic):], uint64(f.receipt.Counter))
	f.sendCommand(&f.write)
}

func (f *flushStamper) sendCommand(command *Command) {
	f.session.Enqueue(command)
	f.session.Send()
}

// Complete implements Completer for the two commands of a stamp.
func (f *flushStamper) Complete(command *Command, err error) {
	if err == nil && command == &f.write {
		f.sendCommand(&f.flush)
		return
	}
	if err == nil {
		f.storeReceipt(f.receipt)
	}
	finished := f.covered
	f.covered = commandQueue{}
	if sessionError := f.session.Err(); sessionError != nil {
		defer f.uncovered.completeAll(sessionError)
		f.uncovered = commandQueue{}
	} else if f.uncovered.head != nil {
		f.startStamp()
	}
	finished.completeAll(err)
}
