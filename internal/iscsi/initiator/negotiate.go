package initiator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/fencefs/fencefs/internal/iscsi"
)

const (
	// maxSegmentLength is the offered MaxRecvDataSegmentLength and FirstBurstLength.
	maxSegmentLength = 256 << 10
	maxBurstLength   = 1 << 20
	minSegmentLength = 512
	// maxStageRoundTrips bounds a login stage against a target that never ends it.
	maxStageRoundTrips = 8
)

// limits is the outcome of operational negotiation (§13).
type limits struct {
	segmentLength   int // Largest data segment that the target accepts.
	immediateLength int // Most data that may accompany a command.
	// isFencefsUnit is set if the target knows iscsi.KeyFlushReceipt.
	isFencefsUnit bool
}

// negotiator runs the login phase (§6.3).
type negotiator struct {
	*receiver
	config *Config
	stage  iscsi.Stage
	// observeKeepalive is called for each empty, continued response, which a unit sends while the login waits for its disk or its mirror.
	observeKeepalive func()
	// sentKeys holds the keys of every request so far. Any other key from the target is its own proposal.
	sentKeys iscsi.Text
	// pendingAnswers go in the next request.
	pendingAnswers iscsi.Text
}

// proposalAnswers holds the answers to the known keys that this initiator does not offer. An empty one is not sent.
var proposalAnswers = map[string]string{
	"TargetAlias": "", "TargetAddress": "", "TargetPortalGroupTag": "", "X#NodeArchitecture": "", "CHAP_I": "", "CHAP_C": "",
	"MaxRecvDataSegmentLength": "",
	"TaskReporting":            "RFC3720",
	"iSCSIProtocolLevel":       "1",
	"IFMarker":                 "No",
	"OFMarker":                 "No",
	"IFMarkInt":                "Reject",
	"OFMarkInt":                "Reject",
}

func (n *negotiator) negotiate(ctx context.Context) error {
	err := n.authenticate(ctx)
	if err != nil {
		return err
	}
	if n.config.ObserveAuthentication != nil {
		n.config.ObserveAuthentication()
	}
	var offer iscsi.Text
	offer.Add("HeaderDigest", "None")
	offer.Add("DataDigest", "None")
	offer.Add("ErrorRecoveryLevel", "0")
	offer.Add("DefaultTime2Wait", "0")
	offer.Add("DefaultTime2Retain", "0")
	// Linux LIO proposes each of these four defaults that the offer omits, and waits for an answer.
	offer.Add("MaxConnections", "1")
	offer.Add("MaxOutstandingR2T", "1")
	offer.Add("DataPDUInOrder", "Yes")
	offer.Add("DataSequenceInOrder", "Yes")
	offer.Add("InitialR2T", "Yes")
	offer.Add("ImmediateData", "Yes")
	offer.Add("MaxRecvDataSegmentLength", strconv.Itoa(maxSegmentLength))
	offer.Add("MaxBurstLength", strconv.Itoa(maxBurstLength))
	offer.Add("FirstBurstLength", strconv.Itoa(maxSegmentLength))
	offer.Add(iscsi.KeyFlushReceipt, iscsi.FormatFlushReceipt(n.config.FlushReceipt))
	if n.config.LeaderReceipt.Counter != 0 {
		offer.Add(iscsi.KeyLeaderReceipt, iscsi.FormatFlushReceipt(n.config.LeaderReceipt))
	}
	answer, err := n.advanceStage(iscsi.StageFullFeature, offer)
	if err != nil {
		return err
	}
	for _, key := range []string{"HeaderDigest", "DataDigest"} {
		if answer.Get(key) == "CRC32C" { // §6.2.1
			return fmt.Errorf("target selected %s=CRC32C, which was not offered", key)
		}
	}

	n.limits.segmentLength = getLength(answer, "MaxRecvDataSegmentLength", iscsi.MaxLoginDataLength)
	if answer.Get("ImmediateData") != "No" {
		n.limits.immediateLength = min(n.limits.segmentLength, getLength(answer, "FirstBurstLength", iscsi.DefaultFirstBurstLength),
			getLength(answer, "MaxBurstLength", iscsi.DefaultMaxBurstLength))
	}
	receipt, err := iscsi.ParseFlushReceipt(answer.Get(iscsi.KeyFlushReceipt))
	n.limits.isFencefsUnit = err == nil                              // Other targets answer NotUnderstood.
	n.raiseFlushReceiptLocked(n.config.FlushReceipt.Latest(receipt)) // No other goroutine has the session yet.
	return nil
}

// getLength returns a negotiated length, or its §13 default if the target gave no number.
func getLength(answer iscsi.Text, key string, defaultLength int) int {
	length, err := iscsi.ParseNumber(answer.Get(key))
	if err != nil {
		return defaultLength
	}
	return int(min(max(length, minSegmentLength), maxSegmentLength))
}

func (n *negotiator) authenticate(ctx context.Context) error {
	var request iscsi.Text
	request.Add("InitiatorName", n.config.InitiatorName)
	request.Add("TargetName", n.config.TargetName)
	request.Add("SessionType", "Normal")
	if n.config.CHAP.Secret == "" && n.config.Responder == nil {
		request.Add("AuthMethod", "None")
	} else {
		request.Add("AuthMethod", "CHAP,None")
	}
	answer, err := n.exchange(iscsi.StageOperational, request)
	if err != nil {
		return err
	}
	var credentials iscsi.Text
	if answer.Get("AuthMethod") == "CHAP" {
		credentials, err = n.answerChallenge(ctx)
		if err != nil {
			return err
		}
	}
	_, err = n.advanceStage(iscsi.StageOperational, credentials)
	return err
}

// answerChallenge fetches a CHAP challenge and returns the keys that answer it (§12.1.3).
func (n *negotiator) answerChallenge(ctx context.Context) (iscsi.Text, error) {
	answer, err := n.exchange(n.stage, iscsi.Text{{Key: "CHAP_A", Value: iscsi.CHAPAlgorithmMD5}})
	if err != nil {
		return nil, err
	}
	identifier, identifierErr := iscsi.ParseNumber(answer.Get("CHAP_I"))
	challenge, challengeErr := iscsi.ParseBinary(answer.Get("CHAP_C"))
	if err := errors.Join(identifierErr, challengeErr); err != nil {
		return nil, fmt.Errorf("malformed CHAP_I or CHAP_C: %w", err)
	}
	response := iscsi.ComputeCHAPResponse(byte(identifier), n.config.CHAP.Secret, challenge)
	if n.config.Responder != nil {
		response, err = n.config.Responder(ctx, byte(identifier), challenge)
		if err != nil {
			return nil, fmt.Errorf("answer the CHAP challenge: %w", err)
		}
	}
	return iscsi.Text{{Key: "CHAP_N", Value: n.config.CHAP.Name}, {Key: "CHAP_R", Value: iscsi.FormatBinary(response)}}, nil
}

// advanceStage sends request, then empty requests until the target enters
// stage next. It returns all the keys that the target sent.
func (n *negotiator) advanceStage(next iscsi.Stage, request iscsi.Text) (iscsi.Text, error) {
	var answers iscsi.Text
	for roundTripCount := 0; n.stage != next; roundTripCount++ {
		if roundTripCount == maxStageRoundTrips {
			return nil, fmt.Errorf("target did not enter login stage %d in %d round trips", next, maxStageRoundTrips)
		}
		answer, err := n.exchange(next, request)
		if err != nil {
			return nil, err
		}
		answers, request = append(answers, answer...), nil
	}
	return answers, nil
}

// exchange sends request, offering to move to stage next, and returns the target's text, which may span several PDUs (§6.2).
func (n *negotiator) exchange(next iscsi.Stage, request iscsi.Text) (iscsi.Text, error) {
	request = append(n.pendingAnswers, request...)
	n.sentKeys, n.pendingAnswers = append(n.sentKeys, request...), nil
	err := n.exchangePDUs(next, request)
	data := slices.Clone(n.data)
	for err == nil && n.header.Flags()&iscsi.FlagContinue != 0 {
		if len(data) > iscsi.MaxTextLength {
			return nil, fmt.Errorf("login text exceeds %d bytes", iscsi.MaxTextLength)
		}
		if len(n.data) == 0 {
			n.observeKeepalive()
		}
		err = n.exchangePDUs(next, nil)
		data = append(data, n.data...)
	}
	if err != nil {
		return nil, err
	}
	answer, err := iscsi.ParseText(data)
	if n.header.Flags()&iscsi.FlagTransit == 0 { // The last response of a stage needs no answer (§11.13.6).
		n.answerProposals(answer)
	}
	return answer, err
}

func (n *negotiator) answerProposals(text iscsi.Text) {
	for _, pair := range text {
		switch answer, isKnown := proposalAnswers[pair.Key]; {
		case n.sentKeys.Get(pair.Key) != "":
		case !isKnown:
			n.pendingAnswers.Add(pair.Key, "NotUnderstood")
		case answer != "":
			n.pendingAnswers.Add(pair.Key, answer)
		}
	}
}

// exchangePDUs makes one round trip, and leaves the Login Response in n.header and n.data.
func (n *negotiator) exchangePDUs(next iscsi.Stage, request iscsi.Text) error {
	flags := iscsi.EncodeStages(n.stage, 0)
	if next != n.stage {
		flags = iscsi.FlagTransit | iscsi.EncodeStages(n.stage, next)
	}
	data := request.Encode()
	header := iscsi.NewHeader(iscsi.OpLoginRequest, flags, len(data))
	header.SetImmediate()
	*header.ISID() = n.config.ISID
	header.Set(iscsi.FieldCmdSN, n.cmdSN)
	header.Set(iscsi.FieldExpStatSN, n.expStatSN)
	if err := n.conn.WriteBuffers([][]byte{header[:], data, padding[:iscsi.PaddingLength(len(data))]}); err != nil {
		return err
	}

	if err := n.readHeader(); err != nil {
		return err
	}
	if opcode := n.header.Opcode(); opcode != iscsi.OpLoginResponse {
		return fmt.Errorf("received opcode %02Xh instead of a Login Response", byte(opcode))
	}
	if status := n.header.LoginStatus(); status != iscsi.LoginSuccess {
		return status
	}
	if err := n.readData(); err != nil {
		return err
	}
	if n.header.Flags()&iscsi.FlagTransit != 0 {
		_, n.stage = n.header.Stages()
	}
	n.expStatSN = n.header.Get(iscsi.FieldStatSN) + 1
	n.maxCmdSN = n.header.Get(iscsi.FieldMaxCmdSN)
	return nil
}
