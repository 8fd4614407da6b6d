package initiator

import (
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/scsi"
)

func TestCommandSucceedsOnlyAfterALaterInquiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, target := logInToScriptedTarget(t, 0, thirdPartyAnswer)
		target.openWindow(session)
		session.RequireDesignator([]byte{1})
		target.startCommand(session, newWrite(false))
		target.sendPDU(goodResponse, target.receiveCommands(scsi.OpWrite16)[0].getTaskTag(), nil)
		target.expectResult(nil)
		target.answerInquiry(target.receiveCommands(scsi.OpInquiry)[0], 1)

		target.startCommand(session, Command{CDB: scsi.NewRead(0, 0)})
		target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache()})
		for _, command := range target.receiveCommands(scsi.OpRead16, scsi.OpSynchronizeCache10) {
			target.sendPDU(goodResponse, command.getTaskTag(), nil)
		}
		target.answerInquiry(target.receiveCommands(scsi.OpInquiry)[0], 1) // It was sent before the status of the flush.
		target.expectResult(nil)
		target.answerInquiry(target.receiveCommands(scsi.OpInquiry)[0], 2)
		target.expectResult(ErrSessionLost)
	})
}

func TestReadIsRejectedOnlyAfterALaterInquiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, target := logInToScriptedTarget(t, 0, thirdPartyAnswer)
		target.openWindow(session)
		session.RequireDesignator([]byte{1})
		senseData := scsi.SenseWriteError.AppendFixed([]byte{0, scsi.FixedSenseSize})
		response := iscsi.NewHeader(iscsi.OpResponse, iscsi.FlagFinal, len(senseData))
		response[3] = byte(scsi.StatusCheckCondition)
		for _, designator := range []byte{1, 2} {
			target.startCommand(session, Command{CDB: scsi.NewRead(0, 0)})
			target.sendPDU(response, target.receiveCommands(scsi.OpRead16)[0].getTaskTag(), senseData)
			target.answerInquiry(target.receiveCommands(scsi.OpInquiry)[0], designator)
			if err := <-target.results; err == nil || scsi.IsRejection(err) != (designator == 1) {
				t.Errorf("designator %d: result %v; expected a rejection for 1, otherwise a lost session", designator, err)
			}
		}
	})
}

func (s *scriptedTarget) answerInquiry(inquiry pdu, designator byte) {
	page := []byte{0, scsi.DeviceIdentificationPage, 0, 5, 1, scsi.DesignatorNAA, 0, 1, designator}
	s.sendPDU(iscsi.NewHeader(iscsi.OpDataIn, iscsi.FlagFinal|iscsi.FlagStatus, len(page)), inquiry.getTaskTag(), page)
}
