package target

import (
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
)

// encodeKeys turns items that are separated by spaces into a data segment.
func encodeKeys(keys string) []byte { return []byte(strings.ReplaceAll(keys+" ", " ", "\x00")) }

func encodeSecurityStep(keys string) []byte {
	return encodePDU(iscsi.OpLoginRequest, iscsi.FlagTransit|iscsi.EncodeStages(iscsi.StageSecurity, iscsi.StageOperational), nil, encodeKeys(keys))
}

func TestLoginIsRefusedWithTheStatusOfItsError(t *testing.T) {
	const names = "InitiatorName=protected TargetName=target"
	chapSelection, chapAlgorithm := encodeSecurityStep(names+" AuthMethod=CHAP"), encodeSecurityStep("CHAP_A=5")
	for name, test := range map[string]struct {
		requests [][]byte
		expected iscsi.LoginStatus
	}{
		"MissingInitiatorName":     {[][]byte{encodeSecurityStep("TargetName=target")}, iscsi.LoginMissingParameter},
		"MissingTargetName":        {[][]byte{encodeSecurityStep("InitiatorName=host")}, iscsi.LoginMissingParameter},
		"UnknownSessionType":       {[][]byte{encodeLogin("host", "SessionType=Other\x00")}, iscsi.LoginUnsupportedSession},
		"Renegotiation":            {[][]byte{encodeLogin("host", "DataDigest=CRC32C\x00DataDigest=None\x00")}, iscsi.LoginInitiatorError},
		"RedeclaredName":           {[][]byte{encodeSecurityStep("InitiatorName=host TargetName=target"), encodeLogin("other", "")}, iscsi.LoginInitiatorError},
		"FirstBurstAboveMaxBurst":  {[][]byte{encodeLogin("host", "FirstBurstLength=1024\x00MaxBurstLength=512\x00")}, iscsi.LoginInitiatorError},
		"AnswerAboveOnePDU":        {[][]byte{encodeLogin("host", strings.Repeat("X-a=\x00", 1000))}, iscsi.LoginOutOfResources},
		"ContinuedTransition":      {[][]byte{encodePDU(iscsi.OpLoginRequest, iscsi.FlagTransit|iscsi.FlagContinue|1, nil, nil)}, iscsi.LoginInitiatorError},
		"CommandDuringLogin":       {[][]byte{chapSelection, encodeCommand(0, 0, 0, nil)}, iscsi.LoginInvalidRequest},
		"NoAuthMethod":             {[][]byte{encodeSecurityStep(names)}, iscsi.LoginAuthenticationFailed},
		"CHAPWithoutAuthMethod":    {[][]byte{encodeSecurityStep(names + " CHAP_A=5")}, iscsi.LoginInitiatorError},
		"ResponseBeforeChallenge":  {[][]byte{chapSelection, encodeSecurityStep("CHAP_N=host CHAP_R=0x00")}, iscsi.LoginMissingParameter},
		"ChallengeWithoutResponse": {[][]byte{chapSelection, chapAlgorithm, encodeSecurityStep("CHAP_N=host CHAP_I=1 CHAP_C=0x00")}, iscsi.LoginMissingParameter},
		"WrongResponse":            {[][]byte{chapSelection, chapAlgorithm, encodeSecurityStep("CHAP_N=host CHAP_R=0x00")}, iscsi.LoginAuthenticationFailed},
	} {
		t.Run(name, func(t *testing.T) {
			opcodes := slices.Repeat([]iscsi.Opcode{iscsi.OpLoginResponse}, len(test.requests))
			header := requireResponses(t, serveBytes(t, test.requests...), digestSizes{}, opcodes...)[len(opcodes)-1].header
			if header.LoginStatus() != test.expected || header.Flags() != 0 {
				t.Errorf("%v with flags %#x, expected %v and no flag", header.LoginStatus(), header.Flags(), test.expected)
			}
		})
	}
}

func requireKeys(t *testing.T, response pdu, expected string) {
	t.Helper()
	if keys := strings.TrimSpace(strings.ReplaceAll(string(response.data), "\x00", " ")); keys != expected {
		t.Errorf("keys = %q, expected %q", keys, expected)
	}
}

func TestLoginAnswers(t *testing.T) {
	const declarations = "TargetPortalGroupTag=1 MaxRecvDataSegmentLength=262144 "
	for _, test := range []struct{ initiatorName, offer, expected string }{
		{"redirected", "ImmediateData=Yes", "TargetAddress=portal:3260"},
		{"host", "iSCSIProtocolLevel=2 X#NodeArchitecture=a X-a=1", declarations + "iSCSIProtocolLevel=1 X-a=NotUnderstood"},
		{"host", "ImmediateData=Maybe DefaultTime2Wait=x", declarations + "ImmediateData=Reject DefaultTime2Wait=Reject"},
	} {
		output := serveBytes(t, encodeLogin(test.initiatorName, string(encodeKeys(test.offer))))
		requireKeys(t, requireResponses(t, output, digestSizes{}, iscsi.OpLoginResponse)[0], test.expected)
	}
}

func TestTextRequestAfterLogin(t *testing.T) {
	keys := encodeKeys("MaxRecvDataSegmentLength=1024 MaxBurstLength=512 X-a=1 SendTargets=All")
	output := serveBytes(t, encodeLogin("host", ""),
		encodePDU(iscsi.OpTextRequest, iscsi.FlagContinue, fields{iscsi.FieldTransferTag: iscsi.ReservedTag}, keys[:10]),
		encodePDU(iscsi.OpTextRequest, iscsi.FlagFinal, fields{iscsi.FieldCmdSN: 1}, keys[10:]),
		encodeCommand(2, iscsi.FlagWrite, 1536, testData), encodeCommand(3, iscsi.FlagRead, 1536, nil))
	responses := requireResponses(t, output, digestSizes{},
		iscsi.OpLoginResponse, iscsi.OpTextResponse, iscsi.OpTextResponse, iscsi.OpResponse, iscsi.OpDataIn, iscsi.OpDataIn)
	if partial := responses[1].header; partial.Flags() != 0 || partial.Get(iscsi.FieldTransferTag) == iscsi.ReservedTag {
		t.Errorf("response to continued text = %x, expected no F bit and a transfer tag", partial)
	}
	requireKeys(t, responses[2], "MaxBurstLength=Reject X-a=NotUnderstood SendTargets=Reject")
}

func TestIdleDiscoverySessionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, serverConn := net.Pipe()
		go func() {
			_, _ = conn.Write(encodeLogin("host", "SessionType=Discovery\x00"))
			_, _ = conn.Read(make([]byte, 1024))
		}()
		server := Server{TargetName: "target", Logger: slog.New(slog.DiscardHandler)}
		server.ServeConn(t.Context(), serverConn) // synctest reports a deadlock unless a timer ends it.
		require.NoError(t, conn.Close())
	})
}
