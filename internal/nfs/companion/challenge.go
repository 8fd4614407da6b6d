package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const procedureAnswerChallenge = 50

// AnswerChallenge returns the CHAP response for a login to a third-party unit, whose secret no host gets.
func (c Client) AnswerChallenge(ctx context.Context, client base.ClientID, key base.Key, unit base.UnitID, identifier byte, challenge []byte) ([]byte, error) {
	var result ChallengeResult
	arguments := ChallengeArguments{uint64(client), uint64(key), uint32(unit), uint32(identifier), challenge}
	err := c.call(ctx, procedureAnswerChallenge, &arguments, &result, &result.Status)
	return result.Response, err
}
