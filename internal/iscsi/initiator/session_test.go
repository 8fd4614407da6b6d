package initiator

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
)

// scriptedTarget is the far end of a session, driven PDU by PDU by the test.
type scriptedTarget struct {
	t        *testing.T
	conn     net.Conn
	requests chan pdu
	results  chan error
	maxCmdSN uint32
}

// startSession logs in to a target with 512-byte data segments and a window of 2 commands.
func startSession(t *testing.T, silenceTimeout time.Duration) (*Session, *scriptedTarget) {
	return logInToScriptedTarget(t, silenceTimeout, "5.ab")
}

// logInToScriptedTarget is startSession for a target that answers iscsi.KeyFlushReceipt with receiptAnswer.
func logInToScriptedTarget(t *testing.T, silenceTimeout time.Duration, receiptAnswer string) (*Session, *scriptedTarget) {
	local, remote := net.Pipe()
	return logInOver(t, local, remote, silenceTimeout, receiptAnswer)
}

func logInOver(t *testing.T, local, remote net.Conn, silenceTimeout time.Duration, receiptAnswer string) (*Session, *scriptedTarget) {
	target := &scriptedTarget{t: t, conn: remote, requests: make(chan pdu, 16), results: make(chan error, 16), maxCmdSN: 1}
	go target.readRequests(receiptAnswer)
	session, err := Login(t.Context(), Config{
		Portals:        []string{"down", "up"},
		SilenceTimeout: silenceTimeout,
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			if address == "down" {
				return nil, errors.New("connection refused")
			}
			return local, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session, target
}

func (s *scriptedTarget) readRequests(receiptAnswer string) {
	defer close(s.requests)
	for {
		var header iscsi.Header
		if _, err := io.ReadFull(s.conn, header[:]); err != nil {
			return
		}
		data := make([]byte, header.DataLength()+iscsi.PaddingLength(header.DataLength()))
		if _, err := io.ReadFull(s.conn, data); err != nil {
			return
		}
		if header.Opcode() != iscsi.OpLoginRequest {
			s.requests <- pdu{header, data[:header.DataLength()]}
			continue
		}
		answer := iscsi.Text{{Key: "MaxRecvDataSegmentLength", Value: "512"}, {Key: iscsi.KeyFlushReceipt, Value: receiptAnswer}}.Encode()
		s.sendPDU(iscsi.NewHeader(iscsi.OpLoginResponse, header.Flags(), len(answer)), 0, answer)
	}
}

func (s *scriptedTarget) sendPDU(header iscsi.Header, taskTag uint32, data []byte) {
	header.Set(iscsi.FieldTaskTag, taskTag)
	header.Set(iscsi.FieldMaxCmdSN, s.maxCmdSN)
	_, _ = s.conn.Write(slices.Concat(header[:], data, padding[:iscsi.PaddingLength(len(data))])) // The session may close first.
}

func (p pdu) getTaskTag() uint32 { return p.header.Get(iscsi.FieldTaskTag) }

func (s *scriptedTarget) Complete(_ *Command, err error) { s.results <- err }

func (s *scriptedTarget) startCommand(session *Session, command Command) {
	command.Completer = s
	session.Enqueue(&command)
	session.Send()
}

func (s *scriptedTarget) expectResult(expected error) {
	s.t.Helper()
	if err := <-s.results; !errors.Is(err, expected) {
		s.t.Fatalf("command result %v, expected %v", err, expected)
	}
}

var goodResponse = iscsi.NewHeader(iscsi.OpResponse, iscsi.FlagFinal, 0)

func TestCommandsWaitForTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, target := startSession(t, 0)
		for range 3 {
			target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache()})
		}
		if synctest.Wait(); len(target.requests) != 2 {
			t.Fatalf("sent %d commands into a window of 2", len(target.requests))
		}
		target.maxCmdSN++
		response := goodResponse
		response.SetFlushReceipt(base.FlushReceipt{Counter: 9})
		target.sendPDU(response, 0, nil)
		target.expectResult(nil)
		if synctest.Wait(); len(target.requests) != 3 || session.FlushReceipt().Counter != 9 {
			t.Fatalf("sent %d commands, flush counter %d; expected 3 and 9", len(target.requests), session.FlushReceipt().Counter)
		}

		target.conn.Close()
		<-session.Done()
		target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache()})
		for range 3 {
			target.expectResult(ErrSessionLost)
		}
	})
}

func TestR2TSolicitsTheRestOfAWrite(t *testing.T) {
	session, target := startSession(t, 0)
	expected := slices.Concat(bytes.Repeat([]byte{1}, 512), bytes.Repeat([]byte{2}, 512), bytes.Repeat([]byte{3}, 512))
	target.startCommand(session, Command{CDB: scsi.NewWrite(0, 3), Output: expected})
	command := <-target.requests
	r2t := iscsi.NewHeader(iscsi.OpR2T, iscsi.FlagFinal, 0)
	r2t.Set(iscsi.FieldBufferOffset, 512)
	r2t.Set(iscsi.FieldDesiredLength, 1024)
	target.sendPDU(r2t, 0, nil)
	first, last := <-target.requests, <-target.requests
	if !bytes.Equal(slices.Concat(command.data, first.data, last.data), expected) {
		t.Error("the data segments differ from Output")
	}
	if first.header.Flags() != 0 || last.header.Flags() != iscsi.FlagFinal || last.header.Get(iscsi.FieldDataSN) != 1 {
		t.Errorf("Data-Out headers %x and %x, expected the second to be final with DataSN 1", first.header, last.header)
	}
	target.sendPDU(goodResponse, 0, nil)
	target.expectResult(nil)
}

func TestMalformedReplyNeverCompletesAReadAsGood(t *testing.T) {
	const finalFlags = iscsi.FlagFinal | iscsi.FlagStatus
	for name, reply := range map[string]struct {
		header  iscsi.Header
		taskTag uint32
	}{
		"no data":           {goodResponse, 0},
		"short data":        {iscsi.NewHeader(iscsi.OpDataIn, finalFlags, 256), 0},
		"excess data":       {iscsi.NewHeader(iscsi.OpDataIn, finalFlags, 1024), 0},
		"unknown task":      {iscsi.NewHeader(iscsi.OpDataIn, finalFlags, 512), 7},
		"oversized segment": {iscsi.NewHeader(iscsi.OpResponse, iscsi.FlagFinal, maxSegmentLength+4), 0},
	} {
		t.Run(name, func(t *testing.T) {
			session, target := startSession(t, 0)
			target.startCommand(session, Command{CDB: scsi.NewRead(0, 1), Input: make([]byte, 512)})
			<-target.requests
			target.sendPDU(reply.header, reply.taskTag, make([]byte, reply.header.DataLength()))
			target.expectResult(ErrSessionLost)
		})
	}
}

func TestPossibleLossOfCachedWritesEndsTheSession(t *testing.T) {
	powerOn, deferredError := scsi.Sense{Key: scsi.UnitAttention, Code: 0x2901}.AppendFixed(nil), scsi.SenseWriteError.AppendFixed(nil)
	deferredError[0] |= 1
	for name, senseData := range map[string][]byte{"power on": powerOn, "deferred error": deferredError, "remapped LUN": scsi.SenseReportedLUNsChanged.AppendFixed(nil)} {
		t.Run(name, func(t *testing.T) {
			session, target := startSession(t, 0)
			target.maxCmdSN = 9
			runCommand := func(command Command, senseData []byte) error {
				target.startCommand(session, command)
				tag, response := (<-target.requests).getTaskTag(), goodResponse
				if senseData != nil {
					senseData = append([]byte{0, scsi.FixedSenseSize}, senseData...)
					response = iscsi.NewHeader(iscsi.OpResponse, iscsi.FlagFinal, len(senseData))
					response[3] = byte(scsi.StatusCheckCondition)
				}
				target.sendPDU(response, tag, senseData)
				return <-target.results
			}
			write := Command{CDB: scsi.NewWrite(0, 1), Output: make([]byte, 512)}
			if err := runCommand(write, powerOn); !scsi.GetSense(err).IsReset() {
				t.Fatalf("first command: %v, expected the unit attention", err)
			}
			require.NoError(t, runCommand(write, nil))
			if err := runCommand(Command{CDB: scsi.NewRead(0, 0)}, senseData); !errors.Is(err, ErrSessionLost) {
				t.Errorf("read: %v, expected %v", err, ErrSessionLost)
			}
		})
	}
}

func TestEmptyR2TEndsTheSession(t *testing.T) {
	session, target := startSession(t, 0)
	target.startCommand(session, Command{CDB: scsi.NewWrite(0, 2), Output: make([]byte, 1024)})
	target.sendPDU(iscsi.NewHeader(iscsi.OpR2T, iscsi.FlagFinal, 0), (<-target.requests).getTaskTag(), nil)
	target.expectResult(ErrSessionLost)
}

func TestInvalidWindowIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, target := startSession(t, 0)
		for range 3 {
			target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache()})
		}
		synctest.Wait()
		response := goodResponse
		response.Set(iscsi.FieldExpCmdSN, 9)
		target.maxCmdSN = 7
		target.sendPDU(response, 0, nil)
		if synctest.Wait(); len(target.requests) != 2 {
			t.Errorf("sent %d commands, expected 2", len(target.requests))
		}
	})
}

func TestOnlyASilentTargetTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, target := startSession(t, time.Second)
		time.Sleep(time.Minute)
		target.startCommand(session, Command{CDB: scsi.NewSynchronizeCache()})
		<-target.requests
		for range 20 {
			ping := <-target.requests
			answer := iscsi.NewHeader(iscsi.OpNOPIn, iscsi.FlagFinal, 0)
			answer.Set(iscsi.FieldTransferTag, iscsi.ReservedTag)
			target.sendPDU(answer, ping.header.Get(iscsi.FieldTaskTag), nil)
		}
		if err := session.Err(); err != nil {
			t.Fatalf("session with a stalled command and answered pings: %v", err)
		}
		target.expectResult(ErrSessionLost)
	})
}

func TestSessionOutlastsASendQueueThatDrainsSlowly(t *testing.T) {
	t.Parallel()
	const silenceTimeout, size = time.Second, 8 << 20
	listener, err := (&net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			require.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096))
		})
	}}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	local, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	remote, err := listener.Accept()
	require.NoError(t, err)
	defer remote.Close()
	session, target := logInOver(t, local, remote, silenceTimeout, "5.ab")
	target.startCommand(session, Command{CDB: scsi.NewWrite(0, size/base.SectorSize), Output: make([]byte, size)})
	<-target.requests
	r2t := iscsi.NewHeader(iscsi.OpR2T, iscsi.FlagFinal, 0)
	r2t.Set(iscsi.FieldBufferOffset, 512)
	r2t.Set(iscsi.FieldDesiredLength, size-512)
	target.sendPDU(r2t, 0, nil)
	for startTime := time.Now(); time.Since(startTime) < 2*silenceTimeout; time.Sleep(time.Millisecond) {
		<-target.requests
	}
	require.NoError(t, session.Err())
	target.expectResult(ErrSessionLost) // The target has stopped reading.
}

func FuzzReceive(f *testing.F) {
	for _, opcode := range []iscsi.Opcode{iscsi.OpResponse, iscsi.OpDataIn, iscsi.OpR2T, iscsi.OpNOPIn} {
		header := iscsi.NewHeader(opcode, iscsi.FlagFinal, 4)
		f.Add(append(header[:], "data"...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		session, target := startSession(t, 0)
		target.startCommand(session, Command{CDB: scsi.NewRead(0, 1), Input: make([]byte, 512)})
		target.startCommand(session, Command{CDB: scsi.NewWrite(0, 4), Output: make([]byte, 2048)})
		_, _ = target.conn.Write(input)
		target.conn.Close()
		for range target.requests {
		}
		if <-session.Done(); len(target.results) != 2 {
			t.Fatalf("%d completions for 2 commands", len(target.results))
		}
	})
}
