package target

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/iscsi"
)

// assembleText joins the data of Login or Text Requests, until one without the C bit completes it (§6.1).
func (s *Session) assembleText(request pdu) (text iscsi.Text, isComplete bool, err error) {
	s.continuedText = append(s.continuedText, request.data...)
	switch flags := request.header.Flags(); {
	case len(s.continuedText) > iscsi.MaxTextLength:
		return nil, false, fmt.Errorf("text exceeds %d bytes", iscsi.MaxTextLength)
	case flags&iscsi.FlagContinue == 0:
		text, err = iscsi.ParseText(s.continuedText)
		s.continuedText = nil
		return text, true, err
	case flags&iscsi.FlagFinal != 0:
		return nil, false, errors.New("text is both continued and final")
	default:
		return nil, false, nil
	}
}

// handleText answers a Text Request (§11.10). Every answer has to fit one PDU.
func (s *Session) handleText(request pdu) error {
	if request.header.Get(iscsi.FieldTransferTag) == iscsi.ReservedTag {
		s.continuedText = nil
	}
	text, _, err := s.assembleText(request)
	if err != nil {
		return fmt.Errorf("%w: %w", errProtocol, err)
	}
	var answer iscsi.Text
	for _, pair := range text {
		s.answerKey(pair, &answer)
	}
	data := answer.Encode()
	if len(data) > s.parameters.maxSendLength {
		return fmt.Errorf("%w: a Text Request needs an answer of %d bytes", errProtocol, len(data))
	}
	s.answerWithData(request, iscsi.OpTextResponse, request.header.Flags()&iscsi.FlagFinal, data)
	return nil
}

// answerKey serves SendTargets (appendix C) and the two keys that an initiator may declare again after login (§13.7, §13.12).
func (s *Session) answerKey(pair iscsi.Pair, answer *iscsi.Text) {
	switch isSendTargets := pair.Key == "SendTargets"; {
	case isSendTargets && pair.Value == "All" && s.nexus != nil:
		answer.Add(pair.Key, "Reject")
	case isSendTargets:
		if pair.Value == "All" || pair.Value == "" || pair.Value == s.server.TargetName {
			answer.Add("TargetName", s.server.TargetName)
			answer.Add("TargetAddress", s.conn.LocalAddr().String()+","+portalGroupTag)
		}
	case pair.Key == "MaxRecvDataSegmentLength" || pair.Key == "InitiatorAlias":
		s.sender.mutex.Lock()
		defer s.sender.mutex.Unlock()
		s.parameters.negotiate(pair.Key, pair.Value)
	case isKnownKey(pair.Key):
		answer.Add(pair.Key, "Reject")
	default:
		answer.Add(pair.Key, "NotUnderstood")
	}
}
