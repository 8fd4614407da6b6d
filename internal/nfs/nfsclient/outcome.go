package nfsclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/wait"
)

// ErrOutcomeUnknown means that the server has forgotten whether a request of an expired session took effect.
var ErrOutcomeUnknown = errors.New("the session expired, and the request may or may not have taken effect")

// PartialError wraps the error of a request that has taken effect outside Remaining.
// Repeating those bytes could undo another host's write.
type PartialError struct {
	Err       error
	Remaining []base.FileRange
	// WriteCount is the number of writes that the request carried.
	WriteCount int
}

func (e *PartialError) Error() string { return e.Err.Error() }
func (e *PartialError) Unwrap() error { return e.Err }

// executeOnce is executeForStatus for a request that must not run twice. An expiry deletes the
// reply cache, so it returns ErrSessionExpired only if the request can be sent again in a new session.
func (s *Session) executeOnce(ctx context.Context, operationName string, request *compound) error {
	slot, err := s.slots.acquire(ctx, request)
	if err == nil {
		_, err = s.executeOnSlot(ctx, slot, request)
		if errors.Is(err, ErrSessionExpired) {
			if err = s.fetchOutcome(ctx, slot); errors.Is(err, ErrSessionExpired) {
				err = s.addRemainder(ctx, slot, request, err)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", operationName, err)
	}
	return nil
}

// fetchOutcome returns nil if the request that was sent on slot has taken effect.
func (s *Session) fetchOutcome(ctx context.Context, slot slot) error {
	for ; ctx.Err() == nil; wait.Sleep(ctx, retransmitDelay) {
		isApplied, err := s.Companion.GetOutcome(ctx, s.identifyRequest(slot))
		switch {
		case errors.Is(err, companion.ERR_DELAY):
		case errors.Is(err, companion.ERR_NOT_FOUND):
			return ErrOutcomeUnknown
		case err == nil && !isApplied:
			return ErrSessionExpired
		default:
			return err
		}
	}
	return context.Cause(ctx)
}

func (s *Session) identifyRequest(slot slot) companion.OutcomeArguments {
	return companion.OutcomeArguments{Session: [16]byte(s.id), Slot: slot.id, Sequence: slot.sequence}
}

// addRemainder wraps failure, the error of the request that was sent on slot, in a *PartialError if the server has
// recorded its progress. If the server cannot tell, it returns ErrOutcomeUnknown instead, so that no byte is repeated.
func (s *Session) addRemainder(ctx context.Context, slot slot, request *compound, failure error) error {
	for ; request.options.NeedsRemainder && ctx.Err() == nil; wait.Sleep(ctx, retransmitDelay) {
		switch remaining, err := s.Companion.GetRemainder(ctx, s.identifyRequest(slot), request.file); {
		case err == nil:
			return &PartialError{Err: failure, Remaining: remaining}
		case errors.Is(err, companion.ERR_NOT_FOUND):
			return failure
		case !errors.Is(err, companion.ERR_DELAY) && ctx.Err() == nil:
			return fmt.Errorf("%w: GET_REMAINDER: %s", ErrOutcomeUnknown, err.Error()) // A wrapped status could cause a retry.
		}
	}
	return failure
}
