package initiator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/scsi"
)

const thirdPartyAnswer = "NotUnderstood"

func newWrite(isOrdered bool) Command {
	return Command{CDB: scsi.NewWrite(0, 1), Output: make([]byte, 512), Ordered: isOrdered}
}

// receiveCommands returns the commands that the session has sent since the last call.
func (s *scriptedTarget) receiveCommands(expected ...scsi.Opcode) (commands []pdu) {
	s.t.Helper()
	var opcodes []scsi.Opcode
	for synctest.Wait(); len(s.requests) > 0; {
		command := <-s.requests
		commands, opcodes = append(commands, command), append(opcodes, command.header.CDB().Opcode())
	}
	if !slices.Equal(opcodes, expected) {
		s.t.Fatalf("received the opcodes %x, expected %x", opcodes, expected)
	}
	return commands
}

// openWindow lets the session send any number of commands.
func (s *scriptedTarget) openWindow(session *Session) {
	s.maxCmdSN = 1000
	s.startCommand(session, Command{CDB: scsi.NewTestUnitReady()})
	s.sendPDU(goodResponse, (<-s.requests).getTaskTag(), nil)
	s.expectResult(nil)
}

func TestThirdPartyTargetGetsOrderedCommandsOnlyAfterEarlierWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, target := logInToScriptedTarget(t, 0, thirdPartyAnswer)
		target.openWindow(session)
		target.startCommand(session, newWrite(false))
		target.startCommand(session, newWrite(true))
		target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache(), Ordered: true})
		target.startCommand(session, Command{CDB: scsi.NewRead(0, 0)})
		first := target.receiveCommands(scsi.OpWrite16, scsi.OpRead16)[0]
		target.sendPDU(goodResponse, first.getTaskTag(), nil)
		second := target.receiveCommands(scsi.OpWrite16)[0]
		target.sendPDU(goodResponse, second.getTaskTag(), nil)
		target.receiveCommands(scsi.OpSynchronizeCache10)
		target.expectResult(nil)
		target.expectResult(nil)

		target.startCommand(session, newWrite(false))
		target.startCommand(session, newWrite(true))
		session.Close()
		for range 4 {
			target.expectResult(ErrSessionLost)
		}
	})
}

func TestOnlyAFencefsUnitIsTrustedWithOrderingAndUnmap(t *testing.T) {
	for answer, isTrusted := range map[string]bool{"5.ab": true, thirdPartyAnswer: false} {
		synctest.Test(t, func(t *testing.T) {
			session, target := logInToScriptedTarget(t, 0, answer)
			target.startCommand(session, Command{CDB: scsi.NewWriteZeroes(0, 8), Output: make([]byte, 512), MustZero: true})
			zeroing := target.receiveCommands(scsi.OpWriteSame16)[0]
			if hasUnmap := zeroing.header.CDB()[1]&scsi.FlagUnmap != 0; hasUnmap != isTrusted {
				t.Errorf("answer %q: UNMAP bit is %v, expected %v", answer, hasUnmap, isTrusted)
			}
			target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache(), Ordered: true})
			if !isTrusted {
				target.receiveCommands()
			} else if flags := target.receiveCommands(scsi.OpSynchronizeCache10)[0].header.Flags(); flags != iscsi.FlagFinal|iscsi.AttributeOrdered {
				t.Errorf("the flush has flags %#x, expected ORDERED", flags)
			}
		})
	}
}

func TestSequencerReleasesACommandExactlyWhenEarlierWritesHaveCompleted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q sequencer
	var ready commandQueue
	var uncompleted, sent []*Command
	for range 5000 {
		if len(sent) > 0 && random.IntN(2) == 0 {
			command := sent[random.IntN(len(sent))]
			isCompleted := func(other *Command) bool { return other == command }
			sent, uncompleted = slices.DeleteFunc(sent, isCompleted), slices.DeleteFunc(uncompleted, isCompleted)
			q.complete(command, &ready)
		} else {
			command := &Command{Output: make([]byte, random.IntN(2)), Ordered: random.IntN(3) == 0}
			uncompleted = append(uncompleted, command)
			q.add(command, &ready)
		}
		for ready.head != nil {
			sent = append(sent, ready.pop())
		}
		for index, command := range uncompleted {
			mustWait := command.Ordered && slices.ContainsFunc(uncompleted[:index], (*Command).isWrite)
			if isSent := slices.Contains(sent, command); isSent == mustWait {
				t.Fatalf("command %d of %d: sent is %v, expected %v", index, len(uncompleted), isSent, !mustWait)
			}
		}
	}
}

func TestOnlyARejectedFlushEndsTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, target := startSession(t, 0)
		senseData := scsi.SenseWriteError.AppendFixed([]byte{0, scsi.FixedSenseSize})
		response := iscsi.NewHeader(iscsi.OpResponse, iscsi.FlagFinal, len(senseData))
		response[3] = byte(scsi.StatusCheckCondition)
		for _, command := range []Command{newWrite(false), {CDB: scsi.NewSynchronizeCache()}} {
			target.startCommand(session, command)
			target.sendPDU(response, (<-target.requests).getTaskTag(), senseData)
			if err := <-target.results; !scsi.IsRejection(err) {
				t.Fatalf("result %v, expected a rejection", err)
			}
			if isLost := session.Err() != nil; isLost == command.isWrite() {
				t.Errorf("after opcode %x failed, the session's error is %v", command.CDB.Opcode(), session.Err())
			}
		}
	})
}

// The target drops the commands of its first 5 s, as after a reset with TAS = 0, and always answers pings.
func TestSilentlyAbortedCommandEndsTheSession(t *testing.T) {
	for sense, expected := range map[scsi.Sense]error{{}: nil, scsi.SenseLogicalUnitReset: ErrSessionLost, {Key: scsi.UnitAttention, Code: 0x2f00}: ErrSessionLost} {
		synctest.Test(t, func(t *testing.T) {
			session, target := logInToScriptedTarget(t, time.Second, "NotUnderstood")
			target.maxCmdSN = 100
			target.startCommand(session, newWrite(false))
			write, startTime := <-target.requests, time.Now()
			for request := range target.requests {
				response, data := goodResponse, []byte(nil)
				switch {
				case time.Since(startTime) > time.Minute: // It was only slow.
					target.sendPDU(goodResponse, write.getTaskTag(), nil)
					session.Close()
					continue
				case request.header.Opcode() == iscsi.OpNOPOut:
					response = iscsi.NewHeader(iscsi.OpNOPIn, iscsi.FlagFinal, 0)
					response.Set(iscsi.FieldTransferTag, iscsi.ReservedTag)
				case time.Since(startTime) < 5*time.Second && expected != nil:
					continue
				case expected != nil:
					data = sense.AppendFixed([]byte{0, scsi.FixedSenseSize})
					response = iscsi.NewHeader(iscsi.OpResponse, iscsi.FlagFinal, len(data))
					response[3] = byte(scsi.StatusCheckCondition)
				}
				target.sendPDU(response, request.getTaskTag(), data)
			}
			target.expectResult(expected)
		})
	}
}
