package companiond

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// CompanionV1AnswerChallenge lets the holder of a live key log in to a third-party unit.
// All initiators share its secret, so a host that knew it could never be removed.
func (s *service) CompanionV1AnswerChallenge(_ context.Context, arguments *companion.ChallengeArguments) (*companion.ChallengeResult, error) {
	var unit metadata.Unit
	status := s.serve(arguments.Client, func(c caller) (err error) {
		unit, err = coordinator.Query(c.Coordinator, func(state *metadata.State) (metadata.Unit, error) {
			return state.GetUnit(base.UnitID(arguments.Unit))
		})
		switch {
		case err != nil:
			return err
		case unit.CHAPSecret == "":
			return companion.ERR_INVALID
		default:
			return c.checkKey(arguments.Key)
		}
	})
	result := &companion.ChallengeResult{Status: status}
	if status == companion.OK {
		result.Response = iscsi.ComputeCHAPResponse(byte(arguments.Identifier), unit.CHAPSecret, arguments.Challenge)
	}
	return result, nil
}
