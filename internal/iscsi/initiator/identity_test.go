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
		answerInquiry := func(inquiry pdu, designator byte) {
			page := []byte{0, scsi.DeviceIdentificationPage, 0, 5, 1, scsi.DesignatorNAA, 0, 1, designator}
			target.sendPDU(iscsi.NewHeader(iscsi.OpDataIn, iscsi.FlagFinal|iscsi.FlagStatus, len(page)), inquiry.getTaskTag(), page)
		}
		target.startCommand(session, newWrite(false))
		target.sendPDU(goodResponse, target.receiveCommands(scsi.OpWrite16)[0].getTaskTag(), nil)
		target.expectResult(nil)
		answerInquiry(target.receiveCommands(scsi.OpInquiry)[0], 1)

		target.startCommand(session, Command{CDB: scsi.NewRead(0, 0)})
		target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache()})
		for _, command := range target.receiveCommands(scsi.OpRead16, scsi.OpSynchronizeCache10) {
			target.sendPDU(goodResponse, command.getTaskTag(), nil)
		}
		answerInquiry(target.receiveCommands(scsi.OpInquiry)[0], 1) // It was sent before the status of the flush.
		target.expectResult(nil)
		answerInquiry(target.receiveCommands(scsi.OpInquiry)[0], 2)
		target.expectResult(ErrSessionLost)
	})
}
