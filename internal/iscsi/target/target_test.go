package target

import (
	"bytes"
	"log/slog"
	"net"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
)

// echoDevice answers each read with the data of the latest write.
type echoDevice struct {
	session *Session
	data    []byte
	// missingLength is what each write calls for beyond its data.
	missingLength int
}

func (d *echoDevice) GetCHAPSecret(initiatorName string) (string, error) {
	if initiatorName == "redirected" {
		return "", Redirect{"portal:3260"}
	}
	return map[string]string{"protected": "secret"}[initiatorName], nil
}

func (d *echoDevice) OpenNexus(session *Session) (Nexus, error) {
	d.session = session
	return d, nil
}

func (d *echoDevice) Execute(tasks []Task) bool {
	for _, task := range tasks {
		if task.GetInputLength() > 0 {
			d.session.Complete(&task, Result{Data: d.data})
		} else {
			d.data = slices.Clone(task.Data)
			d.session.Complete(&task, Result{ConsumedLength: len(task.Data) + d.missingLength})
		}
	}
	return false
}

func (*echoDevice) AbortTasks(func(*Task) bool) bool   { return false }
func (*echoDevice) ResetLogicalUnit()                  {}
func (*echoDevice) GetFlushReceipt() base.FlushReceipt { return base.FlushReceipt{} }
func (*echoDevice) Close()                             {}

// scriptedConn delivers its input in short reads, and collects the output.
type scriptedConn struct {
	net.Conn
	input  *bytes.Reader
	output []byte
}

func (c *scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer[:100]) }
func (*scriptedConn) Close() error                      { return nil }
func (*scriptedConn) LocalAddr() net.Addr               { return &net.TCPAddr{} }
func (*scriptedConn) RemoteAddr() net.Addr              { return &net.TCPAddr{} }

func (c *scriptedConn) Write(data []byte) (int, error) {
	c.output = append(c.output, data...)
	return len(data), nil
}

func serveBytes(t *testing.T, input ...[]byte) []byte {
	conn := &scriptedConn{input: bytes.NewReader(slices.Concat(input...))}
	server := Server{TargetName: "target", Device: new(echoDevice), Logger: slog.New(slog.DiscardHandler)}
	server.ServeConn(t.Context(), conn)
	return conn.output
}

// requireResponses splits output, whose PDUs after the first have the given digests, and checks their opcodes.
func requireResponses(t *testing.T, output []byte, digests digestSizes, expected ...iscsi.Opcode) (responses []pdu) {
	t.Helper()
	parser := receiver{maxDataLength: maxReceiveLength}
	var opcodes []iscsi.Opcode
	for parser.end = copy(parser.BorrowBuffer(), output); parser.start < parser.end; parser.digestSizes = digests {
		response, err := parser.parsePDU()
		if response.header == nil {
			t.Fatalf("response %d is malformed: %v", len(responses), err)
		}
		responses, opcodes = append(responses, response), append(opcodes, response.header.Opcode())
	}
	if !slices.Equal(opcodes, expected) {
		t.Fatalf("response opcodes = %x, expected %x", opcodes, expected)
	}
	return responses
}

type fields map[iscsi.Field]uint32

func appendSegment(buffer, segment []byte, digestSize int) []byte {
	encoded := output{copied: buffer}
	encoded.appendSegment(segment, digestSize)
	return encoded.copied
}

func encodePDU(opcode iscsi.Opcode, flags byte, values fields, data []byte) []byte {
	header := iscsi.NewHeader(opcode, flags, len(data))
	for field, value := range values {
		header.Set(field, value)
	}
	return appendSegment(header[:], data, 0)
}

func encodeLogin(initiatorName, keys string) []byte {
	flags := iscsi.FlagTransit | iscsi.EncodeStages(iscsi.StageOperational, iscsi.StageFullFeature)
	return encodePDU(iscsi.OpLoginRequest, flags, nil, []byte("InitiatorName="+initiatorName+"\x00TargetName=target\x00"+keys))
}

// encodeCommand uses cmdSN as the task tag too.
func encodeCommand(cmdSN uint32, direction byte, length uint32, data []byte) []byte {
	values := fields{iscsi.FieldCmdSN: cmdSN, iscsi.FieldTaskTag: cmdSN, iscsi.FieldExpectedLength: length}
	return encodePDU(iscsi.OpCommand, iscsi.FlagFinal|direction, values, data)
}

func encodeDataOut(transferTag, offset uint32, data []byte) []byte {
	return encodePDU(iscsi.OpDataOut, iscsi.FlagFinal, fields{iscsi.FieldTransferTag: transferTag, iscsi.FieldBufferOffset: offset}, data)
}

var (
	testData = bytes.Repeat([]byte("abc"), 512)
	// burstScript has a write in three parts, and a read that arrives before the last two.
	burstScript = slices.Concat(
		encodeLogin("host", "MaxBurstLength=512\x00"),
		encodeCommand(0, iscsi.FlagWrite, 1536, testData[:512]),
		encodeCommand(1, iscsi.FlagRead, 2000, nil),
		encodeDataOut(1, 512, testData[512:1024]),
		encodeDataOut(2, 1024, testData[1024:]),
	)
	// abortScript aborts a write that awaits its data, while another command waits behind it.
	abortScript = slices.Concat(
		encodeLogin("host", ""),
		encodeCommand(0, iscsi.FlagWrite, 512, nil),
		encodeCommand(1, 0, 0, nil),
		encodePDU(iscsi.OpTaskRequest, iscsi.FlagFinal|functionAbortTask, fields{iscsi.FieldCmdSN: 2}, nil),
		encodeDataOut(1, 0, testData[:512]),
	)
)

func TestCommandsRunInOrderAroundSolicitedData(t *testing.T) {
	responses := requireResponses(t, serveBytes(t, burstScript), digestSizes{},
		iscsi.OpLoginResponse, iscsi.OpR2T, iscsi.OpR2T, iscsi.OpResponse, iscsi.OpDataIn, iscsi.OpDataIn, iscsi.OpDataIn)
	if !bytes.Equal(slices.Concat(responses[4].data, responses[5].data, responses[6].data), testData) {
		t.Error("the read did not return the data of the earlier write")
	}
	last := responses[6].header
	if residual, statSN := last.Get(iscsi.FieldResidualCount), last.Get(iscsi.FieldStatSN); residual != 464 || statSN != 2 {
		t.Errorf("residual count, StatSN = %d, %d; expected 464, 2", residual, statSN)
	}
}

func TestAbortedTaskGetsNoResponse(t *testing.T) {
	responses := requireResponses(t, serveBytes(t, abortScript), digestSizes{},
		iscsi.OpLoginResponse, iscsi.OpR2T, iscsi.OpTaskResponse, iscsi.OpResponse)
	if tag := responses[3].header.Get(iscsi.FieldTaskTag); tag != 1 {
		t.Errorf("task %d was answered, expected task 1", tag)
	}
}

func TestDigestsCoverEveryByte(t *testing.T) {
	login, plain := encodeLogin("host", "HeaderDigest=CRC32C\x00DataDigest=CRC32C\x00"), encodeCommand(0, iscsi.FlagWrite, 32, make([]byte, 32))
	write := appendSegment(appendSegment(nil, plain[:iscsi.HeaderSize], 4), plain[iscsi.HeaderSize:], 4)
	if expected := []byte{0xaa, 0x36, 0x91, 0x8a}; !bytes.HasSuffix(write, expected) { // RFC 7143 §A.4
		t.Fatalf("digest of 32 zero bytes = %x, expected %x", write[len(write)-4:], expected)
	}
	requireResponses(t, serveBytes(t, login, write), digestSizes{4, 4}, iscsi.OpLoginResponse, iscsi.OpResponse)
	for index := range write {
		damaged := slices.Clone(write)
		damaged[index] ^= 1
		requireResponses(t, serveBytes(t, login, damaged), digestSizes{4, 4}, iscsi.OpLoginResponse)
	}
}

func TestBadInputEndsTheSession(t *testing.T) {
	oversized := iscsi.NewHeader(iscsi.OpCommand, iscsi.FlagWrite, maxReceiveLength+1)
	for name, input := range map[string][]byte{
		"SkippedAuthentication": encodeLogin("protected", ""),
		"MissingInitiatorName":  encodeLogin("", ""),
		"MalformedText":         encodeLogin("host", "key without value\x00"),
		"OversizedSegment":      slices.Concat(encodeLogin("host", ""), oversized[:]),
		"BeyondFirstBurst":      slices.Concat(encodeLogin("host", "FirstBurstLength=512\x00"), encodeCommand(0, iscsi.FlagWrite, 1536, testData)),
		"DisabledImmediateData": slices.Concat(encodeLogin("host", "ImmediateData=No\x00"), encodeCommand(0, iscsi.FlagWrite, 1536, testData)),
		"PingDuringDiscovery":   slices.Concat(encodeLogin("host", "SessionType=Discovery\x00"), encodePDU(iscsi.OpNOPOut, iscsi.FlagFinal, nil, nil)),
		"ExcessImmediateData":   slices.Concat(encodeLogin("host", ""), encodeCommand(0, iscsi.FlagWrite, 4, testData)),
	} {
		t.Run(name, func(t *testing.T) {
			output := serveBytes(t, input, encodeCommand(0, 0, 0, nil), encodeCommand(1, 0, 0, nil))
			requireResponses(t, output, digestSizes{}, iscsi.OpLoginResponse)
		})
	}
}

func TestCommandWindowBoundsWaitingTasks(t *testing.T) {
	input := slices.Concat(encodeLogin("host", ""), encodeCommand(0, iscsi.FlagWrite, 4, nil))
	for cmdSN := uint32(1); cmdSN < 2*commandWindowSize; cmdSN++ {
		input = append(input, encodeCommand(cmdSN, 0, 0, nil)...)
	}
	expected := append([]iscsi.Opcode{iscsi.OpLoginResponse, iscsi.OpR2T}, slices.Repeat([]iscsi.Opcode{iscsi.OpResponse}, commandWindowSize)...)
	requireResponses(t, serveBytes(t, input, encodeDataOut(1, 0, testData[:4])), digestSizes{}, expected...)
}

func TestCommandWithoutDirectionReportsOverflow(t *testing.T) {
	conn := &scriptedConn{input: bytes.NewReader(slices.Concat(encodeLogin("host", ""), encodeCommand(0, 0, 512, nil)))}
	server := Server{TargetName: "target", Device: &echoDevice{missingLength: 512}, Logger: slog.New(slog.DiscardHandler)}
	server.ServeConn(t.Context(), conn)
	header := requireResponses(t, conn.output, digestSizes{}, iscsi.OpLoginResponse, iscsi.OpResponse)[1].header
	if residual := header.Get(iscsi.FieldResidualCount); header.Flags()&iscsi.FlagOverflow == 0 || residual != 512 {
		t.Errorf("flags, residual count = %#x, %d; expected an overflow of 512", header.Flags(), residual)
	}
}

func TestRefusedRequestsLeaveTasksAlone(t *testing.T) {
	reset := encodePDU(iscsi.OpTaskRequest, iscsi.FlagFinal|functionLogicalUnitReset, fields{iscsi.FieldCmdSN: 1}, nil)
	(*iscsi.Header)(reset).SetLUN(1 << 48)
	logoutForRecovery := encodePDU(iscsi.OpLogoutRequest, iscsi.FlagFinal|2, fields{iscsi.FieldCmdSN: 2}, nil)
	output := serveBytes(t, encodeLogin("host", ""), encodeCommand(0, iscsi.FlagWrite, 4, nil), reset, logoutForRecovery, encodeDataOut(1, 0, testData[:4]))
	responses := requireResponses(t, output, digestSizes{},
		iscsi.OpLoginResponse, iscsi.OpR2T, iscsi.OpTaskResponse, iscsi.OpLogoutResponse, iscsi.OpResponse)
	if reset, logout := responses[2].header[2], responses[3].header[2]; reset != responseLUNDoesNotExist || logout != 2 {
		t.Errorf("responses to the reset and the logout = %d, %d; expected 2, 2", reset, logout)
	}
}

func TestShortBurstEndsTheSession(t *testing.T) {
	output := serveBytes(t, encodeLogin("host", ""), encodeCommand(0, iscsi.FlagWrite, 1024, nil), encodeDataOut(1, 0, testData[:512]), encodeDataOut(1, 512, testData[:512]))
	requireResponses(t, output, digestSizes{}, iscsi.OpLoginResponse, iscsi.OpR2T)
}

func TestAbortOfAnUnsentCommandFillsItsGap(t *testing.T) {
	encodeTaskRequest := func(function byte, refCmdSN uint32) []byte {
		request := encodePDU(iscsi.OpTaskRequest, iscsi.FlagFinal|function, fields{iscsi.FieldCmdSN: 1, iscsi.FieldRefCmdSN: refCmdSN}, nil)
		(*iscsi.Header)(request).SetImmediate()
		return request
	}
	abort := encodeTaskRequest(functionAbortTask, 0)
	output := serveBytes(t, encodeLogin("host", ""), abort, abort, encodeTaskRequest(functionTaskReassign, 0), encodeCommand(1, 0, 0, nil))
	responses := requireResponses(t, output, digestSizes{},
		iscsi.OpLoginResponse, iscsi.OpTaskResponse, iscsi.OpTaskResponse, iscsi.OpTaskResponse, iscsi.OpResponse)
	for index, expected := range []byte{responseFunctionComplete, responseTaskDoesNotExist, responseReassignNotSupported} {
		if code := responses[1+index].header[2]; code != expected {
			t.Errorf("response to request %d = %d, expected %d", index, code, expected)
		}
	}
}

func FuzzSession(f *testing.F) {
	f.Add(burstScript)
	f.Add(abortScript)
	f.Add(slices.Concat(encodeLogin("host", "SessionType=Discovery\x00"), encodePDU(iscsi.OpTextRequest, iscsi.FlagFinal, nil, []byte("SendTargets=All\x00"))))
	f.Add(encodePDU(iscsi.OpLoginRequest, 0, nil, []byte("InitiatorName=protected\x00TargetName=target\x00AuthMethod=CHAP\x00CHAP_A=5\x00CHAP_R=0x00\x00")))
	f.Fuzz(func(t *testing.T, input []byte) { serveBytes(t, input) })
}
