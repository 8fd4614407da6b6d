package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// RequestID identifies one operation of one COMPOUND. The state keeps the
// results of each slot's latest request, stored atomically with their effects
// (RFC 8881 §2.10.6.5), so a request that is retried at a new leader is applied
// once. Failures are not stored: they have no effect, so repeating one is safe.
//
// An operation may propose several commands, if their types differ.
type RequestID struct {
	Session        SessionID
	Slot           uint32
	Sequence       uint32
	OperationIndex uint32
}

type slot struct {
	Sequence uint32
	Results  []storedResult
	Host     string `since:"2"`
}

// unlimitedSlotBytes of results may precede a command even if its host is at the
// limit of ResourceReplyBytes, so that only a long COMPOUND is ever refused.
const unlimitedSlotBytes = 1024

func (s slot) countBytes() (byteCount int64) {
	const resultOverheadBytes = 32
	for _, result := range s.Results {
		byteCount += resultOverheadBytes + int64(len(result.Encoded))
	}
	return byteCount
}

// SlotLogInterval is the distance between the sequence numbers for which the
// server proposes AdvanceSlot. Sequence numbers wrap, so the stored one must stay near.
const SlotLogInterval = 1 << 24

// AdvanceSlot only records the sequence number of its request.
type AdvanceSlot struct{}

func (AdvanceSlot) apply(*State) (None, error) { return None{}, nil }

// IsSequenceOutdated reports whether a request with sequence precedes the one with stored on its slot.
func (s *State) IsSequenceOutdated(sequence, stored uint32) bool {
	// No request is delayed by more, but version 1 may have left stored that far behind.
	const maxDelay = 1 << 30
	distance := int32(sequence - stored)
	return distance < 0 && (distance > -maxDelay || s.GetClusterVersion() < base.ClusterVersion2)
}

type storedResult struct {
	OperationIndex uint32
	Opcode         opcode
	Encoded        []byte
}

// GetSlotSequence returns the sequence number of the last request on a slot that changed the state.
func (s *State) GetSlotSequence(session SessionID, slotIndex uint32) (sequence uint32, found bool) {
	stored, found := s.slots.Get(session.getNumber(), slotIndex)
	return stored.Sequence, found
}

// FindResult returns the stored result of command, if request has already
// applied it. A caller checks it before it repeats I/O that precedes the command.
func FindResult[R any](s *State, request RequestID, command Command[R]) (result R, found bool) {
	encoded, found := s.findStoredResult(request, getOpcode(command))
	if !found {
		return result, false
	}
	_, err := codec.Decode(encoded, &result)
	return result, err == nil
}

func (s *State) findStoredResult(request RequestID, code opcode) ([]byte, bool) {
	stored, _ := s.slots.Get(request.Session.getNumber(), request.Slot)
	for _, result := range stored.Results {
		if stored.Sequence == request.Sequence && result.OperationIndex == request.OperationIndex && result.Opcode == code {
			return result.Encoded, true
		}
	}
	return nil, false
}

// executeOnce executes a command, or returns its stored result.
func (s *State) executeOnce(request RequestID, code opcode, body []byte) (any, error) {
	description := commandTypes[code]
	if request == (RequestID{}) {
		return description.execute(s, body)
	}
	if encoded, found := s.findStoredResult(request, code); found {
		return description.decodeResult(encoded)
	}
	current, err := s.advanceSlot(request)
	if err != nil {
		return nil, err
	}
	s.requestingClient, s.request = request.Session.Client(), request
	if s.enforcesLimits() {
		s.requestingHost = s.getClientHost(request.Session.Client())
		current.Host = s.requestingHost
	}
	if err := s.checkHostLimit(current.Host, ResourceReplyBytes, 0); err != nil && current.countBytes() > unlimitedSlotBytes {
		return nil, err
	}
	result, err := description.execute(s, body)
	if err != nil {
		return nil, err
	}
	if description.decodeResult != nil {
		current.Results = append(slices.Clip(current.Results), storedResult{request.OperationIndex, code, codec.Append(nil, &result)})
	}
	if _, isPending := s.FindPendingWrite(request); !isPending || description.decodeResult != nil {
		s.deletePendingWrite(request.Session, request.Slot)
	}
	if _, err := s.GetSession(request.Session); err == nil { // The command may have destroyed it.
		s.slots.Set(request.Session.getNumber(), request.Slot, current)
	}
	return result, nil
}

// advanceSlot returns the slot of request, without the results of earlier
// requests. It rejects a delayed command whose slot has been used again.
func (s *State) advanceSlot(request RequestID) (slot, error) {
	session, err := s.GetSession(request.Session)
	if err != nil {
		return slot{}, err
	}
	stored, found := s.slots.Get(request.Session.getNumber(), request.Slot)
	switch {
	case request.Slot >= session.SlotCount:
		return slot{}, fmt.Errorf("%w: slot %d of %d", ErrInvalid, request.Slot, session.SlotCount)
	case found && s.IsSequenceOutdated(request.Sequence, stored.Sequence):
		return slot{}, fmt.Errorf("%w: %d precedes %d on slot %d", ErrMisordered, request.Sequence, stored.Sequence, request.Slot)
	case found && request.Sequence == stored.Sequence:
		return stored, nil
	default:
		return slot{Sequence: request.Sequence}, nil
	}
}
