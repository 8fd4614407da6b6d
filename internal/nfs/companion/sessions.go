package companion

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

const procedureCloseSessions = 70

// CloseSessions settles the commands that were sent to unit under key, which stays live (safety
// rule 6). The caller must have closed its own end of those sessions. The error is
// errors.ErrUnsupported if only RetireKey can settle them.
func (c Client) CloseSessions(ctx context.Context, client base.ClientID, key base.Key, unit base.UnitID) error {
	err := c.callForStatus(ctx, procedureCloseSessions, &UnitsArguments{uint64(client), uint64(key), uint32(unit)})
	if errors.Is(err, oncrpc.ErrProcedureUnavailable) || errors.Is(err, ERR_INVALID) {
		return errors.ErrUnsupported
	}
	return err
}
