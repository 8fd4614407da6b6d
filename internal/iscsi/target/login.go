package target

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fencefs/fencefs/internal/iscsi"
)

const (
	maxNameLength = 223 // §4.2.7.1
	// maxAnswerLength leaves room for iscsi.KeyFlushReceipt in one Login Response.
	maxAnswerLength = iscsi.MaxLoginDataLength - 128
)

var (
	errInvalidLogin = fmt.Errorf("%w: %w", errProtocol, iscsi.LoginInitiatorError)
	errMissingKey   = fmt.Errorf("%w: %w", errProtocol, iscsi.LoginMissingParameter)
)

// login is the state of the login phase (§6.3).
type login struct {
	*Session
	stage         iscsi.Stage
	receivedKeys  iscsi.Text
	isDiscovery   bool
	authenticator authenticator
	// These take effect after the last Login Response.
	negotiated     parameters
	declaredLength int
}

func (s *Session) logIn() error {
	l := login{Session: s, negotiated: defaultParameters, declaredLength: iscsi.MaxLoginDataLength}
	for isFirst := true; l.stage != iscsi.StageFullFeature; isFirst = false {
		request, err := s.receivePDU()
		if err != nil {
			return err
		}
		if opcode := request.header.Opcode(); opcode != iscsi.OpLoginRequest {
			if !isFirst { // §4.2.4
				l.sendResponse(request.header, nil, iscsi.LoginInvalidRequest)
			}
			return fmt.Errorf("%w: opcode %02Xh before the end of login", errProtocol, byte(opcode))
		}
		header := *request.header // A keepalive reuses the receive buffer.
		answer, err := l.handleLoginRequest(request)
		l.sendResponse(&header, answer, err)
		if err != nil {
			return err
		}
	}
	s.parameters = l.negotiated
	s.receiver.digestSizes, s.receiver.maxDataLength = l.negotiated.digestSizes, l.declaredLength
	return nil
}

func (l *login) handleLoginRequest(request pdu) (answer iscsi.Text, err error) {
	stage, nextStage := request.header.Stages()
	isTransit := request.header.Flags()&iscsi.FlagTransit != 0
	switch {
	case request.header[3] != 0:
		return nil, iscsi.LoginUnsupportedVersion
	case request.header.TSIH() != 0:
		return nil, iscsi.LoginSessionNotFound // A session never outlives its one connection.
	case stage < l.stage || stage > iscsi.StageOperational || isTransit && (nextStage <= stage || nextStage == 2):
		return nil, fmt.Errorf("%w: transition from stage %d to stage %d", errInvalidLogin, stage, nextStage)
	}
	l.stage = stage
	text, isComplete, err := l.assembleText(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidLogin, err)
	}
	if !isComplete {
		return nil, nil
	}
	if l.InitiatorName == "" {
		if err := l.identifySession(request.header, text); err != nil {
			return nil, err
		}
		answer.Add("TargetPortalGroupTag", portalGroupTag)
	}
	if err := l.negotiateKeys(text, &answer); err != nil || !isTransit {
		return answer, err
	}
	if !l.authenticator.isComplete() {
		if !l.authenticator.isSelected {
			return nil, fmt.Errorf("%w: the initiator ended the security stage without CHAP", iscsi.LoginAuthenticationFailed)
		}
		return answer, nil
	}
	if nextStage == iscsi.StageFullFeature && !l.isDiscovery {
		if err := l.runWithKeepalives(*request.header, func() error { return l.openNexus(&answer) }); err != nil {
			return nil, err
		}
	}
	l.stage = nextStage
	return answer, nil
}

// identifySession applies the declarations of the first request.
func (l *login) identifySession(header *iscsi.Header, text iscsi.Text) (err error) {
	name, sessionType := text.Get("InitiatorName"), cmp.Or(text.Get("SessionType"), "Normal")
	switch {
	case sessionType != "Normal" && sessionType != "Discovery":
		return iscsi.LoginUnsupportedSession
	case name == "" || sessionType == "Normal" && text.Get("TargetName") == "":
		return fmt.Errorf("%w: InitiatorName or TargetName", errMissingKey)
	case len(name) > maxNameLength:
		return fmt.Errorf("%w: InitiatorName has %d bytes, expected at most %d", errInvalidLogin, len(name), maxNameLength)
	}
	l.InitiatorPort = InitiatorPort{name, *header.ISID()}
	if l.isDiscovery = sessionType == "Discovery"; l.isDiscovery {
		return nil
	}
	if !strings.EqualFold(text.Get("TargetName"), l.server.TargetName) {
		return iscsi.LoginTargetNotFound
	}
	l.authenticator.secret, err = l.server.Device.GetCHAPSecret(name)
	return err
}

func (l *login) negotiateKeys(text iscsi.Text, answer *iscsi.Text) error {
	if l.stage == iscsi.StageOperational {
		if !l.authenticator.isComplete() {
			return fmt.Errorf("%w: the security stage was skipped", iscsi.LoginAuthenticationFailed)
		}
		if l.declaredLength != maxReceiveLength {
			l.declaredLength = maxReceiveLength
			answer.Add("MaxRecvDataSegmentLength", strconv.Itoa(maxReceiveLength))
		}
	}
	if err := cmp.Or(l.recordKeys(text), l.authenticator.handleStep(text, answer)); err != nil {
		return err
	}
	for _, pair := range text {
		switch {
		case pair.Key == "AuthMethod" || strings.HasPrefix(pair.Key, "CHAP_"):
		case pair.Key == iscsi.KeyFlushReceipt || pair.Key == iscsi.KeyLeaderReceipt:
			receipt, err := iscsi.ParseFlushReceipt(pair.Value)
			if err != nil {
				return fmt.Errorf("%w: %s is malformed", errInvalidLogin, pair.Key)
			}
			if pair.Key == iscsi.KeyLeaderReceipt {
				l.LeaderReceipt = receipt
			} else {
				l.WitnessedReceipt, l.negotiated.hasFlushReceipt = receipt, true
			}
		default:
			if value := l.negotiated.negotiate(pair.Key, pair.Value); value != "" {
				answer.Add(pair.Key, value)
			}
		}
	}
	if length := len(answer.Encode()); length > maxAnswerLength {
		return fmt.Errorf("%w: the keys need an answer of %d bytes", iscsi.LoginOutOfResources, length)
	}
	if l.receivedKeys.Get("FirstBurstLength") != "" && l.negotiated.firstBurstLength > l.negotiated.maxBurstLength { // §13.14
		return fmt.Errorf("%w: FirstBurstLength exceeds MaxBurstLength", errInvalidLogin)
	}
	return nil
}

// recordKeys refuses a renegotiation (§6.3). A repeated value changes nothing, and is accepted.
func (l *login) recordKeys(text iscsi.Text) error {
	for _, pair := range text {
		switch index := slices.IndexFunc(l.receivedKeys, func(other iscsi.Pair) bool { return other.Key == pair.Key }); {
		case index >= 0 && l.receivedKeys[index] != pair:
			return fmt.Errorf("%w: key %.64q has two values", errInvalidLogin, pair.Key)
		case index < 0 && isKnownKey(pair.Key):
			l.receivedKeys = append(l.receivedKeys, pair)
		}
	}
	return nil
}

func (l *login) openNexus(answer *iscsi.Text) (err error) {
	if err := l.server.claimPort(l.Session); err != nil {
		return err
	}
	if l.nexus, err = l.server.Device.OpenNexus(l.Session); err != nil {
		return err
	}
	// The secret may have been revoked since the challenge. From here on, the Device closes the session itself.
	if secret, err := l.server.Device.GetCHAPSecret(l.InitiatorName); err != nil || secret != l.authenticator.secret {
		return iscsi.LoginNotAuthorized
	}
	if l.negotiated.hasFlushReceipt {
		answer.Add(iscsi.KeyFlushReceipt, iscsi.FormatFlushReceipt(l.nexus.GetFlushReceipt()))
	}
	return nil
}

func (l *login) sendResponse(request *iscsi.Header, answer iscsi.Text, failure error) {
	status := iscsi.LoginSuccess
	if failure != nil {
		answer, status = nil, iscsi.LoginServiceUnavailable
		errors.As(failure, &status)
		if redirect, ok := errors.AsType[Redirect](failure); ok {
			answer.Add("TargetAddress", redirect.Portal) // Without a portal group tag (§13.8).
		}
	}
	var flags byte
	switch stage, _ := request.Stages(); {
	case failure != nil: // The stages are reserved (§6.3.1).
	case l.stage == stage:
		flags = iscsi.EncodeStages(stage, 0)
	default:
		flags = iscsi.FlagTransit | iscsi.EncodeStages(stage, l.stage)
	}
	l.sendLoginPDU(request, flags, status, answer.Encode())
}

func (l *login) sendLoginPDU(request *iscsi.Header, flags byte, status iscsi.LoginStatus, data []byte) {
	header := iscsi.NewHeader(iscsi.OpLoginResponse, flags, len(data))
	*header.ISID() = *request.ISID()
	header.Set(iscsi.FieldTaskTag, request.Get(iscsi.FieldTaskTag))
	header.SetLoginStatus(status)
	if l.stage == iscsi.StageFullFeature {
		header.SetTSIH(uint16(l.server.lastTSIH.Add(1)%math.MaxUint16) + 1)
	}
	l.sender.expCmdSN = request.Get(iscsi.FieldCmdSN)
	l.sender.maxCmdSN = l.sender.expCmdSN
	l.queuePDU(&header, data)
	l.sendResponses()
}
