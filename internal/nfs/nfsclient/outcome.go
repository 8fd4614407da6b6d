package nfsclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/wait"
)

// ErrOutcomeUnknown means that the server has forgotten whether a request of an expired session took effect.
var ErrOutcomeUnknown = errors.New("the session expired, and the request may or may not have taken effect")

// executeOnce is executeForStatus for a request that must not run twice. An expiry deletes the
// reply cache, so it returns ErrSessionExpired only if the request can be sent again in a new session.
func (s *Session) executeOnce(ctx context.Context, operationName string, request *compound) error {
	slot, err := s.slots.acquire(ctx, request)
	if err == nil {
		_, err = s.executeOnSlot(ctx, slot, request)
		if errors.Is(err, ErrSessionExpired) {
			err = s.fetchOutcome(ctx, slot)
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
		isApplied, err := s.Companion.GetOutcome(ctx, companion.OutcomeArguments{Session: [16]byte(s.id), Slot: slot.id, Sequence: slot.sequence})
		switch {
		case errors.Is(err, companion.ERR_DELAY):
		case errors.Is(err, companion.ERR_NOT_FOUND):
			return ErrOutcomeUnknown
		case errors.Is(err, companion.ERR_UNSUPPORTED), err == nil && !isApplied:
			return ErrSessionExpired
		default:
			return err
		}
	}
	return context.Cause(ctx)
}
