package initiator

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/scsi"
)

const maxIdentificationSize = 4096

// identityGuard withholds each GOOD status, and the rejection of a read, until an INQUIRY that was sent after it has returned the
// expected designator. A target can map a LUN to another logical unit without ending the session, or reporting that.
// It belongs to the receiver.
type identityGuard struct {
	designator []byte
	inquiry    Command
	// covered completed before the running inquiry was sent, and uncovered after that.
	covered, uncovered      commandQueue
	isRunning, needsAnother bool
}

// RequireDesignator makes every later command but a write succeed only if the LUN still has designator after it.
// Otherwise the session ends. That takes a second round trip, which concurrent commands share. Call it at most once.
func (s *Session) RequireDesignator(designator []byte) {
	guard := &identityGuard{designator: designator}
	guard.inquiry = Command{
		CDB: scsi.NewInquiryVPD(scsi.DeviceIdentificationPage, maxIdentificationSize), Input: make([]byte, maxIdentificationSize),
		Completer: CompleterFunc(func(_ *Command, err error) { guard.completeInquiry(s, err) }),
	}
	s.guard.Store(guard)
}

// completeCommand passes the result of command to its Completer, now or after the next inquiry.
func (r *receiver) completeCommand(command *Command, result error) {
	if result == nil && r.stamper.Load().withholdsStatus(command) { // The flush of the stamp is guarded.
		return
	}
	guard := r.guard.Load()
	isRejectedRead := result != nil && command.CDB.Opcode() == scsi.OpRead16 && scsi.IsRejection(result)
	if guard == nil || result != nil && !isRejectedRead || command == &guard.inquiry {
		command.Completer.Complete(command, result)
		return
	}
	// A write is saved only by a flush, whose rejection must not overtake its status. It still starts an inquiry.
	if opcode := command.CDB.Opcode(); opcode == scsi.OpWrite16 || opcode == scsi.OpWriteSame16 {
		defer command.Completer.Complete(command, nil)
	} else {
		command.result = result
		guard.uncovered.push(command)
	}
	if guard.needsAnother = true; !guard.isRunning {
		guard.coverCommands(r.Session)
	}
}

func (g *identityGuard) coverCommands(s *Session) {
	g.covered, g.uncovered = g.uncovered, commandQueue{}
	if g.isRunning, g.needsAnother = g.needsAnother, false; g.isRunning {
		g.sendInquiry(s)
	}
}

func (g *identityGuard) sendInquiry(s *Session) {
	s.Enqueue(&g.inquiry)
	s.Send()
}

func (g *identityGuard) completeInquiry(s *Session, err error) {
	isExpected := func(designator scsi.Designator) bool { return bytes.Equal(designator.Value, g.designator) }
	switch {
	case scsi.HasStatus(err, scsi.StatusBusy), scsi.HasStatus(err, scsi.StatusTaskSetFull):
		g.sendInquiry(s)
	case err != nil:
		s.fail(fmt.Errorf("read the designator: %s", err.Error())) // Its status must not pass for that of another command.
	case !slices.ContainsFunc(scsi.ListUnitDesignators(g.inquiry.Input[:g.inquiry.InputLength]), isExpected):
		s.fail(fmt.Errorf("the LUN no longer has designator %x", g.designator))
	default:
		confirmed := g.covered
		g.coverCommands(s)
		for confirmed.head != nil {
			command := confirmed.pop()
			command.Completer.Complete(command, command.result)
		}
	}
}
